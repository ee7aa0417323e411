package process

import (
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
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

// The stations repeat a request as package witness does on a fast link.
const firstRetryDelay, maxRetryDelay = 400 * time.Millisecond, time.Second

// startingFleet registers many stations at one witness process, each from its own address. Only the witness is a daemon.
type startingFleet struct {
	session.Host // Only the methods for signals are called.
	t            testing.TB
	witness      *localcluster.Peer
	authority    registration.Authority
	socket       *fleetSocket
	signals      *session.Table
	random       *rand.Rand
	origin       time.Time
	stations     []*startingStation
	// senderIndex is the address of the next datagram.
	senderIndex int
	// confirmedCount counts the stations of the current start.
	confirmedCount int
	// onPoll may be nil.
	onPoll func()
}

type startingStation struct {
	credentials.Device
	key, answerKey      starts.Key
	ephemeralKey        *session.EphemeralKey
	registrar           *registration.Registrar
	disk                []byte
	request             starts.Request
	retryAt, retryDelay time.Duration
	// confirmedToken is the value of the latest token that the witness has confirmed, and laterToken that of one it has stated.
	confirmedToken, laterToken int64
	sendsCertificate           bool
}

func newStartingFleet(t testing.TB, c *cluster, stationCount int) *startingFleet {
	network := c.Network.Chain.NetworkID()
	f := &startingFleet{t: t, witness: c.Peers[0], socket: startWitness(t, c), random: rand.New(rand.NewPCG(1, 1)), origin: time.Now()}
	f.authority = registration.Authority{Network: network, VerifySignature: ed25519.Verify}
	for index := range stationCount {
		s := &startingStation{Device: c.Network.NewDevice(uint32(100+index), record.LinkClass{}), sendsCertificate: true}
		f.signals = session.New(session.Config{Network: network, Certificate: s.Certificate, DeviceKey: s.Key, Random: f.random}, f)
		key, err := f.signals.DeriveSharedKey(f.witness.Certificate, s.Certificate.Signature)
		requireSuccess(t, err)
		s.key, f.stations = key, append(f.stations, s)
	}
	return f
}

func (f *startingFleet) SendDatagram(_ netip.AddrPort, datagram []byte) {
	f.socket.sendDatagram(f.senderIndex, datagram)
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
		s.retryAt = now + answer.RetryAfter + firstRetryDelay
	case answer.Token != nil && !answer.Token.Status.IsRefusal():
		_, err = s.registrar.HandleAnswer(now, [32]byte{}, s.request.Token, answer.Token)
		requireSuccess(f.t, err)
		if s.registrar.Advance(now, 1, 0); !s.registrar.IsConfirmed() {
			s.retryDelay = 0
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
	s.retryDelay = min(max(2*s.retryDelay, firstRetryDelay), maxRetryDelay)
	s.retryAt, f.senderIndex = now+wire.AddJitter(f.random, s.retryDelay), int(tag)
	f.signals.SendSignal(netip.AddrPort{}, s.key.SealRequest(s.Certificate.Serial, certificate, s.ephemeralKey.Public, &s.request))
}

// beginStart starts all stations at once.
func (f *startingFleet) beginStart() {
	f.confirmedCount = 0
	clear(f.socket.sentBytes)
	clear(f.socket.receivedBytes)
	for _, s := range f.stations {
		s.retryAt, s.retryDelay, s.laterToken, s.ephemeralKey = 0, 0, 0, f.signals.GenerateEphemeralKey()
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
	// sendBatchSize requests in each pollInterval about fill a downlink of 50 Mbit/s.
	const scanBatchSize, sendBatchSize, pollInterval = 4096, 128, 2 * time.Millisecond
	beganAt, cursor := time.Now(), 0
	for f.confirmedCount < count {
		if time.Since(beganAt) > catchUpDeadline {
			f.t.Fatalf("%d stations are confirmed after %v, expected %d", f.confirmedCount, catchUpDeadline, count)
		}
		now := time.Since(f.origin)
		for scanCount, sentCount := 0, 0; scanCount < scanBatchSize && sentCount < sendBatchSize; scanCount++ {
			if cursor = (cursor + 1) % len(f.stations); now >= f.stations[cursor].retryAt {
				f.sendRequest(now, starts.Tag(cursor))
				sentCount++
			}
		}
		if f.onPoll != nil {
			f.onPoll()
		}
		f.socket.receiveDatagrams(pollInterval, func(stationIndex int, datagram []byte) {
			if stationIndex < len(f.stations) && f.confirmedCount < count {
				f.signals.HandleDatagram(time.Since(f.origin), netip.AddrPort{}, datagram)
			}
		})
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

// beginFlood adds floodRate datagrams a second from one address for each of its kinds, which follow those of the stations.
func (f *startingFleet) beginFlood() (addressCount int) {
	const floodRate, maxBurstCount = 10_000, 100
	s, forged := f.stations[0], *f.stations[0].Certificate
	forged.Name = "forged"
	request := func() *starts.Request {
		return &starts.Request{Nonce: f.random.Uint64(), IsUrgent: true, NeedsHead: true, NeedsCheckpoint: f.random.IntN(2) == 0, Token: &registration.Request{}}
	}
	drawSerial := func() uint32 { return f.stations[f.random.IntN(len(f.stations))].Certificate.Serial }
	replay := s.key.SealRequest(s.Certificate.Serial, nil, s.ephemeralKey.Public, request())
	kinds := []func() []byte{
		func() []byte { return new(starts.Key).SealRequest(drawSerial(), nil, [32]byte{9}, request()) },
		func() []byte { return new(starts.Key).SealRequest(f.random.Uint32(), nil, [32]byte{9}, request()) },
		func() []byte {
			forged.Serial = drawSerial()
			return new(starts.Key).SealRequest(forged.Serial, forged.Encode(), [32]byte{9}, request())
		},
		func() []byte { return starts.EncodeCertificateRequest(0)[:1+f.random.IntN(record.MaxCertificateSize)] },
		func() []byte { return replay },
	}
	f.stations[0], f.stations = f.stations[len(f.stations)-1], f.stations[:len(f.stations)-1] // The replays send that one to a link.
	budget := wire.NewBudget(floodRate, maxBurstCount)
	f.onPoll = func() {
		for now := time.Since(f.origin); budget.Take(now, 1); {
			kind := f.random.IntN(len(kinds))
			f.senderIndex = len(f.stations) + kind
			f.signals.SendSignal(netip.AddrPort{}, kinds[kind]())
		}
	}
	return len(kinds)
}

func TestFloodOfForgedRequestsNeitherStopsAWitnessNorIsAmplified(t *testing.T) {
	t.Parallel()
	const minFloodBytes = 200_000
	f := newStartingFleet(t, enrollProgram(t, localcluster.Options{Executable: executable, PeerCount: 1, Link: witnessLink}), 300)
	f.beginStart()
	f.runUntilConfirmed(len(f.stations))
	addressCount := f.beginFlood()
	for f.beginStart(); f.socket.sentBytes[len(f.stations)] < minFloodBytes; f.socket.receiveDatagrams(time.Millisecond, func(int, []byte) {}) {
		f.onPoll()
	}
	f.runUntilConfirmed(len(f.stations))
	for index := range len(f.stations) + addressCount {
		if sent, received := f.socket.sentBytes[index], f.socket.receivedBytes[index]; received > sent || received == 0 {
			t.Errorf("address %d of %d stations has received %d bytes, expected some, and at most the %d that it has sent", index, len(f.stations), received, sent)
		}
	}
}

// BenchmarkStarts times 60,000 simultaneous starts at a witness on one core: of new devices, again, after its own restart,
// and under a flood. It then kills the witness during a fifth round. -short omits the last two.
func BenchmarkStarts(b *testing.B) {
	const stationCount = 60_000
	c := enrollWithHistory(b, localcluster.Options{PeerCount: 1, Link: witnessLink}, 0, history{})
	f := newStartingFleet(b, c, stationCount)
	f.socket.lossPercent = lossPercent
	for _, name := range []string{"new", "known", "restarted", "flooded"} {
		switch name {
		case "restarted":
			f.restartWitness()
		case "flooded":
			if testing.Short() {
				return
			}
			f.beginFlood()
		}
		pinToOneCore(b, f.witness)
		f.beginStart()
		duration, dropCount, sentBytes := time.Duration(0), f.socket.countWitnessDrops(), 0
		cpuPercent := measureCPUPercent(b, f.witness, func() {
			duration = f.runUntilConfirmed(stationCount * 99 / 100)
			b.ReportMetric(duration.Seconds(), name+"-p99-s")
			duration += f.runUntilConfirmed(len(f.stations))
		})
		b.ReportMetric(duration.Seconds(), name+"-s")
		b.ReportMetric(cpuPercent/100*float64(duration.Microseconds())/stationCount, name+"-cpu-µs/start")
		for _, byteCount := range f.socket.receivedBytes {
			sentBytes += byteCount
		}
		b.ReportMetric(float64(sentBytes)/stationCount, name+"-sent-B/start")
		b.ReportMetric(float64(f.socket.countWitnessDrops()-dropCount), name+"-drops")
	}
	f.onPoll = nil
	b.ReportMetric(readPeakResidentMiB(b, f.witness), "peak-MiB")
	f.requireTokensAfterKill()
}
