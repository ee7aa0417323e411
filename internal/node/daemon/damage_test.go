package daemon

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
)

// failingOpenFileSystem is the real file system, except that beforeOpen may make OpenFile fail.
type failingOpenFileSystem struct {
	store.OSFileSystem
	beforeOpen func(path string, flag int) error
}

func (s failingOpenFileSystem) OpenFile(path string, flag int) (store.File, error) {
	if err := s.beforeOpen(path, flag); err != nil {
		return nil, err
	}
	return s.OSFileSystem.OpenFile(path, flag)
}

// injectReadErrors returns a switch that makes each read of a data file fail.
func (p *testPeer) injectReadErrors() *atomic.Bool {
	isFailing := new(atomic.Bool)
	p.FileSystem = failingOpenFileSystem{beforeOpen: func(path string, flag int) error {
		if isFailing.Load() && flag == os.O_RDONLY && strings.HasSuffix(path, ".data") {
			return syscall.EMFILE
		}
		return nil
	}}
	return isFailing
}

// damagePayloads changes each occurrence of text in the data files.
func (p *testPeer) damagePayloads(text string) {
	paths, err := filepath.Glob(filepath.Join(p.Directory.StorePath(), "log", "*.data"))
	requireSuccess(p.t, err)
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		requireSuccess(p.t, err)
		requireSuccess(p.t, os.WriteFile(path, bytes.ReplaceAll(contents, []byte(text), make([]byte, len(text))), 0o600))
	}
}

func TestTransientReadErrorStrandsNoPublicationAndHoldsNoCommand(t *testing.T) {
	t.Parallel()
	witness := enrollPeer(t, 1).start()
	publisher := enrollPeer(t, 2, witness)
	isFailing := publisher.injectReadErrors()
	publisher.start().waitForOrderCount(0)
	publisher.openConsumer()
	command := publisher.newDoseCommand(1)
	witness.stop()
	publisher.storeOrders(command)

	isFailing.Store(true)
	publisher.waitForStatus("the hold", func(client.Status) bool { return publisher.readLog()[0].Held == client.HeldRepair })
	isFailing.Store(false)
	if applied := publisher.applyOrders(1); applied[0] != "dose-1:1" || publisher.GetStatus().UnconfirmedCount != 1 {
		t.Errorf("the consumer got %q, status %+v; expected dose-1 and one unconfirmed order", applied, publisher.GetStatus())
	}
	witness.Config.Listen, witness.Config.Bootstrap = witness.listenAddress, []string{publisher.listenAddress}
	witness.start().waitForOrderCount(1)
}

func TestEveryEntryOfALargeDamagedLogIsFetchedAgain(t *testing.T) {
	t.Parallel()
	const orderCount = 5000
	orders := make([]store.Order, orderCount)
	for index := range orders {
		order := newOrder(fmt.Sprint("valve/", index), time.Duration(index)*time.Second, []byte("setpoint"))
		orders[index] = store.Order{Order: order.Verified, Payload: order.Payload}
	}
	seed := enrollPeer(t, 1).start()
	station := enrollPeer(t, 2, seed).start()
	station.waitForOrderCount(0)
	for _, p := range []*testPeer{seed, station} {
		_, err := p.store.Append(time.Now(), orders)
		requireSuccess(t, err)
		p.stop()
		p.Config.Listen, p.LossPercent = p.listenAddress, 0
		p.start()
	}
	station.damagePayloads("setpoint")
	station.loop.mutex.Lock() // The core learns of all the damage at once.
	err := station.store.Scrub(t.Context(), 0)
	damagedCount := station.store.Status().DamagedCount
	station.loop.mutex.Unlock()
	if err != nil || damagedCount != orderCount {
		t.Fatalf("error %v, damaged count %d, expected %d", err, damagedCount, orderCount)
	}
	for damagedCount > 0 {
		station.waitForStatus("a repair", func(status client.Status) bool { return status.Storage.DamagedCount < damagedCount })
		damagedCount = station.store.Status().DamagedCount
	}
}

func TestDamagedHeadBeforeTheWindowIsReportedAndIsRepairedByPublishing(t *testing.T) {
	t.Parallel()
	station := enrollPeer(t, 1).start()
	old := newOrder("pump/3", -34*24*time.Hour, []byte("old-setpoint"))
	station.storeOrders(old, newOrder("intake/14", 0, []byte("open")))
	station.stop()
	station.damagePayloads("old-setpoint")
	station.start()
	if _, err := station.log.ReadCurrentOrders(nil); !client.HasCode(err, client.CodeUnavailable) {
		t.Errorf("error %v, expected no answer without the order in force", err)
	}
	station.storeOrders(old)
	current, err := station.log.ReadCurrentOrders(nil)
	requireSuccess(t, err)
	if orders := slices.Collect(current); len(orders) != 2 || string(orders[0].Payload) != "old-setpoint" {
		t.Fatalf("current orders %+v, expected two, the first with its payload", orders)
	}
}

func TestDamageToTheNewestOrderDoesNotMoveTheWindowBack(t *testing.T) {
	t.Parallel()
	station := enrollPeer(t, 1).start()
	station.storeOrders(newOrder("pump/3", -20*24*time.Hour, nil), newOrder("intake/14", 0, []byte("newest")))
	expected := station.GetStatus().WindowStart
	station.stop()
	station.damagePayloads("newest")
	if start := station.start().GetStatus().WindowStart; !start.Equal(expected.Time) {
		t.Errorf("window start %v, expected %v", start, expected)
	}
}
