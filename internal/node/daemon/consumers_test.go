package daemon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/delivery"
	"marrowbasin.example/quorumcast/internal/protocol/knowntime"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// startStation returns a synchronized station with one witness. Its options may be changed by configure.
func startStation(t *testing.T, configure ...func(*testPeer)) *testPeer {
	witness := enrollPeer(t, 1)
	witness.LossPercent = 0
	station := enrollPeer(t, 2, witness.start())
	station.LossPercent = 0
	for _, apply := range configure {
		apply(station)
	}
	station.start().waitForOrderCount(0)
	station.waitForEvidence()
	return station
}

// waitForEvidence returns once the device has all evidence, and every order that is issued counts as new.
func (p *testPeer) waitForEvidence() {
	p.t.Helper()
	p.waitForStatus("the evidence", func(status client.Status) bool { return len(status.Evidence.Awaited) == 0 })
	evidence := p.GetStatus().Evidence
	time.Sleep(evidence.LatestTime.Sub(evidence.EarliestTime.Time) + 2*knowntime.Margin) // A start is dated by the upper end.
}

// issueOrder publishes an order that is issued now, unless header has an issue time, and outranks the earlier ones.
func (p *testPeer) issueOrder(header record.Header, payload string) credentials.Order {
	p.t.Helper()
	if time.Sleep(time.Millisecond); header.IssuedAt == 0 {
		header.IssuedAt = time.Now().UnixMilli()
	}
	order := network.SignOrder(header, []byte(payload))
	p.publishOrders(order)
	return order
}

func (p *testPeer) connectConsumer(name string, options client.ConsumerOptions) *client.Consumer {
	p.t.Helper()
	consumer, err := p.client.OpenConsumer(p.t.Context(), name, options)
	requireSuccess(p.t, err)
	return consumer
}

func (p *testPeer) requireNext(consumer *client.Consumer, payload string, attempt uint32) client.Delivery {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.t.Context(), liveDeadline)
	defer cancel()
	delivery, err := consumer.Next(ctx)
	if err != nil || string(delivery.Payload) != payload || delivery.Attempt != attempt {
		p.t.Fatalf("got %q as attempt %d, error %v, expected %q as attempt %d", delivery.Payload, delivery.Attempt, err, payload, attempt)
	}
	return delivery
}

// applyNext is requireNext with an acknowledgement.
func (p *testPeer) applyNext(consumer *client.Consumer, payload string, attempt uint32) client.Delivery {
	p.t.Helper()
	delivery := p.requireNext(consumer, payload, attempt)
	requireSuccess(p.t, consumer.Acknowledge(p.t.Context(), client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}))
	return delivery
}

func (p *testPeer) requireNoOrder(name string) {
	p.t.Helper()
	if delivery, isFound, err := p.takeNext(name); isFound || err != nil {
		p.t.Fatalf("got %q, error %v, expected no order", delivery.Payload, err)
	}
}

func (p *testPeer) requireMetrics(samples ...string) {
	p.t.Helper()
	var page []byte
	requireSuccess(p.t, p.client.Call(p.t.Context(), "GET", "/metrics", nil, &page))
	for _, sample := range samples {
		if !strings.Contains(string(page), "\nquorumcast_"+sample+"\n") {
			p.t.Errorf("the metrics lack %s", sample)
		}
	}
}

func TestConsumerContinuesAfterItsDaemonReturnsWithAnEmptyOrOlderStore(t *testing.T) {
	t.Parallel()
	for _, isRestored := range []bool{false, true} {
		t.Run(fmt.Sprint("restored=", isRestored), func(t *testing.T) {
			t.Parallel()
			station, backup := startStation(t), t.TempDir()
			station.connectConsumer("valve", client.ConsumerOptions{})
			requireSuccess(t, os.CopyFS(backup, os.DirFS(station.Directory.StorePath())))
			consumer := station.connectConsumer("valve", client.ConsumerOptions{Subjects: []string{"intake", "siren"}, StartAtEnd: true})
			station.issueOrder(record.Header{Subject: "intake"}, "close")
			first := station.applyNext(consumer, "close", 1)
			station.issueOrder(record.Header{Subject: "other"}, "filtered")
			station.issueOrder(record.Header{Subject: "siren", OneShot: true}, "sound")
			command := station.requireNext(consumer, "sound", 1)

			station.stop()
			if requireSuccess(t, os.RemoveAll(station.Directory.StorePath())); isRestored {
				requireSuccess(t, os.CopyFS(station.Directory.StorePath(), os.DirFS(backup)))
			}
			station.start()
			requireSuccess(t, consumer.Acknowledge(t.Context(), client.Acknowledgement{ID: command.ID, Result: client.ResultApplied}))
			if repeated := station.applyNext(consumer, "close", 2); repeated.Fence <= first.Fence || !repeated.Recovered {
				t.Errorf("delivery %+v, expected a recovered one with a fence after %d", repeated, first.Fence)
			}
			station.waitForStatus("the report", func(status client.Status) bool {
				return status.OrderCount == 3 && hasProblem(status, client.ProblemOrderFenced)
			})
			station.requireNoOrder("valve")
			station.requireMetrics(`problem{code="order_fenced"} 1`, `consumer_reported_skips_total{consumer="valve",reason="fenced"} 1`)
		})
	}
}

