package daemon

import (
	"bytes"
	"net/netip"
	"os"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
)

// requireRefusedWitness starts a station whose only bootstrap address leads to another device than its witness.
func (p *testPeer) requireRefusedWitness() {
	p.t.Helper()
	p.start().waitForStatus("the conflict", func(status client.Status) bool { return hasProblem(status, client.ProblemWitnessConflict) })
	if status := p.GetStatus(); len(status.Witnesses) != 1 || status.Witnesses[0].Name != "" {
		p.t.Errorf("witnesses %+v, expected one that has not answered", status.Witnesses)
	}
}

// replaceWithStranger stops p, and starts another enrolled device at its address.
func (p *testPeer) replaceWithStranger() {
	stranger := enrollPeer(p.t, 100)
	stranger.Config.Listen = p.listenAddress
	p.stop()
	stranger.start()
}

func TestWipedStationRefusesAnotherDeviceAtTheAddressOfItsWitness(t *testing.T) {
	t.Parallel()
	genuine := enrollPeer(t, 1).start()
	station := enrollPeer(t, 2, genuine).start()
	station.waitForStatus("the witness", func(status client.Status) bool { return len(status.Witnesses) == 1 && status.Witnesses[0].Name != "" })
	station.stop()
	requireSuccess(t, os.RemoveAll(station.Directory.StorePath()))
	genuine.replaceWithStranger()
	station.requireRefusedWitness()
}

func TestNewStationRefusesAnotherDeviceThanTheEnrolledWitness(t *testing.T) {
	t.Parallel()
	for _, isHostName := range []bool{false, true} {
		genuine, stranger, station := enrollPeer(t, 1), enrollPeer(t, 100), enrollPeer(t, 2)
		stranger.Config.Listen = "127.0.0.1:0"
		address := stranger.start().listenAddress
		if isHostName {
			address = strings.Replace(address, "127.0.0.1", "localhost", 1)
		}
		certificate, err := genuine.Directory.LoadCertificate()
		requireSuccess(t, err)
		requireSuccess(t, station.Directory.InstallWitnesses([]witness.Enrolled{{Address: address, Certificate: certificate}}))
		station.Config.Bootstrap = []string{address}
		station.start().waitForStatus("the conflict", func(status client.Status) bool { return hasProblem(status, client.ProblemWitnessConflict) })
		station.stop()
		stranger.stop()
	}
}

func TestWitnessesOfAnEarlierReleaseSurviveAWipeAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	genuine := enrollPeer(t, 1).start()
	station := enrollPeer(t, 2, genuine)
	station.Config.Bootstrap = nil
	saved := wire.AppendAddrPort([]byte{1}, netip.MustParseAddrPort(genuine.listenAddress))
	saved = wire.AppendLengthPrefixed(saved, genuine.identity.Certificate.Encode())
	requireSuccess(t, station.start().store.WriteState(witness.DirectoryStateName, saved))
	station.stop()
	station.start().stop()
	requireSuccess(t, os.RemoveAll(station.Directory.StorePath()))
	station.Config.Bootstrap = []string{genuine.listenAddress}
	genuine.replaceWithStranger()
	station.requireRefusedWitness()
}

func TestWipedStationCatchesUpFromAFormerNeighborWhileItsWitnessIsDown(t *testing.T) {
	t.Parallel()
	bootstrap := enrollPeer(t, 1).start()
	relay, station := enrollPeer(t, 2, bootstrap).start(), enrollPeer(t, 3, bootstrap).start()
	_, err := relay.Publish(t.Context(), newOrder("intake", 0, nil).File)
	requireSuccess(t, err)
	station.waitForOrderCount(1)
	station.waitForStatus("the saved address of the relay", func(client.Status) bool {
		saved, _ := station.Directory.LoadKeptState(overlay.StateName)
		return bytes.Contains(saved, wire.AppendAddrPort(nil, netip.MustParseAddrPort(relay.listenAddress)))
	})
	station.stop()
	bootstrap.stop()
	requireSuccess(t, os.RemoveAll(station.Directory.StorePath()))
	station.Config.Listen = "127.0.0.1:0" // The relay cannot dial it.
	station.start().waitForStatus("the order", func(status client.Status) bool { return status.OrderCount == 1 })
}
