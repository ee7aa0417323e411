package cluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/lab/procstat"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

func TestVolatileFileReadsItsWritesAndStoresThemOnlyInSync(t *testing.T) {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	path := filepath.Join(directory, "file")
	requireNoError(t, os.WriteFile(path, []byte("synced"), 0o600))
	fileSystem, err := newVolatileFileSystem(filepath.Join(directory, "staging"))
	requireNoError(t, err)
	file, err := fileSystem.OpenFile(path, os.O_RDWR)
	requireNoError(t, err)
	expected, synced := []byte("synced"), []byte("synced")
	for step := range 500 {
		offset, data := random.IntN(60), bytes.Repeat([]byte{byte(step)}, 1+random.IntN(20))
		grown := append(slices.Clone(expected), make([]byte, 100)...)
		switch choice := random.IntN(20); {
		case choice == 0:
			requireNoError(t, file.Sync())
			synced = expected
		case choice < 5:
			requireNoError(t, file.Truncate(int64(offset)))
			expected = grown[:offset]
		default:
			_, err := file.WriteAt(data, int64(offset))
			requireNoError(t, err)
			expected = grown[:max(len(expected), offset+copy(grown[offset:], data))]
		}
		offset = random.IntN(len(expected) + 1)
		visible, err := io.ReadAll(io.NewSectionReader(file, int64(offset), 100))
		stored, readErr := os.ReadFile(path)
		if !bytes.Equal(visible, expected[offset:]) || !bytes.Equal(stored, synced) || err != nil || readErr != nil {
			t.Fatalf("step %d: read %x, expected %x; stored %x, expected %x; errors %v, %v", step, visible, expected[offset:], stored, synced, err, readErr)
		}
	}
}

func TestVolatileNamesReachTheDirectoryOnlyInSyncDirectory(t *testing.T) {
	directory := t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	requireNoError(t, os.WriteFile(getPath("old"), nil, 0o600))
	fileSystem, err := newVolatileFileSystem(filepath.Join(t.TempDir(), "staging"))
	requireNoError(t, err)
	file, err := fileSystem.OpenFile(getPath("temporary"), os.O_WRONLY|os.O_CREATE)
	requireNoError(t, err)
	requireNoError(t, errors.Join(file.Sync(), fileSystem.Rename(getPath("temporary"), getPath("new")), fileSystem.Remove(getPath("old"))))
	for _, expected := range []string{"old", "new"} {
		visible, _ := fileSystem.ListDirectory(directory)
		stored, _ := fileSystem.OSFileSystem.ListDirectory(directory)
		if !slices.Equal(visible, []string{"new"}) || !slices.Equal(stored, []string{expected}) {
			t.Fatalf("visible names %q, expected new; stored names %q, expected %s", visible, stored, expected)
		}
		requireNoError(t, fileSystem.SyncDirectory(directory))
	}
}

func TestLinkSocketAppliesDelayRateAndVirtualAddresses(t *testing.T) {
	description := scenario.New("test", 1)
	description.Groups = []scenario.Group{
		scenario.NewGroup("fast", 1, scenario.NewLink(100_000, 100_000, 20)), scenario.NewGroup("slow", 1, scenario.NewLink(400, 400, 30)),
	}
	description.Groups[0].SeedCount = 1
	plan, err := scenario.Expand(description)
	requireNoError(t, err)
	r := &runner{plan: plan, clock: newClock(procstat.ReadMonotonicClock())}
	requireNoError(t, r.buildLayout())
	var sockets []*linkSocket
	for index := range plan.Peers {
		connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(r.layout.getPeerAddress(index)))
		requireNoError(t, err)
		r.layout.Ports[index] = connection.LocalAddr().(*net.UDPAddr).AddrPort().Port()
		socket, err := newLinkSocket(connection, plan, &r.layout, r.clock, index)
		requireNoError(t, err)
		sockets = append(sockets, socket)
	}
	sentAt, packet := r.clock.now(), make([]byte, 1000-netmodel.HeaderSize)
	for packet[0] = 0; packet[0] < 10; packet[0]++ {
		_, err := sockets[0].WriteToUDPAddrPort(packet, netmodel.GetAddress(plan, 1, 0))
		requireNoError(t, err)
	}
	for index := range 10 {
		size, from, err := sockets[1].ReadFromUDPAddrPort(packet)
		elapsed, earliest := r.clock.now()-sentAt, time.Duration(50+20*(index+1))*time.Millisecond
		if err != nil || size != len(packet) || int(packet[0]) != index || from != netmodel.GetAddress(plan, 0, 0) || elapsed < earliest {
			t.Fatalf("packet %d: number %d with %d bytes from %s after %v (expected at least %v), error %v", index, packet[0], size, from, elapsed, earliest, err)
		}
	}
	requireNoError(t, errors.Join(sockets[0].Close(), sockets[1].Close()))
	if _, _, err := sockets[1].ReadFromUDPAddrPort(packet); !errors.Is(err, net.ErrClosed) {
		t.Errorf("read after Close: error %v, expected net.ErrClosed", err)
	}
}

