package ceremony

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func daysAgo(count int64) int64 { return time.Now().UnixMilli() - count*24*time.Hour.Milliseconds() }

func TestDraftSealsOldHeadsAndNeedsAPeerThatKeepsThem(t *testing.T) {
	network, _ := credentials.New(1).Rotate(credentials.RotationOptions{Draft: record.RotationDraft{IssuedAt: daysAgo(100)}})
	checkDraftOfOldHeads(t, network, nil)
}

func TestFirstRotationNeedsAPeerThatKeepsOldHeads(t *testing.T) {
	checkDraftOfOldHeads(t, credentials.New(1), []string{"192.0.2.1:7450"})
}

func checkDraftOfOldHeads(t *testing.T, network *credentials.Network, bootstrap []string) {
	recent, head := network.NewOrder("pump", daysAgo(1), nil), network.NewOrder("valve", daysAgo(80), nil)
	displaced, postdated := network.NewOrder("valve", daysAgo(90), nil), network.NewOrder("pump", daysAgo(-400), nil)
	superseded := network.NewOrder("pump", daysAgo(2), nil) // It is inside the window, which the postdated order must not move.
	for isWitness, expectedError := range map[bool]error{false: ErrLacksHeads, true: nil} {
		directory, device := datadir.Directory(t.TempDir()), network.Enroll(record.Certificate{Name: "peer", Serial: 1})
		expectError(t, directory.Install(datadir.Identity{DeviceKey: device.Key, Certificate: device.Certificate, Chain: network.Chain}, bootstrap), nil)
		log, err := store.Open(store.Config{Directory: directory.StorePath(), NeverRunPath: directory.NeverRunPath(), Network: network.Chain.NetworkID(),
			Owner: fmt.Sprintf("%d %x", device.Certificate.Serial, device.Certificate.DeviceKey[:])})
		expectError(t, err, nil)
		_, err = log.Append(time.Now(), []store.Order{{Order: recent.Verified}, {Order: head.Verified}, {Order: displaced.Verified},
			{Order: postdated.Verified}, {Order: superseded.Verified}})
		state := fence.State{LogEpoch: log.GetEpoch(), HasBacklog: true, IsWitness: isWitness}
		expectError(t, errors.Join(err, log.WriteJournal([]wire.JournalWrite{{Key: fence.JournalKey, Value: state.Encode()}}), log.Close()), nil)
		snapshot, err := daemon.OpenSnapshot(directory)
		expectError(t, err, nil)
		draft, _, err := NewDraft(network.Chain, snapshot)
		snapshot.Close()
		if expectError(t, err, expectedError); isWitness && !slices.Equal(draft.SealedOrders, credentials.ListSealEntries(recent, head, postdated, superseded)) {
			t.Errorf("the seal has %d orders, expected all but the displaced one", len(draft.SealedOrders))
		}
	}
}
