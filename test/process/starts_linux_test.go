package process

import (
	"crypto/ed25519"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// witnessLink differs from the default of 20 Mbit/s, which a peer believes only after it has measured it on a link.
var witnessLink = record.LinkClass{UplinkKbit: 19_999, DownlinkKbit: 49_999}

// startingFleet registers many stations at one witness process, from one socket. Only the witness is a daemon.
type startingFleet struct {
	session.Host // Only the methods for signals are called.
	t            testing.TB
	witness      *localcluster.Peer
	authority    registration.Authority
	socket       *net.UDPConn
	signals      *session.Table
	random       *rand.Rand
	origin       time.Time
	stations     []*startingStation
	// confirmedCount counts the stations of the current start, and sentBytes the payloads that the witness has sent.
	confirmedCount, sentBytes int
}

type startingStation struct {
	credentials.Device
	key, answerKey starts.Key
	ephemeralKey   *session.EphemeralKey
	registrar      *registration.Registrar
	disk           []byte
	request        starts.Request
	retryAt        time.Duration
	// confirmedToken is the value of the latest token that the witness has confirmed, and laterToken that of one it has stated.
	confirmedToken, laterToken int64
	sendsCertificate           bool
}

func newStartingFleet(t testing.TB, c *cluster, stationCount int) *startingFleet {
	requireSuccess(t, c.Start(newContext(t, liveDeadline), func() {}))
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(c.Peers[0].Address)))
	requireSuccess(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	_ = socket.SetReadBuffer(4 << 20) // A smaller buffer only causes retries.
	network := c.Network.Chain.NetworkID()
	f := &startingFleet{t: t, witness: c.Peers[0], socket: socket, random: rand.New(rand.NewPCG(1, 1)), origin: time.Now()}
	f.authority = registration.Authority{Network: network, VerifySignature: ed25519.Verify}
	for index := range stationCount {
		s := &startingStation{Device: c.Network.NewDevice(uint32(100+index), record.LinkClass{}), sendsCertificate: true}
		f.signals = session.New(session.Config{Network: network, Certificate: s.Certificate, DeviceKey: s.Key, Random: f.random}, f)
		s.key, err = f.signals.DeriveSharedKey(f.witness.Certificate, s.Certificate.Signature)
		requireSuccess(t, err)
		f.stations = append(f.stations, s)
	}
	return f
}

// SendDatagram ignores the errors that a stopped witness causes.
func (f *startingFleet) SendDatagram(_ netip.AddrPort, datagram []byte) {
	_, _ = f.socket.Write(datagram)
}

// HandleSignal finds the station by the tag, which is its index.
func (f *startingFleet) HandleSignal(now time.Duration, _ netip.AddrPort, signal []byte) {
	s := f.stations[starts.ReadTag(signal)]
	answer, err := starts.DecodeSealedAnswer(signal)
	key := &s.answerKey
	if answer.RetryAfter > 0 {
		key = &s.key
	}
	switch {
	case wire.Kind(signal[0]) == starts.KindEscalation:
		s.sendsCertificate = true
	case err != nil || !key.IsAuthentic(s.request.Nonce, signal) || s.registrar.IsConfirmed():
	case answer.RetryAfter > 0:
		s.retryAt = now + answer.RetryAfter + time.Second/2
	case answer.Token != nil && !answer.Token.Status.IsRefusal():
		_, err = s.registrar.HandleAnswer(now, [32]byte{}, s.request.Token, answer.Token)
		requireSuccess(f.t, err)
		if s.registrar.Advance(now, 1, 0); !s.registrar.IsConfirmed() {
			f.sendRequest(now, starts.ReadTag(signal))
			return
		}
		s.confirmedToken, s.sendsCertificate, s.retryAt = s.request.Token.Token.Value, false, wire.Never
		f.confirmedCount++
	}
}

func (f *startingFleet) sendRequest(now time.Duration, tag starts.Tag) {
	s := f.stations[tag]
	token, _ := s.registrar.BuildRequest([32]byte{})
	s.request = starts.Request{Nonce: token.Nonce<<32 | uint64(tag), IsNamed: true, NeedsHead: token.Token == nil, Token: &token}
	var certificate []byte
	if s.sendsCertificate {
		certificate = s.Certificate.Encode()
	}
	s.retryAt = now + wire.AddJitter(f.random, time.Second)
	f.signals.SendSignal(netip.AddrPort{}, s.key.SealRequest(s.Certificate.Serial, certificate, s.ephemeralKey.Public, &s.request))
}

