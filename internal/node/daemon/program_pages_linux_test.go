package daemon

import (
	"runtime"
	"testing"
)

func TestProgramPagesAreReleased(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("an emulator does not report resident pages")
	}
	firstKiB := releaseProgramPages()
	if secondKiB := releaseProgramPages(); secondKiB >= firstKiB {
		t.Errorf("%d KiB were resident before a release and %d KiB after it, expected fewer", firstKiB, secondKiB)
	}
}
