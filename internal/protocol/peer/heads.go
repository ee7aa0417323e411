package peer

import (
	"math/rand/v2"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// fleetHeadsKey is in the journal once a comparison has brought the heads of all targets. A start, a suspension, a gap and a
// change of the operator's right remove it until the next comparison, since the peer may then have missed an old head.
const fleetHeadsKey = "heads"

// HasAllHeads reports whether the peer with journal has copied the heads of all targets, and keeps them.
func HasAllHeads(journal map[string][]byte) bool {
	state, err := fence.DecodeState(journal[fence.JournalKey])
	return len(journal[fleetHeadsKey]) > 0 || err == nil && state.IsWitness && !state.NeedsCopy
}

func (p *Peer) handleHeadsRepaired(scope heads.Scope) {
	if p.reconciler.HandleHeadsRepaired(); scope.IsFleet && p.KeepsAllHeads() {
		p.WriteJournal(nil, wire.JournalWrite{Key: fleetHeadsKey, Value: []byte{1}})
	}
}

// forgetFleetHeads must be followed by a comparison, as at a start.
func (p *Peer) forgetFleetHeads() { p.WriteJournal(nil, wire.JournalWrite{Key: fleetHeadsKey}) }

// handleHeadsMissed follows a gap, and a change of the heads that the peer keeps.
func (p *Peer) handleHeadsMissed() {
	p.forgetFleetHeads()
	p.heads.HandleHeadsMissed()
}

func (p *Peer) newHeadComparer(random *rand.Rand) *heads.Comparer {
	p.chain.SetKeptScope(p.getKeptScope)
	return heads.New(heads.Config{
		OrderSet: p.orderSet, Chain: p.chain, Transfer: p.transfer, Successors: p.successors, Endpoint: p.endpoint, Random: random,
		Targets: p.config.Certificate.ListTargets(), HasDiskCap: p.config.HasDiskCap, CanServe: p.canServeHeads, GetKnownTime: p.EstimateWallTime,
		OnStarted: p.requireSeals, OnProgress: func(now time.Duration) { p.witnesses.Wake(now) },
		OnCompared: p.handleAllSubjectsChanged, OnRepaired: p.handleHeadsRepaired,
		OnUnsealed: func(now time.Duration, entry *orderset.Entry) {
			p.actuators.HandleUnsealedHead(now, entry.Subject.String(), entry.Rank(), entry.OneShot, entry.IssuedAt)
		},
		ListWitnessLinks: func(now time.Duration) []*link.Link {
			if evidence := p.GetEvidence(now); evidence.IsStartAwaited && !evidence.Time.IsKnown { // It would cover the window too.
				return nil
			}
			return slices.DeleteFunc(slices.Clone(p.getWitnessContact(now).Links), func(l *link.Link) bool { return !l.SupportsRanks() })
		},
	})
}
