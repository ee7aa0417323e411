package registration

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const majority = 2

// testJournal holds its writes until sync.
type testJournal struct {
	values    map[string][]byte
	pending   []func(time.Duration, error)
	syncCount int
}

func (j *testJournal) write(onSynced func(time.Duration, error), writes ...wire.JournalWrite) {
	j.pending = append(j.pending, func(now time.Duration, err error) {
		for _, write := range writes {
			if err == nil {
				j.values[write.Key] = write.Value
			}
		}
		j.syncCount++
		onSynced(now, err)
	})
}

func (j *testJournal) sync(now time.Duration, err error) {
	pending := j.pending
	j.pending = nil
	for _, finish := range pending {
		finish(now, err)
	}
}

type testWitness struct {
	*Table
	journal *testJournal
}

type testNetwork struct {
	t         *testing.T
	keys      *credentials.Network
	authority Authority
	random    *rand.Rand
	now       time.Duration
	witnesses [3]testWitness
	revoked   record.DeviceKey
}

func newTestNetwork(t *testing.T) *testNetwork {
	n := &testNetwork{t: t, keys: credentials.New(1), random: rand.New(rand.NewPCG(1, 1))}
	n.authority = Authority{Network: n.keys.Chain.NetworkID(), VerifySignature: ed25519.Verify}
	n.authority.VerifyCertificate = func(encoded []byte) (*record.Certificate, bool, error) {
		certificate, err := record.DecodeCertificate(encoded)
		if err != nil {
			return nil, false, err
		}
		return certificate, certificate.DeviceKey == n.revoked, n.keys.Chain.VerifyCertificateSignature(certificate, nil)
	}
	for index := range n.witnesses {
		n.startWitness(index, map[string][]byte{})
	}
	return n
}

func (n *testNetwork) startWitness(index int, values map[string][]byte) {
	journal := &testJournal{values: values}
	n.witnesses[index] = testWitness{NewTable(n.now, n.authority, values, journal.write), journal}
}

type testStation struct {
	*Registrar
	device    credentials.Device
	journal   *testJournal
	knownTime int64
	// fences has the argument isFromStart of each OnLaterToken.
	fences []bool
	note   string
}

func (n *testNetwork) enroll(name string) credentials.Device {
	return n.keys.Enroll(record.Certificate{Serial: 14, Name: name})
}

func (n *testNetwork) startStation(device credentials.Device, disk map[string][]byte) *testStation {
	s := &testStation{device: device, journal: &testJournal{values: map[string][]byte{}}}
	maps.Copy(s.journal.values, disk)
	s.Registrar = NewRegistrar(n.now, Config{
		Authority: n.authority, Certificate: device.Certificate, DeviceKey: device.Key, Random: n.random, Saved: disk[JournalKey],
		GetNote: func() []byte { return []byte(device.Certificate.Name) }, OnNote: func(_ time.Duration, note []byte) { s.note = string(note) },
		WriteJournal: s.journal.write, OnLaterToken: func(_ time.Duration, _ int64, isFromStart bool) {
			s.fences = append(s.fences,
				isFromStart)
		},
	})
	return s
}

// ask sends the station's open question to each of the witnesses, which then sync.
func (n *testNetwork) ask(s *testStation, indexes ...int) {
	n.t.Helper()
	n.now += time.Second
	for _, index := range indexes {
		request, isNeeded := s.BuildRequest([32]byte{byte(index)})
		if !isNeeded {
			continue
		}
		w := n.witnesses[index]
		received := ReadRequest(wire.NewReader(request.Append(nil)))
		err := w.HandleRequest(n.now, s.device.Certificate, &received, false, func(answer Answer) {
			answer = ReadAnswer(wire.NewReader(answer.Append(nil)))
			if _, err := s.HandleAnswer(n.now, [32]byte{byte(index)}, &request, &answer); err != nil {
				n.t.Fatal(err)
			}
		})
		if err != nil {
			n.t.Fatal(err)
		}
		w.WriteBatch(n.now)
		w.journal.sync(n.now, nil)
	}
	s.Advance(n.now, majority, s.knownTime)
}

func (n *testNetwork) register(s *testStation, indexes ...int) {
	n.t.Helper()
	for range 4 {
		n.ask(s, indexes...)
		s.journal.sync(n.now, nil)
	}
}

func requireState(t *testing.T, s *testStation, isConfirmed bool, fences ...bool) {
	t.Helper()
	if s.IsConfirmed() != isConfirmed || !slices.Equal(slices.Compact(s.fences), fences) {
		t.Fatalf("confirmed %v with the fences %v, expected %v and %v", s.IsConfirmed(), s.fences, isConfirmed, fences)
	}
}

