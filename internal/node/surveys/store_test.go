package surveys

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

var testOrderIDs = []record.OrderID{{1}, {2}, {3}, {4}}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newEntry(serial uint32, orderCount int, state client.ReceiptState) Entry {
	return Entry{serial, record.DeviceKey{byte(serial)}, []client.OrderResult{{Count: orderCount, State: state}}}
}

func saveSurvey(t testing.TB, s *Store, orderIDs []record.OrderID, entries ...Entry) {
	t.Helper()
	writer := s.NewWriter(orderIDs)
	requireSuccess(t, writer.Append(time.Unix(1, 0), entries))
	requireSuccess(t, writer.Close())
}

// listStates returns the state, its time and the last time of the state applied, by serial number and index of orderIDs.
func listStates(t testing.TB, s *Store, orderIDs []record.OrderID) map[[2]int]string {
	t.Helper()
	listed, err := s.ListResults(orderIDs)
	requireSuccess(t, err)
	states := map[[2]int]string{}
	for _, saved := range listed.Groups {
		for index, result := range client.ExpandResults(saved.Results) {
			for _, station := range saved.Stations {
				if result.State != "" {
					states[[2]int{int(station.Serial), index}] = fmt.Sprint(result.State, " ", result.ReceivedAt.Unix(), max(0, result.GetAppliedAt().Unix()))
				}
			}
		}
	}
	return states
}

// Surveys overlap, the process ends without closing them, and the clock steps in both directions.
func TestStoreHasTheLatestResultUnderRandomHistories(t *testing.T) {
	states := []client.ReceiptState{client.ReceiptApplied, client.ReceiptFailed, client.ReceiptMissing}
	for seed := range uint64(20) {
		random, expected := rand.New(rand.NewPCG(seed, 0)), map[[2]int]string{}
		s := &Store{Directory: t.TempDir(), MaxSize: MaxStoreSize}
		var writers []*Writer
		appliedAt := map[[2]int]int64{}
		for step := range 60 {
			switch choice := random.IntN(12); {
			case choice < 2 || len(writers) == 0:
				start := random.IntN(len(testOrderIDs))
				writers = append(writers, s.NewWriter(testOrderIDs[start:start+1+random.IntN(len(testOrderIDs)-start)]))
			case choice < 5:
				index := random.IntN(len(writers))
				requireSuccess(t, writers[index].Close())
				writers = slices.Delete(writers, index, index+1)
			case choice == 5:
				s, writers = &Store{Directory: s.Directory, MaxSize: MaxStoreSize}, nil
			default:
				writer, serial := writers[random.IntN(len(writers))], random.IntN(3)
				state, seconds := states[random.IntN(3)], 1+random.Int64N(1000)
				requireSuccess(t, writer.Append(time.Unix(seconds, 0), []Entry{newEntry(uint32(serial), len(writer.orderIDs), state)}))
				for _, id := range writer.orderIDs {
					key := [2]int{serial, slices.Index(testOrderIDs, id)}
					if state == client.ReceiptApplied {
						appliedAt[key] = seconds
					}
					expected[key] = fmt.Sprint(state, " ", seconds, appliedAt[key])
				}
			}
			if actual := listStates(t, s, testOrderIDs); fmt.Sprint(actual) != fmt.Sprint(expected) {
				t.Fatalf("seed %d, step %d: the store has %v, expected %v", seed, step, actual, expected)
			}
		}
	}
}

func TestRepeatedSurveysDoNotDisplaceOtherResults(t *testing.T) {
	s := &Store{Directory: t.TempDir(), MaxSize: 3 * minChargedSize}
	saveSurvey(t, s, testOrderIDs[:1], newEntry(1, 1, client.ReceiptApplied))
	saveSurvey(t, s, testOrderIDs[1:2], newEntry(1, 1, client.ReceiptApplied), newEntry(2, 1, client.ReceiptApplied))
	for range 10 {
		saveSurvey(t, s, testOrderIDs[1:2], newEntry(1, 1, client.ReceiptApplied))
	}
	if states := listStates(t, s, testOrderIDs); len(states) != 3 {
		t.Errorf("the store has %v, expected 3 results", states)
	}
	saveSurvey(t, s, testOrderIDs[2:3], newEntry(1, 1, client.ReceiptApplied))
	entries, err := filepath.Glob(filepath.Join(s.Directory, "0*"))
	if states := listStates(t, s, testOrderIDs); len(entries) != 3 || len(states) != 3 || states[[2]int{1, 0}] != "" {
		t.Errorf("the full store has %d files and %v, error %v, expected 3 files without the oldest result", len(entries), states, err)
	}
}

func isLossReported(t *testing.T, s *Store) bool {
	t.Helper()
	listed, err := s.ListResults(testOrderIDs)
	requireSuccess(t, err)
	return !listed.LostUntil.IsZero()
}

func TestDeletionBeyondTheSizeLimitIsReportedAlsoAfterARestart(t *testing.T) {
	s := &Store{Directory: t.TempDir(), MaxSize: minChargedSize}
	for range 3 {
		saveSurvey(t, s, testOrderIDs[:1], newEntry(1, 1, client.ReceiptApplied))
	}
	if isLossReported(t, s) {
		t.Error("a repetition is reported as a loss")
	}
	saveSurvey(t, s, testOrderIDs[1:2], newEntry(1, 1, client.ReceiptApplied))
	if !isLossReported(t, s) || !isLossReported(t, &Store{Directory: s.Directory}) {
		t.Error("the deletion is not reported")
	}
}

