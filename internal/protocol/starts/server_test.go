package starts

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const (
	testPublicKeyCost = time.Millisecond
	testUplink        = 2_500_000
)

// testWitness has a token of each of its stations. A station's port is its serial number.
type testWitness struct {
	*Server
	now                       time.Duration
	keys                      *credentials.Network
	stations                  map[uint32]*record.Certificate
	stored, wrappedKeys       map[uint32][]byte
	ephemeralKey              [32]byte
	revokedSerial             uint32
	answer                    Answer
	served                    []uint32
	sent                      map[uint32][][]byte
	operationCount, sentBytes int
}

func deriveTestKey(station *record.Certificate) *Key {
	return new(Key(sha256.Sum256(station.Signature)))
}

// deriveTestAnswerKey treats the key {1} as one of low order.
func deriveTestAnswerKey(sharedKey Key, ephemeralKey [32]byte) (Key, error) {
	if ephemeralKey == [32]byte{1} {
		return Key{}, errors.New("point of low order")
	}
	return sha256.Sum256(append(sharedKey[:], ephemeralKey[:]...)), nil
}

func (w *testWitness) getAnswerKey(serial uint32) *Key {
	key, _ := deriveTestAnswerKey(*deriveTestKey(w.stations[serial]), w.ephemeralKey)
	return &key
}

func newTestWitness(stationCount uint32) *testWitness {
	w := &testWitness{keys: credentials.New(1), stations: map[uint32]*record.Certificate{}, stored: map[uint32][]byte{}, sent: map[uint32][][]byte{}}
	for serial := uint32(1); serial <= stationCount; serial++ {
		w.stations[serial] = w.keys.NewDevice(serial, record.LinkClass{}).Certificate
		w.stored[serial] = w.stations[serial].Encode()
	}
	w.Server = NewServer(Config{
		Certificate: w.stations[1], PublicKeyCost: testPublicKeyCost, GetUplink: func() link.Rate { return testUplink },
		IsWitness:       func() bool { return true },
		FindCertificate: func(serial uint32) ([]byte, []byte) { return w.stored[serial], w.wrappedKeys[serial] },
		WrapKey:         func(key [32]byte, certificate []byte) []byte { return slices.Concat(certificate, key[:]) },
		UnwrapKey: func(wrappedKey, certificate []byte) ([32]byte, bool) {
			return [32]byte(wrappedKey[len(wrappedKey)-32:]), bytes.HasPrefix(wrappedKey, certificate)
		},
		CheckCertificate: func(certificate *record.Certificate, wasVerified bool) error {
			if certificate.Serial == w.revokedSerial {
				return errors.New("device is revoked")
			} else if wasVerified {
				return nil
			}
			w.operationCount++
			return w.keys.Chain.VerifyCertificate(certificate, nil)
		},
		DeriveKey: func(station *record.Certificate) (Key, error) {
			w.operationCount++
			return *deriveTestKey(station), nil
		},
		DeriveAnswerKey: func(sharedKey Key, ephemeralKey [32]byte) (Key, error) {
			w.operationCount++
			return deriveTestAnswerKey(sharedKey, ephemeralKey)
		},
		Serve: func(_ time.Duration, sender *record.Certificate, _ *Request, reply func(Answer)) float64 {
			w.served = append(w.served, sender.Serial)
			reply(w.answer)
			return 10
		},
		SendSignal: func(to netip.AddrPort, signal []byte) {
			w.sent[uint32(to.Port())], w.sentBytes = append(w.sent[uint32(to.Port())], signal), w.sentBytes+len(signal)
		},
	})
	return w
}

func getAddress(serial uint32) netip.AddrPort {
	return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(serial))
}

func (w *testWitness) ask(serial uint32, certificate []byte, request Request) (size int) {
	signal := deriveTestKey(w.stations[serial]).SealRequest(serial, certificate, w.ephemeralKey, &request)
	w.HandleSignal(w.now, getAddress(serial), signal)
	return len(signal)
}

func (w *testWitness) run(duration time.Duration) {
	end := w.now + duration
	for w.NextDeadline() <= end {
		w.now = max(w.now, w.NextDeadline())
		w.HandleTimer(w.now)
	}
	w.now = end
}

// askAll makes each station ask once, and discards the results.
func (w *testWitness) askAll() {
	for serial := range uint32(len(w.stations)) {
		w.ask(serial+1, nil, Request{})
	}
	w.run(time.Minute)
	w.ephemeralKey[1]++ // The next requests are those of a new start.
	w.served, w.sent, w.operationCount, w.sentBytes = nil, map[uint32][][]byte{}, 0, 0
}

