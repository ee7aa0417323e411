package drafting

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// parseHistory reads orders by ascending rank, separated by semicolons. Each is a payload, followed by targets and flags.
// The orders to cancel have the payload "mistake".
func parseHistory(text string) (known map[string][]*inforce.Order, mistakes []*inforce.Order) {
	var orders []*inforce.Order
	for index, description := range strings.Split(text, ";") {
		words := strings.Fields(description)
		order := &inforce.Order{
			Rank:    record.Rank{Generation: 1, Version: credentials.Epoch + 1000 + 100*int64(index), ID: record.OrderID{byte(index)}},
			Subject: "gate ", Payload: []byte(words[0]), IssuedAt: credentials.Epoch, DeliveredAt: credentials.Epoch,
		}
		isPublished := true
		for _, word := range words[1:] {
			switch word {
			case "command":
				order.IsOneShot = true
			case "tombstone":
				order.IsTombstone = true
			case "expired":
				order.IsExpired = true
			case "expiring":
				order.ExpiresAt = credentials.Epoch + 5000
			case "old":
				order.IssuedAt -= (45 * 24 * time.Hour).Milliseconds()
			case "ancient":
				order.IssuedAt -= (25 * 24 * time.Hour).Milliseconds()
				order.Rank.Version = order.IssuedAt + 100*int64(index)
			case "adjacent":
				order.Rank.Version = orders[len(orders)-1].Rank.Version + 1
			case "informed":
				order.Predecessor = record.OrderID{byte(index - 1)}.Prefix()
			case "late":
				order.DeliveredAt++
			case "unpublished":
				isPublished, order.DeliveredAt = false, 0
			default:
				order.Targets = append(order.Targets, word)
			}
		}
		if slices.Sort(order.Targets); isPublished {
			orders = append(orders, order)
		}
		if words[0] == "mistake" {
			mistakes = append(mistakes, order)
		}
	}
	return inforce.GroupBySubject(orders), mistakes
}

func TestCancellationRepeatsOnlyTheHighestOrderOfEveryTarget(t *testing.T) {
	fleet := parseRoster(t, "name,serial,groups\na,1,north\nb,2,north\nc,3,south")
	for _, testCase := range []struct{ history, withRoster, withoutRoster string }{
		{"open; mistake", "open", "open"},
		{"older; open; mistake command", "open", "open"},
		{"open; mistake unpublished", "open", "open"},
		{"open; correction; mistake informed", "correction", "correction"},
		{"open; correction unpublished; mistake informed", "tombstone", "tombstone"},
		{"older; open; mistake unpublished informed; mistake command unpublished informed", "open", "open"},
		{"older; open; mistake DEVICE:a unpublished informed; mistake DEVICE:b unpublished informed", "open,open", "open,open"},
		{"open; correction unpublished; mistake unpublished informed; mistake unpublished informed", "tombstone", "tombstone"},
		{"open; correction unpublished; mistake informed; mistake informed", "tombstone", "tombstone"},
		{"open; mistake; mistake", "open", "open"},
		{"open; mistake; mistake north", "open", "open"},
		{"mistake north south; mistake north DEVICE:c; mistake south DEVICE:c", "tombstone,tombstone", "tombstone,tombstone"},
		{"open north; exception DEVICE:a; mistake DEVICE:a; mistake north", "tombstone,exception", "tombstone,exception"},
		{"open north; mistake north; mistake", "tombstone,open", "tombstone,open"},
		{"open old late; mistake; mistake unpublished", "tombstone", "tombstone"},
		{"open; mistake north south; correction north; correction south", ErrSuperseded.Error(), ErrSuperseded.Error()},
		{"open expiring; mistake north", "open until 5000", "open until 5000"},
		{"mistake", "tombstone", "tombstone"},
		{"older; open expired; mistake", "tombstone", "tombstone"},
		{"open; close command; mistake", "tombstone", "tombstone"},
		{"open; none tombstone; mistake", "tombstone", "tombstone"},
		{"open north; mistake", "tombstone", "tombstone"},
		{"open north; exception DEVICE:a; mistake north", "tombstone", "tombstone"},
		{"open DEVICE:a DEVICE:b; mistake north", "tombstone", "tombstone"},
		{"open north; mistake DEVICE:a", "open", "tombstone"},
		{"open north; other south; mistake north", "open", "tombstone"},
		{"open DEVICE:a; other DEVICE:b; mistake DEVICE:a; later DEVICE:c", "open", "open"},
		{"open old; mistake", "open", "open"},
		{"open old late; mistake", "tombstone", "tombstone"},
		{"open old late; mistake unpublished", "open", "open"},
		{"open; mistake north; correction", ErrSuperseded.Error(), ErrSuperseded.Error()},
		{"open; mistake north; correction DEVICE:a", "open", "open"},
		{"open; mistake; close command", "open", "open"},
		{"open; mistake; close command adjacent", ErrOutranked.Error(), ErrOutranked.Error()},
		{"open; mistake; correction DEVICE:a; mistake north", ErrOutranked.Error(), ErrOutranked.Error()},
		{"open ancient; mistake ancient", "tombstone", "tombstone"},
		{"open ancient; mistake ancient; close command ancient", ErrOutranked.Error(), ErrOutranked.Error()},
	} {
		known, mistakes := parseHistory(testCase.history)
		canceller := Canceller{Chain: testChain, Fleet: fleet, Known: known, Now: credentials.Epoch}
		for _, expected := range []string{testCase.withRoster, testCase.withoutRoster} {
			if actual := describeCancellations(t, &canceller, mistakes); actual != expected && !strings.Contains(actual, ": "+expected) {
				t.Errorf("%q, roster %t: %q, expected %q", testCase.history, canceller.Fleet != nil, actual, expected)
			}
			canceller.Fleet = nil
		}
		canceller.ForcesTombstone = true
		if actual := describeCancellations(t, &canceller, mistakes); !strings.HasPrefix(actual, "tombstone") {
			t.Errorf("%q: ForcesTombstone gave no tombstone", testCase.history)
		}
	}
}

