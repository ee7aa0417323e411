package session

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

func TestPeersJoinFromTheAddressOfAFloodWithManyPorts(t *testing.T) {
	const joinerCount, floodPortCount, floodRate = 20, 60000, 1000
	fleet := newTestFleet(t, 0.2)
	fleet.useCountingDH = true
	victim := fleet.addNode()
	attack := newFlood(fleet, victim, func(n int) netip.AddrPort { return makeAddress(0, n%floodPortCount) })
	runFlood := func(duration time.Duration) {
		for end := fleet.Now() + duration; fleet.Now() < end; fleet.Run(time.Second / floodRate) {
			attack.sendInitiations(fleet.Now(), 1)
		}
	}
	runFlood(4 * time.Second)
	var waiting []*testNode
	for index := range joinerCount {
		waiting = append(waiting, fleet.addNode())
		waiting[index].host.Address = makeAddress(0, floodPortCount+index)
	}
	for range 30 {
		for _, joiner := range waiting {
			if !joiner.IsDialing() {
				joiner.dial(victim)
			}
			runFlood(time.Second / time.Duration(len(waiting)))
		}
		waiting = slices.DeleteFunc(waiting, func(joiner *testNode) bool { return len(joiner.established) > 0 })
	}
	var violation error
	if len(waiting) > 0 {
		violation = fmt.Errorf("%d of %d peers have no session after 30 s", len(waiting), joinerCount)
	}
	knownbug.ExpectFailure(t, "K45", violation)
}

func TestSessionOfAResumedSnapshotReusesNoKeystream(t *testing.T) {
	const tagSize = 16
	pair := newConnectedPair(t)
	snapshot := *pair.outgoing
	first := pair.captureData("the same start, then open")
	*pair.outgoing = snapshot
	second := pair.captureData("the same start, then shut")
	var violation error
	if size := len(first) - tagSize - len("open"); bytes.Equal(first[:size], second[:size]) {
		violation = errors.New("two packets with different plaintexts have the same keystream")
	}
	knownbug.ExpectFailure(t, "R260", violation)
}
