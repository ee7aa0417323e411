package surveys

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

var testOrderIDs = []record.OrderID{{1}, {2}, {3}, {4}}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestStore(t testing.TB) *Store {
	s := &Store{Directory: t.TempDir(), MaxSize: MaxStoreSize}
	t.Cleanup(func() { _ = s.Flush() })
	return s
}

// reopenStore returns the store of the peer's next process.
func reopenStore(t testing.TB, previous *Store) *Store {
	_ = previous.Flush() // Some tests make the disk fail.
	s := &Store{Directory: previous.Directory, MaxSize: previous.MaxSize, ListOrders: previous.ListOrders, Epoch: previous.Epoch, OpenedAt: time.Now()}
	t.Cleanup(func() { _ = s.Flush() })
	return s
}

// testLog ranks its orders by their sequence numbers.
type testLog []LoggedOrder

func (l *testLog) addOrder(subject string, targets ...string) record.OrderID {
	sequence := len(*l) + 1
	id := record.OrderID(sha256.Sum256(fmt.Append(nil, sequence)))
	*l = append(*l, LoggedOrder{Sequence: uint64(sequence), Rank: record.Rank{Version: int64(sequence), ID: id}, Subject: subject, Targets: targets})
	return id
}

func (l *testLog) listOrders(afterSequence uint64) iter.Seq[LoggedOrder] {
	return slices.Values((*l)[afterSequence:])
}

// newAppliedState states that each of heads is applied. It names the first 4.
func newAppliedState(serial uint32, receivedAt int64, heads []record.OrderID) State {
	stated := &survey.Heads{Results: survey.Results{{Count: len(heads), State: survey.StateApplied}}}
	for index, id := range heads {
		if index < 4 {
			stated.Named = append(stated.Named, id.Prefix())
		} else {
			stated.OtherCount, stated.OtherChecksum = stated.OtherCount+1, stated.OtherChecksum+id.Prefix()
		}
	}
	const featureHeads = 2
	signed := new(survey.Challenge).Sign(&survey.Receipt{Results: survey.Results{{Count: 1, State: survey.StateStored}}, Features: featureHeads, Heads: stated}, courierKey)
	return State{Serial: serial, Key: record.DeviceKey{byte(serial)}, Signed: signed, SurveyedAt: 1000 * receivedAt, ReceivedAt: 1000 * receivedAt}
}

func setTestTargets(t testing.TB, s *Store, serial uint32, targets ...string) {
	requireSuccess(t, s.SetTargets([]client.StationTargets{{SavedStation: newStationID(serial, record.DeviceKey{byte(serial)}).describe(), Targets: targets}}))
}

func newEntry(serial uint32, orderCount int, state client.ReceiptState) Entry {
	return Entry{serial, record.DeviceKey{byte(serial)}, []client.OrderResult{{Count: orderCount, State: state}}, nil}
}

