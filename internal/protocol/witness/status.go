package witness

import (
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/knowntime"
)

// stallTimeout is the time after which a recovery without progress is reported.
const stallTimeout = 2 * time.Minute

// Status describes a peer's witnesses and its recovery.
type Status struct {
	// Evidence is the result of GetEvidence.
	Evidence decision.Evidence
	// StartTimeoutCount counts the starts whose bounded wait has ended without the registration or the fence.
	StartTimeoutCount int
	WrongClocks       []knowntime.WrongClock
	// IsCopying means that stations name this peer as their witness, and that it has yet to copy the heads and tokens.
	IsCopying bool
	// RefusedStation is the name of a device that this peer has lately refused to serve as a witness, because of its disk cap.
	RefusedStation string

	IsRecovering, IsSnapshotOpen bool
	// IsStalled means that the peer has long caught up with its neighbors, but lacks listings or listed orders.
	IsStalled bool
	// UsesNeighbors means that no witness is configured, so Witnesses is empty.
	UsesNeighbors bool
	Witnesses     []Description
	// NeedsPins means that a witness has several entries, which would raise the quorum after a loss of the disk.
	NeedsPins bool
	Conflicts []Conflict
	// Disputes is immutable.
	Disputes []Dispute
	// CoverageStart, unless it is 0, is the issue time before which the network had orders that this log cannot get.
	CoverageStart int64
	// UnconfirmedCount is the number of orders that too few other peers are known to have.
	UnconfirmedCount int
}

// Description is the state of one witness.
type Description struct {
	Address netip.AddrPort
	// Name is empty if the address has not answered since the start.
	Name string
	// IsAwaited means that the recovery lacks its answer, or a part of it.
	IsAwaited bool
	// HasDiskCap and IsRecovering are the reasons for which it has last refused a registration.
	HasDiskCap, IsRecovering bool
}

// GetStatus returns the current state.
func (s *Service) GetStatus(now time.Duration) Status {
	status := Status{
		IsRecovering: s.IsRecovering(), IsSnapshotOpen: s.IsSnapshotOpen(), UsesNeighbors: s.contacts.usesNeighbors(),
		CoverageStart: s.getCoverageStart(), UnconfirmedCount: len(s.ListUnconfirmed()), Disputes: s.postdated.disputes,
	}
	status.IsStalled = s.isStalled(now)
	if status.UsesNeighbors {
		return status
	}
	status.NeedsPins = s.needsPins()
	status.Conflicts = slices.DeleteFunc(s.listConflicts(), func(conflict Conflict) bool {
		return !slices.ContainsFunc(s.contacts.list, func(w *contact) bool { return w.Address == conflict.Address })
	})
	for _, w := range s.contacts.listDistinct() {
		description := Description{Address: w.Address, Name: w.name}
		if status.IsRecovering {
			a := s.snapshot.findAnswer(w.key)
			description.IsAwaited = a == nil || !status.IsSnapshotOpen && !s.isAnswerHeld(a)
		}
		status.Witnesses = append(status.Witnesses, description)
	}
	slices.SortFunc(status.Witnesses, func(a, b Description) int { return a.Address.Compare(b.Address) })
	return status
}
