package audit

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func enrollPeer(t *testing.T, network *credentials.Network) datadir.Directory {
	t.Helper()
	directory, device := datadir.Directory(t.TempDir()), network.Enroll(record.Certificate{Name: "peer", Serial: 1})
	requireNoError(t, directory.Install(datadir.Identity{DeviceKey: device.Key, Certificate: device.Certificate, Chain: network.Chain}, nil))
	return directory
}

func exportPeer(directory datadir.Directory, archive string) error {
	_, err := Export(directory, archive, time.Now())
	return err
}

func TestExportDoesNotHideTheLossOfAPrunedOrder(t *testing.T) {
	network, archive := credentials.New(1), t.TempDir()
	directory := enrollPeer(t, network)
	log, err := store.Open(store.Config{Directory: directory.StorePath(), NeverRunPath: directory.NeverRunPath(), Network: network.Chain.NetworkID()})
	requireNoError(t, err)
	defer func() { requireNoError(t, log.Close()) }()
	for index := range 70 { // Only a complete segment is pruned.
		order := network.NewOrder(fmt.Sprint(index), credentials.Epoch, make([]byte, record.MaxPayloadSize))
		_, err := log.Append(time.Now(), []store.Order{{Order: order.Verified, Payload: order.Payload}})
		requireNoError(t, err)
	}
	requireNoError(t, exportPeer(directory, archive))
	pruned, err := log.Prune(credentials.Epoch+1, func(record.OrderID) bool { return false })
	if err != nil || len(pruned) == 0 {
		t.Fatalf("pruned %d orders with error %v, expected some", len(pruned), err)
	}
	requireNoError(t, os.Remove(filepath.Join(archive, ordersName, pruned[0].ID.String()+orderSuffix)))
	requireNoError(t, exportPeer(directory, archive))
	report, err := VerifyArchive(archive, network.Chain.NetworkID())
	requireNoError(t, err)
	if len(report.Failures) != 1 || len(report.Logs) != 1 {
		t.Errorf("failures %q and %d logs, expected the missing order and one log", report.Failures, len(report.Logs))
	}
}

func TestExportWaitsForAnotherAndKeepsItsChain(t *testing.T) {
	genesis, archive := credentials.New(1), t.TempDir()
	second, _ := genesis.Rotate(credentials.RotationOptions{})
	directory, chainPath := enrollPeer(t, genesis), filepath.Join(archive, chainName)
	lock, err := safefile.LockDirectory(chainPath)
	requireNoError(t, err)
	results := make(chan error, 1)
	go func() { results <- exportPeer(directory, archive) }()
	select {
	case err := <-results:
		t.Fatalf("the export ended with error %v while another held the archive", err)
	case <-time.After(300 * time.Millisecond):
	}
	requireNoError(t, safefile.Replace(chainPath, second.Chain.Armor(), fileMode))
	requireNoError(t, lock.Close())
	requireNoError(t, <-results)
	if report, err := VerifyArchive(archive, genesis.Chain.NetworkID()); err != nil || report.Generation != 2 {
		t.Errorf("report %+v with error %v, expected generation 2", report, err)
	}
}

func TestOrderThatPrecedesItsSealIsAttestedOnlyByADeliveryBeforeTheRotation(t *testing.T) {
	genesis := credentials.New(1)
	rotatedAt := time.UnixMilli(credentials.Epoch)
	old, sealed := genesis.NewOrder("old", rotatedAt.AddDate(0, 0, -40).UnixMilli(), nil), genesis.NewOrder("new", credentials.Epoch, nil)
	second, _ := genesis.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{SealedOrders: credentials.ListSealEntries(sealed), IssuedAt: credentials.Epoch}})
	for delay, expectedFailureCount := range map[time.Duration]int{-time.Minute: 0, time.Minute: 1} {
		directory, archive := enrollPeer(t, genesis), t.TempDir()
		log, err := store.Open(store.Config{Directory: directory.StorePath(), NeverRunPath: directory.NeverRunPath(), Network: genesis.Chain.NetworkID()})
		requireNoError(t, err)
		_, err = log.Append(rotatedAt.Add(delay), []store.Order{{Order: old.Verified}})
		requireNoError(t, errors.Join(err, log.Close()))
		requireNoError(t, exportPeer(directory, archive))
		requireNoError(t, safefile.Replace(filepath.Join(archive, chainName), second.Chain.Armor(), fileMode))
		report, err := VerifyArchive(archive, genesis.Chain.NetworkID())
		if requireNoError(t, err); len(report.Failures) != expectedFailureCount {
			t.Errorf("delivery %v after the rotation: failures %q, expected %d", delay, report.Failures, expectedFailureCount)
		}
	}
}

