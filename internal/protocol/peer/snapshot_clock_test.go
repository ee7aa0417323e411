package peer

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// publishWhileOff publishes a command while station is off, so that it arrives by catch-up.
func (f *testFleet) publishWhileOff(station *testPeer, issueOffset time.Duration, relays []*testPeer) {
	station.host.Offline = true
	f.publishAt(f.newCommand(issueOffset), relays[0])
	f.Run(3 * time.Minute)
	f.restart(station, relays...)
	station.host.Offline = false
	f.settle()
}

// Regression: one clock's reading at the first start made every command that was issued before it uncertain, for the whole epoch.
func TestNewStationRunsCommandsThatComeByCatchUp(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		stationOffset, witnessOffset, issueOffset time.Duration
		witnessCount                              int
	}{
		"fast clock":                {stationOffset: 30 * 24 * time.Hour, witnessCount: 3},
		"fast clock of a witness":   {witnessOffset: 2 * time.Hour, witnessCount: 3},
		"early draft":               {issueOffset: -time.Hour, witnessCount: 3},
		"fast clock and no witness": {stationOffset: 30 * 24 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 1)
			relays, station := f.addRelays(0), f.addStation(cellularClass)
			relays[0].setClock(test.witnessOffset)
			f.restart(relays[0])
			setOffline(true, relays[1:]...)
			station.setClock(test.stationOffset)
			f.enrollAnew(station, relays[:test.witnessCount]...)
			f.settle()
			setOffline(false, relays...)
			for index, p := range append(relays, station) {
				p.setClock(0)
				f.restart(p, relays[:index]...)
			}
			f.settle()
			f.publishWhileOff(station, test.issueOffset, relays)
			f.requireActions(station, "sound")
		})
	}
}

// Regression: a witness whose clock had stopped while it was off dated an old command as probably new.
func TestWallClockOfARestartedWitnessNeedsAgreement(t *testing.T) {
	t.Parallel()
	for name, isOld := range map[string]bool{"old command and stopped clock": true, "new command and correct clock": false} {
		t.Run(name, func(t *testing.T) {
			const outage = time.Minute
			f := newTestFleet(t, 1)
			gateway, station := f.addPeer(wiredClass), f.addStation(cellularClass)
			f.settle()
			station.setClock(0)
			station.host.Offline = true
			f.restore(station, nil, gateway)
			f.Run(10 * time.Second)
			f.publishAt(f.newCommand(0), gateway)
			f.Run(10 * time.Second)
			expected := []string{"sound again"}
			if gateway.setClock(0); isOld {
				f.restore(station, nil, gateway)
				gateway.setClock(-outage)
				expected = nil
			}
			f.Run(outage)
			f.restart(gateway)
			station.host.Offline = false
			f.requireEndOfRecovery(2*time.Minute, station)
			f.requireActions(station, expected...)
		})
	}
}

// Regression: a request that had waited on the path stated too low an age, so a new command was listed as old and skipped.
func TestRequestThatIsDelayedOnThePathSkipsOnlyOldCommands(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	gateway, station := f.addPeer(wiredClass), f.addStation(cellularClass)
	f.settle()
	old := f.newCommand(0)
	f.publishAt(old, gateway)
	f.Run(time.Second)
	var queued []byte
	gateway.filterIncoming = func(_ *link.Link, kind wire.Kind, body []byte) bool {
		if kind == witness.KindListingRequest && queued == nil {
			queued = slices.Clone(body)
		}
		return kind != witness.KindListingRequest
	}
	f.restore(station, nil, gateway)
	f.Run(10 * time.Second)
	f.publishAt(f.newCommand(0), gateway)
	f.Run(20 * time.Second)
	if err := gateway.witnesses.HandleMessage(f.Now(), gateway.endpoint.FindLink(station.getSerial()), witness.KindListingRequest, queued); err != nil {
		t.Fatal(err)
	}
	f.requireEndOfRecovery(time.Minute, station)
	f.requireBacklog(old, station)
	f.requireActions(station, "sound")
}

// Regression: a snapshot whose floors a postdated order had raised held every current order, also after the discount.
func TestSnapshotOfAPostdatedWindowIsTakenAgain(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	relays, station := f.addRelays(0), f.addStation(cellularClass)
	f.publishAt(f.newCommand(365*24*time.Hour), relays...) // Without clocks, no peer discounts it.
	f.settle()
	f.restore(station, nil, relays...)
	f.requireEndOfRecovery(time.Minute, station)
	for index, p := range append(relays, station) {
		p.setClock(0)
		f.restart(p, relays[:index]...)
	}
	f.Run(3 * time.Minute)
	f.publishAt(f.newAction("close", 0), relays[0])
	f.Run(liveDeadline)
	f.requireActions(station, "close")
}

