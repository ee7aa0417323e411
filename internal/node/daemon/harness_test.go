package daemon

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"go.uber.org/goleak"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/osutil/loopback"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const liveDeadline = 30 * time.Second

var network = credentials.New(1)

func TestMain(m *testing.M) {
	_ = flag.Set("test.parallel", "16") // The tests wait for timers, not for the processor.
	goleak.VerifyTestMain(m)
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testPeer is a daemon in this process, with a real socket and disk, that loses
// 20% of its packets. Its Options may be changed between starts.
type testPeer struct {
	*Daemon
	t testing.TB
	Options
	client *client.Client
}

// selectListenAddress gives each test a host of its own where the system allows it. All tests share one network's
// credentials, so a peer that got the former port of another test's peer would exchange orders with that test.
func selectListenAddress(t testing.TB) string {
	return loopback.SelectAddress(fmt.Sprint(os.Getpid(), t.Name()))
}

func enrollPeer(t testing.TB, serial uint32, bootstrap ...*testPeer) *testPeer {
	t.Helper()
	device := network.NewDevice(serial, record.LinkClass{UplinkKbit: 100_000, DownlinkKbit: 100_000, MTU: 1500})
	directory := datadir.Directory(filepath.Join(t.TempDir(), "peer"))
	requireSuccess(t, directory.InstallUnsynced(datadir.Identity{DeviceKey: device.Key, Certificate: device.Certificate, Chain: network.Chain, IsNeverRun: true}, nil))
	p := &testPeer{t: t, Options: Options{Directory: directory, Config: datadir.DefaultConfig(), LossPercent: 20}, client: client.New(string(directory))}
	p.Config.Listen = selectListenAddress(t)
	p.IsClockSynchronized = func() bool { return false } // No test may depend on the host's time service.
	for _, seed := range bootstrap {
		p.Config.Bootstrap = append(p.Config.Bootstrap, seed.listenAddress)
	}
	t.Cleanup(p.stop)
	return p
}

func (p *testPeer) start() *testPeer {
	p.t.Helper()
	var err error
	p.Daemon, err = Start(p.Options)
	requireSuccess(p.t, err)
	return p
}

func (p *testPeer) stop() {
	if p.Daemon != nil {
		requireSuccess(p.t, p.Close())
	}
}

// storeOrders publishes at a peer that no other can confirm to.
func (p *testPeer) storeOrders(orders ...credentials.Order) {
	p.t.Helper()
	for _, order := range orders {
		_, err := p.Publish(p.t.Context(), order.File)
		requireSuccess(p.t, err)
	}
}

func (p *testPeer) publishOrders(orders ...credentials.Order) {
	p.t.Helper()
	for _, order := range orders {
		_, err := p.client.Publish(p.t.Context(), order.File.Armor())
		requireSuccess(p.t, err)
	}
}

func (p *testPeer) waitForStatus(description string, isSatisfied func(client.Status) bool) {
	p.t.Helper()
	for deadline := time.Now().Add(liveDeadline); !isSatisfied(p.GetStatus()); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.t.Fatalf("timeout after %s waiting for %s; status %+v", liveDeadline, description, p.GetStatus())
		}
	}
}

// waitForOrderCount waits until the peer is healthy and synchronized at orderCount.
func (p *testPeer) waitForOrderCount(orderCount int) {
	p.t.Helper()
	p.waitForStatus("synchronization", func(status client.Status) bool {
		return status.Synchronized && status.Healthy && status.OrderCount == uint64(orderCount)
	})
}

func (p *testPeer) readLog() (orders []client.Order) {
	p.t.Helper()
	for order, err := range p.client.ReadOrders(p.t.Context(), "") {
		requireSuccess(p.t, err)
		orders = append(orders, order)
	}
	return orders
}

func hasProblem(status client.Status, code client.ProblemCode) bool {
	return !status.Healthy && slices.ContainsFunc(status.Problems, func(problem client.Problem) bool { return problem.Code == code })
}

// newOrder returns an order that was issued offset after credentials.Epoch.
func newOrder(subject string, offset time.Duration, payload []byte) credentials.Order {
	return network.NewOrder(subject, credentials.Epoch+offset.Milliseconds(), payload)
}

// takeNext returns the order that is due to the consumer now, if there is one.
func (p *testPeer) takeNext(name string) (client.Delivery, bool, error) {
	ctx, cancel := context.WithCancel(p.t.Context())
	cancel()
	return p.consumers.Next(ctx, name, 0)
}