func TestClockOffsetToShareZeroIsMeasured(t *testing.T) {
	const skew = time.Hour
	shared, origin := &layout{Hosts: findFreeHosts(t, 1, 1)}, time.Now()
	first, err := startExchange(shared, 0, origin, nil)
	requireNoError(t, err)
	defer first.stop()
	offset, maxError, err := first.measureClockOffset(t.Context(), origin.Add(skew), 0)
	if err != nil || (offset-skew).Abs() > maxError {
		t.Errorf("offset %v within %v, expected %v; error %v", offset, maxError, skew, err)
	}
}

func buildEmptyRecord() *Record {
	return &Record{Version: recordVersion, ShareCount: 1, Scenario: buildScenario(1), End: time.Second, Peers: []*PeerRecord{{Index: 0}}}
}

func TestLatePacketsAreReportedAsAHostLimit(t *testing.T) {
	for lateness, isLimited := range map[time.Duration]bool{2 * time.Millisecond: false, 40 * time.Millisecond: true} {
		record := buildEmptyRecord()
		record.Lateness.add(lateness)
		result := mergeRecords(t, record)
		hasWarning := strings.Contains(strings.Join(result.Warnings, "\n"), "the host, not the links")
		if p99 := scenario.ConvertMilliseconds(result.Host.Lateness.P99); hasWarning != isLimited || p99 < lateness || p99 > lateness*6/5 {
			t.Errorf("lateness %v: reported p99 %v with warnings %q", lateness, p99, result.Warnings)
		}
	}
}

// FuzzMerge keeps the scenario, whose parser has its own fuzz test and whose size sets the running time.
func FuzzMerge(f *testing.F) {
	seed := buildEmptyRecord()
	seed.Scenario, seed.Peers[0].Deliveries = nil, []DeliveryBatch{{At: 1, Orders: []int{0, 7}}}
	seed.Peers[0].Restarts, seed.Republished = []Restart{{At: 2, HeldOrders: []int{0}}}, []scenario.Action{{Type: scenario.ActionPublish}}
	encoded, err := json.Marshal(seed)
	requireNoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var record Record
		if json.Unmarshal(encoded, &record) != nil {
			return
		}
		record.Scenario = buildScenario(1)
		record.Scenario.Events = []scenario.Event{scenario.NewPublishEvent(0, "core", 60, scenario.NewStream(1, 10))}
		if result, err := Merge([]*Record{&record}); err == nil && result.Passed && len(record.Peers) < 3 && len(record.RefusedOrders) == 0 {
			t.Errorf("a record of %d of 3 peers passed", len(record.Peers))
		}
	})
}

func TestWitnessSharesHoldNoOtherPeer(t *testing.T) {
	description := buildScenario(5, "stations")
	description.Groups[0].Count, description.Groups[0].SeedCount, description.Groups[1].Count = 4, 2, 3
	addRestart(description, "core", 1, 2, scenario.StopPowerLoss, scenario.DiskKept)
	plan, err := scenario.Expand(description)
	requireNoError(t, err)
	for _, test := range []struct {
		hostCount, powerCutShareCount int
		expected                      []assignment // nil for an error
	}{
		{4, 0, []assignment{{0, 0}, {1, 0}, {2, 0}, {3, 0}, {2, 1}, {3, 1}, {2, 2}}},
		{4, 3, []assignment{{1, 0}, {2, 0}, {3, 0}, {3, 1}, {0, 0}, {0, 1}, {0, 2}}},
		{2, 0, nil},
		{4, 2, nil},
	} {
		fleet := layout{Hosts: make([]netip.AddrPort, test.hostCount), PowerCutShareCount: test.powerCutShareCount, HasWitnessShares: true}
		err := fleet.assignPeers(plan)
		if (err != nil) != (test.expected == nil) || err == nil && !slices.Equal(fleet.peerAssignments, test.expected) {
			t.Errorf("%+v: got assignments %v and error %v", test, fleet.peerAssignments, err)
		}
	}
}
