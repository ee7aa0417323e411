package cluster

import (
	"crypto/sha256"
	"maps"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/consumer"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// consumerDriver connects the consumer to a daemon. Its fields are guarded by the daemon's lock.
type consumerDriver struct {
	consumer *consumer.Consumer
	// callEnded signals that the consumer can take its next step.
	callEnded chan struct{}
	pending   consumerEvents
	// watchedSequence is that of the last log entry which the consumer watches.
	watchedSequence uint64
}

// consumerEvents is what the consumer has observed since its last step.
type consumerEvents struct {
	handout         *handoutEvent
	skips           []skipEvent
	hasStartTimeout bool
	err             error
}

func (d *consumerDriver) HandleHandout(requestedAt time.Duration, id record.OrderID, attempt uint32) {
	d.pending.handout = &handoutEvent{orderDigest{ID: id}, requestedAt, attempt}
}

func (d *consumerDriver) HandleSkip(id record.OrderID, reason checker.SkipReason) {
	d.pending.skips = append(d.pending.skips, skipEvent{id, reason})
}

func (*consumerDriver) HandleHold(record.OrderID, string) {}

func (d *consumerDriver) HandleStartTimeout() { d.pending.hasStartTimeout = true }

func (d *consumerDriver) HandleCallEnd(err error) {
	d.pending.err = err
	select {
	case d.callEnded <- struct{}{}:
	default:
	}
}

// installHistory makes the core's consumer one that has got the history of its disk.
func (p *peerProcess) installHistory(config *peer.Config) {
	if p.config.HistoryCount == 0 {
		return
	}
	journal := consumer.BuildJournal()
	maps.Copy(journal, p.config.InstalledJournal)
	maps.Copy(journal, config.Journal)
	index, lastIssuedAt := config.Index.Clone(), credentials.Epoch+p.plan.Orders[p.config.HistoryCount-1].At.Milliseconds()
	config.Journal, config.IsInHistory = journal, func(id record.OrderID) bool {
		entry, isHeld := index.Find(id)
		return isHeld && entry.IssuedAt <= lastIssuedAt
	}
}

// runConsumer reports what the consumer gets and skips. It returns only with an error.
func (p *peerProcess) runConsumer() error {
	log, driver := p.daemon.Store(), &consumerDriver{callEnded: make(chan struct{}, 1), watchedSequence: p.config.HistoryCount}
	for isWoken := true; ; {
		changed, logChanged := p.daemon.Consumers().Changed(), log.Changed()
		var observed consumerEvents
		var scanTimer <-chan time.Time
		p.daemon.Call(func(now time.Duration, core *peer.Peer) {
			if observed, driver.pending = driver.pending, (consumerEvents{}); observed.handout != nil {
				observed.handout.RequestedAt += p.clock.now() - now
				return // The action precedes its acknowledgement.
			}
			p.stepConsumer(now, core, driver, isWoken)
			if isWoken = false; driver.consumer.GetScanTime() != wire.Never {
				scanTimer = time.After(driver.consumer.GetScanTime() - now)
			}
			observed.skips, driver.pending.skips = append(observed.skips, driver.pending.skips...), nil
		})
		if p.reportConsumerEvents(&observed); observed.err != nil {
			return observed.err
		}
		if observed.handout == nil {
			select {
			case <-changed:
			case <-driver.callEnded:
			case <-logChanged:
			case <-scanTimer:
			}
		}
		select {
		case <-changed:
			isWoken = true
		default:
		}
	}
}

func (p *peerProcess) stepConsumer(now time.Duration, core *peer.Peer, driver *consumerDriver, isWoken bool) {
	if driver.consumer == nil {
		driver.consumer = consumer.New(core, driver)
	}
	for log := p.daemon.Store(); driver.watchedSequence < log.LastSequence(); driver.watchedSequence++ {
		if entry, isFound := log.GetEntry(driver.watchedSequence + 1); isFound {
			driver.consumer.WatchOrder(now, entry.ID)
		}
	}
	if now >= driver.consumer.GetScanTime() {
		driver.consumer.ScanOrders(now)
	}
	driver.consumer.Run(now, isWoken)
}

func (p *peerProcess) reportConsumerEvents(observed *consumerEvents) {
	if handout := observed.handout; handout != nil {
		// An unreadable order has no payload, so the checker counts it as invalid.
		entry, _ := p.daemon.Store().FindEntry(handout.Digest.ID)
		stored, _ := p.daemon.Store().Read(entry.Sequence)
		handout.Digest.PayloadHash = sha256.Sum256(stored.Payload)
	}
	if observed.handout != nil || len(observed.skips) > 0 || observed.hasStartTimeout {
		p.sendEvent(event{At: p.clock.now(), Handout: observed.handout, Skips: observed.skips, HasStartTimeout: observed.hasStartTimeout})
	}
}