func TestDeletedOrReplacedConsumerIsNotOpenedAgain(t *testing.T) {
	t.Parallel()
	station := startStation(t)
	replaced, deleted := station.connectConsumer("valve", client.ConsumerOptions{}), station.connectConsumer("valve", client.ConsumerOptions{})
	station.stop()
	station.start()
	if _, _, err := replaced.PollNext(t.Context(), 0); !client.HasCode(err, client.CodeConsumerReplaced) {
		t.Errorf("error %v, expected %s", err, client.CodeConsumerReplaced)
	}
	requireSuccess(t, station.client.DeleteConsumer(t.Context(), "valve"))
	if _, _, err := deleted.PollNext(t.Context(), 0); !client.HasCode(err, client.CodeNotFound) || len(station.consumers.List()) > 0 {
		t.Errorf("error %v, expected %s and no consumer", err, client.CodeNotFound)
	}
}

func TestUnacknowledgedCommandIsRepeatedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	for _, isObserver := range []bool{false, true} {
		station := startStation(t)
		once := station.connectConsumer("once", client.ConsumerOptions{IncludeSuperseded: isObserver, Subjects: []string{"a"}})
		always := station.connectConsumer("always", client.ConsumerOptions{
			IncludeSuperseded: isObserver, Subjects: []string{"b"}, OneShotRetry: client.OneShotRetryAlways,
		})
		station.waitForEvidence()
		station.issueOrder(record.Header{Subject: "a", OneShot: true}, "dose")
		station.issueOrder(record.Header{Subject: "b", OneShot: true}, "flush")
		requireSuccess(t, station.consumers.Withdraw("once", station.requireNext(once, "dose", 1)))
		station.requireNext(once, "dose", 1)
		station.requireNext(always, "flush", 1)
		station.requireNoOrder("once")
		station.applyNext(always, "flush", 2)
		station.requireMetrics(`consumer_missed_commands_total{consumer="once",result="failed"} 1`)
	}
}

func TestShutdownReleasesACommandWhoseCursorIsBeingSynced(t *testing.T) {
	t.Parallel()
	var onSync atomic.Pointer[func()]
	station := startStation(t, func(p *testPeer) {
		p.FileSystem = &hookedFileSystem{beforeSync: func() error {
			if call := onSync.Swap(nil); call != nil {
				(*call)()
			}
			return nil
		}}
	})
	station.connectConsumer("valve", client.ConsumerOptions{})
	station.issueOrder(record.Header{Subject: "siren", OneShot: true}, "sound")
	station.waitForStatus("a due order", func(client.Status) bool { return station.consumers.List()[0].WaitingCount == 1 })
	time.Sleep(time.Second) // The writes that follow a publication end meanwhile.
	onSync.Store(new(func() {
		go func() { _ = station.Close() }()
		time.Sleep(drainTimeout / 4)
	}))
	if delivery, isFound, err := station.takeNext("valve"); !isFound || err != nil {
		t.Errorf("delivery %+v, error %v, expected the command", delivery, err)
	}
}

func TestUnreadableCommandIsWithdrawnUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	station := startStation(t)
	consumer := station.connectConsumer("valve", client.ConsumerOptions{})
	const payload = "sound the siren for 3 minutes"
	station.issueOrder(record.Header{Subject: "siren", OneShot: true}, payload)
	segments, err := filepath.Glob(filepath.Join(station.Directory.StorePath(), "log", "*.data"))
	requireSuccess(t, err)
	content, err := os.ReadFile(segments[0])
	requireSuccess(t, err)
	segment, err := os.OpenFile(segments[0], os.O_WRONLY, 0)
	requireSuccess(t, err)
	_, err = segment.WriteAt([]byte("X"), int64(bytes.Index(content, []byte(payload))))
	requireSuccess(t, errors.Join(err, segment.Close()))
	station.applyNext(consumer, payload, 1)
}

