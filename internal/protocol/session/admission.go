package session

import (
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// The cost of each step of answering an initiation, in public-key operations.
const (
	parseOperationCount     = 0.25
	authorizeOperationCount = 1
	responseOperationCount  = 4 // one key generation and three key agreements
)

// grant names the CPU budget that pays for an initiation.
type grant uint8

const (
	// grantAnonymous needs no cookie. A flood exhausts it, and only then are sources tracked.
	grantAnonymous grant = iota
	// grantProven is for proven addresses whose prefix has few unfinished handshakes.
	grantProven
	// grantShared is for the other proven addresses, so that a port behind an attacker's NAT keeps a chance.
	grantShared
	grantNone
)

const (
	// The shares of one core. A sustained flood from a fixed set of addresses gets only these two.
	anonymousCPUShare = 0.01
	sharedCPUShare    = 0.01
	cpuBurst          = 100 * time.Millisecond
	// The proven share falls from its maximum, which admits 300 joins a second at 70 µs, on devices slower than
	// fastPublicKeyCost: merely receiving a flood takes more of their time.
	minProvenCPUShare, maxProvenCPUShare = 0.04, 0.11
	fastPublicKeyCost                    = 200 * time.Microsecond
	// minBurstOperationCount lets a slow device accept all of its links at once.
	minBurstOperationCount = 64

	// Counts of a source last for one to two historyPeriods.
	historyPeriod = 30 * time.Second
	// maxHistoryCount limits the entries of one period. Beyond it, the period ends early.
	maxHistoryCount = 16384
	// maxUnfinishedPerAddress limits the handshakes with a cookie that one address and port leaves unfinished.
	maxUnfinishedPerAddress = 1
	// maxUnfinishedPerPrefix limits the handshakes under grantProven that one IPv4 address or IPv6 /56 leaves unfinished.
	maxUnfinishedPerPrefix = 32
	// maxSuccessesPerIdentity is the number of handshakes of one identity beyond which they count as unfinished.
	maxSuccessesPerIdentity = 3
	ipv6PrefixLength        = 56
)

// admission decides which initiations get CPU time.
type admission struct {
	operationCost float64 // seconds
	budgets       [grantNone]wire.Budget
	byAddress     history[netip.AddrPort] // unfinished handshakes
	byPrefix      history[netip.Addr]     // unfinished handshakes
	successes     history[uint32]         // by serial number
}

func newAdmission(publicKeyCost time.Duration) admission {
	burst := max(cpuBurst, minBurstOperationCount*publicKeyCost).Seconds()
	provenCPUShare := minProvenCPUShare + (maxProvenCPUShare-minProvenCPUShare)*min(1, fastPublicKeyCost.Seconds()/publicKeyCost.Seconds())
	return admission{
		operationCost: publicKeyCost.Seconds(),
		budgets: [grantNone]wire.Budget{
			grantAnonymous: wire.NewBudget(anonymousCPUShare, burst),
			grantProven:    wire.NewBudget(provenCPUShare, burst),
			grantShared:    wire.NewBudget(sharedCPUShare, burst/4),
		},
	}
}

func (a *admission) admitAnonymous(now time.Duration) grant {
	if a.budgets[grantAnonymous].Available(now) <= 0 {
		return grantNone
	}
	a.byAddress.expireCounts(now)
	a.byPrefix.expireCounts(now)
	a.successes.expireCounts(now)
	return grantAnonymous
}

// hasAttemptsLeft counts only attempts that carried a cookie, so a forged source address cannot lock out its owner.
func (a *admission) hasAttemptsLeft(now time.Duration, from netip.AddrPort) bool {
	return a.byAddress.getCount(now, from) < maxUnfinishedPerAddress
}

func (a *admission) admitProven(now time.Duration, from netip.AddrPort) grant {
	prefix, granted := getPrefix(from), grantProven
	if a.byPrefix.getCount(now, prefix) >= maxUnfinishedPerPrefix {
		granted = grantShared
	}
	if a.budgets[granted].Available(now) <= 0 {
		return grantNone
	}
	a.byAddress.incrementCount(now, from)
	if granted == grantProven {
		a.byPrefix.incrementCount(now, prefix)
	}
	return granted
}

func (a *admission) chargeOperations(now time.Duration, granted grant, operationCount float64) {
	a.budgets[granted].Charge(now, operationCount*a.operationCost)
}

// recordSuccess refunds the address and its prefix, so that any number of honest devices can share one NAT.
func (a *admission) recordSuccess(now time.Duration, granted grant, from netip.AddrPort, serial uint32) {
	if granted == grantAnonymous || a.successes.getCount(now, serial) >= maxSuccessesPerIdentity {
		return
	}
	a.successes.incrementCount(now, serial)
	a.byAddress.decrementCount(from)
	if granted == grantProven {
		a.byPrefix.decrementCount(getPrefix(from))
	}
}

// getPrefix returns the range of addresses that one subscriber usually controls.
func getPrefix(from netip.AddrPort) netip.Addr {
	address := from.Addr().Unmap()
	if address.Is6() {
		return netip.PrefixFrom(address, ipv6PrefixLength).Masked().Addr()
	}
	return address
}

// history counts recent events by key in two generations. Its zero value holds no memory.
type history[Key comparable] struct {
	current, previous map[Key]uint8
	periodEnd         time.Duration
}

func (h *history[Key]) expireCounts(now time.Duration) {
	switch {
	case now >= h.periodEnd+historyPeriod || h.current == nil && h.previous == nil:
		h.current, h.previous, h.periodEnd = nil, nil, now+historyPeriod
	case now >= h.periodEnd || len(h.current) >= maxHistoryCount:
		h.current, h.previous, h.periodEnd = nil, h.current, min(now, h.periodEnd)+historyPeriod
	}
}

func (h *history[Key]) getCount(now time.Duration, key Key) int {
	h.expireCounts(now)
	return int(h.current[key]) + int(h.previous[key])
}

func (h *history[Key]) incrementCount(now time.Duration, key Key) {
	h.expireCounts(now)
	if h.current == nil {
		h.current = map[Key]uint8{}
	}
	h.current[key]++
}

func (h *history[Key]) decrementCount(key Key) {
	counts := h.previous
	if counts[key] == 0 {
		counts = h.current
	}
	if counts[key] > 1 {
		counts[key]--
	} else {
		delete(counts, key)
	}
}
