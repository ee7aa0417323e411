package process

import (
	"crypto/ed25519"
	"encoding/binary"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

var (
	agedYearCount      = flag.Int("years", 20, "length of the history of BenchmarkAgedFleet")
	permanentHeadCount = flag.Int("permanent-heads", 0, "orders for all devices, spread over that history, that are never replaced")
	keepsEntries       = flag.Bool("keep-entries", false, "retire no entry of that history, as a program that cannot")
)

const (
	ordersPerYear, rotationsPerYear = 110_000, 2
	agedDeviceCount                 = 60_000
	// Each device has two subjects. Every fleetOrderInterval-th order has one of fleetSubjectCount subjects for all devices.
	fleetOrderInterval, fleetSubjectCount = 50, 200
	// The device of the station has agedStationIndex. Its history is pruned after each agedBatchSize orders.
	agedStationIndex, agedBatchSize = 1, 5000
)

// agedHistory writes the stores of a witness and a station as their daemons would have left them.
type agedHistory struct {
	b                *testing.B
	keys             *credentials.Network
	witness, station *store.Store
	// subjects has that of each order. lastOrders has the index of each subject's last order, and lastOldOrders that before the final window.
	subjects                  []int
	lastOrders, lastOldOrders map[int]int
	endedAt                   int64
	// isHead has the heads at the end, with true for those of the station.
	isHead map[record.OrderID]bool
}

// BenchmarkAgedFleet measures a witness and a station with a consumer after 20 years, of which each has 110,000 orders and two rotations.
func BenchmarkAgedFleet(b *testing.B) {
	c := enrollWithHistory(b, localcluster.Options{PeerCount: 2}, 0, history{})
	h := newAgedHistory(b, c)
	c.Network = h.writeGenerations()
	witness := c.Peers[0]
	measureStart := func(peer *localcluster.Peer) float64 {
		startTime := time.Now()
		requireSuccess(b, peer.Start(b.Context()))
		return time.Since(startTime).Seconds()
	}
	witnessStart, station := measureStart(witness), c.Peers[agedStationIndex]
	station = localcluster.NewPeer(station.Certificate, station.Directory, station.Address, c.program, "run", "--data", station.Directory, "--bootstrap", witness.Address)
	c.Peers[agedStationIndex] = station
	consumer := startProcess(b, exec.Command(c.program, "consumer", "exec", "--data", station.Directory, "--name", "gates", "cat"))
	var stationStart, stationMiB float64
	for index := range 2 { // The first start also applies every setpoint in force.
		station.Kill()
		stationStart = max(stationStart, measureStart(station))
		payload := fmt.Sprint("new order ", index)
		c.publishOrder(witness, c.Network.NewOrder("basin/0", time.Now().UnixMilli(), []byte(payload)))
		consumer.waitForOutput(payload)
		requireSuccess(b, station.WaitForStatus(newContext(b, catchUpDeadline), func(status client.Status) bool {
			consumers, _ := station.Client.ListConsumers(b.Context())
			return status.Synchronized && status.Healthy && status.OrderCount == uint64(len(h.subjects)+index+1) &&
				len(consumers) == 1 && consumers[0].UnreadCount == 0 && consumers[0].AppliedCount >= fleetSubjectCount
		}))
		time.Sleep(5 * time.Second) // The check of the log ends meanwhile.
		stationMiB = max(stationMiB, readPeakResidentMiB(b, station))
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(witnessStart, "witness-start-s")
	b.ReportMetric(readPeakResidentMiB(b, witness), "witness-peak-MiB")
	b.ReportMetric(stationStart, "station-start-s")
	b.ReportMetric(stationMiB, "station-peak-MiB")
	logPath := filepath.Join(datadir.Directory(station.Directory).StorePath(), store.LogDirectoryName)
	b.ReportMetric(float64(countFileBytes(b, station.Directory, "*"))/(1<<20), "station-disk-MiB")
	oldBytes := countFileBytes(b, logPath, "*") - countFileBytes(b, logPath, "*.data") // Those have the window and the heads.
	b.ReportMetric(float64(oldBytes)/float64(len(h.subjects)-ordersPerYear*30/365), "station-B/old-order")
}

func countFileBytes(b *testing.B, directory, pattern string) (total int64) {
	requireSuccess(b, filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // The daemon renames its marker.
			if isSelected, _ := filepath.Match(pattern, info.Name()); isSelected {
				total += info.Size()
			}
		}
		return nil
	}))
	return total
}

func newAgedHistory(b *testing.B, c *cluster) *agedHistory {
	openStore := func(peer *localcluster.Peer) *store.Store {
		directory := datadir.Directory(peer.Directory)
		opened, err := store.Open(store.Config{
			Directory: directory.StorePath(), NeverRunPath: directory.NeverRunPath(), Network: c.Network.Chain.NetworkID(),
			Owner: fmt.Sprintf("%d %x", peer.Certificate.Serial, peer.Certificate.DeviceKey[:]),
		})
		requireSuccess(b, err)
		return opened
	}
	h := &agedHistory{
		b: b, keys: c.Network, witness: openStore(c.Peers[0]), station: openStore(c.Peers[agedStationIndex]),
		subjects: make([]int, *agedYearCount*ordersPerYear), lastOrders: map[int]int{}, lastOldOrders: map[int]int{},
		endedAt: time.Now().UnixMilli(), isHead: map[record.OrderID]bool{},
	}
	for index := range h.subjects {
		if h.subjects[index] = rand.IntN(2 * agedDeviceCount); index%fleetOrderInterval == 0 {
			h.subjects[index] = -1 - rand.IntN(fleetSubjectCount)
		}
		if *permanentHeadCount > 0 && index%(len(h.subjects) / *permanentHeadCount) == 1 {
			h.subjects[index] = -1 - fleetSubjectCount - index
		}
		if h.lastOrders[h.subjects[index]] = index; h.computeIssueTime(index) < orderset.ComputeWindowStart(h.endedAt) {
			h.lastOldOrders[h.subjects[index]] = index
		}
	}
	return h
}

