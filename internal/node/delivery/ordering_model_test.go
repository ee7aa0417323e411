package delivery

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

// modelOrder is what the model knows about one order. It takes nothing from the state of the consumer.
type modelOrder struct {
	store.Entry
	hold eligibility.Hold
	// isInSnapshot means that the witnesses held the order when the disk was lost.
	isInSnapshot, isLogged, isExpired bool
	// precedesJoin means that the order is of the group "flood", and was logged before the device joined that.
	precedesJoin bool
	// hasRun covers every disk. The other fields cover the present one.
	hasRun, isHanded, isRunning, isApplied bool
	// These are the lengths of the trace at the arrival and at the last handout.
	logIndex, handoutIndex int
	// failedAt is 0 unless the last attempt has failed.
	failedAt time.Duration
}

func (o *modelOrder) String() string {
	return fmt.Sprintf("%s@%d%s%s", o.Subject, o.IssuedAt/time.Minute.Milliseconds(), map[bool]string{true: "/command"}[o.OneShot], o.TargetGroups)
}

func (o *modelOrder) isLaterThan(other *modelOrder) bool {
	return o.Subject == other.Subject && o.IssuedAt > other.IssuedAt
}

// stationModel drives the consumer "valve" as a core and an actuator, and checks the rules at the top of ordering.go.
type stationModel struct {
	t       *testing.T
	random  *rand.Rand
	orders  []*modelOrder
	options client.ConsumerOptions
	// lastRun is the state of the actuator.
	lastRun               map[string]*modelOrder
	hasJoined, isCaughtUp bool
	// hasLeft means that the device has left the group "home", to which it belongs from the start.
	hasLeft   bool
	now       time.Duration
	logEpoch  uint64
	storage   memoryStorage
	consumers *Consumers
	trace     []string
}

func newStationModel(t *testing.T, seed uint64) *stationModel {
	m := &stationModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), lastRun: map[string]*modelOrder{}, isCaughtUp: true}
	m.options.OneShotRetry = []string{"", client.OneShotRetryNever, client.OneShotRetryAlways}[seed%3]
	m.record("seed %d, one_shot_retry %q", seed, m.options.OneShotRetry)
	homeRandom := rand.New(rand.NewPCG(seed, 1))
	for index := range 4 + m.random.IntN(10) {
		order := &modelOrder{Entry: newEntry(index+1, string(rune('a'+m.random.IntN(3))))}
		order.IssuedAt *= 4 * time.Minute.Milliseconds() // The orders span two priorities.
		order.OneShot, order.ExpiresAt = m.random.IntN(2) == 0, time.Hour.Milliseconds()*2
		if m.random.IntN(5) == 0 {
			order.TargetGroups = []string{"flood"}
		} else if homeRandom.IntN(2) == 0 {
			order.TargetGroups = []string{"home"}
		}
		m.orders = append(m.orders, order)
	}
	m.restart()
	return m
}

func (m *stationModel) record(format string, arguments ...any) {
	m.trace = append(m.trace, fmt.Sprintf(format, arguments...))
}

func (m *stationModel) failf(format string, arguments ...any) {
	m.t.Helper()
	m.t.Fatalf("%s, after:\n%s", fmt.Sprintf(format, arguments...), strings.Join(m.trace, "\n"))
}

func (m *stationModel) isTargeted(order *modelOrder) bool {
	return len(order.TargetGroups) == 0 || slices.Contains(m.listGroups(), order.TargetGroups[0])
}

func (m *stationModel) listGroups() (groups []string) {
	if m.hasJoined {
		groups = append(groups, "flood")
	}
	if !m.hasLeft {
		groups = append(groups, "home")
	}
	return groups
}

// hasOrder considers the orders that target the device.
func (m *stationModel) hasOrder(isSelected func(*modelOrder) bool) bool {
	return slices.ContainsFunc(m.orders, func(order *modelOrder) bool { return m.isTargeted(order) && isSelected(order) })
}

func (m *stationModel) findOrder(id string) *modelOrder {
	return m.orders[slices.IndexFunc(m.orders, func(order *modelOrder) bool { return order.ID.String() == id })]
}

