package simulator

import (
	"fmt"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/consumer"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/node/delivery"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

// application drives the consumer of an honest process. Each of its calls returns when the state writes of that call are synced.
type application struct {
	// Consumer is nil until the first step calls openConsumer.
	*consumer.Consumer
	openConsumer func() (*consumer.Consumer, error)
	consumers    *delivery.Consumers
	storage      consumerStorage
	// stepAt is the time of the next step, unless a write is still in progress then.
	stepAt time.Duration
	// handout is the result of the request that began at requestedAt, until that request has returned.
	handout     *consumer.Handout
	requestedAt time.Duration
	// heldIDs becomes checker.Handout.HeldIDs.
	heldIDs [][32]byte
}

func (a *application) getNextTime() time.Duration {
	switch {
	case a == nil:
		return scenario.Forever
	case len(a.storage.writes) > 0:
		return a.storage.writes[0].syncedAt
	}
	return a.stepAt
}

// installConsumer gives the disk of a stopped peer a consumer that has got its history.
func (n *node) installConsumer() {
	storage := consumerStorage{node: n}
	requireSuccess(consumer.Install(delivery.Config{Storage: &storage, Targets: n.device.Certificate.ListTargets(), LogEpoch: n.disk.epoch}))
	for _, write := range storage.writes {
		if n.disk.state[write.Name] = write.Data; n.disk.stateAtTimeZero != nil {
			n.disk.stateAtTimeZero[write.Name] = write.Data
		}
	}
}

// startApplication takes the consumer's files out of states. It precedes the creation of the core, as in the daemon.
func (n *node) startApplication(p *process, states map[string][]byte) {
	a := &application{storage: consumerStorage{node: n}, stepAt: n.now}
	readClock := func() time.Duration { return max(n.now, n.cpu.idleAt) - p.startedAt }
	assess := func(id record.OrderID, targets []string) eligibility.Assessment {
		if n.simulation.options.Defects[n.index] == DefectNoAssessment {
			return eligibility.Assessment{}
		}
		assessment := p.honestCore.AssessOrder(readClock(), id, targets)
		if assessment.Hold == eligibility.HoldSnapshotListing && !assessment.HasHoldTimeout() {
			a.heldIDs = append(a.heldIDs, id)
		}
		return assessment
	}
	var err error
	a.consumers, err = delivery.LoadConsumers(delivery.NewLog(delivery.Config{
		Storage: &a.storage, Targets: n.device.Certificate.ListTargets(), LogEpoch: n.disk.epoch, Assess: assess, Clock: readClock,
		OnHandout: func(isOneShot bool) {
			p.honestCore.RecordHandout(readClock(), isOneShot)
			p.timerAt = n.now
		},
		History: n.simulation.histories[n.disk.historyCount].summary,
	}), states)
	requireSuccess(err)
	a.storage.commitWrites(scenario.Forever)
	a.openConsumer = func() (*consumer.Consumer, error) {
		return consumer.Open(a.consumers, &a.storage, assess, uint64(n.disk.historyCount))
	}
	p.application = a
}

// wakeApplication makes the consumer look for an order.
func (n *node) wakeApplication(isEligibilityChanged bool) {
	if a := n.process.application; a != nil {
		if a.stepAt = n.now; isEligibilityChanged {
			a.consumers.Wake()
		}
	}
}

func (n *node) runApplication() {
	a, runChecker := n.process.application, n.simulation.checker
	var err error
	switch {
	case len(a.storage.writes) > 0:
		a.storage.commitWrites(n.now)
	case a.Consumer == nil:
		a.Consumer, err = a.openConsumer()
	case a.handout != nil:
		orderIndex, payloadHash, _ := n.simulation.identifyOrder(a.handout.ID, a.handout.Payload)
		runChecker.RecordHandout(n.index, checker.Handout{
			RequestedAt: a.requestedAt, At: n.now, ID: a.handout.ID, PayloadHash: payloadHash, Attempt: a.handout.Attempt, HeldIDs: a.heldIDs,
		})
		if n.logger != nil {
			n.logger.Info("consumer got an order", "order", orderIndex, "attempt", a.handout.Attempt)
		}
		err, a.handout = a.Acknowledge(a.handout), nil
	default:
		a.requestedAt, a.heldIDs = n.now, a.heldIDs[:0]
		if a.handout, err = a.TakeNext(); a.handout != nil {
			break
		}
		for _, skip := range a.TakeSkips() {
			runChecker.RecordSkip(n.index, n.now, skip.ID, skip.IsReported)
			if n.logger != nil {
				n.logger.Info("consumer skipped a command", "order_id", skip.ID, "reported", skip.IsReported)
			}
		}
		a.stepAt = scenario.Forever
		if deadline, exists := a.consumers.FindDeadline(consumer.Name); exists {
			a.stepAt = max(n.process.startedAt+deadline, n.now+1)
		}
	}
	requireSuccess(err)
}

// requireSuccess ends the run: on a disk without errors, no call of the consumer may fail.
func requireSuccess(err error) {
	if err != nil {
		panic(fmt.Sprintf("consumer failed: %v", err))
	}
}
