package peer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// newWipedStation returns a station that has acted on "open", "close" and "sound", and has then lost its disk while
// its four witnesses were offline. Its only neighbor holds "open" alone.
func newWipedStation(t *testing.T, seed uint64) (f *testFleet, station *testPeer, witnesses []*testPeer) {
	f = newTestFleet(t, seed)
	witnesses = f.addRelays(0)
	witnesses = append(witnesses, f.addPeer(wiredClass, witnesses...))
	stale := f.addPeer(wiredClass)
	station = f.addStation(cellularClass, witnesses...)
	f.settle()
	open := f.newAction("open", 0)
	f.publishAt(open, stale)
	for _, order := range []credentials.Order{open, f.newAction("close", 0), f.newCommand(0)} {
		f.publishAt(order, witnesses...)
		f.requireDelivery(order, liveDeadline, station)
	}
	for range 60 { // so that those orders are not on the first page
		f.Run(100 * time.Millisecond)
		f.publishAt(f.newOrder(100), witnesses...)
	}
	f.settle()
	f.requireActions(station, "open", "close", "sound")
	setOffline(true, witnesses...)
	station.setWitnesses(witnesses...)
	f.restore(station, nil, append(witnesses, stale)...)
	station.actuator.actions = nil
	f.requireDelivery(open, liveDeadline, station)
	return f, station, witnesses
}

func (f *testFleet) requireOpenSnapshot(p *testPeer, expectedAwaitedCount int) {
	f.t.Helper()
	status := p.Status(f.Now())
	awaited := slices.DeleteFunc(status.Witnesses.Witnesses, func(w witness.Description) bool { return !w.IsAwaited })
	if !status.Witnesses.IsSnapshotOpen || status.Synchronized || len(awaited) != expectedAwaitedCount {
		f.t.Fatalf("snapshot open %t, synchronized %t, awaited witnesses %v, expected true, false and %d",
			status.Witnesses.IsSnapshotOpen, status.Synchronized, awaited, expectedAwaitedCount)
	}
	f.requireActions(p)
}

func TestSnapshotStaysOpenWithoutQuorumAndThenRepeatsNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f, station, witnesses := newWipedStation(t, seed)
		f.Run(2 * time.Hour)
		f.requireOpenSnapshot(station, 4)
		setOffline(false, witnesses[:2]...)
		f.publishAt(f.newCommand(-3*time.Hour), witnesses...) // drafted before the wipe
		f.Run(5 * time.Minute)
		f.requireOpenSnapshot(station, 2)
		setOffline(false, witnesses[2])
		f.requireEndOfRecovery(time.Minute, station)
		slices.Sort(station.actuator.actions)
		f.requireActions(station, "close", "sound")
	}
}

func TestCommandPublishedWhileRecoveringStationIsOffIsHandedOut(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		bootID      string
		clockOffset time.Duration
		expected    []string
	}{
		"same boot":        {"first", 0, []string{"close", "sound"}},
		"reboot":           {"second", 0, []string{"close", "sound again"}},
		"clock set a year": {"second", 365 * 24 * time.Hour, []string{"close"}},
	} {
		t.Run(name, func(t *testing.T) {
			f, station, witnesses := newWipedStation(t, 1)
			station.config.BootID = "first"
			station.setClock(0)
			f.restore(station, nil, witnesses...)
			f.Run(time.Second)
			saved := station.states[witness.SnapshotStateName]
			f.Run(15 * time.Second)
			f.publishAt(f.newCommand(0), witnesses...)
			f.Run(time.Minute)
			station.config.BootID, station.states[witness.SnapshotStateName] = test.bootID, saved
			station.setClock(test.clockOffset)
			f.restart(station, witnesses...)
			setOffline(false, witnesses...)
			f.requireEndOfRecovery(time.Minute, station)
			slices.Sort(station.actuator.actions)
			f.requireActions(station, test.expected...)
		})
	}
}

