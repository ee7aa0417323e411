package delivery

import (
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func (d *device) expectCurrentUnknown(subject string) {
	d.t.Helper()
	if _, err := d.log.ReadCurrentOrders(nil); !client.HasCode(err, client.CodeUnavailable) || !strings.Contains(err.Error(), subject) {
		d.t.Errorf("current orders: error %v, expected a refusal that names %q", err, subject)
	}
}

func TestHeldOrderDelaysNoOther(t *testing.T) {
	for _, hold := range []eligibility.Hold{eligibility.HoldSnapshotListing, eligibility.HoldUnsealed, eligibility.HoldClock} {
		d := newDevice(t)
		d.openConsumer("valve", client.ConsumerOptions{IncludeRecovered: true})
		held := newOrder("held", record.Header{})
		d.setAssessment(eligibility.Assessment{Hold: hold}, held)
		d.deliverOrders(held, newOrder("next", record.Header{}))
		d.expectPayloads("valve", "next")
		d.restart(func() {})
		d.expectPayloads("valve")
		d.expectOutcome(held, eligibility.OutcomeHeld, holdReasons[hold])
		d.expectCurrentUnknown("held")
		expectSelected(t, d.readCurrent("next"), isAnyOrder, "next")
		d.setAssessment(eligibility.Assessment{}, held)
		d.expectAttempt("held", 1)
	}
}

func TestRecoveryYieldsNewOrdersAndThenCurrentBacklog(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.openConsumer("archive", client.ConsumerOptions{IncludeRecovered: true})
	opening, closing := newOrder("open", record.Header{Subject: "intake"}), newOrder("close", record.Header{Subject: "intake", IssuedAt: 1})
	ancient, old := newOrder("ancient", record.Header{}), newOrder("old siren", record.Header{OneShot: true})
	uncertain, fresh := newOrder("uncertain siren", record.Header{OneShot: true}), newOrder("new siren", record.Header{OneShot: true})
	d.setAssessment(eligibility.Assessment{Hold: eligibility.HoldSnapshotOpen}, opening, closing, ancient, old, uncertain, fresh)
	d.deliverOrders(opening, closing, ancient, old, uncertain, fresh)
	d.expectPayloads("archive")
	expectSelected(t, d.log.ReadOrders(0), func(order client.Order) bool { return !order.Recovered || order.Held != client.HeldRecovery })

	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, opening, closing, old)
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryUnknowable}, ancient)
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryUncertain}, uncertain)
	d.setAssessment(eligibility.Assessment{}, fresh)
	d.expectPayloads("archive", "close", "ancient", "old siren", "uncertain siren", "new siren")
	requireSuccess(t, d.consumers.Delete("archive"))
	d.expectAttempt("uncertain siren", 2)
	d.acknowledge(uncertain, client.ResultApplied)
	d.expectAttempt("new siren", 1)
	d.acknowledge(fresh, client.ResultApplied)
	d.expectAttempt("close", 2)
	d.restart(func() {})
	d.expectAttempt("close", 3) // although the previous attempt was not saved
	d.expectPayloads("valve", "close")
	d.expectOutcome(old, eligibility.OutcomeSkipped, ReasonRecovered)
	d.expectOutcome(ancient, eligibility.OutcomeSkipped, ReasonUnknowable)
	d.expectProblems(client.ProblemCommandSkipped)
	d.acknowledge(old, client.ResultDismissed)
	d.expectProblems()
	d.expectOutcome(old, eligibility.OutcomeSkipped, ReasonRecovered)
}

func TestPendingSuccessorSupersedesAlsoAfterRestart(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	opening, closing := newOrder("open", record.Header{Subject: "intake"}), newOrder("close", record.Header{Subject: "intake", IssuedAt: 1})
	d.deliverOrders(opening)
	d.setAssessment(eligibility.Assessment{PendingSuccessor: closing.ID}, opening)
	d.expectPayloads("valve")
	d.expectOutcome(opening, eligibility.OutcomeSkipped, ReasonSuperseded)
	d.expectCurrentUnknown("intake")
	d.setAssessment(eligibility.Assessment{PendingSuccessor: closing.ID, IsSuccessorOverdue: true}, opening)
	d.expectOutcome(opening, eligibility.OutcomeSkipped, ReasonSuccessorOverdue)
	d.restart(func() { clear(d.assessments) })
	d.expectPayloads("valve")
	d.deliverOrders(closing)
	d.expectPayloads("valve", "close")
}

func TestWitnessClocksExpireOrders(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	expired, unknown := newOrder("expired", record.Header{ExpiresAt: 1, OneShot: true}), newOrder("unknown", record.Header{ExpiresAt: 1})
	d.setAssessment(eligibility.Assessment{Expiry: eligibility.ExpiryReached}, expired)
	d.setAssessment(eligibility.Assessment{Expiry: eligibility.ExpiryUnknown}, unknown)
	d.deliverOrders(expired, unknown)
	if delivery := d.takeNext("valve"); delivery.Subject != "unknown" || !delivery.ExpiryUnknown {
		t.Errorf("delivery %+v, expected the second order with expiry_unknown", delivery)
	}
	d.restart(func() { clear(d.assessments) })
	d.expectOutcome(expired, eligibility.OutcomeSkipped, ReasonExpired)
	d.expectProblems(client.ProblemCommandSkipped)
	d.deliverOrders(newOrder("a day later", record.Header{IssuedAt: 24 * 60}))
	d.expectProblems()
}

