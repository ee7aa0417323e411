package peer

import (
	"testing"
	"time"
)

// Regression: the never-run marker of a copied enrollment directory made an old command a first attempt again.
func TestCopyOfAnEnrollmentDirectoryRepeatsNoFirstAttempt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		witnessCount int
		isFirstWiped bool
		expected     []string
	}{
		"intact witnesses":       {3, false, nil},
		"no witness":             {0, false, []string{"sound again"}},
		"only a wiped one is up": {3, true, []string{"sound again"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t, 1)
			relays := f.addRelays(0)
			holder, command := f.addPeer(wiredClass), f.newCommand(0)
			f.publishAt(command, append(relays, holder)...)
			f.Run(5 * time.Minute)
			if test.isFirstWiped {
				setOffline(true, relays[1:]...)
				relays[0].setWitnesses(relays...)
				f.restore(relays[0], nil)
			}
			station := f.addStation(cellularClass)
			station.setWitnesses(relays[:test.witnessCount]...)
			station.setClock(0)
			if test.witnessCount > 0 {
				f.enrollAnew(station, holder)
			} else {
				f.enrollAnew(station)
				f.restart(holder, station)
			}
			f.requireDelivery(command, 2*time.Minute, station)
			f.Run(time.Minute)
			f.requireActions(station, test.expected...)

			f.publishAt(f.newCommand(-time.Hour), holder) // drafted before the first start
			f.Run(liveDeadline)
			f.requireActions(station, append(test.expected, "sound")...)
		})
	}
}