func (m *stationModel) assessOrder(id record.OrderID, _ []string) eligibility.Assessment {
	order := m.findOrder(id.String())
	assessment := eligibility.Assessment{Hold: order.hold, IsInquiryOpen: order.hold == eligibility.HoldSnapshotListing}
	if order.isExpired {
		assessment.Expiry = eligibility.ExpiryReached
	}
	if order.isInSnapshot {
		assessment.History = eligibility.HistoryRecovered
	}
	for _, later := range m.orders {
		switch {
		case order.OneShot || !m.isTargeted(later) || !later.isLaterThan(order) || !later.isInSnapshot || later.isLogged:
		case later.OneShot:
			assessment.MissingCommand = eligibility.MissingCommandAwaited
		default:
			assessment.PendingSuccessor = later.ID
		}
	}
	return assessment
}

// restart ends the daemon and the consumer's process.
func (m *stationModel) restart() {
	config := Config{Storage: &m.storage, Assess: m.assessOrder, LogEpoch: m.logEpoch, HasLostState: m.logEpoch > 0,
		Clock: func() time.Duration { return m.now }, IsCaughtUp: func() bool { return m.isCaughtUp }}
	config.Targets = m.listGroups()
	if m.storage.states == nil {
		m.storage.states = map[string][]byte{}
	}
	var err error
	m.consumers, err = LoadConsumers(NewLog(config), maps.Clone(m.storage.states))
	requireSuccess(m.t, err)
	for _, order := range m.orders { // After a wipe, the peer has no consumer yet.
		if outcome, _ := m.consumers.FindResult(order.ID, m.assessOrder); outcome == eligibility.OutcomeApplied && !order.hasRun && !m.hasLeft {
			m.failf("%s is applied, although it has not run", order)
		}
	}
	_, err = m.consumers.Open("valve", m.options)
	requireSuccess(m.t, err)
	for _, order := range m.orders {
		order.isRunning = false
	}
}

func (m *stationModel) wipeDisk() {
	m.storage, m.logEpoch, m.isCaughtUp = memoryStorage{}, m.logEpoch+1, false
	for _, order := range m.orders {
		isInSnapshot := order.isInSnapshot || order.isLogged || m.random.IntN(8) == 0
		*order = modelOrder{Entry: order.Entry, isInSnapshot: isInSnapshot, isExpired: order.isExpired, hasRun: order.hasRun}
		m.record("wipe: %s is in the snapshot: %t", order, isInSnapshot)
	}
	m.restart()
}

// joinGroup needs a complete log, since a core begins its recovery again after a change of groups.
func (m *stationModel) joinGroup() {
	if m.hasJoined || slices.ContainsFunc(m.orders, func(order *modelOrder) bool { return order.isInSnapshot && !order.isLogged }) {
		return
	}
	m.consumeAll()
	m.record("join")
	for _, order := range m.orders {
		order.precedesJoin = order.isLogged && !m.isTargeted(order)
	}
	m.hasJoined, m.isCaughtUp = true, false
	m.restart()
}

func (m *stationModel) logOrder(order *modelOrder) {
	if !order.isLogged {
		m.record("log %s", order)
		m.storage.appendEntry(order.Entry)
		order.isLogged, order.Sequence, order.logIndex = true, m.storage.LastSequence(), len(m.trace)
		m.consumers.Wake()
	}
}

func (m *stationModel) isSuperseded(order *modelOrder) bool {
	return !order.OneShot && m.hasOrder(func(later *modelOrder) bool {
		return !later.OneShot && later.isLaterThan(order) && (later.isLogged || later.isInSnapshot)
	})
}

// mayUndoCommand is the only excuse for a setpoint in force that does not run.
func (m *stationModel) mayUndoCommand(setpoint *modelOrder) bool {
	return m.hasOrder(func(later *modelOrder) bool {
		return later.OneShot && later.isLaterThan(setpoint) && (later.hasRun || later.isInSnapshot || later.precedesJoin && !setpoint.isHanded)
	})
}

// isOwed reports whether the consumer has yet to get an order of the log that can run safely.
func (m *stationModel) isOwed(order *modelOrder) bool {
	if !m.isTargeted(order) || !order.isLogged || order.isHanded || order.isExpired {
		return false
	} else if order.OneShot {
		return !order.isInSnapshot && !order.precedesJoin
	}
	return !m.isSuperseded(order) && !m.mayUndoCommand(order)
}

