package scenario

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// Plan is an expanded scenario. It is immutable and safe for concurrent use.
type Plan struct {
	Scenario *Scenario
	// Peers holds the peers of each group consecutively, in the order of the groups.
	Peers []Peer
	// ReportGroups starts with the scenario's groups, in their order, without the peers that a set_link event slows.
	// One entry follows for each group that has such peers.
	ReportGroups []ReportGroup
	// BootstrapPeers holds the indexes of the peers whose addresses every peer is configured with.
	BootstrapPeers []int
	// Cells holds the radio cells of all groups.
	Cells []*CellPeers
	// Operators holds the indexes of the peers that may start surveys. Expand leaves it empty.
	Operators []int
	// Orders holds the history and then the published orders, each in time order.
	Orders       []Order
	HistoryCount int
	// Rotations is in time order. Rotations[i] starts generation i+2.
	Rotations []Rotation
	// Actions lists what a runner does, in time order. Link faults are not actions:
	// the link model reads them from the plan.
	Actions []Action
	// Start is the beginning of the warm-up. End is the earliest end of the run:
	// duration_s, or the last action if that is later.
	Start, End time.Duration

	groupOffsets []int // index of the first peer of each group, and the peer count
	partitions   []partitionChange
	losses       []lossChange
}

// Peer is one peer of the fleet.
type Peer struct {
	GroupIndex int
	// Cell is nil unless the peer is a station or a base of a radio cell.
	Cell *CellPeers
	// Running is when the peer's process runs and is not paused.
	Running Intervals
	// Exits lists the times at which its process is killed or loses power.
	Exits []time.Duration
	// Outages is when its access link is down.
	Outages Intervals
	// AddressChanges lists the times at which it gets a new address.
	AddressChanges []time.Duration
	// DiskResets lists its starts on an empty or old disk.
	DiskResets []DiskReset
	// LinkChanges lists the replacements of its real link, in time order.
	LinkChanges []LinkChange
}

// LinkChange is the effect of a set_link event on one peer.
type LinkChange struct {
	At   time.Duration
	Link *Link
}

// ReportGroup is a part of a scenario's group that the report lists on its own. It may be empty.
type ReportGroup struct {
	Name       string
	GroupIndex int
	Peers      []int
}

// DiskReset is the replacement of a peer's disk.
type DiskReset struct {
	At   time.Duration
	Disk Disk
}

// Order is one order of the history or of a publish event.
type Order struct {
	// At is the issue time, which is negative for the history.
	At          time.Duration
	PayloadSize int
	Subject     string
	IsOneShot   bool
	Target      Target
	// Generation is 1 plus the number of earlier rotations.
	Generation uint32
	// FromGroup is the index of the group at which a published order enters.
	FromGroup int
}

// oneShotLifetime is the time from the issue of a one-shot command to its expiry, as "order create" sets it by default.
const oneShotLifetime = time.Hour

// GetExpiry returns when the order expires, or Forever.
func (o *Order) GetExpiry() time.Duration {
	if o.IsOneShot {
		return o.At + oneShotLifetime
	}
	return Forever
}

// Rotation is one rotate event.
type Rotation struct {
	At        time.Duration
	Replace   int
	Erase     bool
	FromGroup int
}

// ActionType selects the effect of an Action.
type ActionType int

// The things that a runner does to a peer.
const (
	// ActionStart starts a process for a peer that has none, on the disk that Disk selects.
	// At its first start, a peer holds the whole history.
	ActionStart ActionType = iota
	// ActionStop stops a running peer in the way that Mode selects, or ends a paused one.
	ActionStop
	// ActionResume continues a paused peer.
	ActionResume
	// ActionTruncateHistory leaves a stopped peer with the first Index orders of the history.
	ActionTruncateHistory
	// ActionPublish hands Orders[Index] to a running peer.
	ActionPublish
	// ActionRotate hands Rotations[Index] to a running peer.
	ActionRotate
)

// Action is one step of a run, at one peer.
type Action struct {
	At    time.Duration
	Type  ActionType
	Peer  int
	Mode  StopMode
	Disk  Disk
	Index int
}

type partitionChange struct {
	at time.Duration
	// sides holds the side of each group, counted from 1, or 0 for a group that reaches all.
	sides []int
}

func (c partitionChange) separates(groupA, groupB int) bool {
	return c.sides[groupA] != c.sides[groupB] && c.sides[groupA] != 0 && c.sides[groupB] != 0
}

type lossChange struct {
	at   time.Duration
	loss Loss
}

// DeriveSeed returns the seed of the independent random stream that purpose and index name.
func (p *Plan) DeriveSeed(purpose string, index int) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%d/%s/%d", p.Scenario.Seed, purpose, index))
}

// NewRandom returns the random stream that purpose and index name.
func (p *Plan) NewRandom(purpose string, index int) *rand.Rand {
	return rand.New(rand.NewChaCha8(p.DeriveSeed(purpose, index)))
}