func TestStatusNamesWhatACommandWaitsFor(t *testing.T) {
	t.Parallel()
	witness := enrollPeer(t, 1).start()
	witness.Config.Listen = witness.listenAddress
	station := enrollPeer(t, 2, witness).start()
	station.waitForOrderCount(0)
	consumer := station.connectConsumer("valve", client.ConsumerOptions{})
	station.waitForEvidence()
	station.issueOrder(record.Header{Subject: "siren", OneShot: true}, "sound")
	witness.stop()
	for _, step := range []struct {
		isSynchronized bool
		problem        client.ProblemCode
		held           string
	}{{false, client.ProblemTimeUnknown, client.HeldClock}, {true, client.ProblemCursorsUnconfirmed, client.HeldConfirmation}} {
		station.stop()
		station.IsClockSynchronized = func() bool { return step.isSynchronized }
		station.start().waitForStatus(string(step.problem), func(status client.Status) bool {
			return hasProblem(status, step.problem) && slices.Contains(status.Evidence.Awaited, step.held)
		})
		station.requireNoOrder("valve")
		station.requireMetrics(`awaits_evidence{reason="`+step.held+`"} 1`, `consumer_held_orders{consumer="valve",reason="`+step.held+`"} 1`)
		if held := station.readLog()[0].Held; held != step.held {
			t.Errorf("the order is held for %q, expected %q", held, step.held)
		}
	}
	witness.start()
	station.applyNext(consumer, "sound", 1)
	station.waitForOrderCount(1)
}

func TestBothEndsReportAWitnessWithADiskCap(t *testing.T) {
	t.Parallel()
	witness := enrollPeer(t, 1)
	witness.Config.Storage.MaxMiB = 64
	station := enrollPeer(t, 2, witness.start()).start()
	for _, p := range []*testPeer{station, witness} {
		p.waitForStatus("the report", func(status client.Status) bool { return hasProblem(status, client.ProblemWitnessCapped) })
	}
}

func TestOvertakenOrderIsReportedUntilItIsDismissed(t *testing.T) {
	t.Parallel()
	station := startStation(t)
	consumer, draftedAt := station.connectConsumer("valve", client.ConsumerOptions{}), time.Now().UnixMilli()
	station.issueOrder(record.Header{Subject: "intake", OneShot: true}, "flush")
	station.applyNext(consumer, "flush", 1)
	late := station.issueOrder(record.Header{Subject: "intake", IssuedAt: draftedAt}, "open")
	station.waitForStatus("the report", func(status client.Status) bool { return hasProblem(status, client.ProblemOrderOvertaken) })
	requireSuccess(t, station.client.DismissOrder(t.Context(), "valve", late.ID.String()))
	station.stop()
	station.start().waitForOrderCount(2)
	station.requireNoOrder("valve")
	station.requireMetrics(`consumer_reported_skips_total{consumer="valve",reason="overtaken"} 1`)
}

func TestHeadsCoverEveryTargetAndCurrentOmitsATombstone(t *testing.T) {
	t.Parallel()
	station, north := startStation(t), []string{"north"}
	station.issueOrder(record.Header{Subject: "pump", TargetGroups: north}, "replaced")
	station.issueOrder(record.Header{Subject: "pump", TargetGroups: north}, "north")
	station.issueOrder(record.Header{Subject: "pump", TargetGroups: north, OneShot: true}, "flush")
	station.issueOrder(record.Header{Subject: "mode"}, "boil")
	station.issueOrder(record.Header{Subject: "gate"}, "cancelled")
	station.issueOrder(record.Header{Subject: "gate", Tombstone: true}, "")
	for name, test := range map[string]struct {
		orders   func(func(client.Order, error) bool)
		expected []string
	}{
		"heads":    {station.client.ReadHeads(t.Context()), []string{"gate=", "mode=boil", "pump=north", "pump=flush"}},
		"filtered": {station.client.ReadHeads(t.Context(), "m*"), []string{"mode=boil"}},
		"current":  {station.client.ReadCurrentOrders(t.Context()), []string{"mode=boil"}},
	} {
		var listed []string
		for order, err := range test.orders {
			requireSuccess(t, err)
			listed = append(listed, order.Subject+"="+string(order.Payload))
		}
		if !slices.Equal(listed, test.expected) {
			t.Errorf("%s: %q, expected %q", name, listed, test.expected)
		}
	}
}

// The store has an entry before the core knows that, and the core would call its body missing.
func TestReaderAssessesNoEntryBeforeTheCoreKnowsIt(t *testing.T) {
	t.Parallel()
	p := enrollPeer(t, 1).start()
	var isReported atomic.Bool
	log := delivery.NewLog(p.store, func(inspect func(time.Duration, delivery.Core)) {
		if p.loop.inspectCore(inspect); !isReported.Load() {
			t.Error("the reader has asked the core before the report of the append")
		}
	})
	order := newOrder("intake", 0, nil)
	p.storeOrders(order)
	time.AfterFunc(50*time.Millisecond, func() {
		isReported.Store(true)
		log.HandleAppendReported()
	})
	_, err := log.GetOrder(order.ID.String())
	requireSuccess(t, err)
}

