package audit

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestExportContinuesItsStatementAcrossRetiredEntries(t *testing.T) {
	const exportedCount, orderCount = 20, 600
	network, archive := credentials.New(1), t.TempDir()
	directory := enrollPeer(t, network)
	log, err := store.Open(store.Config{Directory: directory.StorePath(), Network: network.Chain.NetworkID(), MaxDiskBytes: store.MinDiskCap})
	requireNoError(t, err)
	defer func() { requireNoError(t, log.Close()) }()
	orders := make([]store.Order, orderCount)
	for index := range orders {
		order := network.NewOrder(fmt.Sprint(index), credentials.Epoch, make([]byte, 100))
		orders[index] = store.Order{Order: order.Verified, Payload: order.Payload}
	}
	_, err = log.Append(time.Now(), orders[:exportedCount])
	requireNoError(t, err)
	requireNoError(t, exportPeer(directory, archive))
	_, err = log.Append(time.Now(), orders[exportedCount:])
	requireNoError(t, err)
	_, err = log.Prune(credentials.Epoch+1, nil)
	requireNoError(t, err)
	retired, err := log.Retire(credentials.Epoch+1, func(record.OrderID) bool { return false })
	requireNoError(t, err)
	requireNoError(t, os.Remove(filepath.Join(archive, ordersName, orders[0].Order.ID().String()+orderSuffix)))
	for range 2 {
		requireNoError(t, exportPeer(directory, archive))
	}
	report, err := VerifyArchive(archive, network.Chain.NetworkID())
	requireNoError(t, err)
	if len(report.Failures) != 1 || len(report.Logs) != 1 || report.Logs[0].DeliveryCount != orderCount || report.Logs[0].UnavailableCount != len(retired)-exportedCount {
		t.Errorf("failures %q and logs %+v, expected the missing order and one log with %d unavailable orders", report.Failures, report.Logs, len(retired)-exportedCount)
	}
}
