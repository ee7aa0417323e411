package audit

import (
	"os"
	"path/filepath"
	"testing"

	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

const releasedArchive = "testdata/29166018"

func verifyCopy(t *testing.T, source string, change func(archive string)) (*Report, error) {
	chain, err := safefile.Parse(filepath.Join(source, chainName), record.MaxFileSize, record.ParseChain)
	requireNoError(t, err)
	archive := t.TempDir()
	requireNoError(t, os.CopyFS(archive, os.DirFS(source)))
	change(archive)
	return VerifyArchive(archive, chain.NetworkID())
}

func TestArchiveOfRelease29166018Verifies(t *testing.T) {
	report, err := verifyCopy(t, releasedArchive, func(string) {})
	if requireNoError(t, err); len(report.Failures) > 0 || len(report.Orders) != 1 || len(report.Logs) != 1 {
		t.Errorf("report %+v, expected one order, one log and no failure", report)
	}
}

// FuzzChangedArchiveAuthorizesNoOtherOrder replaces one file, of any kind, in an archive with receipts.
func FuzzChangedArchiveAuthorizesNoOtherOrder(f *testing.F) {
	const source = "testdata/version1"
	paths, _ := filepath.Glob(source + "/*/*")
	for index, path := range paths {
		content, _ := os.ReadFile(path)
		f.Add(uint(index), content)
	}
	f.Fuzz(func(t *testing.T, index uint, content []byte) {
		report, err := verifyCopy(t, source, func(archive string) {
			requireNoError(t, os.WriteFile(archive+paths[index%uint(len(paths))][len(source):], content, fileMode))
		})
		requireNoError(t, err)
		for _, order := range report.Orders {
			if _, err := os.Stat(filepath.Join(source, ordersName, order.ID.String()+orderSuffix)); err != nil {
				t.Errorf("the archive authorizes order %s", order.ID)
			}
		}
	})
}
