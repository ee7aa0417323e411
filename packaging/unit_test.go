package packaging_test

import (
	"fmt"
	"os"
	"regexp"
	"testing"
)

// Regression: without the boot ID, a restart of the daemon during a recovery counted as a reboot, and skipped a new command.
func TestUnitLeavesTheBootIDReadable(t *testing.T) {
	unit, err := os.ReadFile("quorumcast.service")
	if err != nil {
		t.Fatal(err)
	}
	if setting := regexp.MustCompile(`(?m)^(ProcSubset=pid|(InaccessiblePaths|TemporaryFileSystem)=.*/proc)`).Find(unit); setting != nil {
		t.Errorf("%s hides /proc/sys/kernel/random/boot_id", setting)
	}
}

func TestUnitLeavesTheClockStateReadable(t *testing.T) {
	unit, err := os.ReadFile("quorumcast.service")
	if err != nil {
		t.Fatal(err)
	}
	isAllowed := regexp.MustCompile(`(?m)^SystemCallFilter=~@privileged\nSystemCallFilter=adjtimex clock_adjtime`).Match(unit)
	if !isAllowed || regexp.MustCompile(`(?m)^ProtectClock=`).Match(unit) {
		t.Error("the unit refuses adjtimex, with which the daemon reads whether the clock is synchronized")
	}
}

func TestUnitGrantsOnlyTheCapabilityForPort443(t *testing.T) {
	unit, err := os.ReadFile("quorumcast.service")
	if err != nil {
		t.Fatal(err)
	}
	const expected = "[CapabilityBoundingSet=CAP_NET_BIND_SERVICE AmbientCapabilities=CAP_NET_BIND_SERVICE]"
	if settings := fmt.Sprintf("%s", regexp.MustCompile(`(?m)^\w*Capabilit.*`).FindAll(unit, -1)); settings != expected {
		t.Errorf("capability settings %s, expected %s", settings, expected)
	}
}
