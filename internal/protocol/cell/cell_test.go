package cell

import (
	"bytes"
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestLargestShardFitsOnePacket(t *testing.T) {
	key, cipher := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), cellKey{1}.newCipher()
	size := maxBlockSize / maxShardLength * maxShardLength
	sent := frame{nextNumber: 1 << 31, number: 1<<31 - maxBlockCount, class: classOtherBody, size: size, index: 255, data: make([]byte, maxShardLength)}
	header := packetHeader{MaxStationCount, 255, link.ConvertKbit(DefaultKbit), 1<<40 - 1}
	packet := sealPacket(record.NetworkID{}, cipher, key, header, sent.encode())
	decodedHeader, isValid := readPacketHeader(packet)
	if !isValid || decodedHeader != header {
		t.Fatalf("packet of %d bytes has the header %+v, expected %+v", len(packet), decodedHeader, header)
	}
	received, err := decodeFrame(openPacket(record.NetworkID{}, cipher, record.DeviceKey(key.Public().(ed25519.PublicKey)), ed25519.Verify, packet))
	if err != nil || !reflect.DeepEqual(received, sent) {
		t.Errorf("frame %+v and error %v, expected %+v", received, err, sent)
	}
}

func TestHeaderStatesEveryRateWithinThreePercent(t *testing.T) {
	key, cipher := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), cellKey{}.newCipher()
	for _, kbit := range []float64{minKbit, 4.8, 25, 60, 120, 1000, maxKbit} {
		header, _ := readPacketHeader(sealPacket(record.NetworkID{}, cipher, key, packetHeader{rate: link.ConvertKbit(kbit)}, []byte{0}))
		if ratio := header.rate.Kbit() / kbit; ratio < 0.97 || ratio > 1.03 {
			t.Errorf("%g kbit/s is read as %g", kbit, header.rate.Kbit())
		}
	}
}