func saveSurvey(t testing.TB, s *Store, orderIDs []record.OrderID, entries ...Entry) {
	t.Helper()
	requireSuccess(t, s.SaveEntries(orderIDs, 1000, 1000, entries))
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

func requireStates(t *testing.T, s *Store, orderIDs []record.OrderID, expected string) {
	t.Helper()
	if actual := fmt.Sprint(listStates(t, s, orderIDs)); actual != expected {
		t.Errorf("the store has %s, expected %s", actual, expected)
	}
}

func TestEveryHeadOfAStateIsSavedAsSoonAsItsOrderIsKnown(t *testing.T) {
	var log testLog
	var ids []record.OrderID
	for index := range 7 {
		ids = append(ids, log.addOrder(fmt.Sprint("gate/", index), "north"))
	}
	whole := log
	log = log[:6]
	s := newTestStore(t)
	s.ListOrders = log.listOrders
	setTestTargets(t, s, 1, "north")
	saveTestStates(t, s, newAppliedState(1, 10, ids))
	if listed, _ := s.ListRecords(0); len(listStates(t, s, ids)) != 4 || !listed.Records[0].Matches[0].HasUnexpectedHead {
		t.Errorf("before the last order, the record is %+v, expected the named heads and an alarm", listed.Records)
	}
	log = whole
	if listed, _ := s.ListRecords(0); !listed.Records[0].Matches[0].IsComplete || listed.Records[0].Matches[0].HasUnexpectedHead {
		t.Errorf("after the last order, the record is %+v, expected a complete one without an alarm", listed.Records)
	}
	for round := range int64(12) {
		var heads []record.OrderID
		for index := range 7 {
			heads = append(heads, log.addOrder(fmt.Sprint("gate/", index), "north"))
		}
		saveTestStates(t, s, newAppliedState(1, 20+round, heads))
		ids = append(ids, heads...)
	}
	if states := listStates(t, reopenStore(t, s), ids); len(states) != len(ids) || states[[2]int{1, 6}] != "applied 10 10" {
		t.Errorf("the store has %d results, expected %d: %v", len(states), len(ids), states)
	}
}

func TestLaterResultPrevailsInSurveysThatOverlap(t *testing.T) {
	s, ids := newTestStore(t), []record.OrderID{stateOrderID}
	saveEntry := func(revision byte, receivedAt int64, state client.ReceiptState) {
		entry := Entry{1, record.DeviceKey{}, []client.OrderResult{{Count: 1, State: state}}, []byte{0, 1, revision}}
		requireSuccess(t, s.SaveEntries(ids, 10_000, 1000*receivedAt, []Entry{entry}))
	}
	saveTestStates(t, s, newTestState(1, 1, 13, 14, client.ReceiptPending))
	saveEntry(3, 18, client.ReceiptApplied)
	requireStates(t, s, ids, "map[[1 0]:applied 18 18]")
	saveTestStates(t, s, newTestState(1, 2, 15, 19, client.ReceiptPending)) // It was delayed.
	requireStates(t, reopenStore(t, s), ids, "map[[1 0]:applied 19 19]")
}

func isLossReported(t *testing.T, s *Store) bool {
	t.Helper()
	listed, err := s.ListResults(testOrderIDs)
	requireSuccess(t, err)
	return !listed.LostUntil.IsZero()
}

func TestOnlyTheSizeLimitDeletesAResultAndThatIsReportedAlsoAfterARestart(t *testing.T) {
	s := newTestStore(t)
	s.MaxSize = 32
	saveSurvey(t, s, testOrderIDs[:1], newEntry(1, 1, client.ReceiptApplied))
	for seconds := range int64(10) {
		requireSuccess(t, s.SaveEntries(testOrderIDs[1:2], 0, 1000*(2+seconds), []Entry{newEntry(1, 1, client.ReceiptApplied)}))
	}
	if requireStates(t, s, testOrderIDs, "map[[1 0]:applied 1 1 [1 1]:applied 11 11]"); isLossReported(t, s) {
		t.Error("a repetition is reported as a loss")
	}
	requireSuccess(t, s.SaveEntries(testOrderIDs[2:3], 0, 20_000, []Entry{newEntry(1, 1, client.ReceiptFailed)}))
	if requireStates(t, s, testOrderIDs, "map[[1 1]:applied 11 11 [1 2]:failed 20 0]"); !isLossReported(t, s) || !isLossReported(t, reopenStore(t, s)) {
		t.Error("the deletion is not reported")
	}
}

func TestRepeatedSurveysDoNotDisplaceOtherResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestStore(t)
		saveSurvey(t, s, testOrderIDs[:1], newEntry(1, 1, client.ReceiptApplied))
		requireSuccess(t, s.SaveEntries(testOrderIDs[1:2], 0, 2000, []Entry{newEntry(1, 1, client.ReceiptApplied), newEntry(2, 1, client.ReceiptApplied)}))
		s.MaxSize = s.computeResultSize() + 4 // Later times take a few more bytes, but no further result fits.
		for seconds := range int64(10) {
			requireSuccess(t, s.SaveEntries(testOrderIDs[1:2], 0, 1000*(3+seconds), []Entry{newEntry(1, 1, client.ReceiptApplied)}))
		}
		s = reopenStore(t, s)
		if requireStates(t, s, testOrderIDs, "map[[1 0]:applied 1 1 [1 1]:applied 12 12 [2 1]:applied 2 2]"); isLossReported(t, s) {
			t.Error("a repetition is reported as a loss")
		}
		requireSuccess(t, s.SaveEntries(testOrderIDs[2:3], 0, 13_000, []Entry{newEntry(1, 1, client.ReceiptApplied)}))
		if requireStates(t, s, testOrderIDs, "map[[1 1]:applied 12 12 [1 2]:applied 13 13 [2 1]:applied 2 2]"); !isLossReported(t, s) {
			t.Error("the deletion is not reported")
		}
	})
}

