//go:build linux

package flood

import (
	"os"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/cli"
)

// TestMain lets the test program serve as the daemon's executable.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "run" {
		os.Exit(cli.Execute(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	os.Exit(m.Run())
}

// The rate is high enough to make the daemon poll its socket. Run itself checks that only real orders are delivered.
func TestFloodedDaemonDeliversRealOrdersAndBansOnlyOnProof(t *testing.T) {
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	const identityCount = 20
	for source, expectedBanCount := range map[Source]uint64{SourceOutsiders: 0, SourceEnrolled: identityCount, SourceEvasive: 0, SourceDuplicate: 0} {
		result, err := Run(t.Context(), Options{Executable: executable, Source: source, Rate: 6000, IdentityCount: identityCount, Duration: minDuration})
		if err != nil {
			t.Fatalf("%s: %v", source, err)
		}
		if result.BanCount != expectedBanCount || result.OrderCount == 0 || result.ReceivedRate == 0 || result.CPUPercent <= 0 || result.LogLineCount > 3 {
			t.Errorf("%s: result %+v, expected %d bans, a delivered order and at most 3 log lines", source, result, expectedBanCount)
		}
	}
}

func TestOptionsOutsideTheLimitsAreRefused(t *testing.T) {
	for expected, options := range map[string]Options{
		"source":         {Source: "friends", Rate: 1, IdentityCount: 1, Duration: time.Second},
		"rate":           {Source: SourceEnrolled, Rate: maxRate + 1, IdentityCount: 1, Duration: time.Second},
		"identity count": {Source: SourceEnrolled, Rate: 1, Duration: time.Second},
		"duration":       {Source: SourceEnrolled, Rate: 1, IdentityCount: 1},
	} {
		if _, err := Run(t.Context(), options); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("error %v, expected one about the %s", err, expected)
		}
	}
}
