package daemon

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

var fixtureOutput = flag.String("write-fixture", "", "new directory in which to write a data directory of the current version")

// fixtureFilePatterns lists every kind of file in the store.
var fixtureFilePatterns = []string{
	"log/*.data", "log/*.index", "log/*.pruned", "state/epoch-*", "journal/values",
	"state/chain.state", "state/amendments.state", "state/pages-*.state", "state/fork.state", "state/abandoned.state",
	"state/consumer._journal2.state",
}

// TestWriteFixture adds a fixture, once for each release that changes a file format.
func TestWriteFixture(t *testing.T) {
	if *fixtureOutput == "" {
		t.Skip("needs -write-fixture")
	}
	seed := enrollPeer(t, 1).start()
	p := enrollPeer(t, 3).start()
	p.client.SkipsConfirmation = true
	keys, abandonedID := restoreAndPinFixture(p)
	for name, options := range map[string]client.ConsumerOptions{
		"gate": {IncludeSuperseded: true, IncludeRecovered: true, StartAtEnd: true}, "pumps": {Subjects: []string{"pumps/*"}},
	} {
		_, err := p.consumers.Open(name, options)
		requireSuccess(t, err)
	}
	other := enrollPeer(t, 2)
	content := publishFixtureRecords(p, keys, seed, other)
	p.stop()
	p.Config.Bootstrap, p.Config.Clock.Trusted = []string{seed.listenAddress}, true
	other.Config.Bootstrap = []string{p.start().listenAddress} // That adds a registry to the address book of p.
	other.start()
	p.waitForStatus("both neighbors", func(status client.Status) bool {
		return status.NeighborCount == 2 && status.Synchronized && !status.Recovering
	})
	// The third order stays outstanding.
	for _, result := range []client.Result{client.ResultApplied, client.ResultFailed, client.ResultNone, client.ResultNone} {
		delivery, _, err := p.consumers.Next(t.Context(), "gate", 0)
		requireSuccess(t, err)
		if result != client.ResultNone {
			requireSuccess(t, p.consumers.Acknowledge("gate", 0, client.Acknowledgement{ID: delivery.ID, Result: result, Reason: "torque limit"}))
		}
	}
	time.Sleep(10 * time.Second) // The address book is saved after a delay.
	content.Status, content.Orders, content.Consumers = p.GetStatus(), removePayloads(p.readLog()), p.consumers.List()
	content.AbandonedOrders = []string{abandonedID.String()}
	content.PublishedSequences, content.Epoch = p.listPublishedSequences(), p.store.GetEpoch()
	p.stop()
	for _, pattern := range fixtureFilePatterns {
		if paths, _ := filepath.Glob(filepath.Join(p.Directory.StorePath(), pattern)); len(paths) == 0 {
			t.Fatalf("the store has no file that matches %s", pattern)
		}
	}
	saveDataDirectory(p, filepath.Join(*fixtureOutput, "data"))
	encoded, err := json.MarshalIndent(content, "", "  ")
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(filepath.Join(*fixtureOutput, "expected.json"), append(encoded, '\n'), 0o600))
}

// restoreAndPinFixture gives p a restored log with an order that will leave retention, and an order of a false branch.
// It pins generation 2, and returns that generation's keys and the abandoned order.
func restoreAndPinFixture(p *testPeer) (*credentials.Network, record.OrderID) {
	old := newOrder("intake/13", -90*24*time.Hour, []byte("open"))
	p.publishOrders(old)
	p.stop()
	storePath, backupPath := p.Directory.StorePath(), p.t.TempDir()
	requireSuccess(p.t, os.CopyFS(backupPath, os.DirFS(storePath)))
	requireSuccess(p.t, os.RemoveAll(storePath))
	requireSuccess(p.t, os.CopyFS(storePath, os.DirFS(backupPath)))

	falseKeys, falseRotation := network.Rotate(credentials.RotationOptions{Branch: "false"})
	trueKeys, _ := network.Rotate(credentials.RotationOptions{})
	_, err := p.start().PublishRotation(p.t.Context(), falseRotation, chain.RotationOptions{AbandonsOrders: true})
	requireSuccess(p.t, err)
	abandoned := falseKeys.NewOrder("intake/16", credentials.Epoch, []byte("flood"))
	p.publishOrders(abandoned)
	requireSuccess(p.t, p.PinChain(p.t.Context(), trueKeys.Chain))
	return trueKeys, abandoned.ID
}

// publishFixtureRecords publishes every type of record, across one rotation that retires the enrollment key of p and
// its neighbors. A competing rotation then raises the fork alarm.
func publishFixtureRecords(p *testPeer, keys *credentials.Network, neighbors ...*testPeer) fixtureContent {
	largePayload := make([]byte, record.MaxPayloadSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(largePayload) // It never fails.
	sealed := []credentials.Order{
		keys.NewOrder("intake/13", credentials.Epoch-(80*24*time.Hour).Milliseconds(), []byte("close")), // lets its predecessor be pruned
		keys.NewOrder("intake/14", credentials.Epoch, []byte("open")), keys.NewOrder("pumps/schedule", credentials.Epoch+1000, largePayload),
		keys.SignOrder(record.Header{Subject: "siren", IssuedAt: credentials.Epoch + 2000, OneShot: true}, nil),
		keys.SignOrder(record.Header{Subject: "valve", IssuedAt: credentials.Epoch, ExpiresAt: credentials.Epoch + 1000, TargetGroups: []string{"south"}}, []byte("40")),
	}
	adopted := keys.NewOrder("intake/15", credentials.Epoch+3000, []byte("close"))
	p.publishOrders(append(sealed, adopted)...)
	stolen := make([]record.DeviceKey, 2)
	for index := range stolen {
		stolen[index] = keys.Enroll(record.Certificate{Serial: uint32(17 + index), Name: fmt.Sprint("tablet-", index), Link: p.identity.Certificate.Link}).Certificate.DeviceKey
	}
	draft := record.RotationDraft{IssuedAt: credentials.Epoch, SealedOrders: credentials.ListSealEntries(sealed...), RevokedDevices: stolen[:1]}
	for _, enrolled := range append(neighbors, p) {
		certificate, err := enrolled.Directory.LoadCertificate()
		requireSuccess(p.t, err)
		draft.IssuedCertificates = append(draft.IssuedCertificates, certificate)
	}
	next, rotation := keys.Rotate(credentials.RotationOptions{ReplaceCount: 1, RetireEnrollmentKey: true, Draft: draft})
	for _, file := range []*record.File{keys.Revoke(stolen[0]), rotation, next.Adopt(adopted.ID), next.Revoke(stolen[1])} {
		_, err := p.PublishRotation(p.t.Context(), file, chain.RotationOptions{AbandonsOrders: file == rotation})
		requireSuccess(p.t, err)
	}
	later := credentials.Epoch + time.Hour.Milliseconds()
	p.publishOrders(next.NewOrder("intake/14", later, []byte("close")), next.NewOrder("pumps/limits", later, largePayload[:3000]))
	_, competing := keys.Rotate(credentials.RotationOptions{Branch: "false"})
	if _, err := p.Publish(p.t.Context(), competing); !hasProblem(p.GetStatus(), client.ProblemFork) {
		p.t.Fatalf("competing rotation: error %v, expected the fork alarm", err)
	}
	return fixtureContent{
		NextOrder:        string(next.NewOrder("intake/14", later+1, []byte("open")).File.Armor()),
		RemovedKeysOrder: string(keys.NewOrder("intake/14", later+1, []byte("flood")).File.Armor()),
	}
}