func TestRestoreIsReportedAsALoss(t *testing.T) {
	s := newTestStore(t)
	s.Epoch, s.IsFirstEpoch = 1, true
	saveSurvey(t, s, testOrderIDs[:1], newEntry(1, 1, client.ReceiptApplied))
	if s = reopenStore(t, s); isLossReported(t, s) {
		t.Error("a restart is reported as a loss")
	}
	restored, empty := reopenStore(t, s), reopenStore(t, newTestStore(t))
	restored.Epoch, empty.Epoch = 2, 2
	if !isLossReported(t, restored) || !isLossReported(t, reopenStore(t, restored)) || !isLossReported(t, empty) {
		t.Error("a new epoch is not reported as a loss")
	}
	requireStates(t, restored, testOrderIDs, "map[[1 0]:applied 1 1]")
}

func TestHungDiskDelaysOnlyTheFirstReceipt(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s, thawed, startedAt := &Store{Directory: directory, MaxSize: MaxStoreSize}, make(chan struct{}), time.Now()
		s.commit = func(writes []wire.JournalWrite) error {
			<-thawed
			return s.writeJournal(writes)
		}
		for serial := range uint32(3) {
			if err := s.SaveEntries(testOrderIDs[:1], 0, 1000, []Entry{newEntry(serial, 1, client.ReceiptApplied)}); err == nil {
				t.Error("a result that is not on disk has no error")
			}
		}
		if listed, _ := s.ListRecords(0); len(listed.Records) != 3 || listed.SaveError == "" || time.Since(startedAt) != saveTimeout {
			t.Errorf("after %v the list is %+v, expected 3 records and an error after %v", time.Since(startedAt), listed, saveTimeout)
		}
		close(thawed)
		synctest.Wait()
		if states := listStates(t, reopenStore(t, s), testOrderIDs); len(states) != 3 {
			t.Errorf("the disk has %v, expected 3 results", states)
		}
	})
}

func TestStationsWithEqualResultsShareOneGroup(t *testing.T) {
	s := newTestStore(t)
	for index := range testOrderIDs {
		for serial := range uint32(10) {
			requireSuccess(t, s.SaveEntries(testOrderIDs[index:index+1], 0, 1000+int64(serial), []Entry{newEntry(serial, 1, client.ReceiptApplied)}))
		}
	}
	if listed, err := s.ListResults(testOrderIDs); len(listed.Groups) != 1 {
		t.Errorf("%d groups, error %v, expected 1", len(listed.Groups), err)
	}
}

// newLegacyStore has the files that the release 29166018 wrote for two overlapping surveys of orders, and two of the state.
func newLegacyStore(t *testing.T) *Store {
	s := newTestStore(t)
	requireSuccess(t, os.CopyFS(s.Directory, os.DirFS("testdata/29166018")))
	compressed, err := os.ReadFile(filepath.Join(s.Directory, legacyStatesName+".gz"))
	requireSuccess(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	requireSuccess(t, err)
	content, err := io.ReadAll(reader)
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(filepath.Join(s.Directory, legacyStatesName), content, fileMode))
	return s
}

