package audit

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestNamedPipeInAnArchiveIsAFailure(t *testing.T) {
	for _, name := range []string{"orders/pipe", deliveriesName, chainName} {
		report, err := verifyCopy(t, releasedArchive, func(archive string) {
			requireNoError(t, os.RemoveAll(filepath.Join(archive, name)))
			requireNoError(t, syscall.Mkfifo(filepath.Join(archive, name), fileMode))
		})
		if err == nil && len(report.Failures) == 0 {
			t.Errorf("an archive whose %s is a named pipe is valid", name)
		}
	}
}
