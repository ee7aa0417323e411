package peer

import (
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/overlay"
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

func TestMeteredGatewayServesAStationOnASubnetThatItDoesNotSearch(t *testing.T) {
	for name, prefixLength := range map[string]int{"site": 32, "network of the witnesses": 0} {
		t.Run(name, func(t *testing.T) {
			runSiteAs(t, meteredClass, func(t *testing.T, s *site) {
				gateway, station := s.station, s.addStation(wiredClass)
				subnet := netip.PrefixFrom(station.host.Address.Addr(), prefixLength)
				gateway.SetLocalNetwork(s.Now(), overlay.LocalNetwork{AttachedSubnets: []netip.Prefix{subnet}})
				s.enrollAnew(station, gateway)
				if isConfirmed := s.runUntilConfirmed(2*time.Minute, station); isConfirmed != (name == "site") {
					t.Errorf("confirmed %t in subnet %v, expected that only on the site", isConfirmed, subnet)
				}
			})
		})
	}
}

// The restarted gateway cannot check its disk, so it stores no token. A lost disk needs the heads of a checked one.
func TestCutOffGatewayClosesOnlyTheFirstFenceOfAStation(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		gateway := s.relay
		s.publishSetpoint("open")
		s.enrollAnew(s.addPeer(wiredClass), gateway)
		s.Run(2 * time.Minute)
		setOffline(true, s.witnesses...)
		s.restart(gateway)
		s.Run(time.Minute)
		s.station = s.addStation(wiredClass)
		s.enrollAnew(s.station, gateway)
		s.expectActions(liveDeadline, "open")
		if !gateway.Status(s.Now()).Witnesses.IsDiskUnchecked || s.getEvidence().IsConfirmed {
			t.Errorf("evidence %+v, expected an unchecked gateway and no confirmation", s.getEvidence())
		}
		s.wipeStation()
		if s.expectActions(2*time.Minute, "open"); !s.getEvidence().IsFenceOpen {
			t.Errorf("evidence %+v, expected an open fence after a lost disk", s.getEvidence())
		}
	})
}

// The copy that enrollment made looks like a new device, and only the token at a witness refutes that.
func TestUncheckedWitnessWithATokenClosesNoFirstFence(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		lagging := s.witnesses[2]
		s.publishSetpoint("open")
		s.restartStation()
		s.Run(time.Minute)
		setOffline(true, lagging)
		s.publishSetpoint("close")
		s.Filter = isolateWith(s.station, lagging)
		setOffline(true, s.witnesses[0], s.witnesses[1], s.relay)
		setOffline(false, lagging)
		s.restart(lagging)
		s.station.config.Index = nil
		clear(s.station.states)
		s.enrollAnew(s.station, lagging)
		if s.expectActions(2*time.Minute, "open", "close"); !s.getEvidence().IsFenceOpen {
			t.Errorf("evidence %+v, expected an open fence", s.getEvidence())
		}
	})
}
