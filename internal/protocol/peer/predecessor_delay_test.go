package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

var foreignSetpoint = record.Header{Subject: "gate", TargetGroups: []string{"elsewhere"}}

// newCommandAfter returns the command "close", which signs predecessor.
func (f *testFleet) newCommandAfter(predecessor credentials.Order) credentials.Order {
	header := gateCommand
	header.Predecessor = predecessor.ID.Prefix()
	return f.newAgedOrder(header, 0, "close", 0)
}

// The tombstone does not name the order that it cancels, so the station cannot tell that one from a delayed higher order.
func TestCancellationOfAnUnpublishedPredecessorEndsTheWait(t *testing.T) {
	t.Parallel()
	f := newLosslessPath(t)
	cancelled := f.newAgedOrder(gateCommand, 2*time.Millisecond, "flush", 0)
	f.requirePublications(f.source, f.newAgedOrder(record.Header{Subject: "gate", Tombstone: true}, time.Millisecond, "", 0))
	f.Run(time.Second)
	f.requirePublications(f.source, f.newCommandAfter(cancelled))
	var violation error
	if f.Run(liveDeadline); !slices.Contains(f.station.actuator.actions, "close") {
		violation = fmt.Errorf("the command has not run within %v", liveDeadline)
	}
	knownbug.ExpectFailure(t, "B3502", violation)
	f.Run(5 * time.Minute)
	f.requireActions(f.station, "close")
}

func TestExpiryOfThePredecessorEndsTheWait(t *testing.T) {
	t.Parallel()
	const lifetime = 25 * time.Second
	f, header := newLosslessPath(t), gateCommand
	header.ExpiresAt = credentials.Epoch + (f.Now() + lifetime).Milliseconds()
	lower := f.newAgedOrder(header, time.Millisecond, "large", 5000)
	f.station.verifyHeader(t, lower)
	f.publishAt(f.newCommandAfter(lower), f.source)
	f.Run(lifetime - 5*time.Second)
	f.requireActions(f.station)
	f.Run(decision.LowerOrderTimeout)
	f.requireActions(f.station, "close")
}

func TestCellCommandDoesNotWaitForTheBodyOfAnotherGroup(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 1, 1, 2)
	var predecessor credentials.Order
	for index := range 4 {
		predecessor = f.newAgedOrder(foreignSetpoint, 0, fmt.Sprint("schedule ", index), record.MaxPayloadSize)
		f.requirePublications(f.witnesses[0], predecessor)
		f.Run(time.Second)
	}
	f.requirePublications(f.witnesses[0], f.newCommandAfter(predecessor))
	f.Run(decision.LowerOrderTimeout)
	for _, station := range f.stations {
		f.requireActions(station, "close")
	}
}

func TestCatchUpFetchesASignedPredecessorFirst(t *testing.T) {
	t.Parallel()
	const backlogCount = 400
	f := newTestFleet(t, 1)
	f.LossRate = 0
	source := f.addPeer(wiredClass)
	station := f.addStation(narrowbandClass, source)
	f.settle()
	station.host.Offline = true
	var predecessor credentials.Order
	for index := range backlogCount {
		header := foreignSetpoint
		if index != backlogCount/2 {
			header.Subject = fmt.Sprint("valve ", index)
		}
		order := f.newAgedOrder(header, 0, "setpoint", 800)
		if f.requirePublications(source, order); index == backlogCount/2 {
			predecessor = order
		}
		f.Run(10 * time.Millisecond)
	}
	f.Run(2 * time.Minute)
	station.host.Offline = false
	f.restart(station, source)
	f.Run(15 * time.Second)
	f.requirePublications(source, f.newCommandAfter(predecessor))
	f.Run(decision.LowerOrderTimeout)
	f.requireActions(station, "close")
}

func TestCellSendsASignedPredecessorAheadOfOtherEnvelopes(t *testing.T) {
	t.Parallel()
	f := newCellFleet(t, 1, 1, 2)
	for index := range 200 {
		header := foreignSetpoint
		header.Subject = fmt.Sprint("valve ", index)
		f.requirePublications(f.witnesses[0], f.newAgedOrder(header, 0, "setpoint", 800))
	}
	f.Run(time.Second)
	predecessor := f.newAgedOrder(foreignSetpoint, 0, "schedule", 0)
	f.requirePublications(f.witnesses[0], predecessor)
	f.Run(time.Second)
	f.requirePublications(f.witnesses[0], f.newCommandAfter(predecessor))
	f.Run(liveDeadline)
	for _, station := range f.stations {
		if !slices.Contains(station.actuator.actions, "close") {
			t.Errorf("station %d has not run the command within %v", station.getSerial(), liveDeadline)
		}
	}
}