func TestAnyMajorityExposesAnEarlierDisk(t *testing.T) {
	n := newTestNetwork(t)
	device := n.enroll("station")
	first := n.startStation(device, nil)
	n.register(first, 0, 1)
	second := n.startStation(device, first.journal.values)
	n.register(second, 1)
	requireState(t, second, false)
	n.register(second, 2)
	n.register(second, 1)
	requireState(t, second, true)
	for index, w := range n.witnesses {
		n.startWitness(index, w.journal.values)
	}
	image := n.startStation(device, first.journal.values)
	n.register(image, 0, 2)
	requireState(t, image, true, true)
}

func TestTokenIsSentOnlyAfterTheReadAndTheSync(t *testing.T) {
	n := newTestNetwork(t)
	s := n.startStation(n.enroll("station"), nil)
	n.ask(s, 0, 1)
	n.ask(s, 0, 1)
	s.journal.sync(n.now, errors.New("disk full"))
	if n.ask(s, 0, 1); len(n.witnesses[0].entries) > 0 {
		t.Fatal("a witness has a token that is not on the station's disk")
	}
	n.register(s, 0, 1)
	requireState(t, s, true)
	if request, _ := s.BuildRequest([32]byte{2}); request.Token != nil {
		t.Fatal("a witness gets the token before it was read")
	}
}

func TestLateWitnessStillExposesAPartialRegistration(t *testing.T) {
	n := newTestNetwork(t)
	device := n.enroll("station")
	lost := n.startStation(device, nil)
	n.ask(lost, 0, 2)
	n.register(lost, 2)
	image := n.startStation(device, nil)
	image.knownTime = 1000
	n.register(image, 0, 1)
	requireState(t, image, true)
	n.register(image, 2)
	requireState(t, image, true, true)
}

// The first unit chooses the higher value, and stores it after the second unit is confirmed.
func TestStoreReplacesNoUnseenToken(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		n := newTestNetwork(t)
		first, second := n.startStation(n.enroll("first"), nil), n.startStation(n.enroll("second"), nil)
		first.knownTime, second.knownTime = 2000, 1000
		n.ask(first, 0, 2)
		first.journal.sync(n.now, nil)
		n.register(second, 0, 1)
		requireState(t, second, true)
		if isRestarted {
			first = n.startStation(first.device, first.journal.values)
		}
		n.register(first, 0, 2)
		requireState(t, first, true, true)
	}
}

func TestLaterRegistrationExposesASnapshotOfARunningMachine(t *testing.T) {
	n := newTestNetwork(t)
	device := n.enroll("station")
	snapshot := n.startStation(device, nil)
	n.register(snapshot, 0, 1)
	n.register(n.startStation(device, snapshot.journal.values), 1, 2)
	snapshot.Repeat(n.now, 0)
	snapshot.Advance(n.now, majority, 0)
	if count, visitAt := snapshot.CountMissing(majority); count != majority || visitAt != n.now+14*slotTime {
		t.Fatalf("%d visits at %v, expected %d in the slot of serial number 14", count, visitAt-n.now, majority)
	}
	n.register(snapshot, 0, 1, 2)
	requireState(t, snapshot, true, false, true)
}

func TestRepeatedRoundsAreRateLimited(t *testing.T) {
	n := newTestNetwork(t)
	s := n.startStation(n.enroll("station"), nil)
	for round := range roundBurst + 1 {
		n.register(s, 0, 1)
		s.Repeat(n.now, 0)
		s.Advance(n.now, majority, 0)
		if _, visitAt := s.CountMissing(majority); (visitAt > n.now+roundInterval/2) != (round == roundBurst) {
			t.Fatalf("round %d visits after %v", round, visitAt-n.now)
		}
	}
}

func TestSpareFindsTheTokenOfItsRevokedPredecessor(t *testing.T) {
	for _, knownTime := range []int64{0, maxValue} { // The second unit is stolen.
		n := newTestNetwork(t)
		tested, predecessor := n.startStation(n.enroll("spare"), nil), n.startStation(n.enroll("predecessor"), nil)
		n.register(tested, 0, 1)
		predecessor.knownTime = knownTime
		n.register(predecessor, 0, 1)
		n.revoked = predecessor.device.Certificate.DeviceKey
		spare := n.startStation(tested.device, tested.journal.values)
		n.register(spare, 0, 1)
		if requireState(t, spare, true, true); spare.note != "predecessor" {
			t.Fatalf("note %q, expected that of the predecessor", spare.note)
		}
		restarted := n.startStation(tested.device, spare.journal.values)
		n.register(restarted, 0, 1)
		requireState(t, restarted, true)
	}
}

