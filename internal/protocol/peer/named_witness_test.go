package peer

import (
	"testing"
	"time"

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
		if s.Run(time.Minute); hasHead() || s.station.KeepsAllHeads() {
			t.Error("the metered peer has copied the head of another group, or keeps all heads although no device names it")
		}
	})
}

func TestMeteredGatewayServesOnlyTheStationsThatItPins(t *testing.T) {
	runSiteAs(t, meteredClass, func(t *testing.T, s *site) {
		gateway, station := s.station, s.addStation(wiredClass)
		s.enrollAnew(station, gateway)
		s.settle()
		refusing, refused := gateway.Status(s.Now()).Witnesses, station.Status(s.Now()).Witnesses
		if refusing.RefusedStation == "" || !refused.Witnesses[0].HasDiskCap || refused.Evidence.IsConfirmed {
			t.Fatalf("statuses %+v and %+v, expected both ends to report the refusal", refusing, refused)
		}
		s.restart(gateway, s.relay, station)
		if !s.runUntilConfirmed(2*time.Minute, station) || gateway.Status(s.Now()).Witnesses.RefusedStation != "" {
			t.Errorf("status %+v, expected the pinned station to be confirmed without a refusal", gateway.Status(s.Now()).Witnesses)
		}
	})
}
