package route

import (
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// New connections per second at a listener, and their bursts. With HandshakeTimeout, they bound the unfinished handshakes.
	acceptRate, acceptBurst = 100, 400
	// The same for one IPv4 address or IPv6 prefix, which may be the proxy of many stations.
	sourceAcceptRate, sourceAcceptBurst = 10, 128
	sourcePrefixLength                  = 56
	maxSourceCount                      = 4096
	// grantShare of those rates may go to the added connections of existing tunnels.
	grantShare = 0.5
)

// Admission limits the rate of new connections, in total and by source.
type Admission struct {
	budget, sourceLimits wire.Budget
	sources              map[netip.Prefix]wire.Budget
}

// NewAdmission returns an Admission with the given share of a listener's rates.
func NewAdmission(share float64) Admission {
	return Admission{
		budget: wire.NewBudget(share*acceptRate, share*acceptBurst), sourceLimits: wire.NewBudget(share*sourceAcceptRate, share*sourceAcceptBurst),
	}
}

func getSourcePrefix(host netip.Addr) netip.Prefix {
	source, _ := host.Prefix(min(host.BitLen(), sourcePrefixLength)) // The length is valid for either family.
	return source
}

// Admit reports whether the rates allow a connection from host, and counts it if so.
func (a *Admission) Admit(now time.Duration, host netip.Addr) bool {
	source := getSourcePrefix(host)
	budget, isKnown := a.sources[source]
	if !isKnown {
		budget = a.sourceLimits
	}
	if !budget.Take(now, 1) || !a.budget.Take(now, 1) {
		return false
	}
	if a.sources == nil || len(a.sources) == maxSourceCount {
		a.sources = map[netip.Prefix]wire.Budget{}
	}
	a.sources[source] = budget
	return true
}
