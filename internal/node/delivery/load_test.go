package delivery

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

func TestLostConsumerStateRepeatsNoCommandAndSkipsNoNewOne(t *testing.T) {
	for name, loseState := range map[string]func(d *device, path string) error{
		"removed":     func(_ *device, path string) error { return os.Remove(path) },
		"truncated":   func(_ *device, path string) error { return os.Truncate(path, 10) },
		"undecodable": func(d *device, _ string) error { return d.store.WriteState("consumer.valve", []byte("{")) },
		"deleted":     func(d *device, _ string) error { return d.consumers.Delete("valve") },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDevice(t)
			d.openConsumer("valve", client.ConsumerOptions{})
			d.deliverOrders(newOrder("old siren", record.Header{OneShot: true}), newOrder("level", record.Header{}))
			d.expectPayloads("valve", "old siren", "level")
			requireSuccess(t, loseState(d, filepath.Join(d.directory, store.StateDirectoryName, "consumer.valve.state")))
			d.restart(func() {})
			d.deliverOrders(newOrder("new siren", record.Header{OneShot: true}))
			d.restart(func() {})
			d.openConsumer("valve", client.ConsumerOptions{})
			d.expectAttempt("new siren", 1)
			d.expectPayloads("valve", "new siren", "level")
		})
	}
}

func TestStateOfFirstReleaseLoads(t *testing.T) {
	d := newDevice(t)
	applied, failed := newOrder("applied", record.Header{}), newOrder("failed", record.Header{})
	d.deliverOrders(applied, failed, newOrder("deferred", record.Header{}), newOrder("unread", record.Header{OneShot: true}))
	d.log.config.LogEpoch = 0
	var err error
	d.consumers, err = LoadConsumers(d.log, map[string][]byte{"consumer.valve": []byte(`{"options":{},"epoch":1,"position":3,
		"deferred":[[3,3]],"applied":[[1,1]],"failures":[{"sequence":2,"reason":"jammed"}],"applied_count":1,"failed_count":1}`)})
	requireSuccess(t, err)
	d.expectOutcome(applied, eligibility.OutcomeApplied, "")
	d.expectOutcome(failed, eligibility.OutcomeFailed, "valve: jammed")
	d.expectAttempt("deferred", 1)
	d.expectPayloads("valve", "deferred", "unread")
}

func TestConsumerOfARenumberedLogRepeatsNoCommandAndMissesNoSetpoint(t *testing.T) {
	for _, isFirstRelease := range []bool{false, true} {
		d, lost := newDevice(t), newOrder("lost", record.Header{})
		d.openConsumer("valve", client.ConsumerOptions{})
		d.deliverOrders(lost, newOrder("siren", record.Header{OneShot: true}))
		if d.expectPayloads("valve", "lost", "siren"); isFirstRelease {
			requireSuccess(t, d.store.WriteState("consumer.valve", []byte(`{"options":{},"epoch":1,"position":2}`)))
		}
		d.deliverOrders(newOrder("unread", record.Header{}))
		d.restart(func() {
			for _, name := range []string{"0000000001.data", "0000000001.index"} {
				path := filepath.Join(d.directory, store.LogDirectoryName, name)
				contents, err := os.ReadFile(path)
				requireSuccess(t, err)
				contents[bytes.Index(contents, lost.ID[:])]++
				requireSuccess(t, os.WriteFile(path, contents, 0o600))
			}
		})
		d.expectPayloads("valve", "unread")
	}
}

func TestStateIsAdaptedOnceForEachEpoch(t *testing.T) {
	var storage memoryStorage
	storage.startConsumers(t, Config{LogEpoch: 1})
	storage.appendEntry(newEntry(1, "before the loss"))
	_, err := LoadConsumers(NewLog(Config{Storage: &storage, LogEpoch: 2}), maps.Clone(storage.states))
	requireSuccess(t, err)
	storage.appendEntry(newEntry(2, "after the loss"))
	consumers := storage.startConsumers(t, Config{LogEpoch: 2})
	for _, expected := range []uint32{2, 1} {
		delivery, _, err := consumers.TakeNext("valve", 0)
		if err != nil || delivery.Attempt != expected {
			t.Fatalf("delivery %+v, error %v, expected attempt %d", delivery, err, expected)
		}
		requireSuccess(t, consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: delivery.ID}))
	}
}