// isReady reports whether nothing that concerns its subject, or any command, may delay an order.
func (m *stationModel) isReady(order *modelOrder) bool {
	isBlocking := func(other *modelOrder) bool { return other.isRunning || other.hold != eligibility.HoldNone }
	hasCommand := m.hasOrder(func(other *modelOrder) bool {
		return other.Subject == order.Subject && other.OneShot && other.isLogged && !other.isApplied && !other.isInSnapshot
	})
	return m.isOwed(order) && (m.isCaughtUp || !order.precedesJoin) &&
		!m.hasOrder(func(other *modelOrder) bool {
			return isBlocking(other) && (hasCommand || other.Subject == order.Subject)
		})
}

func (m *stationModel) isRetryDue(order *modelOrder) bool {
	return !order.OneShot && order.failedAt != 0 && m.now >= order.failedAt+maxBackoff && !order.isExpired && !m.isSuperseded(order) && !m.mayUndoCommand(order)
}

func (m *stationModel) checkHandout(order *modelOrder, attempt uint32) {
	switch {
	case !m.isTargeted(order) || order.isExpired || order.hold != eligibility.HoldNone || m.isSuperseded(order) || order.isApplied:
		m.failf("%s is not targeted, or is expired, held, superseded or applied", order)
	case order.hasRun && attempt == 1 || order.OneShot && (order.isInSnapshot || order.isHanded && m.options.OneShotRetry == client.OneShotRetryNever):
		m.failf("%s is repeated as attempt %d", order, attempt)
	case !order.OneShot && m.mayUndoCommand(order):
		m.failf("%s undoes a command", order)
	}
	newestIssuedAt := slices.MaxFunc(m.storage.entries, func(a, b store.Entry) int { return int(a.IssuedAt - b.IssuedAt) }).IssuedAt
	isNew := func(o *modelOrder) bool {
		return !o.isInSnapshot && newestIssuedAt-o.IssuedAt <= 15*time.Minute.Milliseconds()
	}
	for _, other := range m.orders {
		isEarlierCommand := order.OneShot && other.OneShot && other.IssuedAt < order.IssuedAt && other.Sequence < order.Sequence
		hasPredecessor := m.hasOrder(func(earlier *modelOrder) bool {
			return other.isLaterThan(earlier) && (m.isOwed(earlier) || earlier.isHanded && !earlier.isApplied)
		})
		switch {
		case other.Subject == order.Subject && other.isRunning:
			m.failf("%s overlaps %s", order, other)
		case order.isHanded && other.isLaterThan(order) && other.handoutIndex > order.handoutIndex:
			m.failf("%s is retried after %s", order, other)
		case order.isLaterThan(other) && m.isRetryDue(other) && !order.isHanded && other.handoutIndex < order.logIndex:
			m.failf("%s overtakes the due retry of %s", order, other)
		case !m.isOwed(other) || order.isHanded:
		case order.isLaterThan(other) && other.hold != eligibility.HoldRepair:
			m.failf("%s overtakes %s", order, other)
		case isEarlierCommand && !m.hasOrder(func(held *modelOrder) bool { return held.hold != eligibility.HoldNone }):
			m.failf("%s overtakes the command %s", order, other)
		case !isNew(order) && isNew(other) && !other.OneShot && other.Subject != order.Subject && !hasPredecessor && m.isReady(other):
			m.failf("the new %s waits for the old %s", other, order)
		}
	}
}

// consumeOrder returns false if there is no order. client.ResultNone stands for a crash during the attempt.
func (m *stationModel) consumeOrder(result client.Result) bool {
	delivery, isFound, err := m.consumers.TakeNext("valve", 0)
	if requireSuccess(m.t, err); !isFound {
		if index := slices.IndexFunc(m.orders, m.isReady); index >= 0 {
			m.failf("%s is withheld", m.orders[index])
		}
		return false
	}
	order := m.findOrder(delivery.ID)
	m.record("handout of %s, attempt %d, result %q", order, delivery.Attempt, result)
	m.checkHandout(order, delivery.Attempt)
	order.hasRun, order.isHanded, order.handoutIndex, m.lastRun[order.Subject] = true, true, len(m.trace), order
	if order.failedAt = 0; result == client.ResultNone {
		m.restart()
	} else {
		m.acknowledge(order, result)
	}
	return true
}

