package process

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// joiningStation is the bare endpoint of a slow station. It asks a witness for addresses, and keeps the link as a standby.
type joiningStation struct {
	*link.Endpoint
	socket                *fleetSocket
	index                 int
	hello                 []byte
	deadline              time.Duration
	isLinked, isConnected bool
	noticeCount           int
}

func (s *joiningStation) flush(now time.Duration) {
	if s.SetTime(now); !s.isConnected {
		s.isConnected = s.Dial(now, session.DialRequest{Address: s.socket.witness}) == nil
	}
	s.Flush(now)
	s.deadline = s.NextDeadline()
}

func (s *joiningStation) HandleLinkUp(_ time.Duration, l *link.Link) {
	const registryAndSampleFlags = 3
	s.isLinked = true
	l.Send(link.Message{Kind: overlay.KindQuery, Body: []byte{registryAndSampleFlags, 0}})
	l.Send(link.Message{Kind: checkpoint.KindStandby})
}

func (s *joiningStation) HandleMessage(_ time.Duration, _ *link.Link, kind wire.Kind, _ []byte) error {
	if kind == checkpoint.KindNotice {
		s.noticeCount++
	}
	return nil
}

func (s *joiningStation) HandleLinkDown(time.Duration, *link.Link, link.CloseReason) {
	s.isLinked, s.isConnected = false, false
}

func (s *joiningStation) SendDatagram(_ netip.AddrPort, datagram []byte) {
	s.socket.sendDatagram(s.index, datagram)
}

func (s *joiningStation) BuildHello(byte) []byte { return s.hello }
func (s *joiningStation) HandleDialFailed(time.Duration, session.DialRequest, error) {
	s.isConnected = false
}
func (*joiningStation) HandleSignal(time.Duration, netip.AddrPort, []byte) {}
func (*joiningStation) AuthorizeCertificate(time.Duration, *record.Certificate, bool) error {
	return nil
}

// BenchmarkJoins lets 5,000 slow stations link to a witness on one core at once, and then publishes 30 orders in 15 s.
func BenchmarkJoins(b *testing.B) {
	const stationCount, orderCount, orderInterval = 5000, 30, 500 * time.Millisecond
	c := enrollWithHistory(b, localcluster.Options{PeerCount: 1, Link: witnessLink}, 0, history{})
	socket, witness, stations := startWitness(b, c), c.Peers[0], make([]*joiningStation, stationCount)
	socket.lossPercent = lossPercent
	for index := range stations {
		class := record.LinkClass{UplinkKbit: 20, DownlinkKbit: 25, MTU: 1280}
		device := c.Network.NewDevice(uint32(100+index), class)
		s := &joiningStation{socket: socket, index: index, hello: chain.NewHead(c.Network.Chain).Encode()}
		s.Endpoint, stations[index] = link.NewEndpoint(link.Config{IsUplinkCapped: true, IsDownlinkCapped: true, Session: session.Config{
			Network: c.Network.Chain.NetworkID(), Certificate: device.Certificate, DeviceKey: device.Key, Link: class,
			Random: rand.New(rand.NewPCG(uint64(index), 0)),
		}}, s), s
	}
	pinToOneCore(b, witness)
	origin := time.Now()
	runPhase := func(name string, isDone func(linkedCount, noticeCount int) bool) {
		beganAt, dropCount, linkedCount, noticeCount := time.Now(), socket.countWitnessDrops(), 0, 0
		cpuPercent := measureCPUPercent(b, witness, func() {
			for !isDone(linkedCount, noticeCount) && time.Since(beganAt) < catchUpDeadline {
				linkedCount, noticeCount = 0, 0
				for _, s := range stations {
					if noticeCount += s.noticeCount; s.isLinked {
						linkedCount++
					}
					if now := time.Since(origin); now >= s.deadline {
						s.HandleTimer(now)
						s.flush(now)
					}
				}
				socket.receiveDatagrams(5*time.Millisecond, func(index int, datagram []byte) {
					stations[index].HandleDatagram(time.Since(origin), socket.witness, datagram)
					stations[index].flush(time.Since(origin))
				})
			}
		})
		b.ReportMetric(time.Since(beganAt).Seconds(), name+"-s")
		b.ReportMetric(cpuPercent, name+"-cpu-%")
		b.ReportMetric(float64(socket.countWitnessDrops()-dropCount), name+"-drops")
	}
	runPhase("join", func(linkedCount, _ int) bool { return linkedCount >= stationCount*99/100 })
	publishedCount, burstAt := 0, time.Now()
	runPhase("burst", func(_, noticeCount int) bool {
		if publishedCount < orderCount && time.Since(burstAt) > time.Duration(publishedCount)*orderInterval {
			c.publishOrder(witness, c.newOrder(fmt.Sprint("gate/", publishedCount), []byte("close")))
			publishedCount++
		}
		return noticeCount >= stationCount*orderCount*70/100 // A lost notice is not repeated.
	})
}
