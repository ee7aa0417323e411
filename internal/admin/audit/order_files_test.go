package audit

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

func TestWrongOrderFilesAreDetectedAndRepaired(t *testing.T) {
	network, archive := credentials.New(1), t.TempDir()
	directory := enrollPeer(t, network)
	log, err := store.Open(store.Config{Directory: directory.StorePath(), NeverRunPath: directory.NeverRunPath(), Network: network.Chain.NetworkID()})
	requireNoError(t, err)
	var paths []string
	for _, subject := range []string{"first", "second", "third", "intact"} {
		order := network.NewOrder(subject, credentials.Epoch, nil)
		_, err := log.Append(time.Now(), []store.Order{{Order: order.Verified, Payload: order.Payload}})
		requireNoError(t, err)
		paths = append(paths, filepath.Join(archive, ordersName, order.ID.String()+orderSuffix))
	}
	requireNoError(t, log.Close())
	requireNoError(t, exportPeer(directory, archive))
	expectFailures := func(expectedCount int) {
		t.Helper()
		report, err := VerifyArchive(archive, network.Chain.NetworkID())
		if requireNoError(t, err); len(report.Failures) != expectedCount {
			t.Errorf("failures %q, expected %d", report.Failures, expectedCount)
		}
	}
	requireNoError(t, os.Rename(paths[0], paths[0]+".swap"))
	requireNoError(t, os.Rename(paths[1], paths[0]))
	requireNoError(t, os.Rename(paths[0]+".swap", paths[1]))
	expectFailures(2)
	requireNoError(t, os.Truncate(paths[2], 100))
	requireNoError(t, exportPeer(directory, archive))
	expectFailures(0)
}
