package peer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// commandBacklog is a wiped station on a slow link, which needs minutes for the commands of its backlog.
type commandBacklog struct {
	*testFleet
	station   *testPeer
	witnesses []*testPeer
	// followed has the subject of command, and standing has another.
	followed, standing, command, newest credentials.Order
}

func newCommandBacklog(t *testing.T) *commandBacklog {
	b := &commandBacklog{testFleet: newTestFleet(t, 1)}
	b.witnesses = b.addRelays(0)
	b.station = b.addStation(record.LinkClass{UplinkKbit: 5, DownlinkKbit: 5}, b.witnesses...)
	b.settle()
	setOffline(true, b.station)
	publishOrder := func(subject string, isOneShot bool, payloadSize int) credentials.Order {
		b.Run(time.Second)
		payload := make([]byte, payloadSize)
		_, _ = b.random.Read(payload)
		order := b.keys.SignOrder(record.Header{Subject: subject, IssuedAt: credentials.Epoch + b.Now().Milliseconds(), OneShot: isOneShot}, payload)
		b.publishAt(order, b.witnesses...)
		return order
	}
	b.followed, b.standing = publishOrder("intake", false, 10), publishOrder("pump", false, 10)
	b.command = publishOrder("intake", true, record.MaxPayloadSize)
	b.newest = publishOrder("notice", false, 10)
	b.Run(5 * time.Minute)
	return b
}

// wipeStation returns once the station has both setpoints.
func (b *commandBacklog) wipeStation(pinned ...*testPeer) {
	setOffline(false, b.station)
	b.station.setWitnesses(b.witnesses...)
	b.restore(b.station, nil, pinned...)
	b.requireDelivery(b.followed, time.Minute, b.station)
	b.requireDelivery(b.standing, time.Minute, b.station)
	b.Run(10 * time.Second)
}

// filterListings applies modify to each listed order that witnesses send.
func filterListings(modify func(*witness.ListedOrder), witnesses ...*testPeer) {
	for _, w := range witnesses {
		w.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if listing, err := witness.DecodeListing(message.Body); message.Kind == witness.KindListing && err == nil {
				for index := range listing.Entries {
					modify(&listing.Entries[index])
				}
				message.Body = listing.Encode()
			}
			return true
		}
	}
}

func (b *commandBacklog) requireMissingCommands(expectedFollowed, expectedStanding eligibility.MissingCommand) {
	b.t.Helper()
	followed, standing := b.station.assessOrder(b.followed.ID), b.station.assessOrder(b.standing.ID)
	if followed.MissingCommand != expectedFollowed || standing.MissingCommand != expectedStanding || standing.Hold != eligibility.HoldNone {
		b.t.Fatalf("assessments %+v and %+v, expected MissingCommand %d and %d", followed, standing, expectedFollowed, expectedStanding)
	}
}

func TestSetpointWaitsForAListedCommandThroughAnOutageAndARestart(t *testing.T) {
	t.Parallel()
	for _, hasCommandTags := range []bool{true, false} {
		b := newCommandBacklog(t)
		expectedFollowed, expectedStanding := eligibility.MissingCommandAwaited, eligibility.MissingCommandNone
		if !hasCommandTags { // As the second release lists.
			expectedFollowed, expectedStanding = eligibility.MissingCommandPossible, eligibility.MissingCommandPossible
			filterListings(func(listed *witness.ListedOrder) {
				if listed.OneShot {
					listed.SubjectTag = 0
				}
			}, b.witnesses...)
		}
		b.wipeStation(b.witnesses...)
		b.requireMissingCommands(expectedFollowed, expectedStanding)
		setOffline(true, b.station)
		b.Run(10 * time.Minute)
		b.restart(b.station, b.witnesses...)
		b.Run(10 * time.Minute)
		b.requireMissingCommands(expectedFollowed, expectedStanding)
		setOffline(false, b.station)
		b.requireDelivery(b.command, 20*time.Minute, b.station)
		b.requireMissingCommands(eligibility.MissingCommandNone, eligibility.MissingCommandNone)
	}
}

