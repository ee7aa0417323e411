package session

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/flynn/noise"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

var (
	wiredLink = record.LinkClass{UplinkKbit: 20000, DownlinkKbit: 50000, MTU: 1500}
	radioLink = record.LinkClass{UplinkKbit: 9.6, DownlinkKbit: 9.6, MTU: 576}
)

// countingDH is an insecure key agreement that counts its operations, for tests of thousands of handshakes.
type countingDH struct{ operationCount *int }

func (countingDH) DHLen() int     { return keySize }
func (countingDH) DHName() string { return "test" }

func (d countingDH) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	*d.operationCount++
	key := make([]byte, keySize)
	_, err := io.ReadFull(random, key)
	return noise.DHKey{Private: key, Public: key}, err
}

func (d countingDH) DH(_, _ []byte) ([]byte, error) {
	*d.operationCount++
	return make([]byte, keySize), nil
}

// testFleet is a virtual network of nodes with one genesis record.
type testFleet struct {
	*virtualnet.Network
	tb        testing.TB
	authority *credentials.Network
	// useCountingDH gives new nodes countingDH in place of X25519, and skips certificate signatures.
	useCountingDH bool
	nodeCount     uint32
}

func newTestFleet(tb testing.TB, lossRate float64) *testFleet {
	return &testFleet{Network: virtualnet.New(1, lossRate), tb: tb, authority: credentials.New(1)}
}

// testNode is a Table and a Host that records every event.
type testNode struct {
	*Table
	fleet *testFleet
	host  *virtualnet.Host

	established    []*Session
	dialErrors     []error
	plaintexts     []string
	signals        []string
	sent           [][]byte
	staleCount     int
	keepAliveCount int
	operationCount int
	// refusedSerials lists the devices that AuthorizeCertificate refuses.
	refusedSerials []uint32
}

// addNode adds a device with the next serial number. Each option may change its Config.
func (f *testFleet) addNode(options ...func(*Config)) *testNode {
	f.nodeCount++
	certificate, key := enrollDevice(f.authority, f.nodeCount, "station")
	node := &testNode{fleet: f, host: f.AddHost()}
	config := Config{
		Network: f.authority.Chain.NetworkID(), Certificate: certificate, DeviceKey: key, Link: wiredLink,
		Random: rand.New(rand.NewPCG(uint64(f.nodeCount), 0)), PublicKeyCost: 70 * time.Microsecond,
	}
	if f.useCountingDH {
		config.CipherSuite = noise.NewCipherSuite(countingDH{&node.operationCount}, noise.CipherChaChaPoly, noise.HashBLAKE2s)
	}
	for _, option := range options {
		option(&config)
	}
	node.Table, node.host.Node = New(config, node), node
	return node
}

// connect returns both ends of a new session whose handshake state has been freed.
func (f *testFleet) connect(initiator, responder *testNode) (dialed, accepted *Session) {
	f.tb.Helper()
	dialedCount, acceptedCount := len(initiator.established), len(responder.established)
	initiator.dial(responder)
	if !f.RunUntil(time.Minute, func() bool {
		return len(initiator.established) > dialedCount && len(responder.established) > acceptedCount && len(initiator.timers) == 0
	}) {
		f.tb.Fatalf("no session after 1 minute; dial errors: %v", initiator.dialErrors)
	}
	return initiator.established[dialedCount], responder.established[acceptedCount]
}

func (n *testNode) dial(target *testNode) {
	if err := n.Dial(n.fleet.Now(), DialRequest{Address: target.host.Address, Purpose: 7, Token: 42, Timeout: time.Minute}); err != nil {
		n.fleet.tb.Fatal(err)
	}
}

// restart discards every session, as a new process would.
func (n *testNode) restart() { n.Table = New(n.config, n) }

func (n *testNode) getLastSent() []byte { return bytes.Clone(n.sent[len(n.sent)-1]) }

func (n *testNode) HandlePacket(now time.Duration, from netip.AddrPort, datagram []byte) {
	n.HandleDatagram(now, from, datagram)
}

func (n *testNode) Flush(time.Duration) time.Duration { return n.NextDeadline() }

func (n *testNode) SendDatagram(to netip.AddrPort, datagram []byte) {
	n.sent = append(n.sent, bytes.Clone(datagram))
	n.host.Send(to, datagram)
}

var errTestRefusal = errors.New("refused by the test")

func (n *testNode) AuthorizeCertificate(_ time.Duration, certificate *record.Certificate, _ bool) error {
	n.operationCount++
	if slices.Contains(n.refusedSerials, certificate.Serial) {
		return errTestRefusal
	}
	if n.fleet.useCountingDH {
		return nil
	}
	return n.fleet.authority.Chain.VerifyCertificate(certificate, nil)
}

func (n *testNode) BuildHello(purpose byte) []byte {
	return bytes.Repeat([]byte{purpose, byte(n.config.Certificate.Serial)}, MaxHelloSize/2)
}

func (n *testNode) HandleEstablished(_ time.Duration, s *Session) {
	n.established = append(n.established, s)
}

func (n *testNode) HandleDialFailed(_ time.Duration, _ DialRequest, err error) {
	n.dialErrors = append(n.dialErrors, err)
}

func (n *testNode) HandlePlaintext(_ time.Duration, _ *Session, _ uint64, plaintext []byte) {
	n.plaintexts = append(n.plaintexts, string(plaintext))
}

func (n *testNode) HandleStale(time.Duration, *Session) { n.staleCount++ }

func (n *testNode) HandleKeepAlive(time.Duration, *Session) { n.keepAliveCount++ }

func (n *testNode) HandleCleartext(time.Duration, *Session, wire.Kind, []byte) {}

func (n *testNode) HandleSignal(_ time.Duration, _ netip.AddrPort, payload []byte) {
	n.signals = append(n.signals, string(payload))
}

func (n *testNode) expectDialError(expected error) {
	n.fleet.tb.Helper()
	if len(n.dialErrors) != 1 || !errors.Is(n.dialErrors[0], expected) || len(n.established) != 0 {
		n.fleet.tb.Fatalf("dial errors %v and %d sessions, expected only %q", n.dialErrors, len(n.established), expected)
	}
}

func (n *testNode) expectPlaintexts(expected ...string) {
	n.fleet.tb.Helper()
	if !slices.Equal(n.plaintexts, expected) {
		n.fleet.tb.Fatalf("plaintexts %q, expected %q", n.plaintexts, expected)
	}
}

// makeAddress returns an address of the benchmarking range that no node has.
func makeAddress(hostNumber, port int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, byte(hostNumber >> 8), byte(hostNumber)}), uint16(port))
}

func enrollDevice(authority *credentials.Network, serial uint32, name string) (*record.Certificate, ed25519.PrivateKey) {
	device := authority.Enroll(record.Certificate{Serial: serial, Name: name, Link: wiredLink})
	return device.Certificate, device.Key
}