func TestEveryTargetedOrderHasAnOutcome(t *testing.T) {
	d := newDevice(t)
	early, skipped := newOrder("intake/early", record.Header{}), newOrder("open", record.Header{Subject: "intake"})
	applied, latest := newOrder("close", record.Header{Subject: "intake", IssuedAt: 1}), newOrder("half", record.Header{Subject: "intake", IssuedAt: 2})
	unmatched, untargeted := newOrder("siren", record.Header{}), newOrder("notice", record.Header{TargetGroups: []string{"tablets"}})
	d.deliverOrders(early)
	d.expectOutcome(early, eligibility.OutcomeStored, client.ReasonNoConsumer)
	d.openConsumer("valve", client.ConsumerOptions{Subjects: []string{"intake*"}, StartAtEnd: true})
	d.deliverOrders(skipped, applied, unmatched, untargeted)
	d.expectPayloads("valve", "close")
	d.deliverOrders(latest)
	d.restart(func() {})
	d.expectOutcome(early, eligibility.OutcomeSkipped, ReasonPassed)
	d.expectOutcome(skipped, eligibility.OutcomeSkipped, ReasonSuperseded)
	d.expectOutcome(applied, eligibility.OutcomeApplied, "")
	d.expectOutcome(unmatched, eligibility.OutcomeSkipped, ReasonNoMatch)
	d.expectOutcome(untargeted, eligibility.OutcomeStored, "")
	d.expectOutcome(latest, eligibility.OutcomePending, "valve")
}

// Regression: a consumer that reports no result hid the skip of an old command by another, once its cause had ended.
func TestSkipIsReportedAfterItsCauseHasEnded(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{})
	d.openConsumer("archive", client.ConsumerOptions{IncludeRecovered: true})
	command := newOrder("sound", record.Header{OneShot: true})
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryRecovered}, command)
	d.deliverOrders(command, newOrder("two days later", record.Header{IssuedAt: 48 * 60}))
	d.expectPayloads("valve", "two days later")
	d.setAssessment(eligibility.Assessment{History: eligibility.HistoryUncertain}, command)
	for delivery := d.takeNext("archive"); delivery.ID != ""; delivery = d.takeNext("archive") {
		requireSuccess(t, d.consumers.Acknowledge("archive", 0, client.Acknowledgement{ID: delivery.ID}))
	}
	d.expectOutcome(command, eligibility.OutcomeSkipped, ReasonPassed)
}

func TestCurrentFailsForDamageThatItIsTheFirstToRead(t *testing.T) {
	d := newDevice(t)
	d.deliverOrders(newOrder("close the intake", record.Header{Subject: "intake"}))
	d.corruptPayload("close the intake")
	if _, err := d.log.ReadCurrentOrders(nil); !client.HasCode(err, client.CodeUnavailable) {
		t.Errorf("ReadCurrentOrders returned error %v, expected code %s", err, client.CodeUnavailable)
	}
}

func TestResultOfLoggerHidesNoResultThatSubscriberOwes(t *testing.T) {
	d := newDeviceWithConsumer(t)
	d.openConsumer("logger", client.ConsumerOptions{})
	d.deliverOrders(newOrder("open", record.Header{}))
	d.expectPayloads("valve", "open")
	order := newOrder("close", record.Header{})
	d.deliverOrders(order)
	d.expectAttempt("close", 1)
	d.acknowledge(order, client.ResultNone)
	d.expectPayloads("logger", "open", "close")
	d.expectOutcome(order, eligibility.OutcomeStored, "")
	d.acknowledge(order, client.ResultApplied)
	d.expectOutcome(order, eligibility.OutcomeApplied, "")
}

func TestDoubtedIssueTimeExpiresNoOrder(t *testing.T) {
	for isDoubted, expected := range map[bool][]string{true: {"postdated", "siren"}, false: {"postdated"}} {
		d := newDevice(t)
		d.openConsumer("valve", client.ConsumerOptions{})
		command := newOrder("siren", record.Header{OneShot: true, ExpiresAt: 10})
		d.setAssessment(eligibility.Assessment{IsNewestDoubted: isDoubted}, command)
		d.deliverOrders(command, newOrder("postdated", record.Header{IssuedAt: 600}))
		d.expectPayloads("valve", expected...)
	}
}

func TestResultOfLoggerHidesNoMissingResult(t *testing.T) {
	for _, awaitsResult := range []bool{true, false} {
		d, order := newDevice(t), newOrder("close", record.Header{})
		d.openConsumer("valve", client.ConsumerOptions{AwaitsResult: awaitsResult})
		d.openConsumer("logger", client.ConsumerOptions{})
		d.deliverOrders(order)
		d.expectAttempt("close", 1)
		d.acknowledge(order, client.ResultNone)
		if d.expectPayloads("logger", "close"); awaitsResult {
			d.expectOutcome(order, eligibility.OutcomeStored, "")
		} else {
			knownbug.ExpectFailure(t, "Q12", d.checkOutcome(order, eligibility.OutcomeStored))
		}
		d.acknowledge(order, client.ResultApplied)
		d.expectOutcome(order, eligibility.OutcomeApplied, "")
	}
}
