package drafting

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// parseHistory reads orders by ascending rank, separated by semicolons. Each is a payload, followed by targets and flags.
// The orders to cancel have the payload "mistake".
func parseHistory(text string) (known map[string][]*inforce.Order, mistakes []*inforce.Order) {
	var orders []*inforce.Order
	for index, description := range strings.Split(text, ";") {
		words := strings.Fields(description)
		order := &inforce.Order{
			Rank:    record.Rank{Generation: 1, Version: credentials.Epoch + 1000 + int64(index), ID: record.OrderID{byte(index)}},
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
		{"open; mistake north; correction DEVICE:a", ErrOutranked.Error(), ErrOutranked.Error()},
		{"open; mistake; close command", ErrOutranked.Error(), ErrOutranked.Error()},
	} {
		known, mistakes := parseHistory(testCase.history)
		canceller := Canceller{Chain: testChain, Fleet: fleet, Known: known, Now: credentials.Epoch}
		for _, expected := range []string{testCase.withRoster, testCase.withoutRoster} {
			if actual := describeCancellations(t, &canceller, mistakes); actual != expected && !strings.Contains(actual, ": "+expected) {
				t.Errorf("%q, roster %t: %q, expected %q", testCase.history, canceller.Fleet != nil, actual, expected)
			}
			canceller.Fleet = nil
		}
		if canceller.ForcesTombstone = true; !strings.HasPrefix(describeCancellations(t, &canceller, mistakes), "tombstone") {
			t.Errorf("%q: ForcesTombstone gave no tombstone", testCase.history)
		}
	}
}

func TestCancellationRevertsNoEarlierCorrectionThatThePeerLacks(t *testing.T) {
	known, mistakes := parseHistory("open; mistake; correction")
	subject := mistakes[0].Subject
	correction := known[subject][0]
	known[subject] = known[subject][1:]
	canceller := Canceller{Chain: testChain, Known: known, Now: correction.Rank.Version + time.Minute.Milliseconds()}
	cancellations, err := canceller.CancelOrders(mistakes)
	if err != nil {
		t.Fatal(err)
	}
	document, err := BuildCancellations(testChain, []Draft{cancellations[0].Draft}, canceller.Now)
	if err != nil {
		t.Fatal(err)
	}
	file := document.Files()[0]
	var violation error
	if inforce.NewOrder(record.OrderID(file.ID()), file.Header(), nil, 0).Rank.IsAbove(correction.Rank) {
		violation = fmt.Errorf("the cancellation repeats %q above %q", file.Payload(), correction.Payload)
	}
	knownbug.ExpectFailure(t, "R102", violation)
}

// describeCancellations also checks that the drafts supersede each of mistakes, and no other draft.
func describeCancellations(t *testing.T, canceller *Canceller, mistakes []*inforce.Order) string {
	cancellations, err := canceller.CancelOrders(mistakes)
	if err != nil {
		return err.Error()
	}
	var drafts []Draft
	for _, cancellation := range cancellations {
		drafts = append(drafts, cancellation.Draft)
	}
	document, err := BuildCancellations(testChain, drafts, credentials.Epoch)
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
	for chain, expected := range map[*record.Chain]int64{testChain: credentials.Epoch + 1001, second.Chain: 0} {
		drafts := []Draft{{Subject: " gate", Targets: []string{"north"}}}
		if LearnVersions(chain, drafts, known, nil); drafts[0].HighestVersion != expected {
			t.Errorf("generation %d: highest version %d, expected %d", chain.Generation(), drafts[0].HighestVersion, expected)
		}
	}
	if _, err := (&Draft{Subject: "gate", HighestVersion: record.MaxVersion}).Build(testChain, credentials.Epoch); err == nil {
		t.Error("an order was drafted that cannot outrank the highest version")
	}
}
