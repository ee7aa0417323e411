package orderset

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/record"
)

var (
	testTargets  = []string{"north", "south", "device:a", "device:b"}
	testSubjects = []Subject{NewSubject("pump"), NewSubject("pump/1"), NewSubject("valve")}
)

func drawTargets(random *rand.Rand) []string {
	return slices.DeleteFunc(slices.Clone(testTargets), func(string) bool { return random.IntN(3) > 0 })
}

func drawEntry(random *rand.Rand) Entry {
	entry := Entry{
		IssuedAt: random.Int64N(1000), Generation: 1 + random.Uint32N(2), OneShot: random.IntN(2) == 0,
		Subject: testSubjects[random.IntN(len(testSubjects))], Targets: NewTargetSet(drawTargets(random)),
	}
	entry.Version = entry.IssuedAt + random.Int64N(2)*random.Int64N(500)
	binary.BigEndian.PutUint64(entry.ID[:], random.Uint64())
	return entry
}

func getTestValidity(entry *Entry) Validity {
	return [...]Validity{Valid, Valid, SealAwaited, Invalid}[entry.ID[7]%4]
}

// isDisplaced applies the definition at one target. With onlySetpoints, a command displaces no other.
func isDisplaced(entries []Entry, entry *Entry, target string, issuedBefore int64, onlySetpoints bool) bool {
	for index := range entries {
		other := &entries[index]
		if other.Subject == entry.Subject && other.IssuedAt < issuedBefore && other.Rank().IsAbove(entry.Rank()) &&
			(!other.OneShot || entry.OneShot && !onlySetpoints) && getTestValidity(other) == Valid && other.Targets.Matches([]string{target}) {
			return true
		}
	}
	return false
}

