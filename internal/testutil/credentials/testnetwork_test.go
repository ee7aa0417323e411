package credentials

import (
	"bytes"
	"testing"

	"marrowbasin.example/quorumcast/record"
)

// The package skips signature checks for speed, so this test applies the real ones to its output.
func TestFixturesPassRealVerification(t *testing.T) {
	first := New(1)
	order := first.NewOrder("intake/14", Epoch, bytes.Repeat([]byte("x"), 5000))
	device := first.NewDevice(7, record.LinkClass{UplinkKbit: 9.6, MTU: 576})
	second, rotation := first.Rotate(RotationOptions{ReplaceCount: 2, Draft: record.RotationDraft{SealedOrders: ListSealEntries(order)}})
	chain, err := record.ParseChain(second.Chain.Armor())
	if err != nil {
		t.Fatal(err)
	}
	if err := chain.VerifyCertificate(device.Certificate, nil); err != nil {
		t.Error(err)
	}
	for _, file := range []*record.File{order.File, rotation, second.Revoke(device.Certificate.DeviceKey), second.Adopt(order.ID)} {
		parsed, err := record.ParseFile(file.Armor())
		if err != nil {
			t.Fatal(err)
		}
		if _, err := chain.VerifyFile(parsed, nil); err != nil {
			t.Error(err)
		}
	}
	if New(1).Chain.NetworkID() != chain.NetworkID() || New(2).Chain.NetworkID() == chain.NetworkID() {
		t.Error("the network ID does not follow the seed")
	}
}
