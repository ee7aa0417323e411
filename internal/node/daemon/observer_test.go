package daemon

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

var observerOptions = client.ConsumerOptions{IncludeSuperseded: true, Subjects: []string{"intake*"}, RetryDelaySeconds: 0.05}

func TestObserverReadsTheLogInSequenceAcrossRestarts(t *testing.T) {
	t.Parallel()
	station, now := startStation(t), time.Now().UnixMilli()
	station.issueOrder(record.Header{Subject: "intake"}, "close")
	station.issueOrder(record.Header{Subject: "pump"}, "filtered")
	station.issueOrder(record.Header{Subject: "intake", TargetGroups: []string{"north"}}, "untargeted")
	station.issueOrder(record.Header{Subject: "intake/2", IssuedAt: now - 60_000, ExpiresAt: now - 30_000}, "expired")
	station.issueOrder(record.Header{Subject: "intake", IssuedAt: now}, "late open")
	station.issueOrder(record.Header{Subject: "intake", Tombstone: true}, "")
	observer := station.connectConsumer("logger", observerOptions)
	station.applyNext(observer, "close", 1)
	station.requireNext(observer, "late open", 1)
	station.stop()
	if delivery := station.start().applyNext(observer, "late open", 2); !delivery.Superseded {
		t.Errorf("delivery %+v, expected the flag superseded", delivery)
	}
	if delivery := station.applyNext(observer, "", 1); !delivery.Tombstone {
		t.Errorf("delivery %+v, expected the tombstone", delivery)
	}
	station.stop()
	if status := station.start().consumers.List()[0]; status.UnreadCount != 0 || status.AppliedCount != 3 || status.SkippedCount != 1 {
		t.Errorf("status %+v, expected 3 applied orders, 1 skipped and none unread", status)
	}
}

func TestObserverPassesOrdersThatAreHeldRunningOrAwaitARetry(t *testing.T) {
	t.Parallel()
	station := startStation(t)
	observer := station.connectConsumer("logger", observerOptions)
	station.issueOrder(record.Header{Subject: "intake/1", OneShot: true, IssuedAt: time.Now().Add(5 * time.Second).UnixMilli()}, "postdated")
	station.issueOrder(record.Header{Subject: "intake/2"}, "slow")
	station.issueOrder(record.Header{Subject: "intake/2"}, "after slow")
	station.issueOrder(record.Header{Subject: "intake/3"}, "flaky")
	acknowledge := func(delivery client.Delivery, result client.Result) {
		requireSuccess(t, observer.Acknowledge(t.Context(), client.Acknowledgement{ID: delivery.ID, Result: result, Retry: result == client.ResultFailed}))
	}
	slow := station.requireNext(observer, "slow", 1)
	acknowledge(slow, client.ResultRunning)
	acknowledge(station.requireNext(observer, "flaky", 1), client.ResultFailed)
	station.applyNext(observer, "flaky", 2)
	if status := station.consumers.List()[0]; status.RunningCount != 1 || status.HeldCounts[client.HeldIssueTime] != 1 {
		t.Errorf("status %+v, expected one running order, and one that awaits its issue time", status)
	}
	acknowledge(slow, client.ResultNone)
	station.applyNext(observer, "after slow", 1)
	station.applyNext(observer, "postdated", 1)
}

func TestObserverFindsAnOrderBehindManyOfOtherSubjects(t *testing.T) {
	t.Parallel()
	p := enrollPeer(t, 1).start()
	for index := range 1100 {
		p.storeOrders(newOrder(fmt.Sprint("pump/", index), 0, nil))
	}
	p.storeOrders(newOrder("intake", 0, []byte("close")))
	p.connectConsumer("logger", observerOptions)
	if delivery, _, err := p.takeNext("logger"); err != nil || string(delivery.Payload) != "close" {
		t.Errorf("got %q, error %v, expected the last order without a wait", delivery.Payload, err)
	}
}

func TestObserverRepeatsNoCommandAfterAWipeOrAsAnActuator(t *testing.T) {
	t.Parallel()
	station := startStation(t)
	observer := station.connectConsumer("logger", observerOptions)
	station.issueOrder(record.Header{Subject: "intake/1"}, "close")
	station.issueOrder(record.Header{Subject: "intake/2", OneShot: true}, "flush")
	station.applyNext(observer, "close", 1)
	station.applyNext(observer, "flush", 1)

	station.applyNext(station.connectConsumer("logger", client.ConsumerOptions{}), "close", 2)
	station.requireNoOrder("logger")
	station.requireMetrics(`consumer_results_total{consumer="logger",result="applied"} 3`)
	observer = station.connectConsumer("logger", observerOptions)
	station.requireNoOrder("logger")

	station.stop()
	requireSuccess(t, os.RemoveAll(station.Directory.StorePath()))
	station.start().applyNext(observer, "close", 2)
	station.waitForOrderCount(2)
	station.requireNoOrder("logger")
}

