package daemon

import (
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func (p *testPeer) acknowledgeRunning(consumer *client.Consumer, delivery client.Delivery) {
	p.t.Helper()
	requireSuccess(p.t, consumer.Acknowledge(p.t.Context(), client.Acknowledgement{ID: delivery.ID, Result: client.ResultRunning}))
}

func TestOrderThatWasRunningInABackupBlocksNoSubjectOfAnObserver(t *testing.T) {
	t.Parallel()
	station := startStation(t)
	observer := station.connectConsumer("logger", observerOptions)
	station.issueOrder(record.Header{Subject: "intake"}, "open")
	running := station.requireNext(observer, "open", 1)
	station.acknowledgeRunning(observer, running)
	station.stop()
	storePath, backupPath := station.Directory.StorePath(), t.TempDir()
	requireSuccess(t, os.CopyFS(backupPath, os.DirFS(storePath)))
	station.start().waitForEvidence()
	requireSuccess(t, observer.Acknowledge(t.Context(), client.Acknowledgement{ID: running.ID, Result: client.ResultApplied}))
	station.stop()
	requireSuccess(t, os.RemoveAll(storePath))
	requireSuccess(t, os.CopyFS(storePath, os.DirFS(backupPath)))
	station.start().waitForEvidence()
	station.issueOrder(record.Header{Subject: "intake"}, "close")
	running = station.requireNext(observer, "close", 1)

	station.acknowledgeRunning(observer, running)
	station.stop()
	station.start().waitForEvidence()
	station.requireNoOrder("logger") // A restart without a restore keeps the attempt.
}

// waitForRelease returns once command no longer waits for a lower order, during which an observer passes it.
func (p *testPeer) waitForRelease(command credentials.Order) {
	p.t.Helper()
	p.waitForStatus("the end of the command's wait for a lower order", func(client.Status) bool {
		order, err := p.log.GetOrder(command.ID.String())
		return err == nil && order.Held == ""
	})
}

func TestNewProcessOfAnObserverRepeatsARunningSetpointAndNoCommand(t *testing.T) {
	t.Parallel()
	station := startStation(t)
	observer := station.connectConsumer("logger", observerOptions)
	station.waitForRelease(station.issueOrder(record.Header{Subject: "intake/1", OneShot: true}, "flush"))
	station.issueOrder(record.Header{Subject: "intake/2"}, "open")
	for _, payload := range []string{"flush", "open"} {
		station.acknowledgeRunning(observer, station.requireNext(observer, payload, 1))
	}
	station.applyNext(station.connectConsumer("logger", observerOptions), "open", 2)
	station.requireNoOrder("logger")
	if status := station.getConsumerStatus("logger"); status.FailedCommandCount != 1 || status.UnreadCount != 0 {
		t.Errorf("status %+v, expected one failed command and no unread order", status)
	}
}

func TestDeletedObserverStartsAgainAtTheBeginning(t *testing.T) {
	t.Parallel()
	station := startStation(t)
	station.issueOrder(record.Header{Subject: "intake"}, "open")
	station.applyNext(station.connectConsumer("logger", observerOptions), "open", 1)
	requireSuccess(t, station.consumers.Delete("logger"))
	station.stop()
	station.start().requireNext(station.connectConsumer("logger", observerOptions), "open", 1)
	if status := station.getConsumerStatus("logger"); status.AppliedCount != 0 {
		t.Errorf("status %+v, expected no count of the deleted observer", status)
	}
}

func TestObserverLosesNoCommandToAFailedWriteOrAnEarlyAcknowledgement(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	station := startStation(t, func(p *testPeer) {
		p.FileSystem = &hookedFileSystem{beforeSync: func() error {
			if isFailing.Load() {
				return syscall.EIO
			}
			return nil
		}}
	})
	observer := station.connectConsumer("logger", observerOptions)
	expiresAt := time.Now().Add(time.Hour).UnixMilli()
	command := station.issueOrder(record.Header{Subject: "intake", OneShot: true, ExpiresAt: expiresAt}, "flush")
	station.waitForOrderCount(1)
	err := station.consumers.Acknowledge("logger", 0, client.Acknowledgement{ID: command.ID.String(), Result: client.ResultApplied})
	if !client.HasCode(err, client.CodeInvalidRequest) {
		t.Errorf("error %v, expected a refusal before the handout", err)
	}
	station.waitForRelease(command)
	isFailing.Store(true)
	if _, isFound, err := station.takeNext("logger"); isFound || err == nil {
		t.Fatalf("order found %t, error %v, expected only the error of the disk", isFound, err)
	}
	isFailing.Store(false)
	station.waitForOrderCount(1)
	if delivery := station.applyNext(observer, "flush", 1); delivery.ExpiresInSeconds == nil || *delivery.ExpiresInSeconds > 3600 {
		t.Errorf("delivery %+v, expected a remaining lifetime of at most an hour", delivery)
	}
}
