package daemon

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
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
	// FailedOrder and OutstandingOrder are those of the consumer "gate". The defaults are "pumps/schedule" and the next entry.
	FailedOrder      string `json:"failed_order"`
	OutstandingOrder string `json:"outstanding_order"`
	// NextAttempt is the attempt with which the consumer "gate" gets its outstanding order. The default is 3.
	NextAttempt uint32 `json:"next_attempt"`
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
			checkFixture(p, expected)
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
			checkFixture(p.start(), expected)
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

func checkFixture(p *testPeer, expected fixtureContent) {
	checkFixtureLog(p, expected)
	checkFixtureConsumers(p, expected)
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

func checkFixtureConsumers(p *testPeer, expected fixtureContent) {
	if consumers := selectSavedFields(p.consumers.List()); !reflect.DeepEqual(consumers, selectSavedFields(expected.Consumers)) {
		p.t.Errorf("consumers %+v, expected %+v", consumers, expected.Consumers)
	}
	if p.GetStatus().Recovering { // No witness has answered the restored copy.
		if delivery, isFound, err := p.takeNext("gate"); isFound || err != nil {
			p.t.Errorf("delivery of entry %d, error %v, expected none during the recovery", delivery.Sequence, err)
		}
		return
	}
	attempts := map[string]uint32{}
	p.waitForStatus("the last order of the observer", func(status client.Status) bool {
		delivery, isFound, err := p.takeNext("gate")
		if requireSuccess(p.t, err); isFound {
			attempts[delivery.ID] = delivery.Attempt
			requireSuccess(p.t, p.consumers.Acknowledge("gate", 0, client.Acknowledgement{ID: delivery.ID}))
		}
		return !isFound && !slices.Contains(status.Evidence.Awaited, client.HeldStart)
	})
	failedIndex := slices.IndexFunc(expected.Orders, func(order client.Order) bool { return order.Subject == "pumps/schedule" })
	outstandingID, attempt := cmp.Or(expected.OutstandingOrder, expected.Orders[failedIndex+1].ID), cmp.Or(expected.NextAttempt, 3)
	if slices.ContainsFunc(expected.Orders, func(order client.Order) bool { return order.ID == outstandingID && order.OneShot }) {
		attempt = 0 // A command is not handed out again.
	}
	if attempts[outstandingID] != attempt || attempts[cmp.Or(expected.FailedOrder, expected.Orders[failedIndex].ID)] != 0 {
		p.t.Errorf("attempts %v, expected attempt %d at order %s, and none at the failed one", attempts, attempt, outstandingID)
	}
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
	if _, err := p.client.Publish(p.t.Context(), []byte(expected.RemovedKeysOrder)); !client.HasCode(err, client.CodeRefused) {
		p.t.Errorf("order of removed keys: error %v, expected a refusal", err)
	}
	_, err := p.client.Publish(p.t.Context(), []byte(expected.NextOrder))
	requireSuccess(p.t, err)
	if count := len(p.readLog()); count != len(expected.Orders)+1 {
		p.t.Errorf("entry count %d after a new order, expected %d", count, len(expected.Orders)+1)
	}
}