func TestResultsOfTheEarlierReleaseCarryOver(t *testing.T) {
	s := newLegacyStore(t)
	s.Epoch = 7
	for range 2 {
		// That release lists the same, but calls the uncertain order skipped.
		requireStates(t, s, testOrderIDs, "map[[1 0]:applied 100 100 [1 1]:applied 100 100 [2 0]:uncertain 110 100 [2 1]:applied 100 100 [3 2]:applied 201 201 [3 3]:failed 211 0]")
		if states, _ := listAllStates(t, s, 0); len(states) != 1 || states[0].ReceivedAt.Unix() != 211 || isLossReported(t, s) {
			t.Errorf("the states are %+v, expected one, and no loss", states)
		}
		s = reopenStore(t, s)
	}
	if remaining, _ := filepath.Glob(filepath.Join(s.Directory, "0*")); len(remaining) > 0 {
		t.Errorf("the imported files %q remain", remaining)
	}
}

func TestFailedImportDeletesNoEarlierFile(t *testing.T) {
	s := newLegacyStore(t)
	damaged, unreadable := filepath.Join(s.Directory, "0000000100000002"), filepath.Join(s.Directory, "0000000100000009")
	requireSuccess(t, errors.Join(os.WriteFile(damaged, nil, fileMode), os.Mkdir(unreadable, directoryMode)))
	if _, err := s.ListResults(testOrderIDs); err == nil {
		t.Fatal("an unreadable file causes no error")
	}
	next := reopenStore(t, s)
	requireSuccess(t, os.Remove(unreadable))
	if states := listStates(t, next, testOrderIDs); len(states) != 6 {
		t.Errorf("the store has %v, expected 6 results", states)
	}
}

func TestDamageOfAnEarlierFileLosesResultsButChangesNone(t *testing.T) {
	const name = "0000000100000003"
	content, err := os.ReadFile(filepath.Join("testdata/29166018", name))
	requireSuccess(t, err)
	directory := t.TempDir()
	importFile := func(content []byte) *Store {
		requireSuccess(t, os.WriteFile(filepath.Join(directory, name), content, fileMode))
		return &Store{Directory: directory, MaxSize: MaxStoreSize, saver: saver{commit: func([]wire.JournalWrite) error { return nil }}}
	}
	original := listStates(t, importFile(content), testOrderIDs)
	for offset := range content {
		flipped := slices.Clone(content)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, content[:offset]} {
			s := importFile(damaged)
			for key, state := range listStates(t, s, testOrderIDs) {
				if original[key] != state {
					t.Fatalf("damage at offset %d gives %v the state %q", offset, key, state)
				}
			}
			// A file that ends with a whole line is valid.
			isWhole := bytes.HasPrefix(content, damaged) && (content[offset] == '\n' || offset > 0 && content[offset-1] == '\n')
			if !isWhole && !isLossReported(t, s) {
				t.Fatalf("damage at offset %d is not reported", offset)
			}
		}
	}
}

func TestResultsThatWereNeverWrittenAreReportedAsLost(t *testing.T) {
	s := newTestStore(t)
	listStates(t, s, testOrderIDs)
	path := filepath.Join(s.Directory, recordFileName)
	requireSuccess(t, os.Mkdir(path, directoryMode))
	if s.SaveEntries(testOrderIDs[:1], 0, 1000, []Entry{newEntry(1, 1, client.ReceiptApplied)}) == nil || s.Flush() == nil {
		t.Error("a file that is a directory causes no lasting error")
	}
	next := reopenStore(t, s)
	requireSuccess(t, os.Remove(path))
	if !isLossReported(t, next) {
		t.Error("the results that were not written are not reported as lost")
	}
}

