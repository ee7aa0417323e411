package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
)

// The time that a request spends in retransmission must not make a new command look older than the log.
func TestDelayedListingRequestDoesNotSkipNewCommand(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newTestFleet(t, seed)
		relays, station := f.addRelays(200), f.addPeer(narrowbandClass)
		canRequest, hasRequested := false, false
		station.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			isRequest := message.Kind == witness.KindListingRequest
			hasRequested = hasRequested || isRequest && canRequest
			return !isRequest || canRequest
		}
		f.restore(station, nil, relays...)
		f.Run(6 * time.Second)
		command := f.newCommand(0)
		f.publishAt(command, relays[0])
		if canRequest = true; !f.RunUntil(liveDeadline, func() bool { return hasRequested }) {
			t.Fatalf("seed %d: no listing request within %v", seed, liveDeadline)
		}
		setOffline(true, relays...)
		f.Run(6 * time.Second)
		setOffline(false, relays...)
		f.requireLive(command, time.Minute, station)
	}
}

func TestSilentWitnessDoesNotDelayNewCommandBehindBacklog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newTestFleet(t, seed)
		relays, narrowband, uhf := f.addRelays(200), f.addPeer(narrowbandClass), f.addPeer(uhfClass)
		relays[2].filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != witness.KindListing }
		f.restore(narrowband, nil, relays...)
		f.Run(20 * time.Second)
		command := f.newCommand(0)
		f.publishAt(command, relays[0])
		f.requireDelivery(command, liveDeadline, narrowband)
		f.requireLive(command, 12*time.Second, narrowband)

		f.restore(uhf, nil, relays...)
		f.Run(125 * time.Second)
		command = f.newCommand(0)
		f.publishAt(command, relays[0])
		if f.requireLive(command, liveDeadline, uhf); !uhf.IsRecovering() {
			t.Errorf("seed %d: recovery has ended, expected the command to arrive during it", seed)
		}
	}
}

// One witness gets an old command only after the station's log began, and finds it new. The two that held it answer late.
func TestLateWitnessCannotRepeatOldCommandWhileOthersAreDelayed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		f := newTestFleet(t, seed)
		relays, station := f.addRelays(0), f.addStation(narrowbandClass)
		late, holders, isDelayed := relays[0], relays[1:], true
		late.filterIncoming = func(l *link.Link, _ wire.Kind, _ []byte) bool { return l.Certificate().Serial == station.getSerial() }
		for _, holder := range holders {
			holder.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
				return !isDelayed || message.Kind != witness.KindListing
			}
		}
		command := f.newCommand(0)
		f.publishAt(command, holders...)
		f.Run(2 * time.Second)
		f.restore(station, nil, relays...)
		f.Run(10 * time.Second)
		f.publishAt(command, late)
		f.requireDelivery(command, liveDeadline, station)
		f.Run(time.Minute)
		isDelayed = false
		f.Run(time.Minute)
		f.requireBacklog(command, station)
		f.requireActions(station)
	}
}

// Regression: the report of a skip waited for every witness's verdict, although the first one had decided it.
func TestOneVerdictEndsTheInquiryAboutAnOldCommand(t *testing.T) {
	t.Parallel()
	f, station, witnesses, neighbor := newEnrolledStation(t, 1, cellularClass)
	command := f.newCommand(0)
	f.publishAt(command, neighbor)
	f.Run(liveDeadline)
	witnesses[2].host.Offline = true
	witnesses[1].filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != witness.KindInquiry }
	f.restore(station, nil, neighbor)
	f.Run(10 * time.Second)
	f.requireBacklog(command, station)
	if hold := station.assessOrder(command.ID).Hold; hold != eligibility.HoldNone {
		t.Errorf("hold %v after 10 s, expected none", hold)
	}
}