func TestRestartedOrWipedWitnessesCauseNoRepetition(t *testing.T) {
	t.Parallel()
	for wipedCount := range 4 {
		t.Run(fmt.Sprint(wipedCount, " wiped"), func(t *testing.T) {
			f, station, witnesses := newWipedStation(t, 1)
			station.host.Offline = true
			setOffline(false, witnesses...)
			for index, w := range witnesses {
				if w.setClock(0); index < wipedCount {
					f.restore(w, nil, witnesses[3])
				} else {
					f.restart(w, witnesses[:index]...)
				}
			}
			f.requireEndOfRecovery(2*time.Minute, witnesses...)
			station.host.Offline = false
			f.requireEndOfRecovery(time.Minute, station)
			f.requireActions(station, "close")
		})
	}
}

func TestOneHostileWitnessAmongFourHoldsNothingBack(t *testing.T) {
	t.Parallel()
	invented := witness.ListedOrder{SubjectTag: uint32(orderset.HashSubject("intake/14"))}
	for name, falsify := range map[string]func(*witness.Listing) bool{
		"silent":           func(*witness.Listing) bool { return false },
		"empty":            func(l *witness.Listing) bool { l.Entries, l.IsLast = nil, true; return true },
		"first page only":  func(l *witness.Listing) bool { return l.Below == orderset.MaxPrecedence },
		"unknown rotation": func(l *witness.Listing) bool { l.Generation++; return true },
		"recovering":       func(l *witness.Listing) bool { l.IsRecovering = true; return true },
		"high floor": func(l *witness.Listing) bool {
			l.Floor, l.Entries, l.IsLast = 2*credentials.Epoch, nil, true
			return true
		},
		"invented newest order": func(l *witness.Listing) bool {
			l.Entries, l.IsLast = []witness.ListedOrder{invented}, true
			l.Entries[0].Generation, l.Entries[0].IssuedAt = 1, 2*credentials.Epoch
			return true
		},
		"invented successor": func(l *witness.Listing) bool {
			entry := invented
			entry.Precedence = l.Entries[0].Precedence
			entry.Prefix--
			l.Entries, l.IsLast = []witness.ListedOrder{entry}, true
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(3) {
				f, station, witnesses := newWipedStation(t, seed)
				witnesses[0].filterOutgoing = func(_ *link.Link, message *link.Message) bool {
					if message.Kind != witness.KindListing {
						return true
					}
					listing, _ := witness.DecodeListing(message.Body)
					isSent := falsify(&listing)
					message.Body = listing.Encode()
					return isSent
				}
				setOffline(false, witnesses[:3]...)
				f.Run(time.Minute)
				setOffline(false, witnesses[3])
				f.requireEndOfRecovery(time.Minute, station)
				command := f.newCommand(0)
				f.publishAt(command, witnesses[1])
				f.requireLive(command, 5*time.Second, station)
				f.requireActions(station, "close", "sound")
			}
		})
	}
}

func TestOperatorClosesSnapshot(t *testing.T) {
	t.Parallel()
	for _, answerCount := range []int{0, 1} {
		f, station, witnesses := newWipedStation(t, 1)
		witnesses[0].filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
			return answerCount > 0 || kind != witness.KindListingRequest
		}
		setOffline(false, witnesses[0])
		f.Run(5 * time.Minute)
		f.requireOpenSnapshot(station, 4-answerCount)
		if err := station.CloseSnapshot(f.Now()); err != nil {
			t.Fatal(err)
		}
		f.Run(time.Second)
		f.restart(station, witnesses[0])
		f.requireEndOfRecovery(time.Minute, station)
		f.requireActions(station, "close")
		if station.CloseSnapshot(f.Now()) == nil {
			t.Error("CloseSnapshot succeeded after the recovery, expected an error")
		}
	}
}

func TestWipedStationActsOnNoOrderOfRemovedKeys(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays := f.addRelays(0)
	station, forged := f.addStation(cellularClass, relays...), f.newAction("open", 0)
	f.rotateAt(relays[0])
	f.settle()
	station.host.Offline = true
	f.restore(station, nil, relays...)
	f.publishAt(forged, station)
	f.requireDelivery(forged, liveDeadline, station)
	station.host.Offline = false
	f.requireEndOfRecovery(2*time.Minute, station)
	f.requireActions(station)
	if hold := station.assessOrder(forged.ID).Hold; hold != eligibility.HoldUnsealed {
		t.Errorf("hold %d, expected HoldUnsealed", hold)
	}
}

