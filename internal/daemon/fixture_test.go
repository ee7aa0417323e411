package daemon

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/datadir"
	"marrowbasin.example/quorumcast/internal/testnetwork"
	"marrowbasin.example/quorumcast/record"
)

var fixtureOutput = flag.String("write-fixture", "", "new directory in which to write a data directory of the current version")

// fixtureContent is what the version that wrote a fixture reported for it. Orders
// omit their payloads, which the signed records in the fixture's log commit to.
type fixtureContent struct {
	Status    client.Status           `json:"status"`
	Orders    []client.Order          `json:"orders"`
	Consumers []client.ConsumerStatus `json:"consumers"`
	// NextOrder is valid and unpublished. RemovedKeysOrder is signed by generation 1 and not sealed.
	NextOrder        string `json:"next_order"`
	RemovedKeysOrder string `json:"removed_keys_order"`
}

// isolatedSocket records the destinations of packets and sends none, because the
// loopback ports in a fixture's address book may belong to other programs by now.
type isolatedSocket struct {
	destinations sync.Map
	closed       chan struct{}
}

func (s *isolatedSocket) ReadFromUDPAddrPort([]byte) (int, netip.AddrPort, error) {
	<-s.closed
	return 0, netip.AddrPort{}, net.ErrClosed
}

func (s *isolatedSocket) WriteToUDPAddrPort(data []byte, to netip.AddrPort) (int, error) {
	s.destinations.Store(to.String(), true)
	return len(data), nil
}

func (s *isolatedSocket) Close() error {
	close(s.closed)
	return nil
}

// TestReleasedDataDirectoriesOpen starts a daemon on a copy of each directory that a released version wrote.
func TestReleasedDataDirectoriesOpen(t *testing.T) {
	t.Parallel()
	fixtures, err := filepath.Glob("testdata/version*")
	if err != nil || len(fixtures) == 0 {
		t.Fatalf("fixtures %q, error %v, expected at least one", fixtures, err)
	}
	for _, fixture := range fixtures {
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			var expected fixtureContent
			encoded, err := os.ReadFile(filepath.Join(fixture, "expected.json"))
			requireSuccess(t, err)
			requireSuccess(t, json.Unmarshal(encoded, &expected))
			directory, socket := datadir.Directory(filepath.Join(t.TempDir(), "peer")), &isolatedSocket{closed: make(chan struct{})}
			requireSuccess(t, os.CopyFS(string(directory), os.DirFS(filepath.Join(fixture, "data"))))
			config, err := directory.LoadConfig()
			requireSuccess(t, err)
			p := &testPeer{t: t, Options: Options{Directory: directory, Config: config, Socket: socket}, client: client.New(string(directory))}
			t.Cleanup(p.stop)
			p.start()

			checkFixtureLog(p, expected)
			checkFixtureConsumers(p, expected)
			checkFixtureAuthority(p, expected)
			for _, neighbor := range expected.Status.Neighbors {
				p.waitForStatus("a packet to the saved address "+neighbor.Address, func(client.Status) bool {
					_, isDialed := socket.destinations.Load(neighbor.Address)
					return isDialed
				})
			}
		})
	}
}

// readLogMetadata clears the flag that a copy of the files sets.
func (p *testPeer) readLogMetadata() []client.Order {
	orders := p.readLog()
	for index := range orders {
		orders[index].Payload, orders[index].Recovered = nil, false
	}
	return orders
}

func checkFixtureLog(p *testPeer, expected fixtureContent) {
	if orders := p.readLogMetadata(); !reflect.DeepEqual(orders, expected.Orders) {
		p.t.Errorf("log %+v, expected %+v", orders, expected.Orders)
	}
	for _, order := range p.readLog() {
		text, err := p.client.GetOrderRecord(p.t.Context(), order.ID)
		requireSuccess(p.t, err)
		file, err := record.ParseFile(text)
		requireSuccess(p.t, err)
		if file.ID().String() != order.ID || !slices.Equal(file.Payload(), order.Payload) {
			p.t.Errorf("entry %d has the record of order %s, expected %s with the entry's payload", order.Sequence, file.ID(), order.ID)
		}
		if result, err := p.client.Publish(p.t.Context(), text); err != nil || !result.Duplicate {
			p.t.Errorf("replay of entry %d: result %+v, error %v, expected a duplicate", order.Sequence, result, err)
		}
	}
}

func checkFixtureConsumers(p *testPeer, expected fixtureContent) {
	if consumers := p.consumers.List(); !reflect.DeepEqual(consumers, expected.Consumers) {
		p.t.Errorf("consumers %+v, expected %+v", consumers, expected.Consumers)
	}
	failedID, err := record.ParseOrderID(expected.Orders[1].ID)
	requireSuccess(p.t, err)
	if result, reason := p.consumers.FindResult(failedID); result != client.ResultFailed || reason != "gate: torque limit" {
		p.t.Errorf("result %q, reason %q, expected the saved failure", result, reason)
	}
	delivery, _, err := p.consumers.Next(p.t.Context(), "gate", 0)
	if err != nil || delivery.ID != expected.Orders[2].ID || delivery.Attempt != 3 {
		p.t.Errorf("delivery of entry %d, attempt %d, error %v, expected entry 3, attempt 3", delivery.Sequence, delivery.Attempt, err)
	}
}

