package peer

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// chainFaultDuration is far longer than the wait for an order that only a neighbor has named.
const chainFaultDuration = 9 * decision.LowerOrderTimeout

var foreignCommand = record.Header{Subject: "gate", OneShot: true, TargetGroups: []string{"elsewhere"}}

// newSignedChain returns an order with each of headers, whose signed predecessor is the previous one. Its text is its index.
func (f *testFleet) newSignedChain(headers ...record.Header) (orders []credentials.Order) {
	for index, header := range headers {
		if index > 0 {
			header.Predecessor = orders[index-1].ID.Prefix()
		}
		orders = append(orders, f.newAgedOrder(header, time.Duration(len(headers)-index)*time.Millisecond, fmt.Sprint(index), 0))
	}
	return orders
}

func newLosslessPath(t *testing.T) *pathFleet {
	f := newLinkPath(t, 1)
	f.LossRate = 0
	return f
}

// runWithRestart runs for chainFaultDuration, and with restarts also restarts the station in the middle of that.
func (f *pathFleet) runWithRestart(restarts bool) {
	if f.Run(chainFaultDuration / 2); restarts {
		f.restartStation()
	}
	f.Run(chainFaultDuration / 2)
}

func (f *pathFleet) requireNoSavedGap() {
	f.t.Helper()
	for key := range f.station.journal {
		if strings.HasPrefix(key, "g/") {
			f.t.Errorf("the journal still has %q", key)
		}
	}
}

func TestCommandWaitsForTheBodyOfItsPredecessor(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		f := newLosslessPath(t)
		lower, header := f.newAgedOrder(gateCommand, time.Millisecond, "large", 5000), gateCommand
		header.Predecessor = lower.ID.Prefix()
		command := f.newAgedOrder(header, 0, "small", 0)
		f.station.verifyHeader(t, lower)
		f.publishAt(command, f.source)
		f.runWithRestart(restarts)
		state, reason := f.station.Actuators().GetReceipt(f.Now(), command.ID)
		if state != survey.StateHeld || reason != decision.StatusAwaitsLowerOrder.String() {
			t.Fatalf("restarts %t: receipt %v with reason %q, expected a wait for the lower order", restarts, state, reason)
		}
		f.publishAt(lower, f.source)
		f.Run(liveDeadline)
		f.requireActions(f.station, "large", "small")
		f.requireNoSavedGap()
	}
}

func TestNeighborOnTheSiteDoesNotEndTheWaitInAnOutage(t *testing.T) {
	testGapSurvivesFault(t, func(f *pathFleet) {
		f.addPeer(cellularClass, f.station)
		f.setOutage(true)
		f.Run(chainFaultDuration)
		f.setOutage(false)
		f.settle()
	})
}

// The station's neighbor answers all the time, and lacks the same rows.
func TestOutageOfThePublisherDoesNotEndTheWait(t *testing.T) {
	testGapSurvivesFault(t, func(f *pathFleet) { f.Run(chainFaultDuration) })
}

func TestCommandWaitsForAPredecessorThatCannotBeWritten(t *testing.T) {
	t.Parallel()
	f := newLosslessPath(t)
	commands := f.newSignedChain(gateCommand, gateCommand)
	f.publishAt(commands[1], f.source)
	f.requireDelivery(commands[1], time.Second, f.station)
	f.station.logError = errors.New("disk full")
	f.publishAt(commands[0], f.source)
	f.Run(chainFaultDuration)
	f.station.logError = nil
	f.settle()
	f.requireActions(f.station, "0", "1")
}

func TestChainLeadsOverTheOrdersOfOtherStations(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		for _, earlyIndexes := range [][]int{{1, 2, 3}, {3, 2, 1}, {1, 3, 2}, {2, 3, 1}} {
			f := newLosslessPath(t)
			orders := f.newSignedChain(gateCommand, foreignCommand, foreignCommand, gateCommand)
			for _, index := range earlyIndexes {
				f.publishAt(orders[index], f.source)
				f.Run(time.Second)
			}
			f.runWithRestart(restarts)
			f.publishAt(orders[0], f.source)
			f.Run(liveDeadline)
			f.requireActions(f.station, "0", "3")
			f.requireNoSavedGap()
		}
	}
}