func TestBusyWitnessNamesADelayAndServesEachStationOnceWithUrgentOnesFirst(t *testing.T) {
	const stationCount, urgentSerial, namedSerial = 200, 190, 60
	w := newTestWitness(stationCount)
	w.askAll()
	for nonce := range uint64(3) {
		for serial := uint32(1); serial <= stationCount; serial++ {
			w.ask(serial, nil, Request{Nonce: nonce, IsUrgent: serial == urgentSerial && nonce == 2})
		}
	}
	beganAt := w.now
	for len(w.served) <= namedSerial && w.NextDeadline() != wire.Never {
		w.run(10 * time.Millisecond)
	}
	retry, _ := DecodeSealedAnswer(w.sent[namedSerial][0])
	if elapsed := w.now - beganAt; !deriveTestKey(w.stations[namedSerial]).IsAuthentic(0, w.sent[namedSerial][0]) || (retry.RetryAfter-elapsed).Abs() > elapsed/5 {
		t.Errorf("RetryAfter %v, expected an authentic answer with about %v", retry.RetryAfter, elapsed)
	}
	w.run(time.Minute)
	if index := slices.Index(w.served, urgentSerial); len(w.served) != stationCount || index > 2 || !slices.IsSorted(slices.Delete(w.served, index, index+1)[:stationCount-1]) {
		t.Fatalf("served %v, expected station %d first, and each other once in the order of arrival", w.served, urgentSerial)
	}
	last := w.sent[stationCount][len(w.sent[stationCount])-1]
	if answer, _ := DecodeSealedAnswer(last); !w.getAnswerKey(stationCount).IsAuthentic(2, last) || !answer.IsBusy || answer.HeldFor < 2*time.Second {
		t.Errorf("last answer %+v, expected one to the latest request that was held for over 2 s", answer)
	}
}

func TestFloodOfForgedRequestsDelaysNoKnownStation(t *testing.T) {
	const floodRate, duration = 20_000, 2 * time.Second
	w, random := newTestWitness(20), rand.New(rand.NewPCG(1, 1))
	w.askAll()
	forged, receivedBytes := *w.stations[1], 0
	for index := range int(duration.Seconds() * floodRate) {
		var certificate []byte
		if forged.Serial = random.Uint32N(40); index%2 == 0 {
			forged.Name = "forged"
			certificate = forged.Encode()
		}
		signal := new(Key).SealRequest(forged.Serial, certificate, [32]byte{2, byte(index)}, &Request{Nonce: random.Uint64(), IsUrgent: true})
		w.HandleSignal(w.now, getAddress(999), signal)
		w.HandleCertificateRequest(w.now, getAddress(999), EncodeCertificateRequest(0)[:1+index%300])
		receivedBytes += len(signal)
		if w.run(time.Second / floodRate); index%2000 == 1000 {
			w.ask(uint32(1+index/2000), nil, Request{})
			if w.run(20 * time.Millisecond); len(w.served) != 1+index/2000 {
				t.Fatalf("served %v, expected station %d within 20 ms and no forged request", w.served, 1+index/2000)
			}
		}
	}
	if cpuTime := time.Duration(w.operationCount) * testPublicKeyCost; cpuTime > duration/10 || w.sentBytes > receivedBytes/4 {
		t.Errorf("the flood took %v of CPU and %d bytes of answers, expected at most %v and %d", cpuTime, w.sentBytes, duration/10, receivedBytes/4)
	}
}

func TestAnswerKeyTakesOneKeyAgreementForEachStart(t *testing.T) {
	w := newTestWitness(1)
	w.askAll()
	for index, ephemeralKey := range [][32]byte{{2}, {2}, {3}, {3}} {
		w.ephemeralKey = ephemeralKey
		w.ask(1, nil, Request{})
		w.run(time.Second)
		if answer := w.sent[1][index]; !w.getAnswerKey(1).IsAuthentic(0, answer) || w.operationCount != 1+index/2 {
			t.Fatalf("request %d: answer %x after %d operations, expected the answer key and %d", index, answer, w.operationCount, 1+index/2)
		}
	}
	w.ephemeralKey, w.served, w.sent[1] = [32]byte{1}, nil, nil
	w.ask(1, nil, Request{})
	if w.run(time.Second); len(w.served) > 0 || wire.Kind(w.sent[1][0][0]) != KindEscalation {
		t.Errorf("served %v and sent %x for an ephemeral key of low order, expected only an escalation", w.served, w.sent[1])
	}
}