func TestObserverReadsOnWhileARetryIsAlwaysDue(t *testing.T) {
	t.Parallel()
	p := enrollPeer(t, 1).start()
	p.storeOrders(newOrder("intake/1", 0, []byte("refused")), newOrder("intake/2", 0, []byte("close")))
	options := observerOptions
	options.RetryDelaySeconds = 1e-6
	observer := p.connectConsumer("logger", options)
	failure := client.Acknowledgement{ID: p.requireNext(observer, "refused", 1).ID, Result: client.ResultFailed, Retry: true}
	requireSuccess(t, observer.Acknowledge(t.Context(), failure))
	p.applyNext(observer, "close", 1)
	p.applyNext(observer, "refused", 2)
}

func TestObserverReadsOnBehindAnyNumberOfFailingOrders(t *testing.T) {
	t.Parallel()
	const failingCount = 300
	p := enrollPeer(t, 1).start()
	for index := range failingCount {
		p.storeOrders(newOrder(fmt.Sprint("intake/", index), 0, []byte("refused")))
	}
	p.storeOrders(newOrder("intake", 0, []byte("close")))
	options := observerOptions
	options.RetryDelaySeconds = 3600
	observer := p.connectConsumer("logger", options)
	for range failingCount {
		failure := client.Acknowledgement{ID: p.requireNext(observer, "refused", 1).ID, Result: client.ResultFailed, Retry: true}
		requireSuccess(t, observer.Acknowledge(t.Context(), failure))
		if status := p.consumers.List()[0]; len(status.Unresolved) > 0 {
			break
		}
	}
	if status := p.consumers.List()[0]; len(status.Unresolved) != 1 || status.UnreadCount != failingCount+1 {
		t.Fatalf("status %+v, expected one report and %d unread orders", status, failingCount+1)
	}
	p.stop()
	p.start()
	appliedIDs := map[string]bool{}
	for range failingCount + 1 {
		delivery, isFound, err := observer.PollNext(t.Context(), liveDeadline)
		if err != nil || !isFound {
			t.Fatalf("no order and error %v after %d orders, expected %d", err, len(appliedIDs), failingCount+1)
		}
		appliedIDs[delivery.ID] = true
		requireSuccess(t, observer.Acknowledge(t.Context(), delivery.BuildAcknowledgement(client.ResultApplied)))
	}
	if status := p.consumers.List()[0]; len(appliedIDs) != failingCount+1 || status.UnreadCount != 0 || len(status.Unresolved) != 0 {
		t.Errorf("%d distinct orders and status %+v, expected %d and nothing left", len(appliedIDs), status, failingCount+1)
	}
}

// deferFailingOrders fails orders until some are deferred, and returns their IDs in sequence.
func (p *testPeer) deferFailingOrders() (observer *client.Consumer, failedIDs []string) {
	const failingCount = 256
	for index := range failingCount {
		p.storeOrders(newOrder(fmt.Sprint("intake/", index), 0, []byte("refused")))
	}
	p.storeOrders(newOrder("intake", 0, []byte("close")))
	options := observerOptions
	options.RetryDelaySeconds = 3600
	observer = p.connectConsumer("logger", options)
	for range failingCount {
		failure := client.Acknowledgement{ID: p.requireNext(observer, "refused", 1).ID, Result: client.ResultFailed, Retry: true}
		requireSuccess(p.t, observer.Acknowledge(p.t.Context(), failure))
		failedIDs = append(failedIDs, failure.ID)
	}
	p.applyNext(observer, "close", 1)
	return observer, failedIDs
}

func TestObserverReadsANewOrderBeforeReadmittedRetries(t *testing.T) {
	t.Parallel()
	p := enrollPeer(t, 1).start()
	observer, _ := p.deferFailingOrders()
	p.applyNext(observer, "refused", 2)
	p.storeOrders(newOrder("intake", 0, []byte("open")))
	p.applyNext(observer, "open", 1)
	p.applyNext(observer, "refused", 2)
}

func TestDismissalEndsTheRetriesOfADeferredOrder(t *testing.T) {
	t.Parallel()
	p := enrollPeer(t, 1).start()
	observer, failedIDs := p.deferFailingOrders()
	dismissedIDs := []string{p.consumers.List()[0].Unresolved[0].ID, failedIDs[200], failedIDs[255]}
	for _, id := range dismissedIDs {
		requireSuccess(t, p.client.DismissOrder(t.Context(), "logger", id))
	}
	remainingIDs := slices.DeleteFunc(failedIDs, func(id string) bool { return slices.Contains(dismissedIDs, id) })
	if status := p.consumers.List()[0]; status.UnreadCount != uint64(len(remainingIDs)) || status.Unresolved[0].ID == dismissedIDs[0] {
		t.Fatalf("status %+v, expected %d unread orders and no report of %s", status, len(remainingIDs), dismissedIDs[0])
	}
	for _, id := range remainingIDs {
		delivery := p.requireNext(observer, "refused", 2)
		if delivery.ID != id {
			t.Fatalf("order %s, expected %s", delivery.ID, id)
		}
		requireSuccess(t, observer.Acknowledge(t.Context(), delivery.BuildAcknowledgement(client.ResultApplied)))
	}
}
