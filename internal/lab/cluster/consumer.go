package cluster

import (
	"crypto/sha256"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/consumer"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/record"
)

// consumerPollInterval is how often the consumer asks again while delivery.Consumers has a deadline for it.
const consumerPollInterval = 20 * time.Millisecond

// runConsumer reports what the consumer gets and skips. It returns only with an error.
// It does not use the blocking Consumers.Next, which hides when the successful request began.
func (p *peerProcess) runConsumer() error {
	consumers, log := p.daemon.Consumers(), p.daemon.Store()
	assess := func(id record.OrderID, targets []string) (assessment eligibility.Assessment) {
		p.daemon.Call(func(now time.Duration, core *peer.Peer) { assessment = core.AssessOrder(now, id, targets) })
		return assessment
	}
	application, err := consumer.Open(consumers, log, assess, p.config.HistoryCount)
	for err == nil {
		consumersChanged, logChanged, requestedAt := consumers.Changed(), log.Changed(), p.clock.now()
		var handout *consumer.Handout
		if handout, err = application.TakeNext(); err != nil {
			break
		}
		if handout != nil {
			p.sendEvent(event{At: p.clock.now(), Handout: &handoutEvent{orderDigest{handout.ID, sha256.Sum256(handout.Payload)}, requestedAt, handout.Attempt}})
			err = application.Acknowledge(handout)
			continue
		}
		if skips := application.TakeSkips(); len(skips) > 0 {
			p.sendEvent(event{At: p.clock.now(), Skips: skips})
		}
		var timeout <-chan time.Time
		if _, exists := consumers.FindDeadline(consumer.Name); exists {
			timeout = time.After(consumerPollInterval)
		}
		select {
		case <-consumersChanged:
		case <-logChanged:
		case <-timeout:
		}
	}
	return err
}
