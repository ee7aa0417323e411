package audit

import (
	"errors"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestLogIsUnverifiedIfAnExporterKnowsARevocationThatARotationOmits(t *testing.T) {
	network, archive := credentials.New(1), t.TempDir()
	second, _ := network.Rotate(credentials.RotationOptions{})
	stolen := enrollPeer(t, network)
	certificate, err := stolen.LoadCertificate()
	requireNoError(t, err)
	directory, device := datadir.Directory(t.TempDir()), network.Enroll(record.Certificate{Name: "exporter", Serial: 2})
	requireNoError(t, directory.Install(datadir.Identity{DeviceKey: device.Key, Certificate: device.Certificate, Chain: second.Chain}, nil))
	log, err := store.Open(store.Config{Directory: directory.StorePath(), NeverRunPath: directory.NeverRunPath(), Network: network.Chain.NetworkID()})
	requireNoError(t, err)
	// After a rotation, this state has the revoked keys without their records.
	requireNoError(t, errors.Join(log.WriteState("amendments", wire.AppendLengthPrefixed(nil, certificate.DeviceKey[:])), log.Close()))
	requireNoError(t, errors.Join(exportPeer(stolen, archive), exportPeer(directory, archive)))
	report, err := VerifyArchive(archive, network.Chain.NetworkID())
	if requireNoError(t, err); len(report.Logs) != 2 {
		t.Fatalf("logs %+v, expected 2", report.Logs)
	}
	for _, log := range report.Logs {
		if strings.Contains(log.Exclusion, "revoked") != (log.DeviceKey == certificate.DeviceKey) {
			t.Errorf("the log of %q has the exclusion %q, expected one only for the revoked device", log.Device, log.Exclusion)
		}
	}
}