func TestStationsWithEqualResultsShareOneGroup(t *testing.T) {
	s := &Store{Directory: t.TempDir(), MaxSize: MaxStoreSize}
	for index := range testOrderIDs {
		writer := s.NewWriter(testOrderIDs[index : index+1])
		for serial := range uint32(10) {
			requireSuccess(t, writer.Append(time.Unix(1, 0), []Entry{newEntry(serial, 1, client.ReceiptApplied)}))
		}
		requireSuccess(t, writer.Close())
	}
	if listed, err := s.ListResults(testOrderIDs); len(listed.Groups) != 1 {
		t.Errorf("%d groups, error %v, expected 1", len(listed.Groups), err)
	}
}

func TestDamageLosesResultsButChangesNone(t *testing.T) {
	s := &Store{Directory: t.TempDir(), MaxSize: MaxStoreSize}
	writer := s.NewWriter(testOrderIDs[:1])
	for serial := range uint32(2) {
		requireSuccess(t, writer.Append(time.Unix(1, 0), []Entry{newEntry(serial, 1, client.ReceiptApplied)}))
	}
	requireSuccess(t, writer.Close())
	original := listStates(t, s, testOrderIDs)
	content, err := os.ReadFile(writer.file.path)
	requireSuccess(t, err)
	for offset := range content {
		flipped := slices.Clone(content)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, content[:offset]} {
			requireSuccess(t, os.WriteFile(writer.file.path, damaged, fileMode))
			for key, state := range listStates(t, &Store{Directory: s.Directory}, testOrderIDs) {
				if original[key] != state {
					t.Fatalf("damage at offset %d gives %v the state %q", offset, key, state)
				}
			}
			// A file that ends with a whole line is valid.
			isWhole := bytes.HasPrefix(content, damaged) && (content[offset] == '\n' || offset > 0 && content[offset-1] == '\n')
			if !isWhole && !isLossReported(t, &Store{Directory: s.Directory}) {
				t.Fatalf("damage at offset %d is not reported", offset)
			}
			requireSuccess(t, os.RemoveAll(filepath.Join(s.Directory, lossMarkerName)))
		}
	}
}

func TestFailedWriteIsReported(t *testing.T) {
	path := filepath.Join(t.TempDir(), "receipts")
	requireSuccess(t, os.WriteFile(path, nil, fileMode))
	writer := (&Store{Directory: path}).NewWriter(testOrderIDs)
	entries := []Entry{newEntry(1, len(testOrderIDs), client.ReceiptApplied)}
	if writer.Append(time.Now(), entries) == nil || writer.Append(time.Now(), nil) == nil || writer.Close() == nil {
		t.Error("a directory that is a file causes no lasting error")
	}
	requireSuccess(t, os.Remove(path))
	if !isLossReported(t, writer.store) {
		t.Error("the results that were not written are not reported as lost")
	}
}

func FuzzChunk(f *testing.F) {
	f.Add(`{"groups":[{"results":[{"count":4,"state":"applied"}],"stations":"AAAAAQAAAAAAAAAA"}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		_, chunks, _ := decodeFile(fmt.Appendf(appendLine(nil, header{testOrderIDs}), "%s%s\n", formatChecksum([]byte(text)), text))
		for _, decoded := range chunks {
			for _, signed := range decoded.Groups {
				if count := len(client.ExpandResults(signed.Results)); count != len(testOrderIDs) || len(signed.Stations)%stationIDSize != 0 {
					t.Errorf("a group has %d results and %d bytes of stations", count, len(signed.Stations))
				}
			}
		}
	})
}

// Each of 50 orders has a survey of its own, which 0.5% of the stations miss.
func BenchmarkStoreOfSixtyThousandStations(b *testing.B) {
	s, random := &Store{Directory: b.TempDir(), MaxSize: MaxStoreSize}, rand.New(rand.NewPCG(1, 0))
	var orderIDs []record.OrderID
	for index := range 50 {
		var entries []Entry
		for _, serial := range random.Perm(60_000)[300:] {
			entries = append(entries, newEntry(uint32(serial), 1, client.ReceiptApplied))
		}
		orderIDs = append(orderIDs, record.OrderID{byte(index)})
		writer := s.NewWriter(orderIDs[index:])
		for part := range slices.Chunk(entries, maxUpdateReceiptCount) {
			requireSuccess(b, writer.Append(time.Unix(int64(index), 0), part))
		}
		requireSuccess(b, writer.Close())
	}
	for _, orderCount := range []int{1, 50} {
		b.Run(fmt.Sprint(orderCount), func(b *testing.B) {
			for b.Loop() {
				listed, err := s.ListResults(orderIDs[:orderCount])
				requireSuccess(b, err)
				b.ReportMetric(float64(len(listed.Groups)), "groups")
				b.ReportMetric(float64(s.files[0].size), "bytes/survey")
			}
		})
	}
}
