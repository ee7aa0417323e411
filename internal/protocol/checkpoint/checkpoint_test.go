package checkpoint

import (
	"crypto/ed25519"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/session"
)

// buildProofs returns the proofs of one checkpoint by their tick counts.
func buildProofs(c *Checkpoint) (proofs []Proof) {
	var i issuer
	i.buildChain(c, rand.New(rand.NewPCG(1, 2)))
	for tickCount, value := range i.chain {
		proofs = append(proofs, Proof{c, tickCount, value})
	}
	return proofs
}

func buildLargestAnswer() Answer {
	c := &Checkpoint{
		Slot: maxSlot, Generation: maxCount, NewestIssuedAt: maxIssueTime, Digest: Digest{Count: maxCount},
		Prefixes: make([]uint64, MaxPrefixCount),
	}
	return Answer{Elapsed: SlotDuration, Proof: buildProofs(c)[ChainLength], Signature: make([]byte, ed25519.SignatureSize)}
}

func TestQueriesAreAsLargeAsTheirRepliesAndFitASignal(t *testing.T) {
	answer := buildLargestAnswer()
	if size := len(answer.Encode()); size != QuerySize {
		t.Errorf("the largest answer has %d bytes, expected QuerySize %d", size, QuerySize)
	}
	if size := 1 + max(QuerySize, CertificateQuerySize); size > session.MaxSignalSize {
		t.Errorf("a query has %d bytes, expected at most %d", size, session.MaxSignalSize)
	}
}

func TestHashChainAcceptsOnlyItsOwnValues(t *testing.T) {
	proofs, otherRun := buildProofs(&Checkpoint{Slot: 7}), buildProofs(&Checkpoint{Slot: 7, Run: 1})
	for _, test := range []struct {
		name       string
		tickCount  int
		value      ChainValue
		isExpected bool
	}{
		{"next", 11, proofs[11].Value, true},
		{"last", ChainLength, proofs[ChainLength].Value, true},
		{"repeated", 10, proofs[10].Value, true},
		{"earlier", 3, proofs[3].Value, true},
		{"known value at a later index", 11, proofs[10].Value, false},
		{"earlier value at a later index", 11, proofs[9].Value, false},
		{"same seed in another run", 11, otherRun[11].Value, false},
	} {
		if isExtended := proofs[10].isExtendedBy(test.tickCount, test.value); isExtended != test.isExpected {
			t.Errorf("%s: accepted %v, expected %v", test.name, isExtended, test.isExpected)
		}
	}
}

func TestAnchorNeverDatesAProofTooLate(t *testing.T) {
	const trueOrigin = 100 * time.Second
	w := newStream()
	for _, test := range []struct{ sentAt, delay, maxError time.Duration }{
		{200 * time.Second, 9 * time.Second, 9 * time.Second},
		{300 * time.Second, time.Second, time.Second},
		{400 * time.Second, 20 * time.Second, 1010 * time.Millisecond}, // The earlier anchor is better, despite drift.
	} {
		clock := test.sentAt + test.delay - trueOrigin
		w.setAnchor(test.sentAt, &Answer{
			Elapsed: clock % SlotDuration, Proof: Proof{Checkpoint: &Checkpoint{Slot: int(clock / SlotDuration)}},
		})
		if w.origin > trueOrigin || w.origin < trueOrigin-test.maxError {
			t.Errorf("query at %v: origin %v, expected at most %v before %v", test.sentAt, w.origin, test.maxError, trueOrigin)
		}
	}
}

func TestHasSubset(t *testing.T) {
	checksums := []uint32{1, 10, 100, 1<<32 - 1}
	for target, isExpected := range map[Digest]bool{
		{}: true, {1, 100}: true, {2, 101}: true, {2, 9}: true, {4, 110}: true,
		{0, 1}: false, {1, 11}: false, {2, 20}: false, {5, 110}: false,
	} {
		if isFound := hasSubset(checksums, target); isFound != isExpected {
			t.Errorf("target %+v: found %v, expected %v", target, isFound, isExpected)
		}
	}
}

func checkRoundTrip[T any](t *testing.T, body []byte, decode func([]byte) (T, error), encode func(*T) []byte) {
	decoded, err := decode(body)
	if err != nil {
		return
	}
	if again, err := decode(encode(&decoded)); err != nil || !reflect.DeepEqual(decoded, again) {
		t.Errorf("%+v became %+v, error %v", decoded, again, err)
	}
}

func FuzzDecoders(f *testing.F) {
	answer, request := buildLargestAnswer(), Request{Stride: sparseStride, Age: MaxAge, Witnesses: []WitnessID{1, 2}}
	for _, body := range [][]byte{
		answer.Encode(), answer.Proof.Encode(), answer.Proof.GetTick().Encode(), request.Encode(),
	} {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		checkRoundTrip(t, body, DecodeAnswer, (*Answer).Encode)
		checkRoundTrip(t, body, DecodeProof, (*Proof).Encode)
		checkRoundTrip(t, body, DecodeTick, (*Tick).Encode)
		checkRoundTrip(t, body, DecodeRequest, (*Request).Encode)
	})
}
