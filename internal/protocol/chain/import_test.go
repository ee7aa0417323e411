package chain

import (
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func (n *testNode) waitForConfirmation() {
	n.fleet.waitUntil("a confirmed chain", func() bool { return n.CheckConfirmed(n.fleet.Now()) == nil })
}

func TestImportedBranchRaisesTheForkAlarm(t *testing.T) {
	for _, branchLength := range []int{1, 2, 4} {
		f := newTestFleet(t)
		common := rotateKeys(f.genesis, 1, "")
		own := rotateKeys(common, 2, "true")
		n := f.addNode(own)
		n.waitForConfirmation()
		if n.Import(f.Now(), &Import{Chain: credentials.New(2).Chain}) == nil || n.Status().Fork != nil {
			t.Fatalf("fork %+v, expected only a refusal of another network", n.Status().Fork)
		}
		f.expectError(n.Import(f.Now(), &Import{Chain: rotateKeys(common, branchLength, "false").Chain}), ErrFork)
		f.waitUntil("the save", n.IsSaved)
		n.restart()
		n.waitForConfirmation()
		if status := n.Status(); status.Fork == nil || status.Fork.Generation != 3 || status.HeadHash != own.Chain.HeadHash() || n.IsDeliveryHeld() {
			t.Errorf("branch of %d rotations: fork %+v, expected an alarm for generation 3 and no other change", branchLength, status.Fork)
		}
	}
}

func encodeRevocation(t testing.TB, network *credentials.Network, key record.DeviceKey) []byte {
	encoded, err := network.Chain.VerifyFile(network.Revoke(key), nil)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestImportRefusesMoreElementsThanAPeerCanHold(t *testing.T) {
	f := newTestFleet(t)
	n, amendments := f.addNode(f.genesis), [][]byte{encodeRevocation(t, f.genesis, record.DeviceKey{1})}
	n.waitForConfirmation()
	for _, imported := range []*Import{
		{Chain: f.genesis.Chain, Amendments: slices.Repeat(amendments, receivedLimitFactor*maxAmendmentCount+1)},
		{Chain: f.genesis.Chain, Amendments: amendments, Pages: make([]record.Page, record.MaxPageCount+1)},
	} {
		if err := n.Import(f.Now(), imported); err == nil || n.IsRevoked(record.DeviceKey{1}) {
			t.Errorf("%d pages and %d amendments: error %v, expected a refusal", len(imported.Pages), len(imported.Amendments), err)
		}
	}
	f.expectError(n.Import(f.Now(), &Import{Chain: f.genesis.Chain, Amendments: slices.Repeat(amendments, 2)}), nil)
}

func FuzzImportRevokesOnlySignedKeys(f *testing.F) {
	network, key := newTestFleet(f).genesis, record.DeviceKey{1}
	next, rotation := network.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{RevokedDevices: []record.DeviceKey{key}}})
	f.Add(next.Chain.Encode(), []byte(rotation.Pages()[record.SetRevokedDevices][0]), encodeRevocation(f, next, key))
	f.Fuzz(func(t *testing.T, encodedChain, page, amendment []byte) {
		chain, err := record.DecodeChain(encodedChain, nil)
		if err != nil {
			return
		}
		fleet := newTestFleet(t)
		n := fleet.addNode(network)
		n.waitForConfirmation()
		if n.Import(fleet.Now(), &Import{Chain: chain, Pages: []record.Page{page}, Amendments: [][]byte{amendment}}) == nil {
			fleet.waitUntil("the save", n.IsSaved)
		}
		if keys := n.ListRevokedKeys(); slices.ContainsFunc(keys, func(revoked [32]byte) bool { return revoked != key }) {
			t.Errorf("revoked keys %x, expected at most %s", keys, key)
		}
	})
}