func buildCancellations(t *testing.T, canceller *Canceller, mistakes []*inforce.Order) []*record.File {
	t.Helper()
	cancellations, err := canceller.CancelOrders(mistakes)
	if err != nil {
		t.Fatal(err)
	}
	document, err := BuildCancellations(canceller.Chain, cancellations)
	if err != nil {
		t.Fatal(err)
	}
	return document.Files()
}

func TestCancellationRevertsNoEarlierCorrectionThatThePeerLacks(t *testing.T) {
	for _, history := range []string{
		"open; mistake; correction", "open; mistake unpublished; correction", "mistake; correction",
		"open; mistake DEVICE:a; correction DEVICE:a; mistake DEVICE:b",
	} {
		known, mistakes := parseHistory(history)
		subject := mistakes[0].Subject
		for _, order := range slices.Concat(known[subject], mistakes) {
			order.IssuedAt = order.Rank.Version
		}
		index := slices.IndexFunc(known[subject], func(order *inforce.Order) bool { return string(order.Payload) == "correction" })
		correction := known[subject][index]
		known[subject] = slices.Delete(known[subject], index, index+1)
		canceller := Canceller{Chain: testChain, Known: known, Now: correction.IssuedAt + time.Minute.Milliseconds()}
		file := buildCancellations(t, &canceller, mistakes)[0]
		// A station of a release without ranks compares issue times.
		for _, position := range []int64{file.Header().GetVersion(), file.IssuedAt()} {
			if position <= mistakes[0].IssuedAt || position >= correction.IssuedAt {
				t.Errorf("%q: version or issue time %d, expected it between %d and %d", history, position, mistakes[0].IssuedAt, correction.IssuedAt)
			}
		}
	}
}

func TestCancellationRevertsNoCorrectionThatTheMistakesAuthorLacksToo(t *testing.T) {
	known, mistakes := parseHistory("open; correction unpublished; mistake")
	mistakes[0].Predecessor = record.OrderID{0}.Prefix()
	// Only an order that has reached no witness is unknown to a peer without MayLackOrders.
	for _, mayLackOrders := range []bool{false, true} {
		canceller := Canceller{Chain: credentials.New(1).Chain, Known: known, MayLackOrders: mayLackOrders, Now: credentials.Epoch + 2000}
		cancellations, err := canceller.CancelOrders(mistakes)
		if err != nil {
			t.Fatal(err)
		} else if c := cancellations[0]; c.draft.IsTombstone != mayLackOrders || strings.Contains(c.Reason, "not synchronized") != mayLackOrders {
			t.Errorf("MayLackOrders %t: cancellation %+v, expected a tombstone exactly if it is true", mayLackOrders, c)
		}
	}
}

func TestCorrectionWithARaisedVersionOutranksAConcurrentCancellation(t *testing.T) {
	known, mistakes := parseHistory("open; mistake")
	correction, err := (&Draft{Subject: "gate", HighestVersion: mistakes[0].Rank.Version}).Build(testChain, credentials.Epoch)
	if err != nil {
		t.Fatal(err)
	}
	cancellation := buildCancellations(t, &Canceller{Chain: testChain, Known: known, Now: credentials.Epoch}, mistakes)[0]
	if version := cancellation.Header().GetVersion(); version >= correction.Header().GetVersion() {
		t.Errorf("the cancellation has version %d, expected less than %d", version, correction.Header().GetVersion())
	}
}

func TestOrderOfAnEarlierGenerationIsCancelledByATombstone(t *testing.T) {
	known, mistakes := parseHistory("open; mistake")
	second, _ := credentials.New(1).Rotate(credentials.RotationOptions{})
	if file := buildCancellations(t, &Canceller{Chain: second.Chain, Known: known, Now: credentials.Epoch}, mistakes)[0]; !file.Header().Tombstone {
		t.Errorf("the cancellation repeats %q, expected a tombstone", file.Payload())
	}
}

