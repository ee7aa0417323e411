package peer

import (
	"bytes"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// FuzzEveryMessageKind gives each input to the parser of every kind, so a new kind needs no seed of its own.
func FuzzEveryMessageKind(f *testing.F) {
	var hasSeed [256]bool
	for _, script := range recordHonestScripts(f) {
		for reader := wire.NewReader(script); reader.Len() > 0; {
			if _, kind, body := reader.Byte(), reader.Byte(), reader.LengthPrefixed(); !hasSeed[kind] {
				hasSeed[kind] = true
				f.Add(kind, body)
			}
		}
	}
	f.Fuzz(func(t *testing.T, firstKind byte, body []byte) {
		fleet := newAttackedFleet(t)
		fleet.LossRate = 0
		l := fleet.victim.endpoint.FindLink(fleet.attacker.getSerial())
		// A ban ends the loop, so firstKind lets each parser go first. Any other error would only close the link.
		for offset := 0; offset < len(hasSeed) && l.IsOpen(); offset++ {
			if kind := wire.Kind(firstKind + byte(offset)); kind >= wire.KindOverlay {
				_ = (*linkHandler)(fleet.victim.Peer).HandleMessage(fleet.Now(), l, kind, bytes.Clone(body))
			}
		}
		fleet.Run(time.Second)
		if fleet.victim.Chain().Generation() == 1 { // The seeds hold a real rotation.
			fleet.requireLiveDelivery(100)
		}
	})
}