// A device of an abandoned branch has registered under the station's serial number.
func TestTokenOfAnUnknownEnrollmentKeyBlocksNoRegistration(t *testing.T) {
	n := newTestNetwork(t)
	station, trueKeys := n.enroll("station"), n.keys
	n.keys, _ = n.keys.Rotate(credentials.RotationOptions{RetireEnrollmentKey: true})
	n.register(n.startStation(n.enroll("abandoned"), nil), 0, 1, 2)
	n.keys = trueKeys
	s := n.startStation(station, nil)
	n.register(s, 0, 1)
	requireState(t, s, true)
}

func TestFullTableRefusesOnlyNewSerialNumbers(t *testing.T) {
	n := newTestNetwork(t)
	known := n.startStation(n.enroll("station"), nil)
	n.register(known, 0, 1)
	for table := n.witnesses[0].Table; len(table.entries) < maxTokenCount; {
		table.entries = append(table.entries, &entry{serial: uint32(100 + len(table.entries))})
	}
	restarted := n.startStation(known.device, known.journal.values)
	other := n.startStation(n.keys.NewDevice(15, record.LinkClass{}), nil)
	n.register(restarted, 0, 1)
	requireState(t, restarted, true)
	n.register(other, 0, 1)
	requireState(t, other, false)
}

func TestWitnessCanNeitherReplayNorInventAToken(t *testing.T) {
	n := newTestNetwork(t)
	device, other := n.enroll("station"), n.startStation(n.keys.NewDevice(15, record.LinkClass{}), nil)
	lost := n.startStation(device, nil)
	n.register(lost, 0, 1)
	other.knownTime = 1000
	n.register(other, 0, 1)
	replayed, foreign := n.witnesses[0].entries[0].token, n.witnesses[0].entries[1].token
	wiped := n.startStation(device, nil)
	n.register(wiped, 0, 1)
	s := n.startStation(device, wiped.journal.values)
	for name, test := range map[string]struct {
		token       Token
		nonce       uint64
		expectedErr error
	}{
		"invented":       {Token{Value: 1000, Signature: replayed.Signature}, s.nonce, wire.ErrMisbehavior},
		"another note":   {Token{Value: replayed.Value, Note: []byte("forged"), Signature: replayed.Signature}, s.nonce, wire.ErrMisbehavior},
		"another serial": {foreign, s.nonce, wire.ErrMisbehavior},
		"another nonce":  {Token{Value: 1000}, s.nonce + 1, nil},
	} {
		isCurrent, err := s.HandleAnswer(n.now, [32]byte{2}, &Request{Nonce: test.nonce}, &Answer{Status: StatusRead, Later: &test.token})
		if isCurrent || !errors.Is(err, test.expectedErr) {
			t.Errorf("%s: isCurrent %v and error %v, expected false and %v", name, isCurrent, err, test.expectedErr)
		}
	}
	if _, err := s.HandleAnswer(n.now, [32]byte{2}, &Request{Nonce: s.nonce}, &Answer{Status: StatusRead, Later: &replayed}); err != nil {
		t.Fatal(err)
	}
	n.register(s, 0, 1)
	requireState(t, s, true)
}

func (n *testNetwork) buildStoreRequest(serial uint32, value int64) (*record.Certificate, *Request) {
	device := n.keys.NewDevice(serial, record.LinkClass{})
	signature := ed25519.Sign(device.Key, buildSignedMessage(n.authority.Network, serial, Token{Value: value}))
	return device.Certificate, &Request{Token: &Token{Value: value, Note: []byte{}, Signature: signature}}
}

