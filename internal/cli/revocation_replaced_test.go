package cli

import (
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestManyReplacedKeysNeedAPeer(t *testing.T) {
	for _, name := range []string{"HOME", "XDG_CONFIG_HOME", "AppData"} {
		t.Setenv(name, t.TempDir())
	}
	network := credentials.New(1)
	device := roster.Device{Certificate: *network.Enroll(record.Certificate{Name: "gate", Serial: 1}).Certificate}
	for index := range maxUncheckedReplacedKeys + 1 {
		device.ReplacedKeys = append(device.ReplacedKeys, record.DeviceKey{1, byte(index)})
	}
	var fleet roster.Roster
	if err := fleet.Put(device); err != nil {
		t.Fatal(err)
	}
	if _, err := selectReplacedKeys(t.Output(), network.Chain, &fleet, &revocationOptions{}); err == nil || !strings.Contains(err.Error(), "add --data") {
		t.Errorf("error %v, expected a request for --data", err)
	}
}
