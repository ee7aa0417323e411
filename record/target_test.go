package record_test

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestDeviceTargetAddressesOnlyItsDevice(t *testing.T) {
	chain := credentials.New(1).Chain
	rapid.Check(t, func(t *rapid.T) {
		prefix := strings.Repeat("gë", rapid.IntRange(0, 19).Draw(t, "prefix length"))
		suffixes := rapid.StringMatching(`(a|A|,| a|%2C|ë){1,2}`)
		name, otherName := prefix+suffixes.Draw(t, "suffix"), prefix+suffixes.Draw(t, "other suffix")
		target := record.FormatDeviceTarget(name)
		header := must(record.NewOrderFile(chain, record.Header{Subject: "gate", TargetGroups: []string{target}}, nil)).Header()
		other := record.Certificate{Name: otherName, Groups: []string{record.FoldName(name), record.FoldName(target)}}
		if expected := record.FoldName(name) == record.FoldName(otherName); header.Targets(other.ListTargets()) != expected {
			t.Fatalf("target %q addresses device %q: %t, expected %t", target, otherName, !expected, expected)
		}
		if header.Targets(other.Groups) || strings.Contains(target, ",") {
			t.Fatalf("an earlier version could mistake target %q for a group", target)
		}
	})
}

func TestListTargetsIsCachedButNeverStale(t *testing.T) {
	certificate := credentials.New(1).Enroll(record.Certificate{Name: "Gate 14", Serial: 1, Groups: []string{"north"}}).Certificate
	var targets []string
	if count := testing.AllocsPerRun(10, func() { targets = certificate.ListTargets() }); count != 0 || !slices.Equal(targets, []string{"north", "DEVICE:gate 14"}) {
		t.Errorf("targets %q with %.0f allocations, expected the group and the device with none", targets, count)
	}
	renamed, regrouped := *certificate, *certificate
	renamed.Name, regrouped.Groups = "pump", nil
	if actual, expected := slices.Concat(renamed.ListTargets(), regrouped.ListTargets()), []string{"north", "DEVICE:pump", "DEVICE:gate 14"}; !slices.Equal(actual, expected) {
		t.Errorf("targets of the modified copies %q, expected %q", actual, expected)
	}
}