func TestTableAnswersABatchAfterOneSync(t *testing.T) {
	n := newTestNetwork(t)
	w, statuses := n.witnesses[0], map[Status]int{}
	storeAll := func(err error) {
		for serial := range uint32(100) {
			certificate, request := n.buildStoreRequest(100-serial, 1)
			_ = w.HandleRequest(n.now, certificate, request, false, func(answer Answer) { statuses[answer.Status]++ })
		}
		if w.WriteBatch(n.now); statuses[StatusStored] > 0 {
			t.Fatal("a token counts as stored before the sync")
		}
		w.journal.sync(n.now, err)
		n.now += writeRetryDelay
	}
	storeAll(errors.New("disk full"))
	storeAll(nil)
	certificate, request := n.buildStoreRequest(1, 1)
	_ = w.HandleRequest(n.now, certificate, request, false, func(answer Answer) { statuses[answer.Status]++ })
	expected := (map[Status]int{StatusUnavailable: 200, StatusStored: 1})
	if !maps.Equal(statuses, expected) || w.journal.syncCount != 2 || len(w.journal.values) != 100 {
		t.Fatalf("answers %v after %d syncs of %d tokens, expected %v, 2 and 100",
			statuses, w.journal.syncCount, len(w.journal.values), expected)
	}
	request.Seen, request.Token.Value = request.Token.Value, request.Token.Value+1
	if err := w.HandleRequest(n.now, certificate, request, false, nil); !errors.Is(err, wire.ErrMisbehavior) {
		t.Fatalf("error %v for a wrong signature, expected ErrMisbehavior", err)
	}
}

func TestDeferredFalseSignatureIsNeverStatedAndErasesNoToken(t *testing.T) {
	readToken := func(w testWitness, sender *record.Certificate) (value int64) {
		_ = w.HandleRequest(0, sender, &Request{}, true, func(answer Answer) { value = answer.Later.Value })
		return value
	}
	for name, getValue := range map[string]func(*testNetwork, *record.Certificate) int64{
		"read": func(n *testNetwork, sender *record.Certificate) int64 { return readToken(n.witnesses[0], sender) },
		"page": func(n *testNetwork, _ *record.Certificate) int64 {
			return n.witnesses[0].BuildPage(Page{}).Tokens[0].Value
		},
		"restart": func(n *testNetwork, sender *record.Certificate) int64 {
			n.startWitness(0, n.witnesses[0].journal.values)
			return readToken(n.witnesses[0], sender)
		},
		"idle": func(n *testNetwork, _ *record.Certificate) int64 {
			w := n.witnesses[0]
			for ; w.NextDeadline() != wire.Never; w.journal.sync(n.now, nil) {
				n.now = w.NextDeadline()
				w.CheckDeferred(n.now, time.Millisecond)
				w.WriteBatch(n.now)
			}
			n.startWitness(0, w.journal.values)
			return n.witnesses[0].entries[0].token.Value
		},
	} {
		for _, lastValidValue := range []int64{1, 2, 3, 4, 5, 6} {
			n := newTestNetwork(t)
			w, device := n.witnesses[0], n.enroll("station")
			for value := int64(1); value <= 6; value++ {
				token, status := Token{Value: value, Signature: make([]byte, ed25519.SignatureSize)}, StatusUnavailable
				if value <= lastValidValue {
					token.Signature = ed25519.Sign(device.Key, buildSignedMessage(n.authority.Network, device.Certificate.Serial, token))
				}
				n.now += time.Second
				_ = w.HandleRequest(n.now, device.Certificate, &Request{Floor: value - 1, Token: &token}, true, func(answer Answer) { status = answer.Status })
				w.WriteBatch(n.now)
				if w.journal.sync(n.now, nil); status != StatusStored || value <= 1+maxPreviousCount && w.GetCheckCount() != 1 {
					t.Fatalf("token %d: status %d after %d checks, expected it stored, and only the first one checked", value, status, w.GetCheckCount())
				}
			}
			if value := getValue(n, device.Certificate); value != lastValidValue {
				t.Errorf("%s: token %d, expected %d", name, value, lastValidValue)
			}
		}
	}
}

func TestPagesCopyOnlyLaterAndSignedTokens(t *testing.T) {
	n := newTestNetwork(t)
	source, target := n.witnesses[0], n.witnesses[1]
	store := func(w testWitness, serial uint32, value int64) {
		certificate, request := n.buildStoreRequest(serial, value)
		_ = w.HandleRequest(n.now, certificate, request, false, func(Answer) {})
	}
	for serial := range uint32(20) {
		store(source, 1+3*serial, 5)
	}
	store(target, 4, 6)
	source.entries[0].token.Value = 99
	for page := (Page{}); !page.IsLast; {
		request, _ := DecodePage(Page{IsRequest: true, FirstSerial: page.NextSerial, SizeLimit: 1000}.Encode())
		page, _ = DecodePage(source.BuildPage(request).Encode())
		target.MergePage(page)
	}
	if len(target.entries) != 19 || target.entries[0].token.Value != 6 ||
		!reflect.DeepEqual(target.entries[18].token, source.entries[19].token) || target.IsSynced() {
		t.Fatalf("%d tokens, the first with the value %d, expected 19 and 6", len(target.entries), target.entries[0].token.Value)
	}
}

