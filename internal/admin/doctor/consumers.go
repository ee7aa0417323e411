package doctor

import "marrowbasin.example/quorumcast/client"

// maxIdleSeconds is how long a consumer may be without a process, as during a restart.
const maxIdleSeconds = 30

// checkConsumers adds what the daemon's problems omit: it calls a consumer dead only once an order waits for it.
func (r *report) checkConsumers(consumers []client.ConsumerStatus) {
	for _, consumer := range consumers {
		switch {
		case consumer.Connected && consumer.IdleSeconds == 0 || consumer.Dead: // Connected alone includes a process that was killed during an attempt.
		case consumer.IdleSeconds >= maxIdleSeconds:
			r.add(checkConsumers, LevelFail, "consumer %q has not asked for an order for %d s, so it would miss the next; start its program, or delete the consumer",
				consumer.Name, consumer.IdleSeconds)
		default:
			r.add(checkConsumers, LevelWarning, "cannot tell whether consumer %q is alive: it has not been connected for %d s, and %d orders wait; run this again in %d s",
				consumer.Name, consumer.IdleSeconds, consumer.WaitingCount, maxIdleSeconds-consumer.IdleSeconds)
		}
	}
	if len(consumers) == 0 {
		r.pass(checkConsumers, "none, so no result is reported for any order")
	}
	r.pass(checkConsumers, "%d connected, with no failed order", len(consumers))
}
