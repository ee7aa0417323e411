package record_test

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// Known failure: a verifier counts one signer several times, by repeating a signature or with distinct valid ones.
func TestRepeatedSignerDoesNotReachThreshold(t *testing.T) {
	network := credentials.New(1)
	file := network.NewOrder("intake/14", epoch, []byte("open")).File
	for _, signerIndexes := range [][]int{{0, 0, 0}, {0, 0, 1}, {0, 1, 0}} {
		for _, nonceStep := range []int{0, 1} {
			var indexed []record.IndexedSignature
			var signatures []record.Signature
			for i, index := range signerIndexes {
				signer := nonceSigner{network.Administrators[index], byte(i * nonceStep)}
				signature := must(record.SignContent(record.TypeOrder, file.NetworkID(), file.Content(), signer))
				if !file.IsValidSignature(signature) {
					t.Fatal("the test's signature is not valid")
				}
				indexed, signatures = append(indexed, record.IndexedSignature{SignerIndex: index, Value: signature.Value}), append(signatures, signature)
			}
			checkCount := 0
			_, err := verifyEnvelope(network.Chain, record.EncodeSigned(file.Content(), indexed), countChecks(&checkCount))
			expectError(t, err, record.ErrRepeatedSigner)
			if checkCount != 0 || !record.IsProvablyInvalid(err) {
				t.Errorf("signers %v: %d signature checks, provable %t", signerIndexes, checkCount, record.IsProvablyInvalid(err))
			}
			_, err = network.Chain.VerifyFile(file.WithSignatures(signatures...), nil)
			expectError(t, err, record.ErrBelowThreshold)
			_, err = record.ParseFile(file.WithSignatures(signatures...).Armor())
			expectError(t, err, record.ErrRepeatedSigner)
		}
	}
}

// Known failure: the ID covers the signatures, so the same order in different bytes is delivered again.
func TestOrderIDIgnoresSignatures(t *testing.T) {
	network := credentials.New(1)
	order := network.NewOrder("intake/14", epoch, []byte("close"))
	subsetCount := 0
	for mask := range uint(1 << credentials.AdministratorCount) {
		if bits.OnesCount(mask) < credentials.Threshold {
			continue
		}
		subsetCount++
		var signatures []record.Signature
		for index, key := range slices.Backward(network.Administrators) {
			if mask>>index&1 == 1 {
				signatures = append(signatures, must(record.SignContent(record.TypeOrder, order.File.NetworkID(), order.File.Content(), nonceSigner{key, byte(mask)})))
			}
		}
		file := must(record.ParseFile(order.File.WithSignatures(signatures...).Armor()))
		verified := must(verifyEnvelope(network.Chain, must(network.Chain.VerifyFile(file, nil)), nil))
		if verified.ID() != order.ID || bytes.Equal(verified.Encode(), order.Envelope) {
			t.Errorf("signers %05b: ID %s, expected %s in other bytes", mask, verified.ID(), order.ID)
		}
	}
	if subsetCount != 16 {
		t.Errorf("tested %d subsets, expected 16", subsetCount)
	}
	reordered := must(record.DecodeEnvelope(network.Chain.NetworkID(), network.EncodeEnvelope(order.File, 2, 1, 0)))
	if reordered.ID() != order.ID {
		t.Errorf("reordered signatures: ID %s, expected %s", reordered.ID(), order.ID)
	}
}

func TestVerificationStopsAtFirstInvalidSignature(t *testing.T) {
	network := credentials.New(1)
	order := network.NewOrder("s", epoch, nil)
	checkCount := 0
	must(verifyEnvelope(network.Chain, order.Envelope, countChecks(&checkCount)))
	must(network.Chain.VerifyOrderFile(network.Sign(order.File, 0, 1, 2, 3, 4), countChecks(&checkCount)))
	if checkCount != 2*credentials.Threshold {
		t.Errorf("%d checks for two valid orders, expected %d", checkCount, 2*credentials.Threshold)
	}
	checkCount = 0
	_, err := verifyEnvelope(credentials.New(2).Chain, order.Envelope, countChecks(&checkCount))
	expectError(t, err, record.ErrInvalidSignature)
	if checkCount != 1 {
		t.Errorf("%d checks for a forged order, expected 1", checkCount)
	}
}

func TestEveryBitOfAnEnvelopeIsProtected(t *testing.T) {
	network := credentials.New(1)
	header := record.Header{Subject: "s", IssuedAt: epoch, ExpiresAt: epoch + 1, TargetGroups: []string{"north"}, OneShot: true}
	order := network.SignOrder(header, generatePayload(2000))
	for bit := range 8 * len(order.Envelope) {
		tampered := bytes.Clone(order.Envelope)
		tampered[bit/8] ^= 1 << (bit % 8)
		if _, err := verifyEnvelope(network.Chain, tampered, nil); err == nil {
			t.Fatalf("accepted an envelope with bit %d flipped", bit)
		}
	}
}

