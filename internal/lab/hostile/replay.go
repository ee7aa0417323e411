package hostile

import (
	"time"

	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// floodInterval is the format's limit for replay and leech: one packet a second on each link.
const floodInterval = time.Second

// floodDialing is for replay and leech.
var floodDialing = dialPolicy{linkLimit: 4, lifetime: 30 * time.Second, acceptsVisits: true}

// replay pushes orders that it has held for a while, each time with a random valid subset of signers.
type replay struct {
	*attacker
}

func newReplay(a *attacker) *replay {
	a.dialer = dialer{dialPolicy: floodDialing, isVictim: a.isReachableTarget}
	return &replay{attacker: a}
}

func (r *replay) runStep(now time.Duration) time.Duration {
	if order := r.drawHeldOrder(now, func(*workload.Order) int { return 0 }); order != nil {
		signers := r.random.Perm(credentials.AdministratorCount)[:credentials.Threshold]
		push := r.buildPush(r.workload.Generations[order.Verified.Header().Generation-1].EncodeEnvelope(order.File, signers...))
		for l, state := range r.links.All() {
			if state.isTarget && len(push.Body) <= l.MaxUnfragmentedSize() {
				r.sendUnrequested(now, state, push)
			}
		}
	}
	return now + floodInterval
}
