package peer

import (
	"errors"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func TestAnotherDeviceMakesNoMeteredPeerCopyTheHeadsOfOtherTargets(t *testing.T) {
	runSiteAs(t, meteredClass, func(t *testing.T, s *site) {
		header := record.Header{Subject: "mode", IssuedAt: -year.Milliseconds(), TargetGroups: []string{"elsewhere"}}
		head := s.signOrder("auto", header)
		s.publishAt(head, s.witnesses[0])
		s.publishSetpoint("open") // It ends the retention window, which then excludes head.
		s.Run(2 * time.Minute)
		hasHead := func() bool { _, isKnown := s.station.FindOrder(head.ID); return isKnown }
		s.wipeStation()
		if s.Run(2 * time.Minute); hasHead() || s.station.KeepsAllHeads() {
			t.Fatal("the metered peer has the head of another group before a device names it")
		}
		other := s.addStation(wiredClass)
		s.enrollAnew(other, s.station)
		s.Run(5 * time.Minute)
		s.enrollAnew(other, s.witnesses...)
		s.restartStation()
		var violation error
		if s.Run(time.Minute); hasHead() && s.station.KeepsAllHeads() {
			violation = errors.New("the metered peer has copied the head of another group, and keeps all heads although no device names it")
		}
		knownbug.ExpectFailure(t, "R104", violation)
	})
}