func TestSignatureOfOneTypeDoesNotVerifyAsAnother(t *testing.T) {
	network := credentials.New(1)
	encoded := must(network.Chain.VerifyFile(network.Revoke(record.DeviceKey{1}), nil))
	encoded[0] = byte(record.TypeSupplement)
	expectError(t, network.Chain.VerifyAmendment(must(record.DecodeAmendment(network.Chain.NetworkID(), encoded)), nil), record.ErrInvalidSignature)
}

func TestOrderLimitsNameTheField(t *testing.T) {
	chain := credentials.New(1).Chain
	for expected, header := range map[string]record.Header{
		"subject is empty":                 {},
		"subject has 256 bytes, limit 255": {Subject: strings.Repeat("s", 256)},
		"not UTF-8":                        {Subject: "\xff"},
		"issued_at is":                     {Subject: "s", IssuedAt: -1},
		"is not after issued_at":           {Subject: "s", IssuedAt: 5, ExpiresAt: 5},
		"has a control character":          {Subject: "s", TargetGroups: []string{"a\nb"}},
		"group count is 17, limit 16":      {Subject: "s", TargetGroups: strings.Split("abcdefghijklmnopq", "")},
	} {
		if _, err := record.NewOrderFile(chain, header, nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected one with %q", err, expected)
		}
	}
	_, err := record.NewOrderFile(chain, record.Header{Subject: "s"}, make([]byte, record.MaxPayloadSize+1))
	expectError(t, err, record.ErrPayloadTooLarge)
}

func TestEnvelopeSizes(t *testing.T) {
	network := credentials.New(1)
	if overhead := len(network.NewOrder("intake/14", epoch, make([]byte, 256)).Envelope) - 256; overhead > 231 {
		t.Errorf("a small order has %d bytes of overhead, expected at most 231", overhead)
	}
	header := record.Header{
		Generation: record.MaxGeneration, Subject: strings.Repeat("s", record.MaxSubjectSize), IssuedAt: 1 << 47, ExpiresAt: 1<<47 + 1,
		InlinePayload: make([]byte, record.MaxInlinePayloadSize),
	}
	for i := range record.MaxGroupCount {
		header.TargetGroups = append(header.TargetGroups, fmt.Sprintf("%0*d", record.MaxNameSize, i))
	}
	for i := range record.MaxExtensionCount {
		header.Extensions = append(header.Extensions, record.Extension{Tag: uint16(65000 + i), Value: make([]byte, record.MaxExtensionSize)})
	}
	largest := record.EncodeSigned(header.Encode(), slices.Repeat([]record.IndexedSignature{{Value: make([]byte, 69)}}, record.MaxAdministratorCount))
	must(record.DecodeEnvelope(record.NetworkID{}, largest))
	if len(largest) > record.MaxEnvelopeSize {
		t.Errorf("the largest envelope has %d bytes, MaxEnvelopeSize is %d", len(largest), record.MaxEnvelopeSize)
	}
}

func TestIssueTimeMayBeFiveMinutesAhead(t *testing.T) {
	file := credentials.New(1).NewOrder("s", epoch, nil).File
	expectError(t, file.CheckIssueTime(time.UnixMilli(epoch).Add(-5*time.Minute)), nil)
	expectError(t, file.CheckIssueTime(time.UnixMilli(epoch-1).Add(-5*time.Minute)), record.ErrIssuedInFuture)
}

func TestExportedOrderVerifiesOffline(t *testing.T) {
	network := credentials.New(1)
	for _, size := range []int{0, 10, 5000} {
		order := network.NewOrder("s", epoch, generatePayload(size))
		exported := must(network.Chain.ExportOrder(order.Verified.Envelope(), order.Payload))
		if !bytes.Equal(exported.Armor(), order.File.Armor()) {
			t.Errorf("payload size %d: the export differs from the published file", size)
		}
		expectError(t, order.Verified.VerifyPayload(order.Payload), nil)
		expectError(t, order.Verified.VerifyPayload(append(bytes.Clone(order.Payload), 0)), record.ErrPayloadMismatch)
	}
}

func BenchmarkVerifyEnvelope(b *testing.B) {
	network := credentials.New(1)
	envelope := network.NewOrder("intake/14", epoch, make([]byte, 256)).Envelope
	for b.Loop() {
		must(verifyEnvelope(network.Chain, envelope, nil))
	}
}

func BenchmarkDecodeEnvelope(b *testing.B) {
	envelope := credentials.New(1).NewOrder("intake/14", epoch, make([]byte, 256)).Envelope
	for b.Loop() {
		must(record.DecodeEnvelope(record.NetworkID{}, envelope))
	}
}