func TestCommandDoesNotWaitForTheBodyOfAnotherStation(t *testing.T) {
	t.Parallel()
	f := newLosslessPath(t)
	f.station.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != transfer.KindPiece }
	foreign, header := f.newAgedOrder(foreignCommand, time.Millisecond, "large", 5000), gateCommand
	header.Predecessor = foreign.ID.Prefix()
	f.publishAt(f.newAgedOrder(header, 0, "small", 0), f.source)
	f.Run(time.Second)
	f.publishAt(foreign, f.source)
	f.Run(time.Second)
	f.requireActions(f.station, "small")
}

func TestCommandWithoutAPredecessorWaitsBehindAnIncompleteBatch(t *testing.T) {
	t.Parallel()
	f := newLosslessPath(t)
	commands := f.newSignedChain(gateCommand, gateCommand)
	f.publishAt(commands[1], f.source)
	f.publishInTurn(f.source, 0, "later")
	f.Run(chainFaultDuration)
	f.publishAt(commands[0], f.source)
	f.Run(liveDeadline)
	f.requireActions(f.station, "0", "1", "later")
}

func TestSetpointEndsTheWaitForALostOrder(t *testing.T) {
	t.Parallel()
	f := newLosslessPath(t)
	for _, order := range f.newSignedChain(gateCommand, gateCommand, gateSetpoint, gateCommand)[1:] {
		f.publishAt(order, f.source)
		f.Run(time.Second)
	}
	f.requireActions(f.station, "2", "3")
}

func TestWaitForALostOrderEndsBeforeTheExpiry(t *testing.T) {
	t.Parallel()
	f := newLosslessPath(t)
	expiring := gateCommand
	expiring.ExpiresAt = credentials.Epoch + (f.Now() + time.Minute).Milliseconds()
	orders := f.newSignedChain(gateCommand, gateCommand, expiring, gateCommand)
	f.requirePublications(f.source, orders[1:3]...)
	f.Run(time.Minute - 2*decision.LowerOrderTimeout)
	f.requireActions(f.station)
	f.Run(decision.LowerOrderTimeout + time.Second)
	f.requireActions(f.station, "1", "2")
	f.publishAt(orders[3], f.source) // The lost order is below the cursor now.
	f.Run(time.Second)
	f.requireActions(f.station, "1", "2", "3")
}

func TestWaitsForSeveralLostOrdersDoNotAddUp(t *testing.T) {
	t.Parallel()
	f := newLosslessPath(t)
	commands, texts := f.newCommandBatch(6)
	f.requirePublications(f.source, commands[1], commands[3], commands[5])
	f.Run(successor.GapTimeout + 3*time.Second)
	f.requireActions(f.station, texts[1], texts[3], texts[5])
	f.requireNoSavedGap()
}

// The rows of other subjects show that the batch is still arriving.
func TestBatchThatTakesLongerThanTheTimeoutRunsWhole(t *testing.T) {
	t.Parallel()
	f := newLosslessPath(t)
	commands, others := f.newSignedChain(gateCommand, gateCommand), []credentials.Order{}
	for index := range 3 {
		header := foreignCommand
		header.Subject = fmt.Sprint("valve ", index)
		others = append(others, f.newAgedOrder(header, 0, "other", 0))
	}
	f.publishAt(commands[1], f.source)
	for _, order := range append(others, commands[0]) {
		f.Run(successor.GapTimeout / 2)
		f.publishAt(order, f.source)
	}
	f.Run(liveDeadline)
	f.requireActions(f.station, "0", "1")
}