func (h *agedHistory) computeIssueTime(index int) int64 {
	return h.endedAt - int64(len(h.subjects)-index)*(365*24*time.Hour).Milliseconds()/ordersPerYear
}

// writeGenerations closes the stores, and returns the keys of the last generation.
func (h *agedHistory) writeGenerations() *credentials.Network {
	const generationSize = ordersPerYear / rotationsPerYear
	for start, end := 0, generationSize/2; start < len(h.subjects); start, end = end, min(end+generationSize, len(h.subjects)) {
		if entries := h.writeOrders(start, end); end < len(h.subjects) {
			h.rotateKeys(entries, start)
		}
	}
	for _, orderStore := range []*store.Store{h.witness, h.station} {
		requireSuccess(h.b, orderStore.WriteState("chain", h.keys.Chain.Encode()))
		requireSuccess(h.b, orderStore.Close())
	}
	return h.keys
}

// writeOrders returns the seal entry of each order from the index start to end.
func (h *agedHistory) writeOrders(start, end int) (entries []record.SetEntry) {
	var batch []store.Order
	payload, signatures := make([]byte, 200), h.keys.NewOrder("any", h.endedAt, nil).File.Signatures()
	for index := start; index < end; index++ {
		subject := h.subjects[index]
		header := record.Header{Subject: fmt.Sprint("basin/", -1-subject), IssuedAt: h.computeIssueTime(index)}
		if binary.BigEndian.PutUint64(header.Nonce[:], uint64(index+1)); subject >= 0 {
			name := fmt.Sprint("station-", subject/2+1)
			header.Subject, header.TargetGroups = name+[]string{"/gate", "/pump"}[subject%2], []string{record.FormatDeviceTarget(name)}
		}
		file, err := record.NewOrderFile(h.keys.Chain, header, payload)
		requireSuccess(h.b, err)
		// Signing every order would take minutes, so those that the station has no reason to verify get false signatures.
		isHead, isOwn := h.lastOrders[subject] == index || h.lastOldOrders[subject] == index, subject < 0 || subject/2 == agedStationIndex
		if file = file.WithSignatures(signatures...); isHead && isOwn || header.IssuedAt >= orderset.ComputeWindowStart(h.endedAt) {
			file = h.keys.Sign(file)
		}
		order, err := h.keys.Chain.VerifyOrderFile(file, func(ed25519.PublicKey, []byte, []byte) bool { return true })
		if requireSuccess(h.b, err); isHead {
			h.isHead[order.ID()] = isOwn
		}
		entries = append(entries, record.NewSealEntry(order.ID(), header.IssuedAt))
		if batch = append(batch, store.Order{Order: order, Payload: payload}); len(batch) == agedBatchSize || index == end-1 {
			h.appendBatch(h.witness, batch, func(id record.OrderID) bool { _, isHead := h.isHead[id]; return isHead })
			h.appendBatch(h.station, batch, func(id record.OrderID) bool { return h.isHead[id] })
			batch = nil
		}
	}
	return entries
}

func (h *agedHistory) appendBatch(orderStore *store.Store, batch []store.Order, mustKeep store.KeepRule) {
	issuedAt := batch[len(batch)-1].Order.Header().IssuedAt
	for chunk := range slices.Chunk(batch, 1000) {
		_, err := orderStore.Append(time.UnixMilli(issuedAt), chunk)
		requireSuccess(h.b, err)
	}
	_, err := orderStore.Prune(orderset.ComputeWindowStart(issuedAt), mustKeep)
	if requireSuccess(h.b, err); !*keepsEntries {
		_, err = orderStore.Retire(orderset.ComputeWindowStart(issuedAt), mustKeep)
		requireSuccess(h.b, err)
	}
}

// rotateKeys seals the window and the heads among entries, of which the first has the index start. The station keeps
// the pages of the final window and of its heads.
func (h *agedHistory) rotateKeys(entries []record.SetEntry, start int) {
	draft, isSealed := record.RotationDraft{IssuedAt: h.computeIssueTime(start + len(entries))}, map[int]bool{}
	windowStart := orderset.ComputeWindowStart(draft.IssuedAt)
	for offset, entry := range slices.Backward(entries) {
		if subject := h.subjects[start+offset]; !isSealed[subject] || entry.Position >= windowStart {
			draft.SealedOrders, isSealed[subject] = append(draft.SealedOrders, entry), isSealed[subject] || entry.Position < windowStart
		}
	}
	var file *record.File
	h.keys, file = h.keys.Rotate(credentials.RotationOptions{Draft: draft})
	isStationPage := map[int]bool{}
	for _, entry := range draft.SealedOrders {
		if entry.Position >= orderset.ComputeWindowStart(h.endedAt) || h.isHead[entry.Value] {
			isStationPage[file.Rotation().Seal.FindPage(entry)] = true
		}
	}
	for _, orderStore := range []*store.Store{h.witness, h.station} {
		var state []byte
		for index, page := range file.Pages()[record.SetSeal] {
			if orderStore == h.witness || isStationPage[index] {
				state = wire.AppendLengthPrefixed(binary.AppendUvarint(state, uint64(index)), page)
			}
		}
		requireSuccess(h.b, orderStore.WriteState(fmt.Sprintf("pages-%d-%d", h.keys.Chain.Generation(), record.SetSeal), state))
	}
}