func (m *stationModel) acknowledge(order *modelOrder, result client.Result) {
	order.isRunning, order.isApplied = result == client.ResultRunning, result == client.ResultApplied
	if result == client.ResultFailed {
		order.failedAt = m.now
	}
	requireSuccess(m.t, m.consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: order.ID.String(), Result: result, Retry: result == client.ResultFailed}))
}

func (m *stationModel) consumeAll() {
	for isFound := true; isFound; {
		isFound = m.consumeOrder(client.ResultApplied)
	}
}

func (m *stationModel) runStep() {
	m.now += time.Second
	results := []client.Result{client.ResultNone, client.ResultFailed, client.ResultRunning, client.ResultApplied}
	switch order, choice := m.orders[m.random.IntN(len(m.orders))], m.random.IntN(100); {
	case choice < 40:
		m.logOrder(order)
	case choice < 65:
		m.consumeOrder(results[min(m.random.IntN(6), 3)])
	case choice < 77:
		if order.isRunning {
			m.record("end of %s", order)
			m.acknowledge(order, results[1+2*m.random.IntN(2)])
		}
	case choice < 89:
		if order.hold != eligibility.HoldNone {
			order.hold = eligibility.HoldNone
		} else if !order.isLogged {
			order.hold = []eligibility.Hold{eligibility.HoldClock, eligibility.HoldSnapshotListing, eligibility.HoldRepair}[m.random.IntN(3)]
		}
		m.record("hold %d of %s", order.hold, order)
		m.consumers.Wake()
	case choice < 91:
		m.record("expiry of %s", order)
		order.isExpired = true
		m.consumers.Wake()
	case choice < 94:
		m.record("restart")
		m.restart()
	case choice < 96:
		m.record("caught up")
		m.isCaughtUp = true
	case choice < 98:
		m.joinGroup()
	default:
		m.wipeDisk()
	}
}

// checkEnd ends every fault, and compares the actuator with the order in force.
func (m *stationModel) checkEnd() {
	m.record("end of the faults")
	for _, order := range m.orders {
		if order.hold = eligibility.HoldNone; order.isRunning {
			m.acknowledge(order, client.ResultApplied)
		}
		m.logOrder(order)
	}
	m.now, m.isCaughtUp = m.now+maxBackoff, true
	m.consumers.Wake()
	m.consumeAll()
	isReported, inForce := map[string]bool{}, map[string]*modelOrder{}
	for _, unresolved := range m.consumers.List()[0].Unresolved {
		isReported[unresolved.Subject] = true
		if order := m.findOrder(unresolved.ID); order.isApplied && m.lastRun[order.Subject].IssuedAt >= order.IssuedAt {
			m.failf("%s is reported as %s, although nothing has undone it", order, unresolved.Outcome)
		}
	}
	for _, order := range m.orders {
		if !m.isTargeted(order) {
			continue
		}
		outcome, reason := m.consumers.FindResult(order.ID, m.assessOrder)
		isAccurate := outcome == eligibility.OutcomeApplied && order.isApplied || outcome == eligibility.OutcomeFailed && order.isHanded ||
			outcome == eligibility.OutcomeSkipped && !order.isApplied && reason != ""
		if !isAccurate {
			m.failf("%s has outcome %d with reason %q", order, outcome, reason)
		}
		if order.isHanded || !order.isExpired && !m.isSuperseded(order) && (!order.OneShot || !order.precedesJoin) {
			inForce[order.Subject] = order
		}
	}
	for subject, order := range inForce {
		if (m.lastRun[subject] != order || !order.isApplied) && !isReported[subject] && !order.isExpired && !m.isSuperseded(order) {
			m.failf("the actuator is at %s instead of %s, without a report", m.lastRun[subject], order)
		}
	}
}

// checkRestore follows checkEnd, and restores a backup of that moment. Only a setpoint that another group's may have replaced loses its result.
func (m *stationModel) checkRestore() {
	m.record("restore")
	outcomes := map[*modelOrder]eligibility.Outcome{}
	for _, order := range m.orders {
		outcomes[order], _ = m.consumers.FindResult(order.ID, m.assessOrder)
	}
	m.logEpoch++
	m.restart()
	for _, order := range m.orders {
		mayBeReplaced := !order.OneShot && slices.ContainsFunc(m.orders, func(other *modelOrder) bool {
			return other.Subject == order.Subject && !other.OneShot && !m.isTargeted(other) &&
				!m.hasOrder(func(later *modelOrder) bool {
					return later.OneShot && later.isApplied && later.isLaterThan(other) && (len(later.TargetGroups) == 0 || later.isLaterThan(order))
				})
		})
		if outcome, reason := m.consumers.FindResult(order.ID, m.assessOrder); order.isApplied && !mayBeReplaced && outcome != outcomes[order] {
			m.failf("%s has outcome %d with reason %q, expected %d", order, outcome, reason, outcomes[order])
		}
	}
}

