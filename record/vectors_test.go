package record_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const vectorPath = "testdata/vectors.json"

var updateVectors = flag.Bool("update", false, "write the vector files that do not exist")

// vectorFile is documented in docs/record-format.md. Byte strings are hexadecimal.
type vectorFile struct {
	Chains  map[string]string `json:"chains"`
	Vectors []vector          `json:"vectors"`
}

type vector struct {
	Name      string `json:"name"`
	Type      string `json:"type"`
	Chain     string `json:"chain,omitempty"`
	Encoded   string `json:"encoded"`
	Payload   string `json:"payload,omitempty"`
	Expanded  string `json:"expanded,omitempty"`
	Expected  string `json:"expected"`
	ID        string `json:"id,omitempty"`
	Rank      string `json:"rank,omitempty"`
	Tombstone bool   `json:"tombstone,omitempty"`
}

var vectorResults = map[string]error{
	"valid": nil, "malformed": record.ErrMalformed, "unsupported": record.ErrUnsupported, "payload_too_large": record.ErrPayloadTooLarge,
	"payload_mismatch": record.ErrPayloadMismatch, "invalid_signature": record.ErrInvalidSignature, "below_threshold": record.ErrBelowThreshold,
	"repeated_signer": record.ErrRepeatedSigner, "unknown_signer": record.ErrUnknownSigner, "invalid_threshold": record.ErrInvalidThreshold,
	"invalid_key": record.ErrInvalidKey, "key_reuse": record.ErrKeyReuse, "renewal_required": record.ErrRenewalRequired,
	"unknown_generation": record.ErrUnknownGeneration, "superseded": record.ErrSuperseded, "wrong_parent": record.ErrWrongParent,
	"unknown_issuer": record.ErrUnknownIssuer, "invalid_compression": record.ErrInvalidCompression,
}

// evaluate verifies a vector as a peer would, and returns the record's ID.
func (f *vectorFile) evaluate(v vector) (id record.Hash, err error) {
	encoded := must(hex.DecodeString(v.Encoded))
	if v.Type == "genesis" {
		chain, err := record.DecodeChain(record.EncodeSigned(encoded), nil)
		if err != nil {
			return id, err
		}
		return chain.HeadHash(), nil
	}
	chain := must(record.DecodeChain(must(hex.DecodeString(f.Chains[v.Chain])), nil))
	switch v.Type {
	case "order":
		order, err := verifyEnvelope(chain, encoded, nil)
		if err != nil {
			return id, err
		}
		if v.Payload != "" {
			_, err = order.Header().Body.EncodePieces(must(hex.DecodeString(v.Payload)))
		} else if header := order.Header(); header.IsCompressed() {
			var payload []byte
			if payload, err = header.ExpandPayload(header.InlinePayload); err == nil && hex.EncodeToString(payload) != v.Expanded {
				err = record.ErrPayloadMismatch
			}
		}
		return record.Hash(order.ID()), err
	case "rotation":
		if chain, err = chain.Extend(encoded, nil); err != nil {
			return id, err
		}
		return chain.HeadHash(), nil
	case "amendment":
		amendment, err := record.DecodeAmendment(chain.NetworkID(), encoded)
		if err != nil {
			return id, err
		}
		return amendment.ID(), chain.VerifyAmendment(amendment, nil)
	}
	certificate, err := record.DecodeCertificate(encoded)
	if err != nil {
		return id, err
	}
	return certificate.SetEntry(chain.NetworkID()).Value, chain.VerifyCertificate(certificate, nil)
}

func (f *vectorFile) add(recordType, chain, name, expected string, encoded []byte) *vector {
	v := vector{Name: name, Type: recordType, Chain: chain, Encoded: hex.EncodeToString(encoded), Expected: expected}
	if id, _ := f.evaluate(v); expected == "valid" {
		v.ID = id.String()
	}
	f.Vectors = append(f.Vectors, v)
	return &f.Vectors[len(f.Vectors)-1]
}

