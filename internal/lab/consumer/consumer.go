// Package consumer is the application that both runners attach to each honest peer: an actuator with default options,
// which acknowledges at once, and reads the receipt of each order that it does not get.
package consumer

import (
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// Name is the consumer's name at every peer.
const Name = "lab"

// The receipts of the orders that have waited once are read again after scanTimePerOrder for each, within these limits.
const (
	minScanInterval, maxScanInterval = 250 * time.Millisecond, 4 * time.Second
	scanTimePerOrder                 = 10 * time.Millisecond
)

// Observer learns what happens at a consumer. Its methods must not call the core.
type Observer interface {
	// HandleHandout gets the time of the request on the core's clock.
	HandleHandout(requestedAt time.Duration, id record.OrderID, attempt uint32)
	HandleSkip(id record.OrderID, reason checker.SkipReason)
	// HandleHold gets the reason of each receipt that shows an order as held.
	HandleHold(id record.OrderID, reason string)
	HandleStartTimeout()
	// HandleCallEnd means that Run can take the next step, unless there is an error.
	HandleCallEnd(err error)
}

// Consumer is the application during one process of a peer. Its methods need exclusive access to the core.
type Consumer struct {
	core     *peer.Peer
	observer Observer
	// epoch is 0 until the consumer is open.
	epoch uint64
	// isBusy lasts from a call of the core until its callback, and isRequesting is isBusy for TakeNext.
	isBusy, isRequesting bool
	// isWoken means that an order may be due.
	isWoken bool
	// unacknowledged is the last handout, until its acknowledgement begins.
	unacknowledged *actuator.Handout
	// newOrders and waitingOrders hold the watched orders before and after the first reading of their receipts.
	newOrders, waitingOrders []record.OrderID
	// handedOut holds the orders that were handed out since the last scan of all.
	handedOut             map[record.OrderID]bool
	newScanAt, fullScanAt time.Duration
	// awaitsWitnesses holds the orders for which a receipt has shown such a wait.
	awaitsWitnesses   map[record.OrderID]bool
	isStartAwaited    bool
	startTimeoutCount int
}

// BuildJournal returns the journal of a device that has the consumer. peer.Config.IsInHistory supplies its cursors.
func BuildJournal() map[string][]byte {
	journal := map[string][]byte{}
	for _, write := range (&actuator.Snapshot{Name: Name}).Encode() {
		journal[write.Key] = write.Value
	}
	return journal
}

// New returns a consumer that opens its actuator in the first call of Run.
func New(core *peer.Peer, observer Observer) *Consumer {
	return &Consumer{core: core, observer: observer, isWoken: true, newScanAt: wire.Never, fullScanAt: wire.Never}
}

// IsRequesting reports whether the core may be syncing the cursor of a handout.
func (c *Consumer) IsRequesting() bool { return c.isRequesting }

// Run takes the consumer's next step, and reports whether it has called the core, which then needs a flush.
// It must follow every flush, with peer.Effects.IsEligibilityChanged.
func (c *Consumer) Run(now time.Duration, isEligibilityChanged bool) bool {
	if c.isWoken = c.isWoken || isEligibilityChanged; isEligibilityChanged || c.epoch == 0 {
		c.checkStart(now)
	}
	actuators := c.core.Actuators()
	switch {
	case c.isBusy:
		return false
	case c.epoch == 0:
		c.isBusy = true
		actuators.Open(now, Name, actuator.Options{}, func(epoch uint64, err error) { c.epoch = epoch; c.finishCall(err) })
	case c.unacknowledged != nil:
		acknowledgement := actuator.Acknowledgement{ID: c.unacknowledged.Rank.ID, Response: actuator.ResponseApplied}
		c.isBusy, c.unacknowledged = true, nil
		actuators.Acknowledge(now, Name, c.epoch, acknowledgement, c.finishCall)
	case c.isWoken:
		c.isBusy, c.isRequesting, c.isWoken = true, true, false
		actuators.TakeNext(now, Name, c.epoch, nil, func(handout *actuator.Handout, err error) {
			if c.finishCall(err); handout != nil {
				c.acceptHandout(now, handout)
			}
		})
	default:
		return false
	}
	return true
}

func (c *Consumer) finishCall(err error) {
	// The consumer stays busy after an error, and so makes no further call.
	c.isBusy, c.isRequesting = err != nil, false
	c.observer.HandleCallEnd(err)
}

func (c *Consumer) acceptHandout(requestedAt time.Duration, handout *actuator.Handout) {
	if c.handedOut == nil {
		c.handedOut = map[record.OrderID]bool{}
	}
	c.unacknowledged, c.isWoken, c.handedOut[handout.Rank.ID] = handout, true, true
	c.observer.HandleHandout(requestedAt, handout.Rank.ID, handout.Attempt)
}

// checkStart reads the status, which is expensive, only at the end of a start's wait.
func (c *Consumer) checkStart(now time.Duration) {
	wasAwaited := c.isStartAwaited
	if c.isStartAwaited = c.core.GetEvidence(now).IsStartAwaited; !wasAwaited || c.isStartAwaited {
		return
	}
	if count := c.core.Status(now).Witnesses.StartTimeoutCount; count > c.startTimeoutCount {
		c.startTimeoutCount = count
		c.observer.HandleStartTimeout()
	}
}

// WatchOrder makes the consumer report the skip of an order in the log, unless it gets that order.
func (c *Consumer) WatchOrder(now time.Duration, id record.OrderID) {
	c.newOrders, c.newScanAt = append(c.newOrders, id), min(c.newScanAt, now+minScanInterval)
}

// GetScanTime returns the time for the next call of ScanOrders, or wire.Never.
func (c *Consumer) GetScanTime() time.Duration { return min(c.newScanAt, c.fullScanAt) }

// ScanOrders reports the watched orders whose receipts show a skip. The core then needs a flush.
func (c *Consumer) ScanOrders(now time.Duration) {
	if c.epoch == 0 { // A receipt says "no consumer" until then.
		c.newScanAt = now + minScanInterval
		return
	}
	isSettled := func(id record.OrderID) bool { return c.handedOut[id] || c.reportSkip(now, id) }
	if now >= c.fullScanAt {
		c.waitingOrders, c.fullScanAt = slices.DeleteFunc(c.waitingOrders, isSettled), wire.Never
	}
	c.waitingOrders, c.newOrders, c.newScanAt = append(c.waitingOrders, slices.DeleteFunc(c.newOrders, isSettled)...), nil, wire.Never
	if len(c.waitingOrders) == 0 {
		c.waitingOrders, c.handedOut, c.awaitsWitnesses = nil, nil, nil
	} else if c.fullScanAt == wire.Never {
		c.fullScanAt = now + min(max(time.Duration(len(c.waitingOrders))*scanTimePerOrder, minScanInterval), maxScanInterval)
	}
}

var witnessHolds = []string{decision.StatusAwaitsFence.String(), decision.StatusAwaitsConfirmation.String()}

var skipReasons = map[actuator.Reason]checker.SkipReason{
	actuator.ReasonSuperseded: checker.SkipSuperseded, actuator.ReasonExpired: checker.SkipExpired,
	actuator.ReasonOvertaken: checker.SkipOvertaken, actuator.ReasonFenced: checker.SkipFenced,
}

// reportSkip returns false while the receipt says that the consumer may still get the order.
func (c *Consumer) reportSkip(now time.Duration, id record.OrderID) bool {
	state, reason := c.core.Actuators().GetReceipt(now, id)
	certainty := checker.SkipWithoutEffect
	if state == survey.StateUncertain {
		state, certainty = survey.StateSkipped, 0
		reason, _ = survey.SplitReason(reason)
	}
	switch {
	case state == survey.StatePending:
		return false
	case state == survey.StateHeld:
		if c.awaitsWitnesses == nil {
			c.awaitsWitnesses = map[record.OrderID]bool{}
		}
		c.awaitsWitnesses[id] = c.awaitsWitnesses[id] || slices.Contains(witnessHolds, reason)
		c.observer.HandleHold(id, reason)
		return false
	case state == survey.StateSkipped && reason == string(actuator.ReasonOvertaken) && c.awaitsWitnesses[id]:
		c.observer.HandleSkip(id, checker.SkipOvertakenWhileHeld|certainty)
	case state == survey.StateSkipped:
		c.observer.HandleSkip(id, skipReasons[actuator.Reason(reason)]|certainty)
	case state == survey.StateFailed && strings.HasSuffix(reason, string(actuator.ReasonInterrupted)):
		c.observer.HandleSkip(id, checker.SkipInterrupted)
	default:
		c.observer.HandleSkip(id, checker.SkipUnreported)
	}
	return true
}
