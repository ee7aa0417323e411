package observer

import (
	"cmp"
	"fmt"
	"slices"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/report"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// Outage is a period in which the operator kept peers from delivering: they were off, paused, cut off or had a
// full disk. It changes their deadlines as a link that is down does. A slow disk or a wrong clock is no outage.
type Outage struct {
	Peers        []int   `json:"peers"`
	FromSeconds  float64 `json:"from_s"`
	UntilSeconds float64 `json:"until_s"`
}

// judge replays histories into a checker.
type judge struct {
	*checker.Checker
	orders map[string]workload.Order // by ID
	peers  []peerState
	// isConfirmed holds the IDs of the orders that a publisher was told are on a disk.
	isConfirmed map[string]bool
	failures    []string
}

// peerState is what the application of one peer has seen on its present disk.
type peerState struct {
	// entries holds the IDs of the log, of which the present process has shown readCount.
	entries   []string
	readCount int
	// isUnread holds the orders that were confirmed before the application read them. They count as delivered.
	isUnread   map[string]bool
	isFinished bool
}

// Judge checks the events of all machines, in any order of files, against the promises.
func Judge(description *scenario.Scenario, events []Event, outages []Outage) (*report.Report, error) {
	if err := checkScenario(description); err != nil {
		return nil, err
	}
	plan, err := scenario.Expand(description)
	if err != nil {
		return nil, err
	}
	events = slices.SortedStableFunc(slices.Values(events), func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	if err := addFaults(plan, events, outages); err != nil {
		return nil, err
	}
	j := &judge{Checker: checker.NewLogOnly(plan), orders: map[string]workload.Order{}, peers: make([]peerState, len(plan.Peers)), isConfirmed: map[string]bool{}}
	for index, order := range workload.New(plan, credentials.Epoch).Orders {
		j.orders[order.ID.String()] = order
		j.RecordOrder(index, order.ID, order.PayloadHash)
	}
	for _, observed := range events {
		j.replayEvent(observed)
	}
	for index, peer := range j.peers {
		if !peer.isFinished {
			j.addFailure("the history of peer %d is missing or ends before the run", index)
		}
	}
	if pendingCount := j.CountPending(plan.End); pendingCount > 0 {
		j.addFailure("%d deliveries were still due, and not yet late, when the run ended; lengthen duration_s", pendingCount)
	}
	result := report.Build("observe", plan, j.Evaluate(plan.End), make([]report.Usage, len(plan.Peers)))
	result.Passed, result.Warnings = result.Passed && len(j.failures) == 0, j.failures
	if unconfirmedCount := len(plan.Orders) - len(j.isConfirmed); unconfirmedCount > 0 {
		result.Warnings = append(result.Warnings, fmt.Sprintf("%d of %d orders were never confirmed to a publisher", unconfirmedCount, len(plan.Orders)))
	}
	return result, nil
}

// addFaults adds the outages, and the replaced disks that the events show, to the plan.
func addFaults(plan *scenario.Plan, events []Event, outages []Outage) error {
	isOutside := func(peerIndex int) bool { return peerIndex < 0 || peerIndex >= len(plan.Peers) }
	for index, outage := range outages {
		if slices.ContainsFunc(outage.Peers, isOutside) || outage.UntilSeconds <= outage.FromSeconds {
			return fmt.Errorf("outage %d needs peers from 0 to %d, and from_s before until_s", index, len(plan.Peers)-1)
		}
		period := scenario.Interval{Start: scenario.ConvertSeconds(outage.FromSeconds), End: scenario.ConvertSeconds(outage.UntilSeconds)}
		for _, peerIndex := range outage.Peers {
			plan.Peers[peerIndex].Outages = scenario.MergeIntervals(append(plan.Peers[peerIndex].Outages, period))
		}
	}
	hasStarted := make([]bool, len(plan.Peers))
	for _, observed := range events {
		if isOutside(observed.PeerIndex) {
			return fmt.Errorf("a history is of peer %d, but the scenario has %d peers", observed.PeerIndex, len(plan.Peers))
		}
		if peer := &plan.Peers[observed.PeerIndex]; observed.IsNewDisk && hasStarted[observed.PeerIndex] {
			peer.DiskResets = append(peer.DiskResets, scenario.DiskReset{At: observed.At, Disk: scenario.DiskEmpty})
		}
		hasStarted[observed.PeerIndex] = true
	}
	return nil
}

func (j *judge) addFailure(format string, arguments ...any) {
	j.failures = append(j.failures, fmt.Sprintf(format, arguments...))
}

func (j *judge) replayEvent(observed Event) {
	peer, order := &j.peers[observed.PeerIndex], j.orders[observed.ID]
	switch observed.Kind {
	case KindStarted:
		if peer.readCount, peer.isFinished = 0, false; observed.IsNewDisk {
			*peer = peerState{}
		}
	case KindRead:
		j.replayRead(peer, observed)
	case KindLoaded:
		// Whatever was delivered or confirmed before this start is in the entries that it has shown.
		peer.entries = peer.entries[:peer.readCount]
		isHeld := map[record.OrderID]bool{}
		for _, id := range peer.entries {
			isHeld[j.orders[id].ID] = true
		}
		j.RecordRestart(observed.PeerIndex, observed.At, func(id [32]byte) bool { return isHeld[id] })
	case KindConfirmed:
		if j.isConfirmed[observed.ID] = true; !slices.Contains(peer.entries, observed.ID) && !peer.isUnread[observed.ID] {
			if peer.isUnread == nil {
				peer.isUnread = map[string]bool{}
			}
			peer.isUnread[observed.ID] = true
			j.RecordDelivery(observed.PeerIndex, observed.At, order.ID, order.PayloadHash)
		}
	case KindRefused:
		j.addFailure("peer %d refused order %s: %s", observed.PeerIndex, observed.ID, observed.Error)
	case KindFailed:
		j.addFailure("peer %d failed at %v: %s", observed.PeerIndex, observed.At, observed.Error)
	case KindFinished:
		if peer.isFinished = true; len(peer.isUnread) > 0 {
			j.addFailure("the log of peer %d never showed %d orders that it had confirmed", observed.PeerIndex, len(peer.isUnread))
		}
	}
}

func (j *judge) replayRead(peer *peerState, observed Event) {
	order := j.orders[observed.ID]
	if peer.readCount++; observed.Sequence != uint64(peer.readCount) {
		j.addFailure("peer %d showed sequence %d at %v, expected %d", observed.PeerIndex, observed.Sequence, observed.At, peer.readCount)
	}
	if peer.readCount <= len(peer.entries) {
		if peer.entries[peer.readCount-1] != observed.ID || observed.PayloadHash != order.PayloadHash {
			j.addFailure("entry %d of peer %d had changed at %v", observed.Sequence, observed.PeerIndex, observed.At)
		}
		return
	}
	peer.entries = append(peer.entries, observed.ID)
	if !peer.isUnread[observed.ID] || observed.PayloadHash != order.PayloadHash {
		j.RecordDelivery(observed.PeerIndex, observed.At, order.ID, observed.PayloadHash)
	}
	delete(peer.isUnread, observed.ID)
}