// consumeWithoutUndoing applies every order after checkEnd, and returns the last one of each subject that got one.
// No subject may end at a setpoint that undoes its last order, if that is a command.
func (m *stationModel) consumeWithoutUndoing() map[string]*modelOrder {
	lastOrders := map[string]*modelOrder{}
	for {
		delivery, isFound, err := m.consumers.TakeNext("valve", 0)
		if requireSuccess(m.t, err); !isFound {
			break
		}
		order := m.findOrder(delivery.ID)
		m.record("handout of %s", order)
		requireSuccess(m.t, m.consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}))
		lastOrders[order.Subject] = order
	}
	for subject, order := range lastOrders {
		if last := m.lastRun[subject]; last != nil && last.OneShot && !order.OneShot && last.isLaterThan(order) &&
			!slices.ContainsFunc(m.orders, func(later *modelOrder) bool { return !later.OneShot && later.hasRun && later.isLaterThan(last) }) {
			m.failf("%s undoes %s", order, last)
		}
	}
	return lastOrders
}

// checkMove follows checkEnd. The device moves from "home" to "flood", and is then restored from before that move.
// No setpoint that another group's has replaced meanwhile may stay applied.
func (m *stationModel) checkMove() {
	backup, hasJoined := maps.Clone(m.storage.states), m.hasJoined
	m.record("move")
	m.hasJoined, m.hasLeft = true, true
	m.restart()
	moved := m.consumeWithoutUndoing()
	m.record("restore from before the move")
	m.hasJoined, m.hasLeft, m.storage.states, m.logEpoch = hasJoined, false, maps.Clone(backup), m.logEpoch+1
	m.restart()
	for _, order := range m.orders {
		replacement := moved[order.Subject]
		if outcome, _ := m.consumers.FindResult(order.ID, m.assessOrder); outcome == eligibility.OutcomeApplied &&
			!order.OneShot && !m.isSuperseded(order) && replacement != nil && !m.isTargeted(replacement) {
			m.failf("%s stays applied after %s", order, replacement)
		}
	}
	m.storage.states, m.logEpoch = backup, m.logEpoch-1
	m.restart()
}

// checkLostReversal follows a restore. The lost disk has run a command that was issued before every other order of subject.
func (m *stationModel) checkLostReversal(subject string) {
	last, late := m.lastRun[subject], &modelOrder{Entry: newEntry(len(m.orders)+1, subject), isInSnapshot: true}
	if last == nil || !last.isApplied || m.isSuperseded(last) ||
		m.hasOrder(func(later *modelOrder) bool { return later.isLaterThan(last) && (later.hasRun || later.isInSnapshot) }) {
		return
	}
	last.isInSnapshot, late.OneShot, m.orders = true, true, append(m.orders, late)
	m.logOrder(late)
	if outcome, _ := m.consumers.FindResult(last.ID, m.assessOrder); outcome == eligibility.OutcomeApplied {
		m.failf("%s stays applied after %s", last, late)
	}
}

// checkReplay follows checkEnd, and replaces the consumer with one that repeats the commands of a lost disk.
func (m *stationModel) checkReplay() {
	m.record("replay with include_recovered")
	m.storage.states, m.logEpoch, m.options.IncludeRecovered = nil, m.logEpoch+1, true
	for _, order := range m.orders {
		order.isInSnapshot, order.isExpired = true, order.isExpired || order.OneShot && m.random.IntN(2) == 0
	}
	m.restart()
	m.consumeWithoutUndoing()
}

func TestActuatorEndsAtOrderInForceUnderRandomHistories(t *testing.T) {
	for seed := range uint64(5000) {
		m := newStationModel(t, seed)
		for range 10 + m.random.IntN(60) {
			m.runStep()
		}
		m.checkEnd()
		m.checkMove()
		m.checkRestore()
		m.checkLostReversal("a")
		m.checkReplay()
	}
}
