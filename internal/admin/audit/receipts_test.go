package audit

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"marrowbasin.example/quorumcast/record"
)

// The archive has one survey of an order that its device held, and one of an order that it lacked.
func TestReceiptsOfFormat1AreVerified(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var network record.NetworkID
	requireSuccess(network.UnmarshalText([]byte("3b27b31d36284489818c929105d2f595374980e7c744b1fe9801dc6a8a98706f")))
	archive := t.TempDir()
	requireSuccess(os.CopyFS(archive, os.DirFS("testdata/version1")))
	report, err := VerifyArchive(archive, network)
	if err != nil || len(report.Failures) > 0 || len(report.Surveys) != 2 || len(report.Surveys[0].Stored) != 1 || len(report.Surveys[1].Missing) != 1 {
		t.Fatalf("report %+v with error %v, expected one stored and one missing order", report, err)
	}
	paths, err := filepath.Glob(filepath.Join(archive, receiptsName, "*"))
	requireSuccess(err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireSuccess(err)
		requireSuccess(os.WriteFile(path, regexp.MustCompile(`"nonce":"\w+`).ReplaceAll(content, []byte(`"nonce":"1`)), fileMode))
	}
	if report, err = VerifyArchive(archive, network); err != nil || len(report.Failures) != 2 {
		t.Errorf("report %+v with error %v, expected two failures for receipts of another nonce", report, err)
	}
}
