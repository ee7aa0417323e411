package overlay

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

var (
	siteBroadcastAddress = netip.MustParseAddrPort("192.168.1.255:7400")
	siteBootstrapAddress = netip.MustParseAddrPort("198.18.9.9:7400")
)

// site is a LAN with broadcast, in virtual time. Nothing answers at its bootstrap address until a test adds a node there.
type site struct {
	*virtualnet.Network
	stations []*siteNode
}

type siteNode struct {
	*Overlay
	site        *site
	host        *virtualnet.Host
	endpoint    *link.Endpoint
	searchCount int
	savedAccess []byte
}

func (s *site) addStation() *siteNode {
	number := byte(len(s.stations) + 1)
	address := netip.AddrFrom4([4]byte{192, 168, 1, number})
	n := s.addNode(uint32(number), netip.AddrPortFrom(address, 7400))
	n.SetLocalNetwork(s.Now(), LocalNetwork{
		LANs: []netip.Prefix{netip.PrefixFrom(address, 24)}, BroadcastAddresses: []netip.AddrPort{siteBroadcastAddress}, HasContacts: true,
	})
	s.stations = append(s.stations, n)
	return n
}

func (s *site) addNode(serial uint32, address netip.AddrPort) *siteNode {
	n, class := &siteNode{site: s, host: s.AddHost()}, record.LinkClass{}.WithDefaults()
	n.host.Node, n.host.Address, n.host.Delay, n.host.DownlinkKbit = n, address, time.Millisecond, 100_000
	device, random := credentials.New(1).NewDevice(serial, class), rand.New(rand.NewPCG(uint64(serial), 1))
	n.endpoint = link.NewEndpoint(link.Config{
		Session:   session.Config{Certificate: device.Certificate, DeviceKey: device.Key, Random: random, Link: class},
		SaveState: func(encoded []byte) { n.savedAccess = encoded },
	}, n)
	n.Overlay = New(s.Now(), Config{
		Endpoint: n.endpoint, Certificate: device.Certificate, Link: class, Random: random,
		Bootstrap: []netip.AddrPort{siteBootstrapAddress}, Logger: slog.New(slog.DiscardHandler),
		OnNeighbor: func(time.Duration, *link.Link) {}, OnFeedEnded: func(time.Duration, *link.Link) {},
		IsBusy: func(*link.Link) bool { return false }, IsSubscribed: func(*link.Link) bool { return false },
		GetLatestOrder:   func() uint64 { return 0 },
		HasEnoughSources: func(time.Duration) bool { return false }, SaveState: func([]byte) {},
	})
	return n
}

func (n *siteNode) SendDatagram(to netip.AddrPort, datagram []byte) {
	if to != siteBroadcastAddress {
		n.host.Send(to, datagram)
		return
	}
	n.searchCount++
	for _, station := range n.site.stations {
		n.host.Send(station.host.Address, datagram)
	}
}

func (n *siteNode) AuthorizeCertificate(time.Duration, *record.Certificate, bool) error { return nil }

func (n *siteNode) BuildHello(byte) []byte { return nil }

func (n *siteNode) HandlePacket(now time.Duration, from netip.AddrPort, datagram []byte) {
	n.endpoint.HandleDatagram(now, from, datagram)
}

func (n *siteNode) HandleTimer(now time.Duration) {
	n.endpoint.HandleTimer(now)
	n.Overlay.HandleTimer(now)
}

func (n *siteNode) Flush(now time.Duration) time.Duration {
	n.endpoint.Flush(now)
	return min(n.endpoint.NextDeadline(), n.NextDeadline())
}

// countConnected returns the number of stations that neighbor links connect with the first.
func (s *site) countConnected() int {
	reached := s.stations[:1:1]
	for index := 0; index < len(reached); index++ {
		for _, other := range s.stations {
			if reached[index].hasNeighbor(other.config.Certificate.Serial) && !slices.Contains(reached, other) {
				reached = append(reached, other)
			}
		}
	}
	return len(reached)
}

// Groups of four have no free entry, and single stations have backed off.
func TestGroupsOfASplitLANMergeWithinADeadline(t *testing.T) {
	t.Parallel()
	const groupCount = 3
	for _, groupSize := range []int{1, 4, 10} {
		s := &site{Network: virtualnet.New(1, 0)}
		for range groupCount * groupSize {
			s.addStation()
		}
		getGroup := func(host *virtualnet.Host) int { return int(host.Address.Addr().As4()[3]-1) / groupSize }
		s.Filter = func(from, to *virtualnet.Host, _ []byte) bool { return getGroup(from) == getGroup(to) }
		if s.Run(15 * time.Minute); s.countConnected() != groupSize {
			t.Fatalf("%d stations are connected during the split, expected %d", s.countConnected(), groupSize)
		}
		s.Filter = nil
		if s.Run(20 * time.Second); s.countConnected() != len(s.stations) {
			t.Errorf("%d of %d stations are connected 20 s after the split", s.countConnected(), len(s.stations))
		}
	}
}

func TestStationThatGetsCheckpointsStopsSearchingItsLAN(t *testing.T) {
	t.Parallel()
	s := &site{Network: virtualnet.New(1, 0)}
	for range 6 {
		s.addStation()
	}
	s.Run(time.Minute)
	station := s.stations[0]
	station.searchCount = 0
	for range 20 {
		station.HandleProofRelayed(s.Now(), nil)
		s.Run(5 * time.Second)
	}
	if station.searchCount != 0 {
		t.Errorf("%d searches while checkpoints arrive, expected 0", station.searchCount)
	}
	if s.Run(maxTotalSilence); station.searchCount == 0 {
		t.Error("no search after the checkpoints have ended")
	}
}

func TestRatesAreThoseOfTheLANOnlyWhileItIsTheOnlyPath(t *testing.T) {
	t.Parallel()
	s := &site{Network: virtualnet.New(1, 0)}
	station := s.addStation()
	s.addStation()
	initial := station.endpoint.GetAccessStatus()
	s.Run(20 * time.Second)
	if status := station.endpoint.GetAccessStatus(); status.Downlink.Kbit() < 10_000 || station.savedAccess != nil {
		t.Fatalf("downlink %.0f kbit/s and saved state %x, expected at least 10,000 and none", status.Downlink.Kbit(), station.savedAccess)
	}
	const bootstrapSerial = 100
	s.addNode(bootstrapSerial, siteBootstrapAddress)
	if !s.RunUntil(time.Minute, func() bool { return station.endpoint.FindLink(bootstrapSerial) != nil }) {
		t.Fatal("no link to the bootstrap peer")
	}
	if status := station.endpoint.GetAccessStatus(); status != initial {
		t.Errorf("status %+v with a link outside the site, expected %+v", status, initial)
	}
}