// steppingClock is a wall clock that can gain on the monotonic one.
type steppingClock struct{ offset, suspendedTime time.Duration }

// install takes effect at the next start of p.
func (c *steppingClock) install(p *testPeer) *steppingClock {
	p.config.WallClock = func(now time.Duration) int64 {
		return credentials.Epoch + (now + c.offset + c.suspendedTime).Milliseconds()
	}
	p.config.ReadSuspendedTime = func() time.Duration { return c.suspendedTime }
	return c
}

// Regression: the monotonic clock omits a suspension, so a witness took an old command for new, and a station a new one for old.
func TestSuspensionCountsInTheDatingOfACommand(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		witness, station steppingClock
		expected         []string
	}{
		"suspended witness":                   {witness: steppingClock{suspendedTime: time.Minute}},
		"witness on a paused virtual machine": {witness: steppingClock{offset: time.Minute}},
		"suspended station":                   {station: steppingClock{suspendedTime: time.Minute}, expected: []string{"sound", "sound"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 1)
			gateway, station := f.addPeer(wiredClass), f.addStation(cellularClass)
			witnessClock, stationClock := new(steppingClock).install(gateway), new(steppingClock).install(station)
			f.restart(gateway)
			f.settle()
			// By the monotonic clocks, one command is 20 s older than the log and the other 20 s younger.
			f.publishAt(f.newCommand(0), gateway)
			f.Run(20 * time.Second)
			station.host.Offline = true
			f.restore(station, nil, gateway)
			f.Run(20 * time.Second)
			f.publishAt(f.newCommand(0), gateway)
			f.Run(20 * time.Second)
			*witnessClock, *stationClock, station.host.Offline = test.witness, test.station, false
			f.requireEndOfRecovery(2*time.Minute, station)
			f.requireActions(station, test.expected...)
		})
	}
}

// Regression: after a reboot, an earlier correction of the station's clock counted as downtime, which made an old command probably new.
func TestCorrectionOfTheClockIsNoDowntime(t *testing.T) {
	t.Parallel()
	f, station, witnesses := newWipedStation(t, 1)
	clock := (&steppingClock{offset: -10 * time.Minute}).install(station)
	f.restore(station, nil, witnesses...)
	f.Run(10 * time.Second)
	clock.offset = 0
	f.Run(10 * time.Second)
	f.restart(station, witnesses...)
	setOffline(false, witnesses...)
	f.requireEndOfRecovery(time.Minute, station)
	f.requireActions(station, "close")
}

// Regression: a witness that had stored a new command under a slow clock listed it as held, and outvoted the others.
func TestSlowClockOfOneWitnessSkipsNoCommand(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		f := newTestFleet(t, seed)
		relays, station := f.addRelays(0), f.addStation(cellularClass)
		station.host.Offline = true
		f.restore(station, nil, relays...)
		f.Run(20 * time.Second)
		f.publishAt(f.newCommand(10*time.Minute), relays[0]) // The harness stores arrivals 10 minutes behind the time of this test.
		f.settle()
		relays[0].setClock(10 * time.Minute)
		f.restart(relays[0])
		station.host.Offline = false
		f.requireEndOfRecovery(2*time.Minute, station)
		if len(station.actuator.actions) != 1 {
			t.Errorf("seed %d: actions %q, expected the command", seed, station.actuator.actions)
		}
	}
}

// Regression: a station without a past disbelieved the clocks of restarted witnesses, because its own was slow.
func TestNewStationRunsACommandThatOnlyRestartedWitnessesDate(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	gateway, station := f.addPeer(wiredClass), f.addStation(cellularClass)
	f.settle()
	station.setClock(-30 * time.Second)
	station.host.Offline = true
	f.enrollAnew(station, gateway)
	f.Run(10 * time.Second)
	f.publishAt(f.newCommand(0), gateway)
	f.Run(10 * time.Second)
	gateway.setClock(0)
	f.restart(gateway)
	station.host.Offline = false
	f.requireEndOfRecovery(time.Minute, station)
	f.requireActions(station, "sound")
}