// beginStart starts all stations at once.
func (f *startingFleet) beginStart() {
	f.confirmedCount, f.sentBytes = 0, 0
	for _, s := range f.stations {
		s.retryAt, s.laterToken, s.ephemeralKey = 0, 0, f.signals.GenerateEphemeralKey()
		answerKey, err := f.signals.MixLocalEphemeralKey(s.key, s.ephemeralKey, f.witness.Certificate)
		requireSuccess(f.t, err)
		s.answerKey = answerKey
		s.registrar = registration.NewRegistrar(0, registration.Config{
			Authority: f.authority, Certificate: s.Certificate, DeviceKey: s.Key, Random: f.random, Saved: s.disk,
			GetNote: func() []byte { return nil }, OnNote: func(time.Duration, []byte) {},
			OnLaterToken: func(_ time.Duration, value int64, _ bool) { s.laterToken = value },
			WriteJournal: func(onSynced func(time.Duration, error), writes ...wire.JournalWrite) {
				s.disk = writes[0].Value
				onSynced(0, nil)
			},
		})
	}
}

// runUntilConfirmed returns the time until count stations are confirmed.
func (f *startingFleet) runUntilConfirmed(count int) time.Duration {
	const sendBatchSize, pollInterval = 256, 2 * time.Millisecond
	beganAt, buffer, cursor := time.Now(), make([]byte, 1500), 0
	for f.confirmedCount < count {
		if time.Since(beganAt) > catchUpDeadline {
			f.t.Fatalf("%d stations are confirmed after %v, expected %d", f.confirmedCount, catchUpDeadline, count)
		}
		for range sendBatchSize {
			if cursor = (cursor + 1) % len(f.stations); time.Since(f.origin) >= f.stations[cursor].retryAt {
				f.sendRequest(time.Since(f.origin), starts.Tag(cursor))
			}
		}
		requireSuccess(f.t, f.socket.SetReadDeadline(time.Now().Add(pollInterval)))
		for size, err := f.socket.Read(buffer); err == nil && f.confirmedCount < count; size, err = f.socket.Read(buffer) {
			f.sentBytes += size
			f.signals.HandleDatagram(time.Since(f.origin), netip.AddrPort{}, buffer[:size])
		}
	}
	return time.Since(beganAt)
}

func (f *startingFleet) restartWitness() {
	f.witness.Kill()
	requireSuccess(f.t, f.witness.Start(f.t.Context()))
	requireSuccess(f.t, f.witness.WaitForStatus(newContext(f.t, liveDeadline), func(status client.Status) bool { return !status.Recovering }))
}

// requireTokensAfterKill kills the witness during a start. Every station then loses its disk, and must be shown its confirmed token.
func (f *startingFleet) requireTokensAfterKill() {
	f.beginStart()
	f.runUntilConfirmed(len(f.stations) / 2)
	f.restartWitness()
	expectedTokens := make([]int64, len(f.stations))
	for index, s := range f.stations {
		expectedTokens[index], s.disk, s.sendsCertificate = s.confirmedToken, nil, true
	}
	f.beginStart()
	f.runUntilConfirmed(len(f.stations))
	for index, s := range f.stations {
		if s.laterToken < expectedTokens[index] {
			f.t.Fatalf("station %d is shown token %d, expected at least the confirmed %d", index, s.laterToken, expectedTokens[index])
		}
	}
}

func TestKilledWitnessKeepsEveryConfirmedToken(t *testing.T) {
	t.Parallel()
	f := newStartingFleet(t, enrollProgram(t, localcluster.Options{Executable: executable, PeerCount: 1, Link: witnessLink}), 1000)
	f.beginStart()
	f.runUntilConfirmed(len(f.stations))
	f.requireTokensAfterKill()
}

// BenchmarkStarts times 60,000 simultaneous starts at a witness on one core: of new devices, again, and after its own restart.
func BenchmarkStarts(b *testing.B) {
	const stationCount = 60_000
	c := enrollWithHistory(b, localcluster.Options{PeerCount: 1, Link: witnessLink, LossPercent: lossPercent}, 0, history{})
	f := newStartingFleet(b, c, stationCount)
	for _, name := range []string{"new", "known", "restarted"} {
		if name == "restarted" {
			f.restartWitness()
		}
		runProgram(b, "taskset", "--all-tasks", "--cpu-list", "--pid", "0", strconv.Itoa(f.witness.ProcessID()))
		f.beginStart()
		var duration time.Duration
		cpuPercent := measureCPUPercent(b, f.witness, func() {
			duration = f.runUntilConfirmed(stationCount * 99 / 100)
			b.ReportMetric(duration.Seconds(), name+"-p99-s")
			duration += f.runUntilConfirmed(stationCount)
		})
		b.ReportMetric(duration.Seconds(), name+"-s")
		b.ReportMetric(cpuPercent/100*float64(duration.Microseconds())/stationCount, name+"-cpu-µs/start")
		b.ReportMetric(float64(f.sentBytes)/stationCount, name+"-sent-B/start")
	}
	b.ReportMetric(readPeakResidentMiB(b, f.witness), "peak-MiB")
	f.requireTokensAfterKill()
}
