package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// All partners are honest. One accepts an old command late, one lacks it, and the one that held it before the start has a 4 s outage.
func TestDelayedThirdAnswerKeepsOldCommandInBacklog(t *testing.T) {
	for seed := range uint64(10) {
		f := newTestFleet(t, seed)
		f.LossRate = 0
		relays, station := f.addRelays(0), f.addPeer(narrowbandClass)
		late, lacking, holder := relays[0], relays[1], relays[2]
		late.filterIncoming = func(l *link.Link, _ wire.Kind, _ []byte) bool { return l.Certificate().Serial == station.getSerial() }
		lacking.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind == reconcile.KindArrivalQuery }
		command := f.newCommand(0)
		f.publishAt(command, holder)
		f.Run(time.Minute)
		station.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != reconcile.KindAnswer }
		isPolling := false
		station.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			isPolling = isPolling || message.Kind == reconcile.KindArrivalQuery
			return true
		}
		f.restore(station, nil, relays...)
		f.Run(10 * time.Second)
		f.publishAt(command, late)
		if !f.RunUntil(liveDeadline, func() bool { return isPolling }) {
			t.Fatalf("seed %d: no poll within %v", seed, liveDeadline)
		}
		setOffline(true, holder)
		f.Run(4 * time.Second)
		setOffline(false, holder)
		if f.Run(time.Minute); !station.backlog[command.ID] {
			t.Errorf("seed %d: delivered %t, backlog false, expected backlog", seed, station.orderSet.IsDurable(command.ID))
		}
	}
}

// Both honest partners report the old command, 6 s late, and miss the next poll. The hostile one reports a prompt arrival.
func TestHostilePartnerCannotOverrideAmbiguousReports(t *testing.T) {
	for seed := range uint64(10) {
		f := newTestFleet(t, seed)
		f.LossRate = 0
		relays, station := f.addRelays(0), f.addPeer(narrowbandClass)
		hostile, honest := relays[0], relays[1:]
		hostile.filterIncoming = func(l *link.Link, _ wire.Kind, _ []byte) bool { return l.Certificate().Serial == station.getSerial() }
		answers := map[*testPeer][]byte{}
		for _, relay := range honest {
			relay.filterOutgoing = func(l *link.Link, message *link.Message) bool {
				if message.Kind == reconcile.KindArrivalAnswer {
					answers[relay] = slices.Clone(message.Body)
					return false
				}
				return l.Certificate().Serial != station.getSerial() || message.Kind.Protocol() != wire.KindBroadcast
			}
		}
		command := f.newCommand(0)
		f.publishAt(command, honest...)
		f.Run(2 * time.Second)
		station.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool { return kind != reconcile.KindAnswer }
		f.restore(station, nil, relays...)
		f.Run(10 * time.Second)
		f.publishAt(command, hostile)
		if !f.RunUntil(liveDeadline, func() bool { return len(answers) == 2 }) {
			t.Fatalf("seed %d: no poll within %v", seed, liveDeadline)
		}
		f.Run(6 * time.Second)
		for _, relay := range honest {
			filter := relay.filterOutgoing
			relay.filterOutgoing = nil
			relay.sendTo(station, link.Message{Kind: reconcile.KindArrivalAnswer, Body: answers[relay]})
			relay.filterOutgoing = filter
		}
		if f.Run(time.Minute); !station.backlog[command.ID] {
			t.Errorf("seed %d: delivered %t, backlog false, expected backlog", seed, station.orderSet.IsDurable(command.ID))
		}
	}
}