func TestAnyDataCountOfShardsRestoresABlock(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int{1, maxShardLength, maxShardLength + 1, 5000, maxBlockSize} {
		data, code := make([]byte, size), selectCode(size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		shards, err := code.Encode(data)
		if err != nil {
			t.Fatal(err)
		}
		for _, index := range random.Perm(len(shards))[code.DataCount():] {
			shards[index] = nil
		}
		if decoded, err := code.Decode(shards); err != nil || !bytes.Equal(decoded, data) {
			t.Errorf("size %d: error %v, or other data", size, err)
		}
	}
}

func TestShardCountMeetsItsProbability(t *testing.T) {
	const trialCount, lossRate, success = 4000, 0.2, 0.6
	random := rand.New(rand.NewPCG(1, 1))
	measureSuccess := func(neededCount, stationCount, shardCount int) float64 {
		successCount := trialCount
		for range trialCount {
			for range stationCount {
				receivedCount := 0
				for range shardCount {
					if random.Float64() >= lossRate {
						receivedCount++
					}
				}
				if receivedCount < neededCount {
					successCount--
					break
				}
			}
		}
		return float64(successCount) / trialCount
	}
	for _, c := range [][2]int{{1, 1}, {1, 20}, {10, 20}, {12, 50}} {
		count := computeShardCount(c[0], c[1], lossRate, success)
		if enough, fewer := measureSuccess(c[0], c[1], count), measureSuccess(c[0], c[1], count-1); enough < success-0.03 || fewer > success+0.03 {
			t.Errorf("%d shards for %d stations: %d reach all in %.2f of the trials and one fewer in %.2f, expected %.2f in between",
				c[0], c[1], count, enough, fewer, success)
		}
	}
}

func TestValidateRefusesContradictorySettings(t *testing.T) {
	base, witness := netip.MustParseAddrPort("192.0.2.1:7400"), netip.MustParseAddrPort("192.0.2.2:7400")
	for name, settings := range map[string]Settings{
		"both roles":     {Broadcast: base, Bases: []netip.AddrPort{witness}},
		"low rate":       {Broadcast: base, Kbit: 1},
		"too many bases": {Bases: make([]netip.AddrPort, MaxBaseCount+1)},
		"only witness":   {Bases: []netip.AddrPort{base, witness}},
	} {
		if settings.Validate([]netip.AddrPort{base, witness}) == nil {
			t.Errorf("%s: no error", name)
		}
	}
	if err := (&Settings{Bases: []netip.AddrPort{base}}).Validate([]netip.AddrPort{base, witness}); err != nil {
		t.Errorf("a base that is one of two witnesses: %v", err)
	}
}

// requireRoundTrip fails the test if a decoded value changes when it is encoded and decoded again.
func requireRoundTrip[T any](t *testing.T, input []byte, decode func([]byte) (T, error), encode func(T) []byte) {
	first, err := decode(input)
	if err != nil {
		return
	}
	second, err := decode(encode(first))
	if err != nil || !bytes.Equal(encode(first), encode(second)) {
		t.Errorf("%T: %+v became %+v, error %v", first, first, second, err)
	}
}

func TestLargestAnswerListFitsOnePacket(t *testing.T) {
	const maxHeadSize = 34
	list := answerList{make([]byte, maxHeadSize), math.MaxInt64, slices.Repeat([]answer{{1, maxAnswerField, 24 * time.Hour}}, maxAnswerCount)}
	f := frame{isBeacon: true, nextNumber: maxBlockCount, proofKind: KindAnswers, data: list.encode()}
	if size := sealOverhead + len(f.encode()); size > maxPacketSize {
		t.Errorf("the packet has %d bytes, limit %d", size, maxPacketSize)
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add((&frame{isBeacon: true, nextNumber: 9, number: 3, proofKind: 0x82, data: []byte{1, 2}}).encode())
	f.Add((&frame{nextNumber: 9, number: 8, size: 3, index: 4, data: []byte{1, 2, 3}}).encode())
	f.Add(appendItem(appendItem(nil, &item{successors: []uint64{1}, data: []byte{1}, payload: []byte{2}}), &item{kind: itemRotation, key: 5}))
	f.Add(join{1, 2, []uint64{3}}.encode())
	f.Add((&welcome{packetNumber: 300, hasReplay: true}).encode())
	f.Add(encodeRepairs([]repair{{1, 2}, {3, 0}}))
	f.Add(append([]byte{typeBroadcast}, make([]byte, sealOverhead+4)...))
	f.Add((&listenerJoin{1, 2, 3, []uint64{4}}).encode())
	f.Add((&answerList{[]byte{1}, 2, []answer{{3, 4, 5 * time.Second}}}).encode())
	f.Add((&request{1, KindRepair, []byte{2}}).seal(3, cellKey{}.newCipher()))
	f.Add((&siteReport{1, []string{"north"}}).encode())
	certificate := credentials.New(1).NewDevice(1, record.LinkClass{}).Certificate
	f.Add((&savedBase{holders: []*record.Certificate{certificate}}).encode())
	f.Add((&savedStation{address: netip.MustParseAddrPort("10.20.0.4:7450"), signer: certificate}).encode())
	f.Fuzz(func(t *testing.T, input []byte) {
		requireRoundTrip(t, input, decodeSiteReport, func(r siteReport) []byte { return r.encode() })
		requireRoundTrip(t, input, decodeListenerJoin, func(j listenerJoin) []byte { return j.encode() })
		requireRoundTrip(t, input, decodeAnswerList, func(l answerList) []byte { return l.encode() })
		if saved := decodeSavedBase(input); saved != nil && decodeSavedBase(saved.encode()) == nil {
			t.Error("the state of a base does not survive its encoding")
		}
		if saved := decodeSavedStation(input); saved != nil && decodeSavedStation(saved.encode()) == nil {
			t.Error("the state of a station does not survive its encoding")
		}
		if _, isValid := readRequestSender(input); isValid {
			if _, isOpened := openRequest(cellKey{1}.newCipher(), input); isOpened {
				t.Error("a request under another key was opened")
			}
		}
		requireRoundTrip(t, input, decodeFrame, func(f frame) []byte { return f.encode() })
		requireRoundTrip(t, input, decodeJoin, join.encode)
		requireRoundTrip(t, input, decodeWelcome, func(w welcome) []byte { return w.encode() })
		requireRoundTrip(t, input, decodeRepairs, encodeRepairs)
		requireRoundTrip(t, input, decodeItems, func(items []*item) (encoded []byte) {
			for _, it := range items {
				encoded = appendItem(encoded, it)
			}
			return encoded
		})
		if _, isValid := readPacketHeader(input); isValid {
			getPacketTag(input)
			if openPacket(record.NetworkID{}, cellKey{}.newCipher(), record.DeviceKey{}, ed25519.Verify, input) != nil {
				t.Error("a packet without a valid signature was opened")
			}
		}
	})
}