func TestCommandThatOneWitnessInventsHoldsNoSetpoint(t *testing.T) {
	t.Parallel()
	b := newCommandBacklog(t)
	filterListings(func(listed *witness.ListedOrder) {
		if listed.OneShot {
			listed.Prefix, listed.SubjectTag = listed.Prefix+1, uint32(orderset.HashSubject("pump"))
		}
	}, b.witnesses[0])
	b.wipeStation(b.witnesses...)
	b.requireEndOfRecovery(10*time.Minute, b.station)
	b.requireMissingCommands(eligibility.MissingCommandNone, eligibility.MissingCommandNone)
}

func TestCommandThatEveryWitnessHasPrunedIsUnavailable(t *testing.T) {
	t.Parallel()
	b := newCommandBacklog(t)
	for _, w := range b.witnesses {
		w.orderSet.MarkPruned([]record.OrderID{b.command.ID})
	}
	b.wipeStation(b.witnesses...)
	b.RunUntil(10*time.Minute, func() bool { return !b.station.IsRecovering() })
	b.requireMissingCommands(eligibility.MissingCommandUnavailable, eligibility.MissingCommandNone)
}

func TestPrunedCommandOfUnknownSubjectIsUnavailableForEveryEarlierSetpoint(t *testing.T) {
	t.Parallel()
	for earlierReleaseCount, expectedStanding := range map[int]eligibility.MissingCommand{1: eligibility.MissingCommandNone, 3: eligibility.MissingCommandUnavailable} {
		b := newCommandBacklog(t)
		for _, w := range b.witnesses {
			w.orderSet.MarkPruned([]record.OrderID{b.command.ID})
		}
		filterListings(func(listed *witness.ListedOrder) {
			if listed.OneShot {
				listed.SubjectTag = 0
			}
		}, b.witnesses[:earlierReleaseCount]...)
		b.wipeStation(b.witnesses...)
		b.RunUntil(10*time.Minute, func() bool { return !b.station.IsRecovering() })
		b.requireMissingCommands(eligibility.MissingCommandUnavailable, expectedStanding)
	}
}

// hideCommand makes the witnesses list the command as those of the second release list a pruned or unsealed one.
func (b *commandBacklog) hideCommand() {
	for _, w := range b.witnesses {
		w.orderSet.MarkPruned([]record.OrderID{b.command.ID})
	}
	filterListings(func(listed *witness.ListedOrder) {
		if listed.OneShot {
			listed.SubjectTag = 0
		}
	}, b.witnesses...)
}

// requireCompleteSnapshot does not wait for the station to be synchronized, which it is not without the command.
func (b *commandBacklog) requireCompleteSnapshot() {
	b.t.Helper()
	if !b.RunUntil(10*time.Minute, func() bool { return !b.station.IsRecovering() }) {
		b.t.Fatal("the station is still recovering after 10 minutes")
	}
}

func TestUnavailableCommandOfUnknownSubjectWithholdsNothingFromANewStation(t *testing.T) {
	t.Parallel()
	b := newCommandBacklog(t)
	b.hideCommand()
	setOffline(false, b.station)
	b.station.setWitnesses(b.witnesses...)
	clear(b.station.states)
	b.enrollAnew(b.station, b.witnesses...)
	b.requireCompleteSnapshot()
	b.requireMissingCommands(eligibility.MissingCommandNone, eligibility.MissingCommandNone)
}

// The lost disk had no reason to run a setpoint of a group that the station joined after its recovery.
func TestUnavailableCommandOfUnknownSubjectWithholdsNoSetpointOfAJoinedGroup(t *testing.T) {
	t.Parallel()
	b := newCommandBacklog(t)
	header := record.Header{Subject: "dose", IssuedAt: b.standing.Verified.Header().IssuedAt, TargetGroups: []string{"dosing"}}
	setpoint := b.keys.SignOrder(header, nil)
	b.publishAt(setpoint, b.witnesses...)
	b.settle()
	b.hideCommand()
	b.wipeStation(b.witnesses...)
	b.requireCompleteSnapshot()
	certificate := *b.station.config.Certificate
	b.station.config.Certificate = b.keys.Enroll(record.Certificate{Serial: certificate.Serial, Link: certificate.Link, Groups: header.TargetGroups}).Certificate
	b.restart(b.station, b.witnesses...)
	b.requireDelivery(setpoint, time.Minute, b.station)
	b.settle()
	b.requireMissingCommands(eligibility.MissingCommandUnavailable, eligibility.MissingCommandUnavailable)
	if assessment := b.station.assessOrder(setpoint.ID); assessment.MissingCommand != eligibility.MissingCommandNone || assessment.Hold != eligibility.HoldNone {
		t.Errorf("assessment %+v of the joined group's setpoint, expected no missing command and no hold", assessment)
	}
}

