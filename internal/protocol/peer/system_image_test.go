package peer

import (
	"testing"
	"time"
)

func TestOldWitnessRevealsAnImageWhileTheNewListIsDown(t *testing.T) {
	for name, isHandedOver := range map[string]bool{"control": false, "handed over": true} {
		t.Run(name, func(t *testing.T) {
			runSystemTest(t, func(f *systemFleet) {
				restoreImage := f.takeDiskImage(f.station)
				f.restartAsEnrolled()
				f.settle()
				f.issue("open", plainSetpoint)
				f.issue("flush", plainCommand)
				f.Run(registrationDelay)
				f.requireOutcome([]string{"open", "flush"})
				if f.station.host.Offline = true; isHandedOver {
					f.moveOnlinePeers(f.newWitnesses)
				}
				setOffline(true, f.newWitnesses...)
				f.Run(5 * time.Second)
				f.station.host.Offline = false
				restoreImage(f.relays...)
				f.Run(time.Minute)
				f.requireActions(f.station, "open", "flush")
			})
		})
	}
}
