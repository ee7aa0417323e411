package daemon

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/record"
)

// fixtureContent is what the version that wrote a fixture reported for it. Orders
// omit their payloads, which the signed records in the fixture's log commit to.
type fixtureContent struct {
	Status    client.Status           `json:"status"`
	Orders    []client.Order          `json:"orders"`
	Consumers []client.ConsumerStatus `json:"consumers"`
	// PublishedSequences are the entries that the log marks as published at this peer.
	PublishedSequences []uint64 `json:"published_sequences"`
	// Epoch is that of the store, or 0 for the first release.
	Epoch uint64 `json:"epoch"`
	// AbandonedOrders were delivered on a branch that a pin has left.
	AbandonedOrders []string `json:"abandoned_orders"`
	// NextOrder is valid and unpublished. RemovedKeysOrder is signed by the previous generation and not sealed.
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

// inPlaceFileSystem gives each segment the creation time in its header, and other files none. So the store takes a copy
// of a fixture of the first release for the original, as after an upgrade.
type inPlaceFileSystem struct{ store.OSFileSystem }

type inPlaceFile struct{ store.File }

func (s inPlaceFileSystem) OpenFile(path string, flag int) (store.File, error) {
	file, err := s.OSFileSystem.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	return inPlaceFile{file}, nil
}

func (f inPlaceFile) BirthTime() int64 {
	var header [48]byte
	if _, err := f.ReadAt(header[:], 0); err != nil || !bytes.HasPrefix(header[:], []byte("QCLOG\n")) {
		return 0
	}
	return int64(binary.BigEndian.Uint64(header[40:]))
}

// warningWriter fails the test on each log line. State that cannot be decoded is often only logged, and then rebuilt.
type warningWriter struct{ t *testing.T }

func (w warningWriter) Write(line []byte) (int, error) {
	if !bytes.Contains(line, []byte("record not published")) {
		w.t.Errorf("the daemon logged %s", line)
	}
	return len(line), nil
}

// upgradedHandouts has everything that the consumers of each fixture get after an upgrade, as "SEQUENCE:ATTEMPT".
// The observer "gate" continues with its unread entries, except an outstanding command. The actuator "pumps" has read nothing,
// or has started at the end of the log.
var upgradedHandouts = map[string]map[string]string{
	"version1":        {"gate": "5:1 6:1 7:1", "pumps": ""},
	"version1.1":      {"gate": "7:1 8:1 9:1 10:1 11:1", "pumps": "4:1 9:1"},
	"version2":        {"gate": "4:1 5:1 7:1 9:3", "pumps": "4:1 9:1"},
	"version3-pinned": {"gate": "2:1 4:1 5:1 7:1 8:3", "pumps": "4:1 9:1"},
}

// TestReleasedDataDirectoriesOpen starts a daemon on each directory that a released version wrote: as after an
// upgrade, and as after the restore of a backup.
func TestReleasedDataDirectoriesOpen(t *testing.T) {
	t.Parallel()
	fixtures, err := filepath.Glob("testdata/version*[0-9]")
	if err != nil || len(fixtures) == 0 {
		t.Fatalf("fixtures %q, error %v, expected at least one", fixtures, err)
	}
	for _, fixture := range append(fixtures, "testdata/version3-pinned") {
		t.Run(filepath.Base(fixture)+"/upgraded", func(t *testing.T) {
			t.Parallel()
			p, expected := copyFixture(t, fixture)
			if p.FileSystem = (inPlaceFileSystem{}); expected.Epoch != 0 {
				p.FileSystem = newOriginalFileSystem(t, filepath.Join(fixture, "data"), string(p.Directory))
			}
			p.Logger = slog.New(slog.NewTextHandler(warningWriter{t}, &slog.HandlerOptions{Level: slog.LevelWarn}))
			checkFixtureRecovery(p.start(), expected)
			checkFixture(p, expected, upgradedHandouts[filepath.Base(fixture)])
		})
		t.Run(filepath.Base(fixture)+"/restored", func(t *testing.T) {
			t.Parallel()
			p, expected := copyFixture(t, fixture)
			var orders []client.Order
			for order, err := range ReadOrdersOffline(p.Directory, "") {
				requireSuccess(t, err)
				orders = append(orders, order)
			}
			compareFixtureOrders(t, orders, expected)
			checkFixture(p.start(), expected, nil)
		})
	}
}

// copyFixture returns a peer that has not started.
func copyFixture(t *testing.T, fixture string) (p *testPeer, expected fixtureContent) {
	encoded, err := os.ReadFile(filepath.Join(fixture, "expected.json"))
	requireSuccess(t, err)
	requireSuccess(t, json.Unmarshal(encoded, &expected))
	for index, order := range expected.Orders { // Earlier releases did not report this flag; see restoreAndPinFixture.
		expected.Orders[index].Abandoned = order.Subject == "intake/16"
	}
	directory, socket := datadir.Directory(filepath.Join(t.TempDir(), "peer")), &isolatedSocket{closed: make(chan struct{})}
	requireSuccess(t, os.CopyFS(string(directory), os.DirFS(filepath.Join(fixture, "data"))))
	requireSuccess(t, os.WriteFile(directory.ConfigPath(), []byte("[clock]\ntrusted = true\n"), 0o600)) // No witness answers.
	config, err := directory.LoadConfig()
	requireSuccess(t, err)
	p = &testPeer{t: t, Options: Options{Directory: directory, Config: config, Socket: socket}, client: client.New(string(directory))}
	p.client.SkipsConfirmation = true
	t.Cleanup(p.stop)
	return p, expected
}

// checkFixture takes nil for the handouts of a restored copy.
func checkFixture(p *testPeer, expected fixtureContent, handouts map[string]string) {
	checkFixtureLog(p, expected)
	checkFixtureConsumers(p, expected, handouts)
	checkFixtureAuthority(p, expected)
	for _, neighbor := range expected.Status.Neighbors {
		p.waitForStatus("a packet to the saved address "+neighbor.Address, func(client.Status) bool {
			_, isDialed := p.Socket.(*isolatedSocket).destinations.Load(neighbor.Address)
			return isDialed
		})
	}
}

// checkFixtureRecovery checks the state that a copy of the files resets.
func checkFixtureRecovery(p *testPeer, expected fixtureContent) {
	if epoch := p.store.GetEpoch(); epoch != expected.Epoch || p.IsRecovering() {
		p.t.Errorf("epoch %x, recovering %t, expected epoch %x and a finished recovery", epoch, p.IsRecovering(), expected.Epoch)
	}
	for _, order := range p.readLog() {
		if order.Recovered == order.Abandoned {
			p.t.Errorf("entry %d: recovered %t, expected the upgrade's fence to cover the valid orders", order.Sequence, order.Recovered)
		}
	}
}

func removePayloads(orders []client.Order) []client.Order {
	for index := range orders {
		orders[index].Payload = nil
	}
	return orders
}

// compareFixtureOrders ignores the flags that a fence sets.
func compareFixtureOrders(t testing.TB, orders []client.Order, expected fixtureContent) {
	if !slices.EqualFunc(removePayloads(orders), expected.Orders, func(a, b client.Order) bool {
		rank, err := record.ParseRank(a.Rank)
		if err != nil || rank.Version != b.IssuedAt.UnixMilli() {
			return false
		}
		a.Recovered, a.Held, a.Version, a.Rank = b.Recovered, b.Held, b.Version, b.Rank
		return reflect.DeepEqual(a, b)
	}) {
		t.Errorf("log %+v, expected %+v", orders, expected.Orders)
	}
}

func (p *testPeer) listPublishedSequences() (sequences []uint64) {
	for entry := range p.store.Entries(0) {
		if entry.Published {
			sequences = append(sequences, entry.Sequence)
		}
	}
	return sequences
}

func checkFixtureLog(p *testPeer, expected fixtureContent) {
	if sequences := p.listPublishedSequences(); !slices.Equal(sequences, expected.PublishedSequences) {
		p.t.Errorf("published entries %v, expected %v", sequences, expected.PublishedSequences)
	}
	compareFixtureOrders(p.t, p.readLog(), expected)
	for _, order := range p.readLog() {
		if order.Unavailable != "" || slices.Contains(expected.AbandonedOrders, order.ID) {
			continue // The peer has no record to return.
		}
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

// selectSavedFields returns the fields that every release has, and that a restart keeps.
func selectSavedFields(statuses []client.ConsumerStatus) (selected []client.ConsumerStatus) {
	for _, status := range statuses {
		selected = append(selected, client.ConsumerStatus{Name: status.Name, Options: status.Options, Epoch: status.Epoch,
			AppliedCount: status.AppliedCount, FailedCount: status.FailedCount})
	}
	return selected
}

func checkFixtureConsumers(p *testPeer, expected fixtureContent, handouts map[string]string) {
	consumers := p.consumers.List()
	if selected := selectSavedFields(consumers); !reflect.DeepEqual(selected, selectSavedFields(expected.Consumers)) {
		p.t.Fatalf("consumers %+v, expected %+v", selected, expected.Consumers)
	}
	if isRecovering := p.GetStatus().Recovering; isRecovering != (handouts == nil) {
		p.t.Fatalf("recovering %t with the expected handouts %v", isRecovering, handouts)
	}
	for index, consumer := range consumers {
		if count := expected.Consumers[index].UnreadCount; consumer.Options.IncludeSuperseded && consumer.UnreadCount != count {
			p.t.Errorf("observer %s: unread count %d, expected %d", consumer.Name, consumer.UnreadCount, count)
		}
		if actual := p.takeFixtureHandouts(consumer.Name); actual != handouts[consumer.Name] {
			p.t.Errorf("consumer %s: handouts %q, expected %q", consumer.Name, actual, handouts[consumer.Name])
		}
	}
}

// takeFixtureHandouts acknowledges orders until the start's wait has ended and none is due. During a recovery it omits
// abandoned orders, which an observer gets at once.
func (p *testPeer) takeFixtureHandouts(name string) string {
	attempts := map[uint64]uint32{}
	p.waitForStatus("the last order of "+name, func(status client.Status) bool {
		delivery, isFound, err := p.takeNext(name)
		if requireSuccess(p.t, err); isFound {
			if attempts[delivery.Sequence] != 0 {
				p.t.Errorf("consumer %s got entry %d again", name, delivery.Sequence)
			}
			if !status.Recovering || !delivery.Abandoned {
				attempts[delivery.Sequence] = delivery.Attempt
			}
			requireSuccess(p.t, p.consumers.Acknowledge(name, 0, client.Acknowledgement{ID: delivery.ID}))
		}
		return !isFound && !slices.Contains(status.Evidence.Awaited, client.HeldStart)
	})
	var handouts []string
	for _, sequence := range slices.Sorted(maps.Keys(attempts)) {
		handouts = append(handouts, fmt.Sprintf("%d:%d", sequence, attempts[sequence]))
	}
	return strings.Join(handouts, " ")
}

// fixtureProblemCodes are those of a fixture's content, and of a peer without a network.
var fixtureProblemCodes = []client.ProblemCode{
	client.ProblemFork, client.ProblemOrderUnverified, client.ProblemNoNeighbors, client.ProblemFenceOpen, client.ProblemCursorsUnconfirmed,
}

func checkFixtureAuthority(p *testPeer, expected fixtureContent) {
	status := p.GetStatus()
	if status.ChainHead != expected.Status.ChainHead || status.RevokedDeviceCount != expected.Status.RevokedDeviceCount || len(status.UnsealedOrders) > 0 {
		p.t.Errorf("status %+v, expected the chain head and revocations of %+v, and no unsealed order", status, expected.Status)
	}
	if hasProblem(status, client.ProblemFork) != hasProblem(expected.Status, client.ProblemFork) {
		p.t.Errorf("problems %+v, expected the fork alarm of %+v", status.Problems, expected.Status.Problems)
	}
	for _, problem := range status.Problems {
		if !slices.Contains(fixtureProblemCodes, problem.Code) {
			p.t.Errorf("unexpected problem %+v", problem)
		}
	}
	if gap := expected.Status.CatchUp; !status.CatchUp.GapFrom.Equal(gap.GapFrom.Time) || !status.CatchUp.GapUntil.Equal(gap.GapUntil.Time) {
		p.t.Errorf("catch-up %+v, expected the gap of %+v", status.CatchUp, gap)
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