func generateVectors() *vectorFile {
	first := credentials.New(1)
	order := first.SignOrder(record.Header{Subject: "intake/14", IssuedAt: epoch, ExpiresAt: epoch + 60000, TargetGroups: []string{"north"}}, []byte("close"))
	device := first.NewDevice(7, record.LinkClass{UplinkKbit: 9.6, DownlinkKbit: 9.6, MTU: 576, Metered: true}).Certificate
	second, _ := first.Rotate(credentials.RotationOptions{ReplaceCount: 1, RetireEnrollmentKey: true, Draft: record.RotationDraft{
		IssuedAt: epoch + 1000, SealedOrders: credentials.ListSealEntries(order), RevokedDevices: []record.DeviceKey{{1}},
		IssuedCertificates: []*record.Certificate{device},
	}})
	tokenChain, token := newSecurityKeyChain()
	f := &vectorFile{Chains: map[string]string{
		"first": hex.EncodeToString(first.Chain.Encode()), "second": hex.EncodeToString(second.Chain.Encode()),
		"security_key": hex.EncodeToString(tokenChain.Encode()),
	}}
	f.addOrders(first, second, order.File)
	tokenOrder := must(record.NewOrderFile(tokenChain, record.Header{Subject: "s"}, nil))
	must(0, tokenOrder.Sign(tokenChain, token))
	f.add("order", "security_key", "security key signature", "valid", must(tokenChain.VerifyFile(tokenOrder, nil)))
	f.addRotations(first, second)

	revocation := must(first.Chain.VerifyFile(first.Revoke(device.DeviceKey), nil))
	f.add("amendment", "first", "revocation", "valid", revocation)
	f.add("amendment", "second", "revocation by a removed generation", "superseded", revocation)
	f.add("amendment", "second", "supplement", "valid", must(second.Chain.VerifyFile(second.Adopt(order.ID), nil)))

	promoted := *device
	promoted.Operator = true
	f.add("certificate", "first", "certificate", "valid", device.Encode())
	f.add("certificate", "first", "operator flag set after signing", "invalid_signature", promoted.Encode())
	f.add("certificate", "first", "issuer of a later generation", "unknown_issuer", second.NewDevice(8, record.LinkClass{}).Certificate.Encode())

	genesis, firstKey := first.Chain.Head().Encode(), first.Administrators[0].Public.Point[:]
	f.add("genesis", "", "genesis", "valid", genesis)
	f.add("genesis", "", "key of order 1", "invalid_key", bytes.Replace(genesis, firstKey, append([]byte{1}, make([]byte, 31)...), 1))
	f.add("genesis", "", "key of order 4", "invalid_key", bytes.Replace(genesis, firstKey, make([]byte, 32), 1))
	f.add("genesis", "", "non-canonical key", "invalid_key", bytes.Replace(genesis, firstKey, slices.Concat([]byte{0xf0}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}), 1))
	f.add("genesis", "", "one key for two administrators", "key_reuse", bytes.Replace(genesis, firstKey, first.Administrators[1].Public.Point[:], 1))
	f.add("genesis", "", "administrator is the enrollment key", "key_reuse", bytes.Replace(genesis, firstKey, first.EnrollmentKey.Public.Point[:], 1))
	return f
}

func (f *vectorFile) addOrders(first, second *credentials.Network, file *record.File) {
	add := func(name, expected string, encoded []byte) *vector {
		return f.add("order", "first", name, expected, encoded)
	}
	sign := func(content []byte) []byte {
		return record.EncodeSigned(content, first.SignContent(record.TypeOrder, content, 0, 1, 2))
	}
	signModified := func(modify func(*record.Header)) []byte {
		header := *file.Header()
		modify(&header)
		return sign(header.Encode())
	}
	content, envelope, payload := file.Content(), first.EncodeEnvelope(file, 0, 1, 2), generatePayload(2049)
	add("inline payload", "valid", envelope)
	add("another signer subset", "valid", first.EncodeEnvelope(file, 1, 3, 4))
	add("committed payload", "valid", signModified(func(h *record.Header) { _ = h.SetPayload(payload) })).Payload = hex.EncodeToString(payload)
	add("ignorable extension", "valid", signModified(func(h *record.Header) { h.Extensions = []record.Extension{{Tag: 9, Value: []byte("x")}} }))
	add("critical extension", "unsupported", signModified(func(h *record.Header) { h.Extensions = []record.Extension{{Tag: 9, Critical: true}} }))
	add("later version", "unsupported", sign(slices.Concat([]byte{2}, content[1:])))
	add("later signature algorithm", "unsupported", slices.Concat(envelope[:len(envelope)-65], []byte{7<<5 | 2}, envelope[len(envelope)-64:]))
	add("later generation", "unknown_generation", second.NewOrder("s", epoch, nil).Envelope)
	add("wrong Merkle root", "payload_mismatch", signModified(func(h *record.Header) {
		h.Body = &record.BodyCommitment{Size: len(payload), PayloadHash: sha256.Sum256(payload)}
	})).Payload = hex.EncodeToString(payload)
	add("oversized payload", "payload_too_large", signModified(func(h *record.Header) { h.Body = &record.BodyCommitment{Size: 65537} }))
	add("small payload out of line", "malformed", signModified(func(h *record.Header) { h.Body = &record.BodyCommitment{Size: 1024} }))
	add("undefined flag", "malformed", sign(slices.Concat([]byte{1, 0x80}, content[2:])))
	add("non-minimal varint", "malformed", sign(slices.Concat(content[:2], []byte{0x81, 0}, content[3:])))
	add("trailing byte", "malformed", append(bytes.Clone(envelope), 0))
	add("descending signers", "malformed", first.EncodeEnvelope(file, 2, 1, 0))
	add("four signatures", "malformed", first.EncodeEnvelope(file, 0, 1, 2, 3))
	add("two signatures", "below_threshold", first.EncodeEnvelope(file, 0, 1))
	add("repeated signer", "repeated_signer", first.EncodeEnvelope(file, 0, 0, 1))
	add("signer index 5", "unknown_signer", slices.Concat(envelope[:len(envelope)-65], []byte{5}, envelope[len(envelope)-64:]))
	add("tampered payload", "invalid_signature", bytes.Replace(envelope, []byte("close"), []byte("open!"), 1))
	add("another namespace", "invalid_signature", record.EncodeSigned(content, first.SignContent(record.TypeRotation, content, 0, 1, 2)))
	add("another network", "invalid_signature", credentials.New(2).NewOrder("s", epoch, nil).Envelope)
}

