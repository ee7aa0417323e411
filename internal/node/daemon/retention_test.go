package daemon

import (
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func measureDirectorySize(t *testing.T, path string) (size int64) {
	t.Helper()
	requireSuccess(t, filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			size += info.Size()
		}
		return err
	}))
	return size
}

// A daemon takes one 64 KiB order for each day of a year, with a restart every 100 days. Its files must
// stay within the window's bodies, two partly expired segments and the metadata of every order.
func TestYearOfOrdersKeepsDiskFlat(t *testing.T) {
	if testing.Short() {
		t.Skip("signs and stores 24 MB")
	}
	t.Parallel()
	const (
		day, dayCount, restartDayCount = 24 * time.Hour, 365, 100
		retainedCount                  = int(orderset.Retention / day)
		// maxMetadataSize covers both copies of the record header, which holds the ID and the subject.
		maxMetadataSize, maxRecordSize, segmentSize = 256, record.MaxPayloadSize + 512, 4 << 20
	)
	station, payload := enrollPeer(t, 1), make([]byte, record.MaxPayloadSize)
	station.Now = func() time.Time { return time.UnixMilli(credentials.Epoch).Add(dayCount * day) } // A postdated order causes no pruning.
	station.Config.Clock.Trusted = true
	station.start().storeOrders(newOrder("valve", 0, []byte("close")))
	for count := 1; count <= dayCount; count++ {
		_, err := station.Publish(t.Context(), newOrder("pumps", time.Duration(count)*day, payload).File)
		requireSuccess(t, err)
		if count%restartDayCount != 0 && count != dayCount {
			continue
		}
		station.stop() // which waits for the pruning
		size := measureDirectorySize(t, station.Directory.StorePath())
		if limit := int64((retainedCount+1)*maxRecordSize + 2*segmentSize + count*maxMetadataSize); size > limit {
			t.Fatalf("day %d: %d bytes on disk, expected at most %d", count, size, limit)
		}
		station.start()
	}
	log := station.readLog()
	if string(log[0].Payload) != "close" {
		t.Errorf("the order in force of a year ago is %q, expected its payload", log[0].Unavailable)
	}
	log = log[1:]
	if len(log) != dayCount || log[0].Unavailable != client.PayloadPruned {
		t.Fatalf("%d entries, expected %d with the oldest pruned", len(log), dayCount)
	}
	for _, order := range log[len(log)-retainedCount-1:] {
		if len(order.Payload) != len(payload) {
			t.Errorf("entry %d is inside the window, but its payload is %q", order.Sequence, order.Unavailable)
		}
	}
	prunedPaths, err := filepath.Glob(filepath.Join(station.Directory.StorePath(), "log", "*.pruned"))
	requireSuccess(t, err)
	var prunedSize int64
	for _, path := range prunedPaths {
		prunedSize += 2 * measureDirectorySize(t, path) // the index file is its copy
	}
	if prunedCount := int64(station.GetStatus().Storage.PrunedCount); prunedSize == 0 || prunedSize > prunedCount*maxMetadataSize {
		t.Errorf("%d bytes remain of %d pruned orders, expected at most %d for each", prunedSize, prunedCount, maxMetadataSize)
	}
}

func TestWitnessKeepsTheHeadsOfOtherStationsAndAStationOnlyItsOwn(t *testing.T) {
	if testing.Short() {
		t.Skip("signs and stores 5 MB at two peers")
	}
	t.Parallel()
	const day, fillerCount = 24 * time.Hour, 70
	witness := enrollPeer(t, 1)
	witness.LossPercent = 0
	station := enrollPeer(t, 2, witness.start())
	station.LossPercent = 0
	station.start().waitForOrderCount(0)
	foreign := record.Header{Subject: "foreign", IssuedAt: credentials.Epoch - (60 * day).Milliseconds(), TargetGroups: []string{"south"}}
	witness.storeOrders(network.SignOrder(foreign, []byte("40")), newOrder("own", -60*day, []byte("close")))
	station.waitForOrderCount(2)
	for index := range fillerCount { // These fill the first segment.
		witness.storeOrders(newOrder("map", time.Duration(index)*time.Second-60*day, make([]byte, record.MaxPayloadSize)))
	}
	station.waitForOrderCount(2 + fillerCount)
	witness.storeOrders(newOrder("map", 0, nil))
	for _, p := range []*testPeer{witness, station} {
		p.waitForStatus("the pruning", func(client.Status) bool { return p.isSubjectPruned("map") })
		if p.isSubjectPruned("own") || p.isSubjectPruned("foreign") != (p == station) {
			t.Errorf("station %t: the own head is pruned: %t; the foreign one: %t", p == station, p.isSubjectPruned("own"), p.isSubjectPruned("foreign"))
		}
	}
}
