package store

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestOrderRanksAlikeWhicheverReleaseHasStoredIt(t *testing.T) {
	network := credentials.New(1)
	header := record.Header{Subject: "valve", TargetGroups: []string{"north"}, IssuedAt: credentials.Epoch, Version: credentials.Epoch + 9}
	order := network.SignOrder(header, []byte("open"))
	for _, isReleased := range []bool{false, true} {
		m := newMemoryFileSystem(1)
		config := buildConfig(m)
		config.Network = network.Chain.NetworkID()
		s := openStore(t, config)
		requireRank := func(description string) {
			m.cutPower()
			s = openStore(t, config)
			entry, _ := s.FindEntry(order.ID)
			if entry.Rank() != order.Verified.Header().GetRank(order.ID) || len(entry.TargetGroups) != 1 {
				t.Fatalf("released %t, %s: entry %+v, expected version %d and one target", isReleased, description, entry, header.Version)
			}
		}
		pending := newPendingRecord(order.ID, order.Verified.Header(), order.Envelope, order.Payload)
		if isReleased {
			pending.labels, pending.flags = encodeLabels(header.Subject, header.TargetGroups), 0
		}
		_, err := s.appendRecords([]pendingRecord{pending})
		requireNoError(t, err)
		appendRange(t, s, 1, 20)
		requireRank("after the upgrade")
		_, err = s.Prune(header.Version, nil)
		requireNoError(t, err)
		requireRank("after pruning")
		_, err = s.Append(time.Time{}, []Order{{Order: order.Verified, Payload: order.Payload, IsAwaited: true}})
		requireNoError(t, err)
		m.removeFiles(func(path string) bool { return path == testDirectory+"/log/"+versionsName })
		requireRank("after its repair")
	}
}

func TestTombstoneKeepsItsFlag(t *testing.T) {
	order := credentials.New(1).SignOrder(record.Header{Subject: "valve", IssuedAt: credentials.Epoch, Tombstone: true}, nil)
	m := newMemoryFileSystem(1)
	_, err := openStore(t, buildConfig(m)).Append(time.Time{}, []Order{{Order: order.Verified}})
	requireNoError(t, err)
	m.cutPower()
	if entry, _ := openStore(t, buildConfig(m)).FindEntry(order.ID); !entry.Tombstone || entry.Version != credentials.Epoch {
		t.Errorf("entry %+v, expected a tombstone whose version is its issue time", entry)
	}
}