func FuzzChunk(f *testing.F) {
	f.Add(`{"groups":[{"results":[{"count":4,"state":"applied"}],"stations":"AAAAAQAAAAAAAAAA"}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		first, _ := json.Marshal(header{testOrderIDs})
		_, chunks, _ := decodeFile(fmt.Appendf(fmt.Appendf(nil, "%s%s\n", formatChecksum(first), first), "%s%s\n", formatChecksum([]byte(text)), text))
		for _, decoded := range chunks {
			for _, signed := range decoded.Groups {
				if count := len(client.ExpandResults(signed.Results)); count != len(testOrderIDs) || len(signed.Stations)%stationIDSize != 0 {
					t.Errorf("a group has %d results and %d bytes of stations", count, len(signed.Stations))
				}
			}
		}
	})
}

// Each day has a plan of 600 orders: 70% for one station, 28% for one of 500 zones, and 2% for all, of 100 subjects. The fleet then
// answers a state survey, and a survey of the whole plan. Each misses 0.5% of the stations, and 0.1% of the results are failures.
func BenchmarkThirtyDaysOfSixtyThousandStations(b *testing.B) {
	const stationCount, zoneCount, planLength = 60_000, 500, 600
	listTargets := func(serial int) []string { return []string{fmt.Sprint("s", serial), fmt.Sprint("z", serial%zoneCount)} }
	for b.Loop() {
		var log testLog
		var plan []record.OrderID
		s, random, heads := newTestStore(b), rand.New(rand.NewPCG(1, 0)), map[string]map[string]record.OrderID{}
		s.ListOrders = log.listOrders
		for serial := range stationCount {
			setTestTargets(b, s, uint32(serial), listTargets(serial)...)
		}
		var surveyDuration time.Duration
		for day := range int64(30) {
			targetByID := map[record.OrderID]string{}
			for range planLength {
				targets, subject := []string(nil), fmt.Sprint("all/", random.IntN(100))
				if choice, own := random.IntN(100), listTargets(random.IntN(stationCount)); choice < 98 {
					targets = own[choice/70:][:1]
					subject = fmt.Sprint(targets[0], "/", random.IntN(2))
				}
				id, target := log.addOrder(subject, targets...), strings.Join(targets, "")
				if targetByID[id] = target; heads[target] == nil {
					heads[target] = map[string]record.OrderID{}
				}
				heads[target][subject] = id
			}
			plan = slices.Collect(maps.Keys(targetByID))
			survey.SortOrderIDs(plan)
			now := 1_800_000_000 + day*86_400
			for serials := range slices.Chunk(random.Perm(stationCount)[stationCount/200:], maxUpdateReceiptCount) {
				var states []State
				for _, serial := range serials {
					var ids []record.OrderID
					for _, target := range append(listTargets(serial), "") {
						ids = slices.AppendSeq(ids, maps.Values(heads[target]))
					}
					states = append(states, newAppliedState(uint32(serial), now, ids))
				}
				startedAt := time.Now()
				saveTestStates(b, s, states...)
				surveyDuration += time.Since(startedAt)
			}
			for serials := range slices.Chunk(random.Perm(stationCount)[stationCount/200:], maxUpdateReceiptCount) {
				var entries []Entry
				for _, serial := range serials {
					entry, targets := Entry{Serial: uint32(serial), Key: record.DeviceKey{byte(serial)}}, append(listTargets(serial), "")
					for _, id := range plan {
						result := client.OrderResult{Count: 1, State: client.ReceiptUntargeted}
						if slices.Contains(targets, targetByID[id]) {
							if result.State = client.ReceiptApplied; random.IntN(1000) == 0 {
								result.State, result.Reason = client.ReceiptFailed, "gate: torque limit"
							}
						}
						if last := len(entry.Results) - 1; last >= 0 && entry.Results[last].State == result.State {
							entry.Results[last].Count++
						} else {
							entry.Results = append(entry.Results, result)
						}
					}
					entries = append(entries, entry)
				}
				requireSuccess(b, s.SaveEntries(plan, 1000*now, 1000*(now+60), entries))
			}
		}
		information, err := os.Stat(filepath.Join(s.Directory, recordFileName))
		requireSuccess(b, err)
		startedAt := time.Now()
		listed, err := reopenStore(b, s).ListResults(plan)
		if err != nil || !listed.LostUntil.IsZero() {
			b.Fatalf("error %v and a loss until %v, expected neither", err, listed.LostUntil)
		}
		b.ReportMetric(time.Since(startedAt).Seconds(), "s/load-and-list")
		b.ReportMetric(surveyDuration.Seconds()/30, "s/state-survey")
		b.ReportMetric(float64(s.computeResultSize())/1e6, "MB-results")
		b.ReportMetric(float64(information.Size())/1e6, "MB-file")
	}
}
