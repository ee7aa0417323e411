package packaging_test

import (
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
