package drafting

import (
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestCancellationConsidersEachCertificateAndGroupOfADevice(t *testing.T) {
	fleet := parseRoster(t, "name,serial,groups\na,1,north\nb,2,south\nboth,3,\"north,south\"")
	moved := roster.Device{Certificate: record.Certificate{Name: "moved", Serial: 4, Groups: []string{"south"}}}
	moved.EarlierCertificates = []*record.Certificate{{Name: "moved", Serial: 4, Groups: []string{"north"}}}
	if err := fleet.Put(moved); err != nil {
		t.Fatal(err)
	}
	for history, expected := range map[string]string{
		"close south; open north; mistake DEVICE:moved":       "tombstone",
		"close south; mistake DEVICE:moved":                   "tombstone",
		"open north; own DEVICE:moved; mistake north":         "tombstone",
		"own DEVICE:moved; mistake DEVICE:moved; close south": "own",
		"open north south; mistake DEVICE:moved":              "open",
		"open north; close south; mistake DEVICE:both":        "tombstone",
		"close south; mistake DEVICE:both":                    "tombstone",
		"own DEVICE:both; mistake DEVICE:both; close south":   "own",
		"open north south; mistake DEVICE:both":               "open",
		"open; mistake DEVICE:both":                           "open",
		"open north; mistake DEVICE:a":                        "open",
	} {
		known, mistakes := parseHistory(history)
		canceller := Canceller{Chain: testChain, Fleet: fleet, Known: known, Now: credentials.Epoch}
		if actual := describeCancellations(t, &canceller, mistakes); actual != expected {
			t.Errorf("%q: %q, expected %q", history, actual, expected)
		}
	}
}

func TestCancellationOmitsOnlyTheSupersededOrders(t *testing.T) {
	known, mistakes := parseHistory("open; mistake DEVICE:a; mistake DEVICE:b; correction DEVICE:a")
	canceller := Canceller{Chain: testChain, Known: known, Now: credentials.Epoch}
	files := buildCancellations(t, &canceller, mistakes)
	if len(files) != 1 || files[0].Header().TargetGroups[0] != "DEVICE:b" || string(files[0].Payload()) != "open" {
		t.Errorf("%d drafts, the first %+v; expected one that repeats open at b", len(files), files[0].Header())
	}
	if len(canceller.Omissions) != 1 || !strings.Contains(canceller.Omissions[0].Error(), mistakes[0].Rank.ID.String()) {
		t.Errorf("omissions %v, expected the order of a", canceller.Omissions)
	}
}

func TestSheetRefusesANumberWithAnAmbiguousSeparator(t *testing.T) {
	for payload, isAmbiguous := range map[string]bool{"1.200": true, "-12,500": true, "1200": false, "1.2000": false, "0.125": false, "1.25": false} {
		_, err := parseSheet("subject;payload\nflow;"+payload, nil)
		if (err != nil) != isAmbiguous || err != nil && !strings.Contains(err.Error(), "line 2: payload") {
			t.Errorf("payload %q: error %v, expected one: %t", payload, err, isAmbiguous)
		}
	}
}