// describeCancellations also checks that the drafts supersede each of mistakes, and no other draft.
func describeCancellations(t *testing.T, canceller *Canceller, mistakes []*inforce.Order) string {
	cancellations, err := canceller.CancelOrders(mistakes)
	if err != nil {
		return err.Error()
	}
	document, err := BuildCancellations(testChain, cancellations)
	if err != nil {
		t.Fatal(err)
	}
	var descriptions []string
	var drafted []*inforce.Order
	for index, file := range document.Files() {
		header, description := file.Header(), string(file.Payload())
		hasSameTargets := func(mistake *inforce.Order) bool { return slices.Equal(header.TargetGroups, mistake.Targets) }
		if header.Subject != mistakes[0].Subject || !slices.ContainsFunc(cancellations[index].Cancelled, hasSameTargets) || header.OneShot {
			t.Errorf("header %+v has not the subject and targets of an order that it cancels", header)
		}
		drafted = append(drafted, inforce.NewOrder(record.OrderID(file.ID()), header, nil, 0))
		if header.Tombstone {
			description = "tombstone"
		} else if header.ExpiresAt != 0 {
			description += fmt.Sprint(" until ", header.ExpiresAt-credentials.Epoch)
		}
		descriptions = append(descriptions, description)
	}
	slices.Reverse(drafted)
	for _, order := range slices.Concat(mistakes, drafted) {
		if isSuperseded := inforce.FindSuccessor(order, drafted, nil) != nil; isSuperseded != slices.Contains(mistakes, order) {
			t.Errorf("order %+v is superseded: %t, expected that only of the cancelled orders", order, isSuperseded)
		}
	}
	return strings.Join(descriptions, ",")
}

func TestRowsOfOneSubjectAscendByRankAndByIssueTime(t *testing.T) {
	for _, highestVersion := range []int64{0, credentials.Epoch, credentials.Epoch + 60000} {
		drafts, err := parseSheet("subject,payload,devices,one_shot\npump,run,a,no\npump,stop,a,yes\npump,purge,*,yes", nil)
		if err != nil {
			t.Fatal(err)
		}
		for index := range drafts {
			drafts[index].HighestVersion = highestVersion
		}
		batch, err := BuildBatch(testChain, drafts, credentials.Epoch, nil)
		if err != nil {
			t.Fatal(err)
		}
		previousVersion, previousIssuedAt := highestVersion, int64(0)
		for index, file := range batch.Files() {
			header := file.Header()
			if header.GetVersion() <= previousVersion || header.IssuedAt <= previousIssuedAt || highestVersion == 0 && header.Version != 0 {
				t.Errorf("row %d: version %d and issue time %d, after %d and %d", index, header.Version, header.IssuedAt, previousVersion, previousIssuedAt)
			}
			previousVersion, previousIssuedAt = header.GetVersion(), header.IssuedAt
		}
	}
}

func TestVersionIsLearnedOnlyInTheChainsGeneration(t *testing.T) {
	known, _ := parseHistory("open north; close south")
	known = map[string][]*inforce.Order{"gate": known["gate "]}
	second, _ := credentials.New(1).Rotate(credentials.RotationOptions{})
	for chain, expected := range map[*record.Chain]int64{testChain: credentials.Epoch + 1100, second.Chain: 0} {
		drafts := []Draft{{Subject: " gate", Targets: []string{"north"}}}
		if LearnVersions(chain, drafts, known, nil); drafts[0].HighestVersion != expected {
			t.Errorf("generation %d: highest version %d, expected %d", chain.Generation(), drafts[0].HighestVersion, expected)
		}
	}
	if _, err := (&Draft{Subject: "gate", HighestVersion: record.MaxVersion}).Build(testChain, credentials.Epoch); err == nil {
		t.Error("an order was drafted that cannot outrank the highest version")
	}
}

func TestOrderNamesTheRecentPredecessorAtItsStations(t *testing.T) {
	for _, history := range []string{"older; open DEVICE:a; other DEVICE:b", "older old; open DEVICE:a old"} {
		known, _ := parseHistory(history)
		known = map[string][]*inforce.Order{"gate": known["gate "]}
		drafts, err := parseSheet("subject,payload,devices,one_shot\ngate,run,a,no\ngate,run,c,no\ngate,stop,a,yes", nil)
		if err != nil {
			t.Fatal(err)
		}
		LearnVersions(testChain, drafts, known, nil)
		batch, err := BuildBatch(testChain, drafts, credentials.Epoch, nil)
		if err != nil {
			t.Fatal(err)
		}
		files, expected := batch.Files(), record.OrderID{1}.Prefix()
		if strings.HasSuffix(history, "old") {
			expected = 0
		}
		if first, last := files[0].Header().Predecessor, files[2].Header().Predecessor; first != expected || last != record.OrderID(files[0].ID()).Prefix() {
			t.Errorf("%q: predecessors %x and %x, expected %x and the first row", history, first, last, expected)
		}
	}
}