func (f *vectorFile) addRotations(first, second *credentials.Network) {
	add := func(name, expected string, modify func(*record.Rotation)) {
		rotation := copyRotation(second)
		modify(rotation)
		f.add("rotation", "first", name, expected, encodeRotation(first, second, rotation.Encode()))
	}
	add("seal, revoked device and retirement", "valid", func(*record.Rotation) {})
	add("skipped number", "unknown_generation", func(r *record.Rotation) { r.Number = 3 })
	add("wrong parent", "wrong_parent", func(r *record.Rotation) { r.Parent[0]++ })
	add("threshold 0", "invalid_threshold", func(r *record.Rotation) { r.Threshold = 0 })
	add("threshold 2 of 5", "invalid_threshold", func(r *record.Rotation) { r.Threshold = 2 })
	add("three keys carried", "renewal_required", func(r *record.Rotation) { copy(r.Administrators, first.Chain.Head().Administrators[1:4]) })
	add("enrollment key dropped without a retirement", "malformed", func(r *record.Rotation) { r.Retirements = nil })
	content := copyRotation(second).Encode()
	f.add("rotation", "second", "repeated number", "superseded", encodeRotation(first, second, content))
	f.add("rotation", "first", "signed only by the incoming generation", "below_threshold", record.EncodeSigned(content, second.SignContent(record.TypeRotation, content, 0, 1, 2), nil))
	f.add("rotation", "first", "signed twice by the outgoing generation", "invalid_signature", encodeRotation(first, first, content))
	third, _ := second.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{RevokedDevices: []record.DeviceKey{{1}}}})
	forgetful := copyRotation(third)
	forgetful.RevokedDevices = nil
	f.add("rotation", "second", "fewer revoked devices", "malformed", encodeRotation(second, third, forgetful.Encode()))
}

func readVectors() vectorFile { return readVectorFile(vectorPath) }

func readVectorFile(path string) (f vectorFile) {
	must(0, json.Unmarshal(must(os.ReadFile(path)), &f))
	return f
}

func TestPublishedVectors(t *testing.T) { checkVectorFile(t, vectorPath, generateVectors()) }

func checkVectorFile(t *testing.T, path string, vectors *vectorFile) {
	generated := append(must(json.MarshalIndent(vectors, "", "  ")), '\n')
	if _, err := os.Stat(path); err != nil && *updateVectors {
		must(0, os.WriteFile(path, generated, 0o644))
	}
	if !bytes.Equal(generated, must(os.ReadFile(path))) {
		t.Errorf("the encoders no longer produce %s; a released format must not change", path)
	}
	published := readVectorFile(path)
	for _, v := range published.Vectors {
		t.Run(v.Type+"/"+v.Name, func(t *testing.T) {
			id, err := published.evaluate(v)
			expectError(t, err, vectorResults[v.Expected])
			if err == nil && id.String() != v.ID {
				t.Errorf("ID %s, expected %s", id, v.ID)
			}
			dependsOnVerifier := slices.Contains([]string{"valid", "unsupported", "unknown_generation", "superseded", "wrong_parent", "unknown_issuer", "invalid_compression"}, v.Expected)
			if record.IsProvablyInvalid(err) == dependsOnVerifier {
				t.Errorf("IsProvablyInvalid(%v) is %t", err, dependsOnVerifier)
			}
		})
	}
}