func selectByDefinition(entries []Entry, targets []string, issuedBefore int64, onlySetpoints bool) (ids []record.OrderID) {
	for _, entry := range slices.SortedFunc(slices.Values(entries), func(a, b Entry) int { return CompareRanks(&a, &b) }) {
		isInForce := func(target string) bool {
			return entry.Targets.Matches([]string{target}) && !isDisplaced(entries, &entry, target, issuedBefore, onlySetpoints)
		}
		if entry.IssuedAt < issuedBefore && getTestValidity(&entry) != Invalid && (isInForce("") || slices.ContainsFunc(targets, isInForce)) {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}

func listIDs(entries []*Entry) (ids []record.OrderID) {
	for _, entry := range entries {
		ids = append(ids, entry.ID)
	}
	return ids
}

func checkHeads(t *testing.T, random *rand.Rand, index *Index, entries []Entry) {
	t.Helper()
	scope, issuedBefore := Scope{Targets: drawTargets(random), IsAll: random.IntN(3) == 0}, random.Int64N(1500)>>(4*random.IntN(2))
	if scope.IsAll {
		scope.Targets = testTargets
	}
	expected := selectByDefinition(entries, scope.Targets, issuedBefore, false)
	if actual := listIDs(index.ListHeads(scope, issuedBefore, getTestValidity)); !slices.Equal(actual, expected) {
		t.Fatalf("scope %+v before %d: heads %v, expected %v", scope, issuedBefore, actual, expected)
	}
	if scope.IsAll {
		selected := slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool { return entry.Subject == testSubjects[1] })
		actual := index.ListHeads(Scope{IsAll: true, Subjects: []string{"valve", "pump", "none"}}, issuedBefore, getTestValidity)
		if expected := selectByDefinition(selected, testTargets, issuedBefore, false); !slices.Equal(listIDs(actual), expected) {
			t.Fatalf("two subjects before %d: heads %v, expected %v", issuedBefore, listIDs(actual), expected)
		}
	}
	for _, entry := range entries {
		isHead := index.IsHead(&entry, scope, issuedBefore, getTestValidity)
		if getTestValidity(&entry) != Invalid && isHead != slices.Contains(expected, entry.ID) {
			t.Fatalf("scope %+v before %d: IsHead of %+v is %t", scope, issuedBefore, entry, isHead)
		}
	}
	var current []*Entry
	for _, subject := range index.ListSubjects(Scope{Targets: scope.Targets}) {
		current = append(current, index.ListCurrent(subject, scope.Targets, record.Rank{}, getTestValidity)...)
	}
	slices.SortFunc(current, CompareRanks)
	if actual, expected := listIDs(current), selectByDefinition(entries, scope.Targets, AnyTime, true); !slices.Equal(actual, expected) {
		t.Fatalf("targets %q: current orders %v, expected %v", scope.Targets, actual, expected)
	}
}

func TestHeadsAndCurrentOrdersMatchTheirDefinitions(t *testing.T) {
	for seed := range uint64(40) {
		random, index := rand.New(rand.NewPCG(seed, 0)), NewIndex(nil)
		count, stride := 60, 1
		if seed == 0 { // Two merges extend the table of the base.
			count, stride = 2*maxRecentEntries+50, maxRecentEntries/2
		}
		var entries []Entry
		for len(entries) < count {
			entries = append(entries, drawEntry(random))
			if index.Insert(entries[len(entries)-1]); len(entries) == 30 && seed%2 == 1 {
				index = NewIndex(entries)
			}
			if len(entries) == 40 {
				removed := random.IntN(len(entries))
				index.Remove(entries[removed].ID)
				entries[removed] = drawEntry(random)
				index.Insert(entries[removed])
			}
			if len(entries)%stride == 0 || len(entries) == count {
				checkHeads(t, random, index, entries)
			}
		}
	}
}

// buildHistory returns orderCount setpoints for 60,000 devices. Half of them share one subject.
func buildHistory(orderCount int) *Index {
	entries := make([]Entry, orderCount)
	for number := range entries {
		device, subject := number/2%60_000, "valve"
		if number%2 == 1 {
			subject = fmt.Sprint("pump/", device)
		}
		entries[number] = Entry{IssuedAt: int64(number), Generation: 1, Subject: NewSubject(subject), Targets: NewTargetSet([]string{fmt.Sprint("device:", device)})}
		binary.BigEndian.PutUint64(entries[number].ID[:], uint64(number)*0x9e3779b97f4a7c15)
	}
	return NewIndex(entries)
}

func TestLookupExaminesNeitherHistoryNorOtherDevices(t *testing.T) {
	index, examinedCount := buildHistory(250_000), 0
	countExamined := func(*Entry) Validity { examinedCount++; return Valid }
	targets := []string{"north", "device:7"}
	heads, current := index.ListHeads(Scope{Targets: targets}, AnyTime, countExamined), index.ListCurrent(NewSubject("valve"), targets, record.Rank{}, countExamined)
	if len(heads) != 2 || len(current) != 1 || examinedCount != 3 {
		t.Errorf("%d heads and %d current orders after examining %d orders, expected 2, 1 and 3", len(heads), len(current), examinedCount)
	}
	if clone := index.Clone(); clone.base.series.Load() == nil {
		t.Error("a clone does not share the table of its base")
	}
}

// BenchmarkHeads has 20 years of 300 orders a day, and 120,000 heads.
func BenchmarkHeads(b *testing.B) {
	index, targets := buildHistory(2_200_000), []string{"north", "device:7"}
	b.Run("table", func(b *testing.B) {
		for b.Loop() {
			buildSeriesTable(index.base.entries, selectAll)
		}
	})
	index.base.getSeriesTable()
	b.Run("subject", func(b *testing.B) {
		for b.Loop() {
			index.ListCurrent(NewSubject("valve"), targets, record.Rank{}, nil)
		}
	})
	for name, scope := range map[string]Scope{"station": {Targets: targets}, "fleet": AllTargets, "fleet-subject": {IsAll: true, Subjects: []string{"pump/7"}}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				index.ListHeads(scope, AnyTime, nil)
			}
		})
	}
}
