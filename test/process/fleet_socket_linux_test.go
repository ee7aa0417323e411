package process

import (
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"marrowbasin.example/quorumcast/internal/cli/localcluster"
)

// firstStationAddress is 127.1.0.0.
const firstStationAddress = 127<<24 | 1<<16

// fleetSocket gives each of many stations its own loopback address. It sends only to one witness.
type fleetSocket struct {
	t           testing.TB
	connection  *net.UDPConn
	witness     netip.AddrPort
	lossPercent int
	random      *rand.Rand
	// The totals of the payloads, for each station.
	sentBytes, receivedBytes map[int]int
}

// startWitness starts the only peer of c. In a namespace of its own, that listens on the wildcard address as it does by default.
func startWitness(t testing.TB, c *cluster) *fleetSocket {
	witness := c.Peers[0]
	if os.Getenv(namespaceVariable) != "" {
		witness.Address = ":0"
	}
	requireSuccess(t, witness.Start(newContext(t, liveDeadline)))
	address := netip.MustParseAddrPort(witness.Address)
	if address.Addr().IsUnspecified() {
		address = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), address.Port())
	}
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	requireSuccess(t, err)
	file := os.NewFile(uintptr(descriptor), "stations")
	defer func() { _ = file.Close() }()
	requireSuccess(t, unix.BindToDevice(descriptor, "lo"))
	requireSuccess(t, unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_PKTINFO, 1))
	requireSuccess(t, unix.Bind(descriptor, &unix.SockaddrInet4{}))
	connection, err := net.FilePacketConn(file)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	s := &fleetSocket{
		t: t, connection: connection.(*net.UDPConn), witness: address, random: rand.New(rand.NewPCG(2, 2)),
		sentBytes: map[int]int{}, receivedBytes: map[int]int{},
	}
	_ = s.connection.SetReadBuffer(4 << 20) // A smaller buffer only causes retries.
	return s
}

// sendDatagram ignores errors, which are losses.
func (s *fleetSocket) sendDatagram(stationIndex int, datagram []byte) {
	var source unix.Inet4Pktinfo
	binary.BigEndian.PutUint32(source.Spec_dst[:], uint32(firstStationAddress+stationIndex))
	s.sentBytes[stationIndex] += len(datagram)
	_, _, _ = s.connection.WriteMsgUDPAddrPort(datagram, unix.PktInfo4(&source), s.witness)
}

// receiveDatagrams returns after duration.
func (s *fleetSocket) receiveDatagrams(duration time.Duration, handle func(stationIndex int, datagram []byte)) {
	buffer, control := make([]byte, 1500), make([]byte, unix.CmsgSpace(unix.SizeofInet4Pktinfo))
	requireSuccess(s.t, s.connection.SetReadDeadline(time.Now().Add(duration)))
	for {
		size, _, _, from, err := s.connection.ReadMsgUDPAddrPort(buffer, control)
		if err != nil {
			return
		} else if from != s.witness {
			continue
		}
		stationIndex := int(binary.BigEndian.Uint32(control[unix.CmsgLen(8):]) - firstStationAddress) // ipi_addr
		if s.receivedBytes[stationIndex] += size; s.random.IntN(100) >= s.lossPercent {
			handle(stationIndex, buffer[:size])
		}
	}
}

// countWitnessDrops returns the number of datagrams that have not fit the witness's socket buffer.
func (s *fleetSocket) countWitnessDrops() (count int) {
	for _, path := range []string{"/proc/net/udp", "/proc/net/udp6"} {
		table, _ := os.ReadFile(path) // The second needs IPv6.
		for line := range strings.Lines(string(table)) {
			fields := strings.Fields(line)
			_, portText, _ := strings.Cut(fields[1], ":")
			if port, _ := strconv.ParseUint(portText, 16, 16); uint16(port) == s.witness.Port() {
				dropCount, _ := strconv.Atoi(fields[len(fields)-1])
				count += dropCount
			}
		}
	}
	return count
}

// pinToOneCore moves all threads of a process to the core that it has last run on.
func pinToOneCore(t testing.TB, peer *localcluster.Peer) {
	const processorField = 38
	processID := strconv.Itoa(peer.ProcessID())
	stat, err := os.ReadFile("/proc/" + processID + "/stat")
	requireSuccess(t, err)
	runProgram(t, "taskset", "--all-tasks", "--cpu-list", "--pid", strings.Fields(string(stat))[processorField], processID)
}
