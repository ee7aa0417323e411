package datadir

import (
	"os"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestInstallReplacesADamagedChainOnlyWithinItsNetwork(t *testing.T) {
	directory, network := Directory(t.TempDir()), credentials.New(1)
	installChain := func() error {
		device := network.Enroll(record.Certificate{Name: "peer", Serial: 1})
		return directory.Install(Identity{DeviceKey: device.Key, Certificate: device.Certificate, Chain: network.Chain}, nil)
	}
	if err := installChain(); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(directory.ChainPath(), []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := directory.selectLongerChain(credentials.New(2).Chain); err == nil {
		t.Error("the chain of another network is accepted")
	}
	if err := installChain(); err != nil {
		t.Fatal(err)
	}
	if _, err := directory.LoadChain(); err != nil {
		t.Error(err)
	}
}