func TestFurtherRequestOfAStartOvertakesUrgentOnesWithoutStarvingThem(t *testing.T) {
	const stationCount, answeredCount = 60, 20
	w := newTestWitness(stationCount)
	w.askAll()
	for serial := uint32(1); serial <= answeredCount; serial++ {
		w.ask(serial, nil, Request{})
	}
	w.run(time.Second)
	w.served = nil
	for serial := uint32(stationCount); serial > 0; serial-- {
		w.ask(serial, nil, Request{IsUrgent: serial > answeredCount})
	}
	w.run(time.Minute)
	if lastIndex, urgentIndex := slices.Index(w.served, 1), slices.Index(w.served, stationCount); lastIndex > answeredCount*3/2 || urgentIndex > 2*continuedPerTurn {
		t.Errorf("served %v, expected stations 1 to %d first, and an urgent one after at most %d", w.served, answeredCount, 2*continuedPerTurn)
	}
}

func TestSavedKeySparesARestartedWitnessTheKeyAgreement(t *testing.T) {
	earlier, w := newTestWitness(2), newTestWitness(2)
	earlier.askAll()
	w.wrappedKeys = map[uint32][]byte{1: earlier.WrapClientKey(1), 2: earlier.WrapClientKey(1)}
	for index, expectedCount := range []int{1, 2} { // The key of station 2 is that of another certificate.
		serial := uint32(index + 1)
		w.operationCount = 0
		w.ask(serial, nil, Request{})
		if w.run(time.Second); !w.getAnswerKey(serial).IsAuthentic(0, w.sent[serial][0]) || w.operationCount != expectedCount {
			t.Errorf("station %d: answer %x after %d operations, expected an authentic one after %d", serial, w.sent[serial], w.operationCount, expectedCount)
		}
	}
}

func TestNoAnswerIsLargerThanItsRequest(t *testing.T) {
	w := newTestWitness(1)
	for size := range 400 {
		w.answer.Head, w.sent = make([]byte, size), map[uint32][][]byte{}
		requestSize := w.ask(1, nil, Request{NeedsCheckpoint: size%2 == 0})
		w.HandleCertificateRequest(w.now, getAddress(2), EncodeCertificateRequest(0)[:min(1+size, record.MaxCertificateSize)])
		w.run(time.Second)
		if answer := w.sent[1][0]; len(answer) > requestSize || size < 40 && wire.Kind(answer[0]) != KindAnswer {
			t.Fatalf("signal %x for a head of %d bytes, expected at most %d bytes", answer, size, requestSize)
		}
		if reply := slices.Concat(w.sent[2]...); len(reply) > 1+size || size > 300 && !bytes.Equal(ReadCertificate(reply), w.stored[1]) {
			t.Fatalf("reply of %d bytes to a certificate request of %d", len(reply), 1+size)
		}
	}
}

func TestUnknownCertificateIsRequestedAndARevokedOneRefused(t *testing.T) {
	w := newTestWitness(1)
	w.askAll()
	w.stations[1] = w.keys.Enroll(record.Certificate{Serial: 1, Name: "spare"}).Certificate
	var kinds []wire.Kind
	for index, certificate := range [][]byte{nil, w.stations[1].Encode(), nil, nil, w.stations[1].Encode()} {
		if index == 3 {
			w.revokedSerial = 1
			w.HandleCertificatesChanged()
		}
		w.ask(1, certificate, Request{})
		w.run(time.Second)
		kinds = append(kinds, wire.Kind(w.sent[1][index][0]))
	}
	if expected := []wire.Kind{KindEscalation, KindAnswer, KindAnswer, KindEscalation, KindEscalation}; !slices.Equal(kinds, expected) {
		t.Errorf("kinds %x, expected %x", kinds, expected)
	}
}

func TestAnswerIsBoundToItsKeyItsNonceAndEveryByte(t *testing.T) {
	key := &Key{1}
	signal := key.SealAnswer(7, &Answer{WallTime: 1})
	if !key.IsAuthentic(7, signal) || key.IsAuthentic(8, signal) || new(Key).IsAuthentic(7, signal) {
		t.Fatal("the answer is not authentic for exactly its key and nonce")
	}
	for index := range signal {
		changed := slices.Clone(signal)
		if changed[index] ^= 1; key.IsAuthentic(7, changed) || key.IsAuthentic(7, signal[:index]) {
			t.Errorf("the answer is authentic with byte %d changed, or cut there", index)
		}
	}
}