// GeneratePayload returns the random payload of Orders[orderIndex].
func (p *Plan) GeneratePayload(orderIndex int) []byte {
	payload := make([]byte, p.Orders[orderIndex].PayloadSize)
	_, _ = rand.NewChaCha8(p.DeriveSeed("payload", orderIndex)).Read(payload) // ChaCha8.Read never fails.
	return payload
}

// GetGroup returns the group of a peer.
func (p *Plan) GetGroup(peerIndex int) *Group {
	return &p.Scenario.Groups[p.Peers[peerIndex].GroupIndex]
}

// GetLink returns the real link of a peer at a time.
func (p *Plan) GetLink(peerIndex int, at time.Duration) *Link {
	for _, change := range slices.Backward(p.Peers[peerIndex].LinkChanges) {
		if change.At <= at {
			return change.Link
		}
	}
	return &p.GetGroup(peerIndex).Link
}

// FindMinDownKbit returns the least real downlink rate of a peer in a period.
func (p *Plan) FindMinDownKbit(peerIndex int, period Interval) float64 {
	kbit := p.GetLink(peerIndex, period.Start).DownKbit
	for _, change := range p.Peers[peerIndex].LinkChanges {
		if period.Start < change.At && change.At < period.End {
			kbit = min(kbit, change.Link.DownKbit)
		}
	}
	return kbit
}

// GetPeerRange returns the half-open range of the indexes of a group's peers.
func (p *Plan) GetPeerRange(groupIndex int) (first, end int) {
	return p.groupOffsets[groupIndex], p.groupOffsets[groupIndex+1]
}

// CountHeldHistory returns how many of the oldest orders the peers of a group hold at time 0.
func (p *Plan) CountHeldHistory(groupIndex int) int {
	cutoff := -ConvertSeconds(p.Scenario.Groups[groupIndex].MissedHours * 3600)
	return sort.Search(p.HistoryCount, func(index int) bool { return p.Orders[index].At >= cutoff })
}

// GetLoss returns the loss at a time.
func (p *Plan) GetLoss(at time.Duration) Loss {
	return p.losses[sort.Search(len(p.losses), func(index int) bool { return p.losses[index].at > at })-1].loss
}

// IsPartitioned reports whether a partition separates two groups at a time.
func (p *Plan) IsPartitioned(groupA, groupB int, at time.Duration) bool {
	index := sort.Search(len(p.partitions), func(index int) bool { return p.partitions[index].at > at })
	return index > 0 && p.partitions[index-1].separates(groupA, groupB)
}

// ListConnectedTimes returns when no partition separates two groups.
func (p *Plan) ListConnectedTimes(groupA, groupB int) Intervals {
	var separated []Interval
	for index, change := range p.partitions {
		if change.separates(groupA, groupB) {
			end := Forever
			if index+1 < len(p.partitions) {
				end = p.partitions[index+1].at
			}
			separated = append(separated, Interval{change.at, end})
		}
	}
	return MergeIntervals(separated).Invert()
}

// ListAvailableTimes returns when a peer runs with its link up.
func (p *Plan) ListAvailableTimes(peerIndex int) Intervals {
	peer := &p.Peers[peerIndex]
	if len(peer.Outages) == 0 {
		return peer.Running
	}
	return AppendIntersection(nil, peer.Running, peer.Outages.Invert())
}

// ListReturnTimes returns the sorted times, from time 0, at which a peer starts, its link comes up,
// or a partition ends.
func (p *Plan) ListReturnTimes(peerIndex int) []time.Duration {
	var times []time.Duration
	for _, interval := range p.ListAvailableTimes(peerIndex) {
		if interval.Start >= 0 {
			times = append(times, interval.Start)
		}
	}
	for index := 1; index < len(p.partitions); index++ {
		times = append(times, p.partitions[index].at)
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// FindEntryPeer draws a peer of a group that runs at the time earliest. If there is none, it returns the
// peer that starts next, and that time. The same arguments give the same result; key separates draws.
// Runners call it to publish an order again, when its entry peer stops before it confirms.
func (p *Plan) FindEntryPeer(groupIndex int, earliest time.Duration, key int) (peerIndex int, at time.Duration, found bool) {
	first, end := p.GetPeerRange(groupIndex)
	var candidates []int
	at = Forever
	for index := first; index < end; index++ {
		running := p.Peers[index].Running
		next := slices.IndexFunc(running, func(interval Interval) bool { return interval.End > earliest })
		if next < 0 {
			continue
		}
		start := max(running[next].Start, earliest)
		if start < at {
			at, candidates = start, candidates[:0]
		}
		if start == at {
			candidates = append(candidates, index)
		}
	}
	if len(candidates) == 0 {
		return 0, 0, false
	}
	return candidates[p.NewRandom(fmt.Sprintf("entry/%d", earliest), key).IntN(len(candidates))], at, true
}
