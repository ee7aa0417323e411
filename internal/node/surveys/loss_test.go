package surveys

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// openWithoutWrites returns the store of a next process that leaves the files as they are.
func openWithoutWrites(previous *Store) *Store {
	return &Store{Directory: previous.Directory, MaxSize: previous.MaxSize, saver: saver{commit: func([]wire.JournalWrite) error { return nil }}}
}

func TestDamageLosesResultsButChangesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestStore(t)
		for serial := range uint32(2) {
			saveSurvey(t, s, testOrderIDs[:1], newEntry(serial, 1, client.ReceiptApplied))
		}
		original, path := listStates(t, s, testOrderIDs), filepath.Join(s.Directory, recordFileName)
		content, err := os.ReadFile(path)
		requireSuccess(t, err)
		// Each of the two copies has its batches in its first stripe. Zeros follow them.
		const stripeSize = 32 << 10
		content = content[:2*stripeSize]
		usedSize := len(bytes.TrimRight(content[:stripeSize], "\x00"))
		flipBits := func(offsets ...int) []byte {
			flipped := slices.Clone(content)
			for _, offset := range offsets {
				flipped[offset] ^= 1
			}
			return flipped
		}
		for offset := range usedSize {
			for name, damaged := range map[string][]byte{
				"a flip in the first copy": flipBits(offset), "a flip in the second copy": flipBits(stripeSize + offset), "a cut of the second copy": content[:stripeSize+offset],
				"a flip in both copies": flipBits(offset, stripeSize+offset), "a cut of both copies": content[:offset],
			} {
				requireSuccess(t, os.WriteFile(path, damaged, fileMode))
				next := openWithoutWrites(s)
				states := listStates(t, next, testOrderIDs)
				for key, state := range states {
					if original[key] != state {
						t.Fatalf("%s at offset %d gives %v the state %q", name, offset, key, state)
					}
				}
				isLost := len(states) < len(original)
				if isLossReported(t, next) != isLost || isLost && !strings.HasSuffix(name, "both copies") {
					t.Fatalf("%s at offset %d leaves %d of %d results, with a loss until %v", name, offset, len(states), len(original), next.lostUntil)
				}
			}
		}
	})
}

func TestDeletedRecordIsReportedAsALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestStore(t)
		saveSurvey(t, s, testOrderIDs[:1], newEntry(1, 1, client.ReceiptApplied))
		requireSuccess(t, os.RemoveAll(s.Directory))
		for range 2 {
			if s = reopenStore(t, s); !isLossReported(t, s) {
				t.Error("the deletion is not reported")
			}
		}
	})
}

func TestResultsThatTheDirectoryHasRefusedAreReportedAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestStore(t)
		saveSurvey(t, s, testOrderIDs[:1], newEntry(1, 1, client.ReceiptApplied))
		moved := s.Directory + ".moved"
		requireSuccess(t, errors.Join(os.Rename(s.Directory, moved), os.WriteFile(s.Directory, nil, fileMode)))
		if s.SaveEntries(testOrderIDs[1:2], 0, 2000, []Entry{newEntry(1, 1, client.ReceiptApplied)}) == nil {
			t.Fatal("a directory that is a file causes no error")
		}
		requireSuccess(t, errors.Join(os.Remove(s.Directory), os.Rename(moved, s.Directory)))
		if !isLossReported(t, openWithoutWrites(s)) {
			t.Error("the results that were not written are not reported as lost")
		}
	})
}

func TestResultsThatTheWholeDiskHasRefusedAreReportedAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestStore(t)
		saveSurvey(t, s, testOrderIDs[:1], newEntry(1, 1, client.ReceiptApplied))
		s.commit = func([]wire.JournalWrite) error { return syscall.EROFS }
		if s.SaveEntries(testOrderIDs[1:2], 0, 2000, []Entry{newEntry(1, 1, client.ReceiptApplied)}) == nil {
			t.Fatal("a read-only disk causes no error")
		}
		var violation error
		if !isLossReported(t, reopenStore(t, s)) {
			violation = errors.New("the next process reports no loss")
		}
		knownbug.ExpectFailure(t, "B2604", violation)
	})
}

func TestRestoreWithoutAnotherEpochIsReportedAsALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current := newTestStore(t)
		saveSurvey(t, current, testOrderIDs[:1], newEntry(1, 1, client.ReceiptApplied))
		for _, s := range []*Store{reopenStore(t, current), newLegacyStore(t)} {
			var restoredAt time.Time
			if s.GetRestoreTime = func() time.Time { return restoredAt }; isLossReported(t, s) {
				t.Error("a restart is reported as a loss")
			}
			if restoredAt = time.Now(); !isLossReported(t, s) || !isLossReported(t, reopenStore(t, s)) {
				t.Error("the restore is not reported as a loss")
			}
		}
	})
}
