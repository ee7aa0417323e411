package peer

import (
	"math/rand/v2"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/link"
)

func (p *Peer) newHeadComparer(random *rand.Rand) *heads.Comparer {
	return heads.New(heads.Config{
		OrderSet: p.orderSet, Chain: p.chain, Transfer: p.transfer, Successors: p.successors, Endpoint: p.endpoint, Random: random,
		Targets: p.config.Certificate.ListTargets(), HasDiskCap: p.config.HasDiskCap, CanServe: p.canServeHeads,
		OnStarted: p.requireSeals, OnProgress: func(now time.Duration) { p.witnesses.Wake(now) },
		OnCompared: p.handleAllSubjectsChanged, OnRepaired: p.reconciler.HandleHeadsRepaired,
		ListWitnessLinks: func(now time.Duration) []*link.Link {
			return slices.DeleteFunc(slices.Clone(p.getWitnessContact(now).Links), func(l *link.Link) bool { return !p.chain.SupportsRanks(l) })
		},
	})
}
