package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/record"
)

// All three witnesses have the right time. Only the sequence of the starts lets the station's clock date its fence.
func TestWipedStationWithAFastClockRunsCommandsAfterItsWitnessesRestart(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ isRestarted, hasOwnFence bool }{{false, false}, {true, false}, {true, true}} {
		s := newSite(t, 0, cellularClass)
		setOffline(true, s.witnesses...)
		s.station.setClock(10 * 24 * time.Hour)
		if s.wipeStation(); test.hasOwnFence { // The second name of a device has one.
			s.station.Actuators().Open(s.Now(), "first", actuator.Options{Subjects: []string{"other"}}, func(uint64, error) {})
		}
		if s.Run(time.Minute); test.isRestarted {
			for _, witness := range s.witnesses {
				s.restart(witness)
			}
		}
		setOffline(false, s.witnesses...)
		s.Run(5 * time.Minute)
		s.publishCommand("dose")
		s.expectActions(time.Second, "dose")
	}
}

// The station's clock is the right one. The witnesses' time passes the issue time of the command only after the fence is lowered.
func TestCommandOfAnOutageStaysFencedAfterWitnessesResumeFromTheirShutdown(t *testing.T) {
	runSite(t, func(_ *testing.T, s *site) {
		const outage = 20 * time.Minute
		setOffline(true, s.witnesses...)
		s.Run(outage / 2)
		s.publishUnchecked(s.signOrder("dose", record.Header{OneShot: true}))
		s.expectActions(time.Minute, "dose")
		s.wipeStation()
		s.station.actuator.isPaused = true // No cursor protects the command.
		s.Run(outage/2 - time.Minute)
		for _, witness := range s.witnesses {
			witness.setClock(-outage)
			s.restart(witness)
		}
		setOffline(false, s.witnesses...)
		s.Run(outage)
		s.station.actuator.isPaused = false
		s.expectActions(time.Minute, "dose")
	})
}