// The listings of an abandoned command and of a pruned one are the same after a rotation.
func TestUnavailableCommandOfAnEndedGenerationWithholdsOnlyItsSubject(t *testing.T) {
	t.Parallel()
	b := newCommandBacklog(t)
	b.rotateAt(b.witnesses[0], b.followed, b.standing, b.command, b.newest)
	b.settle()
	b.hideCommand()
	setOffline(false, b.station)
	b.station.setWitnesses(b.witnesses...)
	b.restore(b.station, nil, b.witnesses...)
	b.requireCompleteSnapshot()
	if standing := b.station.assessOrder(b.standing.ID); standing.MissingCommand != eligibility.MissingCommandNone || standing.Hold != eligibility.HoldNone {
		t.Errorf("assessment %+v of another subject's setpoint, expected no missing command and no hold", standing)
	}
	var violation error
	if followed := b.station.assessOrder(b.followed.ID); followed.MissingCommand != eligibility.MissingCommandUnavailable {
		violation = fmt.Errorf("assessment %+v of the setpoint before the command, expected an unavailable command", followed)
	}
	knownbug.ExpectFailure(t, "E47", violation)
}

// closeWithoutListings makes the station recover from a neighbor, after an operator has ended the wait for its witnesses.
func (b *commandBacklog) closeWithoutListings() {
	neighbor := b.addPeer(wiredClass, b.witnesses...)
	b.requireDelivery(b.command, time.Minute, neighbor)
	setOffline(true, b.witnesses...)
	b.wipeStation(neighbor)
	if err := b.station.witnesses.CloseSnapshot(b.Now()); err != nil {
		b.t.Fatal(err)
	}
	b.Run(30 * time.Second)
	b.requireMissingCommands(eligibility.MissingCommandPossible, eligibility.MissingCommandPossible)
}

func TestSetpointsWaitForTheCatchUpAfterAClosureWithoutListings(t *testing.T) {
	t.Parallel()
	b := newCommandBacklog(t)
	b.closeWithoutListings()
	b.RunUntil(10*time.Minute, func() bool { return !b.station.IsRecovering() })
	b.requireMissingCommands(eligibility.MissingCommandNone, eligibility.MissingCommandNone)
}

func TestSetpointUndoesNoCommandOfAStalledCatchUpWithoutListings(t *testing.T) {
	t.Parallel()
	b := newCommandBacklog(t)
	b.closeWithoutListings()
	setOffline(true, b.station)
	b.Run(2 * time.Minute)
	var violation error
	if b.station.assessOrder(b.followed.ID).MissingCommand == eligibility.MissingCommandNone && !b.station.orderSet.IsDurable(b.command.ID) {
		violation = errors.New("the setpoint is released before the later command has arrived")
	}
	knownbug.ExpectFailure(t, "B23", violation)
}

func TestCatchUpCountsAsProgressOfTheRecovery(t *testing.T) {
	t.Parallel()
	b := newCommandBacklog(t)
	for index := range 20 {
		payload := make([]byte, 8000)
		_, _ = b.random.Read(payload)
		b.publishAt(b.keys.NewOrder(fmt.Sprint("table/", index), credentials.Epoch+b.Now().Milliseconds(), payload), b.witnesses...)
	}
	b.Run(5 * time.Minute)
	b.wipeStation(b.witnesses...)
	b.Run(150 * time.Second)
	if err := b.station.witnesses.CloseSnapshot(b.Now()); err == nil || !b.station.IsRecovering() {
		t.Errorf("error %v, recovering %t, expected a refusal to close the snapshot again", err, b.station.IsRecovering())
	}
}