func TestLogIsUnverifiedWithoutThePageThatMayRevokeItsDevice(t *testing.T) {
	genesis, archive := credentials.New(1), t.TempDir()
	directory := enrollPeer(t, genesis)
	certificate, err := directory.LoadCertificate()
	requireNoError(t, err)
	second, _ := genesis.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{RevokedDevices: []record.DeviceKey{certificate.DeviceKey}}})
	requireNoError(t, exportPeer(directory, archive))
	requireNoError(t, safefile.Replace(filepath.Join(archive, chainName), second.Chain.Armor(), fileMode))
	report, err := VerifyArchive(archive, genesis.Chain.NetworkID())
	if requireNoError(t, err); len(report.Logs) != 1 || report.Logs[0].Exclusion == "" {
		t.Errorf("logs %+v, expected one with an exclusion", report.Logs)
	}
}

// verifyOrderLoggedAfterItsRotation returns the failures for an order that precedes its seal, and whose delivery time is
// a minute after the rotation. The exporter knows the rotation. With hasSealedOrder, it also logged the sealed order then.
func verifyOrderLoggedAfterItsRotation(t *testing.T, hasSealedOrder bool) []string {
	genesis := credentials.New(1)
	rotatedAt := time.UnixMilli(credentials.Epoch)
	old, sealed := genesis.NewOrder("old", rotatedAt.AddDate(0, 0, -40).UnixMilli(), nil), genesis.NewOrder("new", credentials.Epoch, nil)
	second, _ := genesis.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{SealedOrders: credentials.ListSealEntries(sealed), IssuedAt: credentials.Epoch}})
	directory, archive := enrollPeer(t, genesis), t.TempDir()
	log, err := store.Open(store.Config{Directory: directory.StorePath(), NeverRunPath: directory.NeverRunPath(), Network: genesis.Chain.NetworkID()})
	requireNoError(t, err)
	orders := []store.Order{{Order: old.Verified}}
	if hasSealedOrder {
		orders = append(orders, store.Order{Order: sealed.Verified})
	}
	_, err = log.Append(rotatedAt.Add(time.Minute), orders)
	requireNoError(t, errors.Join(err, log.Close()))
	requireNoError(t, safefile.Replace(directory.ChainPath(), second.Chain.Armor(), fileMode))
	requireNoError(t, exportPeer(directory, archive))
	report, err := VerifyArchive(archive, genesis.Chain.NetworkID())
	requireNoError(t, err)
	return report.Failures
}

// A fast clock before the time is known leaves the same log as a station that gets a forged order, and then the sealed one.
func TestExporterWithoutAVerdictAttestsNoOrderDeliveredAfterTheRotation(t *testing.T) {
	for _, hasSealedOrder := range []bool{false, true} {
		if failures := verifyOrderLoggedAfterItsRotation(t, hasSealedOrder); len(failures) != 1 {
			t.Errorf("hasSealedOrder %t: failures %q, expected one", hasSealedOrder, failures)
		}
	}
}

func TestFastClockOfAnExporterFailsNoOldHead(t *testing.T) {
	genesis := credentials.New(1)
	rotatedAt := time.UnixMilli(credentials.Epoch)
	head, recent := genesis.NewOrder("old", rotatedAt.AddDate(0, 0, -40).UnixMilli(), nil), genesis.NewOrder("new", credentials.Epoch, nil)
	directory, archive := enrollPeer(t, genesis), t.TempDir()
	log, err := store.Open(store.Config{Directory: directory.StorePath(), NeverRunPath: directory.NeverRunPath(), Network: genesis.Chain.NetworkID()})
	requireNoError(t, err)
	_, err = log.Append(rotatedAt.Add(time.Hour), []store.Order{{Order: head.Verified}, {Order: recent.Verified}})
	requireNoError(t, errors.Join(err, log.Close()))
	draft := record.RotationDraft{SealedOrders: credentials.ListSealEntries(head, recent), IssuedAt: credentials.Epoch}
	second, _ := genesis.Rotate(credentials.RotationOptions{Draft: draft})
	requireNoError(t, safefile.Replace(directory.ChainPath(), second.Chain.Armor(), fileMode))
	requireNoError(t, exportPeer(directory, archive))
	if report, err := VerifyArchive(archive, genesis.Chain.NetworkID()); err != nil || len(report.Failures) > 0 {
		t.Errorf("report %+v with error %v, expected no failure", report, err)
	}
}