func FuzzMessages(f *testing.F) {
	token := &registration.Token{Value: 7, Note: []byte("note"), Signature: make([]byte, 64)}
	request := &Request{Nonce: 1, Token: &registration.Request{Seen: 3, Token: token}, Heads: &heads.Digest{Scope: heads.Scope{Before: 9}}}
	f.Add(request.Encode())
	f.Add(new(Key).SealRequest(1, []byte("certificate"), [32]byte{2}, request))
	f.Add((&Answer{WallTime: 1, Head: []byte{1}, Checkpoint: []byte{2}, Token: &registration.Answer{Later: token}}).Encode())
	w := newTestWitness(1)
	f.Fuzz(func(t *testing.T, body []byte) {
		if request, err := DecodeRequest(body); err == nil {
			if repeated, err := DecodeRequest(request.Encode()); err != nil || !reflect.DeepEqual(repeated, request) {
				t.Fatalf("decoded %+v (%v), expected %+v", repeated, err, request)
			}
		}
		if answer, err := DecodeAnswer(body); err == nil {
			if repeated, err := DecodeAnswer(answer.Encode()); err != nil || !reflect.DeepEqual(repeated, answer) {
				t.Fatalf("decoded %+v (%v), expected %+v", repeated, err, answer)
			}
		}
		_, _ = DecodeSealedAnswer(body)
		w.HandleSignal(w.now, getAddress(1), body)
		w.HandleCertificateRequest(w.now, getAddress(1), body)
		if w.run(time.Second); len(w.served) > 0 {
			t.Fatal("a request without the right MAC was served")
		}
	})
}

func TestBacklogOrDropInTheSocketMakesAWitnessBusy(t *testing.T) {
	for arrival, isBusy := range map[Arrival]bool{{Delay: 30 * time.Millisecond}: false, {Delay: 3 * time.Second}: true, {FollowsDrop: true}: true} {
		w := newTestWitness(1)
		w.askAll()
		w.SetArrival(w.now, arrival)
		w.ask(1, nil, Request{})
		w.SetArrival(w.now, Arrival{})
		w.run(overloadTime)
		w.ask(1, nil, Request{})
		w.run(time.Second)
		first, _ := DecodeSealedAnswer(w.sent[1][0])
		second, _ := DecodeSealedAnswer(w.sent[1][1])
		if first.IsBusy != isBusy || first.HeldFor != arrival.Delay || second.IsBusy || second.HeldFor != 0 {
			t.Errorf("arrival %+v: answers %+v and %+v, expected only the first to state it", arrival, first, second)
		}
	}
}

// The answer that reveals a restored disk is such a one.
func TestBusyWitnessSaysSoBeforeItEscalatesALargeAnswer(t *testing.T) {
	w := newTestWitness(1)
	w.askAll()
	w.answer = Answer{IsBusy: true, Head: make([]byte, minRequestSize)}
	size := w.ask(1, nil, Request{})
	if w.run(time.Second); len(w.sent[1]) != 2 || w.sentBytes > size || wire.Kind(w.sent[1][1][0]) != KindEscalation {
		t.Fatalf("sent %x, expected two signals of at most %d bytes together, and the escalation last", w.sent[1], size)
	}
	if delay, _ := DecodeSealedAnswer(w.sent[1][0]); delay.RetryAfter == 0 || !deriveTestKey(w.stations[1]).IsAuthentic(0, w.sent[1][0]) {
		t.Errorf("first answer %+v, expected an authentic delay", delay)
	}
}

func TestOwnWitnessPrecedesEveryQueueUnlessItsRequestIsForged(t *testing.T) {
	const stationCount, witnessSerial, forgedSerial = 100, 100, 99
	w := newTestWitness(stationCount)
	w.config.IsOwnWitness = func(serial uint32) bool { return serial >= forgedSerial }
	w.askAll()
	for serial := uint32(1); serial < forgedSerial; serial++ {
		w.ask(serial, nil, Request{IsUrgent: true})
	}
	w.HandleSignal(w.now, getAddress(forgedSerial), new(Key).SealRequest(forgedSerial, w.stored[forgedSerial], w.ephemeralKey, &Request{}))
	if w.ask(witnessSerial, nil, Request{}); len(w.queues[queueWitness]) != 1 {
		t.Errorf("queueWitness has %d jobs, expected only the authentic one", len(w.queues[queueWitness]))
	}
	if w.run(time.Minute); slices.Index(w.served, witnessSerial) != 0 {
		t.Errorf("the witness was served at index %d, expected 0", slices.Index(w.served, witnessSerial))
	}
}