func TestRequestsOfTheReleasedAPIAreAccepted(t *testing.T) {
	t.Parallel()
	station := startStation(t)
	id := station.issueOrder(record.Header{Subject: "intake"}, "close").ID.String()
	for _, step := range [][4]string{
		{"PUT", "valve", `{"one_shot_retry": "never", "awaits_result": true, "include_recovered": true, "retry_delay_s": 0.5}`, `"one_shot_retry":"never"`},
		{"GET", "valve/subjects", "", `"state":"void","id":""`},
		{"POST", "valve/next?epoch=1&wait_s=30&busy_subject=other", "", `"attempt":1`},
		{"POST", "valve/ack?epoch=1", `{"id": "` + id[:8] + `", "attempt": 1, "marker": 7}`, ""},
		{"GET", "valve/subjects?epoch=1&revision=0", "", `"state":"acknowledged","id":"` + id},
		{"GET", "valve/subjects?subject=intake", "", `"attempt":2`},
		{"DELETE", "valve/process?epoch=1", "", ""},
	} {
		var response []byte
		err := station.client.Call(t.Context(), step[0], "/v1/consumers/"+step[1], []byte(step[2]), &response)
		if err != nil || !strings.Contains(string(response), step[3]) {
			t.Errorf("%s %s: response %s, error %v, expected %s", step[0], step[1], response, err, step[3])
		}
	}
	for _, body := range []string{`{"one_shot_retry": "twice"}`, `{"retry_delay_s": 1e300}`, `{"groups": ["x"]}`, `{"display": true, "awaits_result": true}`} {
		if err := station.client.Call(t.Context(), "PUT", "/v1/consumers/valve", []byte(body), nil); !client.HasCode(err, client.CodeInvalidRequest) {
			t.Errorf("options %s: error %v, expected %s", body, err, client.CodeInvalidRequest)
		}
	}
}

func TestConsumerIsDeadOnlyIfOrdersWaitForIt(t *testing.T) {
	t.Parallel()
	station := startStation(t)
	idle := station.connectConsumer("idle", client.ConsumerOptions{Subjects: []string{"pump"}})
	station.connectConsumer("observer", observerOptions)
	working := station.connectConsumer("working", client.ConsumerOptions{})
	station.connectConsumer("reopened", client.ConsumerOptions{})
	station.waitForEvidence()
	station.issueOrder(record.Header{Subject: "intake"}, "close")
	station.requireNext(working, "close", 1)
	measured := station.issueOrder(record.Header{Subject: "pump"}, "40")
	requireSuccess(t, idle.Acknowledge(t.Context(), client.Acknowledgement{ID: station.requireNext(idle, "40", 1).ID, Result: client.ResultApplied, Value: "40"}))
	requireValue := func(expected string) {
		station.Call(func(now time.Duration, core *peer.Peer) {
			if core.Actuators().GetReceipt(now, measured.ID); core.Actuators().GetValue(measured.ID) != expected {
				t.Errorf("value %q, expected %q", core.Actuators().GetValue(measured.ID), expected)
			}
		})
	}
	requireValue("40")
	time.Sleep(31 * time.Second)
	requireValue("")
	station.connectConsumer("reopened", client.ConsumerOptions{})
	for _, status := range station.consumers.List() {
		if expected := status.Name == "observer" || status.Name == "reopened"; status.Dead != expected {
			t.Errorf("consumer %+v, expected dead %t", status, expected)
		}
	}
	station.requireMetrics(`problem{code="consumer_dead"} 1`)
}

func TestCommandThatEndsDuringTheReadOfItsPayloadIsNotDelivered(t *testing.T) {
	for _, cause := range []string{"superseded", "expired"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			var duringRead atomic.Pointer[func()]
			station := startStation(t, func(p *testPeer) {
				p.FileSystem = &hookedFileSystem{beforeRead: func() {
					if hook := duringRead.Swap(nil); hook != nil {
						(*hook)()
					}
				}}
			})
			consumer, expiresAt := station.connectConsumer("gate", client.ConsumerOptions{}), time.Now().Add(time.Hour)
			nextSubject := "gate"
			if cause == "expired" {
				expiresAt, nextSubject = time.Now().Add(3*time.Second), "pump"
			}
			station.issueOrder(record.Header{Subject: "gate", OneShot: true, ExpiresAt: expiresAt.UnixMilli()}, "flush")
			duringRead.Store(new(func() {
				if cause == "expired" {
					time.Sleep(time.Until(expiresAt))
				}
				station.issueOrder(record.Header{Subject: nextSubject}, "close")
			}))
			station.requireNext(consumer, "close", 1)
			if status := station.GetStatus(); !hasProblem(status, client.ProblemCommandSkipped) || hasProblem(status, client.ProblemOrderFailed) {
				t.Errorf("problems %v, expected the skip of the command and no failure", status.Problems)
			}
		})
	}
}
