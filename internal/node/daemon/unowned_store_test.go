package daemon

import (
	"os"
	"path/filepath"
	"testing"
)

// U4: the store names no owner, as the second release left it.
func TestEnrollmentOverAStoreThatNamesNoOwnerInheritsNothing(t *testing.T) {
	t.Parallel()
	for _, isFirstEnrollment := range []bool{false, true} {
		witness := copyOriginal(t, recoveredFixture+"/witness").start()
		unit, enrollment := copyOriginal(t, recoveredFixture+"/station", witness), enrollPeer(t, 3)
		names := []string{"device.key", "device.cert"}
		if isFirstEnrollment {
			names = append(names, "never-run")
		}
		for _, name := range names {
			requireSuccess(t, os.Rename(filepath.Join(string(enrollment.Directory), name), filepath.Join(string(unit.Directory), name)))
		}
		if consumers := unit.start().consumers.List(); isFirstEnrollment && (len(consumers) > 0 || !unit.IsRecovering()) {
			t.Errorf("consumers %+v, recovering %t; expected none and a recovery", consumers, unit.IsRecovering())
		}
		if unit.openConsumer(); unit.drainConsumer(actuatorName) != "" {
			t.Errorf("first enrollment %t: a command from before the reuse has run", isFirstEnrollment)
		}
		unit.stop()
		witness.stop()
	}
}