func checkFixtureAuthority(p *testPeer, expected fixtureContent) {
	status := p.GetStatus()
	if status.ChainHead != expected.Status.ChainHead || status.RevokedDeviceCount != expected.Status.RevokedDeviceCount || len(status.UnsealedOrders) > 0 {
		p.t.Errorf("status %+v, expected the chain head and revocations of %+v, and no unsealed order", status, expected.Status)
	}
	if _, err := p.client.Publish(p.t.Context(), []byte(expected.RemovedKeysOrder)); !client.HasCode(err, client.CodeRefused) {
		p.t.Errorf("order of removed keys: error %v, expected a refusal", err)
	}
	_, err := p.client.Publish(p.t.Context(), []byte(expected.NextOrder))
	requireSuccess(p.t, err)
	if count := len(p.readLog()); count != len(expected.Orders)+1 {
		p.t.Errorf("entry count %d after a new order, expected %d", count, len(expected.Orders)+1)
	}
}

// TestWriteFixture adds a fixture, once for each release that changes a file format.
func TestWriteFixture(t *testing.T) {
	if *fixtureOutput == "" {
		t.Skip("needs -write-fixture")
	}
	seed := enrollPeer(t, 1).start()
	other, p := enrollPeer(t, 2, seed).start(), enrollPeer(t, 3, seed).start()
	p.waitForStatus("both neighbors", func(status client.Status) bool { return status.NeighborCount == 2 && status.Synchronized })
	content := publishFixtureRecords(p)
	other.waitForOrderCount(int(p.GetStatus().OrderCount))
	for name, options := range map[string]client.ConsumerOptions{
		"gate": {IncludeSuperseded: true, IncludeRecovered: true}, "pumps": {Subjects: []string{"pumps/*"}, StartAtEnd: true},
	} {
		_, err := p.consumers.Open(name, options)
		requireSuccess(t, err)
	}
	// The third order stays outstanding after two attempts.
	for _, result := range []client.Result{client.ResultApplied, client.ResultFailed, client.ResultNone, client.ResultNone} {
		delivery, _, err := p.consumers.Next(t.Context(), "gate", 0)
		requireSuccess(t, err)
		if result != client.ResultNone {
			requireSuccess(t, p.consumers.Acknowledge("gate", 0, client.Acknowledgement{ID: delivery.ID, Result: result, Reason: "torque limit"}))
		}
	}
	time.Sleep(10 * time.Second) // The address book is saved after a delay.
	content.Status, content.Orders, content.Consumers = p.GetStatus(), p.readLogMetadata(), p.consumers.List()
	p.stop()
	requireSuccess(t, os.CopyFS(filepath.Join(*fixtureOutput, "data"), os.DirFS(string(p.Directory))))
	encoded, err := json.MarshalIndent(content, "", "  ")
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(filepath.Join(*fixtureOutput, "expected.json"), append(encoded, '\n'), 0o600))
}

// publishFixtureRecords publishes every type of record, across one rotation.
func publishFixtureRecords(p *testPeer) fixtureContent {
	publishFile := func(file *record.File) {
		_, err := p.client.Publish(p.t.Context(), file.Armor())
		requireSuccess(p.t, err)
	}
	largePayload := make([]byte, record.MaxPayloadSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(largePayload) // It never fails.
	sealed := []testnetwork.Order{
		newOrder("intake/14", 0, []byte("open")), newOrder("pumps/schedule", time.Second, largePayload),
		network.SignOrder(record.Header{Subject: "siren", IssuedAt: testnetwork.Epoch + 2000, OneShot: true}, nil),
		network.SignOrder(record.Header{Subject: "valve", IssuedAt: testnetwork.Epoch, ExpiresAt: testnetwork.Epoch + 1000, TargetGroups: []string{"south"}}, []byte("40")),
	}
	adopted := newOrder("intake/15", 3*time.Second, []byte("close"))
	p.publishOrders(append(sealed, adopted)...)
	stolen := make([]record.DeviceKey, 2)
	for index := range stolen {
		stolen[index] = network.Enroll(record.Certificate{Serial: uint32(17 + index), Name: fmt.Sprint("tablet-", index), Link: p.identity.Certificate.Link}).Certificate.DeviceKey
	}
	publishFile(network.Revoke(stolen[0]))
	next, rotation := network.Rotate(testnetwork.RotationOptions{
		ReplaceCount: 1, Draft: record.RotationDraft{IssuedAt: testnetwork.Epoch, SealedOrders: testnetwork.ListSealEntries(sealed...), RevokedDevices: stolen[:1]},
	})
	for _, file := range []*record.File{rotation, next.Adopt(adopted.ID), next.Revoke(stolen[1])} {
		publishFile(file)
	}
	later := testnetwork.Epoch + time.Hour.Milliseconds()
	p.publishOrders(next.NewOrder("intake/14", later, []byte("close")), next.NewOrder("pumps/limits", later, largePayload[:3000]))
	return fixtureContent{
		NextOrder:        string(next.NewOrder("intake/14", later+1, []byte("open")).File.Armor()),
		RemovedKeysOrder: string(network.NewOrder("intake/14", later+1, []byte("flood")).File.Armor()),
	}
}
