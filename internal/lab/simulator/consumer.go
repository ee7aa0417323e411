package simulator

import (
	"fmt"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/consumer"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// consumerObserver is a node in its role as consumer.Observer.
type consumerObserver node

// startConsumer attaches the consumer to the new core of an honest process.
func (n *node) startConsumer(p *process) {
	if n.simulation.options.Defects[n.index] == DefectNoDecision {
		return
	}
	p.consumer = consumer.New(p.honestCore, (*consumerObserver)(n))
	for _, logged := range n.disk.log {
		if !logged.isSettled {
			p.consumer.WatchOrder(0, n.simulation.workload.Orders[logged.orderIndex].ID)
		}
	}
}

// getScanTime returns when the consumer next reads the receipts of its orders. That is the lab's work, and takes no CPU time.
func (p *process) getScanTime() time.Duration {
	if p.consumer == nil || p.consumer.GetScanTime() == wire.Never {
		return scenario.Forever
	}
	return p.startedAt + p.consumer.GetScanTime()
}

func (n *node) scanOrders(w *worker) {
	now := n.now - n.process.startedAt
	n.process.consumer.ScanOrders(now)
	n.flushCore(now, w)
}

// announceOrder tells the consumer about an order that is new in the log.
func (n *node) announceOrder(now time.Duration, id record.OrderID) {
	switch p := n.process; {
	case p.honestCore == nil:
	case p.consumer != nil:
		p.consumer.WatchOrder(now, id)
	default: // DefectNoDecision
		(*consumerObserver)(n).HandleHandout(now, id, 1)
	}
}

func (o *consumerObserver) HandleHandout(requestedAt time.Duration, id record.OrderID, attempt uint32) {
	orderIndex, payloadHash, _ := o.simulation.checker.FindOrder(id)
	if !o.disk.containsID(id) {
		payloadHash = [32]byte{} // The checker counts it as invalid.
	}
	// The core's clock runs ahead of the node's by the CPU time of the current batch.
	requestedAt = min(o.process.startedAt+requestedAt, o.now)
	o.simulation.checker.RecordHandout(o.index, checker.Handout{RequestedAt: requestedAt, At: o.now, ID: id, PayloadHash: payloadHash})
	o.disk.settleOrder(orderIndex)
	if o.logger != nil {
		o.logger.Info("consumer got an order", "order", orderIndex, "attempt", attempt)
	}
}

func (o *consumerObserver) HandleSkip(id record.OrderID, reason checker.SkipReason) {
	orderIndex, _, _ := o.simulation.checker.FindOrder(id)
	o.simulation.checker.RecordSkip(o.index, o.now, id, reason)
	o.disk.settleOrder(orderIndex)
	if o.logger != nil {
		o.logger.Info("consumer skipped an order", "order", orderIndex, "reason", reason)
	}
}

func (o *consumerObserver) HandleHold(id record.OrderID, reason string) {
	o.probe.recordHold(id, reason)
	if o.logger == nil || o.loggedHolds[id] == reason {
		return
	}
	if o.loggedHolds == nil {
		o.loggedHolds = map[record.OrderID]string{}
	}
	orderIndex, _, _ := o.simulation.checker.FindOrder(id)
	o.loggedHolds[id] = reason
	o.logger.Info("order held", "order", orderIndex, "reason", reason)
}

func (o *consumerObserver) HandleStartTimeout() {
	o.simulation.checker.RecordStartTimeout(o.index, o.now)
}

// HandleCallEnd ends the run with an error: on a disk without errors, no call of the consumer may fail.
func (o *consumerObserver) HandleCallEnd(err error) {
	if err != nil {
		panic(fmt.Sprintf("consumer failed: %v", err))
	}
}