func FuzzMessages(f *testing.F) {
	token := Token{Value: 7, Signature: bytes.Repeat([]byte{1}, ed25519.SignatureSize), Certificate: []byte("certificate")}
	f.Add(Page{NextSerial: 2, Tokens: []Token{token, token}}.Encode())
	f.Add(Page{IsHandover: true, IsLast: true, OrderID: record.OrderID{1}, Tokens: []Token{token}}.Encode())
	f.Add((&Request{Token: &token, Handovers: &Handovers{record.OrderID{1}, []uint32{4, 5}, []uint32{5}, true}, List: record.Rank{Generation: 1}}).Append(nil))
	f.Add(Forward{Serial: 3, Nonce: 4, Value: 6, Token: &token}.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		checkRoundTrip(t, body, DecodePage)
		checkRoundTrip(t, body, DecodeForward)
		reader := wire.NewReader(body)
		if request := ReadRequest(reader); reader.Finish() == nil && !reflect.DeepEqual(ReadRequest(wire.NewReader(request.Append(nil))), request) {
			t.Fatalf("request %+v changes in a round trip", request)
		}
		NewTable(0, Authority{}, map[string][]byte{TableKeyPrefix + "1": body}, nil)
	})
}

func checkRoundTrip[Message interface{ Encode() []byte }](t *testing.T, body []byte, decode func([]byte) (Message, error)) {
	message, err := decode(body)
	if err != nil {
		return
	}
	if repeated, err := decode(message.Encode()); err != nil || !reflect.DeepEqual(repeated, message) {
		t.Fatalf("decoded %+v (%v), expected %+v", repeated, err, message)
	}
}

// The station's enrollment key is abandoned, and it gets another certificate for its device key after its disk was restored.
func TestTokenOfAnUnknownEnrollmentKeyExposesAnImageWithTheSameDeviceKey(t *testing.T) {
	n := newTestNetwork(t)
	trueKeys := n.keys
	n.keys, _ = n.keys.Rotate(credentials.RotationOptions{RetireEnrollmentKey: true})
	device := n.enroll("station")
	n.register(n.startStation(device, nil), 0, 1, 2)
	n.keys = trueKeys
	reissued := *n.enroll("station").Certificate
	reissued.DeviceKey = device.Certificate.DeviceKey
	image := n.startStation(credentials.Device{Certificate: &reissued, Key: device.Key}, nil)
	n.register(image, 0, 1)
	requireState(t, image, true, true)
}

// The first unit syncs many tokens that reach no witness. The second registers with a value below all of them.
func TestManyUnsentTokensHideNoLowerTokenOfAnotherUnit(t *testing.T) {
	n := newTestNetwork(t)
	first, second := n.startStation(n.enroll("first"), nil), n.startStation(n.enroll("second"), nil)
	for range 2 * maxKnownCount {
		first.knownTime = 2000
		n.ask(first, 0, 1)
		first.journal.sync(n.now, nil)
		first = n.startStation(first.device, first.journal.values)
	}
	second.knownTime = 1000
	n.register(second, 0, 1)
	n.register(first, 0, 1)
	requireState(t, first, true, true)
}

func TestWitnessThatHasMissedManyStartsCausesNoFence(t *testing.T) {
	n := newTestNetwork(t)
	s := n.startStation(n.enroll("station"), nil)
	for index := range 4 * maxKnownCount {
		if index%(2*maxKnownCount) == 2 {
			n.register(s, 2, 0)
		} else {
			n.register(s, 0, 1)
		}
		requireState(t, s, true)
		s = n.startStation(s.device, s.journal.values)
	}
}

func TestManyFailedWritesCauseNoFence(t *testing.T) {
	n := newTestNetwork(t)
	s := n.startStation(n.enroll("station"), nil)
	n.register(s, 0, 1)
	s = n.startStation(s.device, s.journal.values)
	n.register(s, 1, 2)
	s = n.startStation(s.device, s.journal.values)
	for range 4 * maxKnownCount {
		n.ask(s, 0, 1)
		s.journal.sync(n.now, errors.New("disk full"))
	}
	for range 3 { // One write succeeds, and the station restarts before it has sent that token.
		n.ask(s)
	}
	s.journal.sync(n.now, nil)
	s = n.startStation(s.device, s.journal.values)
	n.register(s, 2, 0)
	requireState(t, s, true)
}