func TestWipedStationReportsAndRefusesWhatPredatesTheWindow(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays, old := f.addRelays(0), f.newCommand(-35*24*time.Hour)
	f.publishAt(old, relays...)
	f.publishAt(f.newAction("close", 0), relays...)
	f.settle()
	station := f.addStation(cellularClass)
	f.restore(station, nil, relays...)
	f.publishAt(old, station) // a replay, before the station knows the window
	f.requireEndOfRecovery(time.Minute, station)
	f.requireActions(station, "close")
	if start := station.Status(f.Now()).Witnesses.CoverageStart; start != relays[0].orderSet.WindowStart() {
		t.Errorf("coverage starts at %d, expected %d", start, relays[0].orderSet.WindowStart())
	}
}

func TestNewNetworkWithDeadAddressActsOnItsFirstCommand(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := range uint64(10) {
		f := newTestFleet(t, seed)
		peers := f.addPeers(3, wiredClass)
		setOffline(true, peers[2])
		f.enrollAnew(peers[0], peers...)
		f.enrollAnew(peers[1], peers...)
		f.Run(time.Second)
		command := f.newCommand(-time.Minute)
		f.publishAt(command, peers[0])
		publishedAt := f.Now()
		f.requireLive(command, 5*time.Second, peers[0])
		f.requireLive(command, time.Second, peers[1])
		if latency := f.Now() - publishedAt; latency > 2*time.Second {
			violation = fmt.Errorf("seed %d: the first command took %v, expected at most 2s", seed, latency)
		}
		f.requireEndOfRecovery(liveDeadline, peers[:2]...)
	}
	knownbug.AllowFailure(t, "K75", violation)
}

// Regression: a listing that a witness served before it had measured its uplink blocked its next ones for up to a minute.
func TestWitnessesThatCrashRepeatedlyRecoverFromEachOther(t *testing.T) {
	t.Parallel()
	for range 20 {
		seed := rand.Uint64()
		f := newTestFleet(t, seed)
		witnesses, random := f.addRelays(8), rand.New(f.random)
		stations := f.addPeers(2, wiredClass, witnesses...)
		for range 8 {
			w := witnesses[1+random.IntN(2)]
			if w.setWitnesses(witnesses...); random.IntN(2) == 0 {
				f.restore(w, nil, stations...)
			} else {
				f.restart(w, stations...)
			}
			f.Run(time.Duration(random.IntN(1500)) * time.Millisecond)
		}
		if !f.RunUntil(liveDeadline, func() bool { return !slices.ContainsFunc(witnesses, (*testPeer).IsRecovering) }) {
			t.Errorf("seed %d: a witness is recovering after %v", seed, liveDeadline)
		}
	}
}

// Regression: a recovering witness did not answer before it held the order at its bound, which it cannot fetch while that is unsealed.
func TestRecoveringWitnessAnswersAlthoughItsBoundIsUnsealed(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	holder, sealer, gateway := f.addPeer(wiredClass), f.addPeer(wiredClass), f.addPeer(wiredClass)
	sealed := f.newOrder(100)
	f.publishAt(sealed, holder, sealer)
	f.publishAt(f.newAction("unsealed", 0), holder)
	f.settle()
	f.rotateAt(sealer, sealed)
	f.restart(holder, sealer)
	f.settle()
	holder.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.OrderPrefix == 0 }
	f.restore(gateway, nil, holder)
	f.settle()
	station := f.addStation(cellularClass)
	f.restore(station, nil, gateway)
	if f.Run(15 * time.Second); !gateway.IsRecovering() || station.Status(f.Now()).Witnesses.IsSnapshotOpen {
		t.Errorf("gateway recovering %t, station %+v, expected true and a closed snapshot", gateway.IsRecovering(), station.Status(f.Now()).Witnesses)
	}
}
