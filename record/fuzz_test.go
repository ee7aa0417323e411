package record_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// acceptSignature lets the fuzzer reach the rules behind the signature checks.
func acceptSignature(ed25519.PublicKey, []byte, []byte) bool { return true }

// fuzzCanonical seeds f with the vectors of recordType. reencode returns nil for input that it refuses,
// and otherwise encodes the decoded fields, which must give the input again.
func fuzzCanonical(f *testing.F, recordType string, reencode func(encoded []byte) []byte) {
	for _, v := range append(readVectors().Vectors, generateCompressionVectors().Vectors...) {
		if v.Type == recordType {
			f.Add(must(hex.DecodeString(v.Encoded)))
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if reencoded := reencode(encoded); reencoded != nil && !bytes.Equal(reencoded, encoded) {
			t.Fatalf("accepted %x, whose canonical encoding is %x", encoded, reencoded)
		}
	})
}

func FuzzEnvelope(f *testing.F) {
	chain := credentials.New(1).Chain
	fuzzCanonical(f, "order", func(encoded []byte) []byte {
		envelope, err := record.DecodeEnvelope(chain.NetworkID(), encoded)
		if err != nil {
			return nil
		}
		_, _ = chain.VerifyEnvelope(envelope, acceptSignature)
		if body := envelope.Header().Body; body != nil {
			_ = body.VerifyPiece(int(encoded[len(encoded)-1]), make([]byte, body.ShardLength()+body.ProofLength()))
		}
		return record.EncodeSigned(envelope.Header().Encode(), envelope.Signatures())
	})
}

func FuzzRotation(f *testing.F) {
	chain := credentials.New(1).Chain
	fuzzCanonical(f, "rotation", func(encoded []byte) []byte {
		rotation, err := record.DecodeRotation(chain.NetworkID(), encoded)
		if err != nil {
			return nil
		}
		_, _ = chain.ExtendDecoded(rotation, acceptSignature)
		content := record.EncodeSigned(rotation.Rotation.Encode())
		return append(content, encoded[min(len(content), len(encoded)):]...)
	})
}

func FuzzCertificate(f *testing.F) {
	chain := credentials.New(1).Chain
	fuzzCanonical(f, "certificate", func(encoded []byte) []byte {
		certificate, err := record.DecodeCertificate(encoded)
		if err != nil {
			return nil
		}
		_ = chain.VerifyCertificate(certificate, acceptSignature)
		return certificate.Encode()
	})
}

func FuzzAmendment(f *testing.F) {
	chain := credentials.New(1).Chain
	fuzzCanonical(f, "amendment", func(encoded []byte) []byte {
		amendment, err := record.DecodeAmendment(chain.NetworkID(), encoded)
		if err != nil || len(amendment.Extensions) > 0 || chain.VerifyAmendment(amendment, acceptSignature) != nil {
			return nil
		}
		file, err := record.NewRevocationFile(chain, amendment.IssuedAt, amendment.Reason, amendment.RevokedDevices)
		if err != nil {
			file = must(record.NewSupplementFile(chain, amendment.IssuedAt, amendment.Reason, amendment.AdoptedOrders))
		}
		content := append([]byte{byte(file.Type())}, record.EncodeSigned(file.Content())...)
		return append(content, encoded[min(len(content), len(encoded)):]...)
	})
}

func FuzzChain(f *testing.F) {
	for _, chain := range readVectors().Chains {
		f.Add(must(hex.DecodeString(chain)))
	}
	fuzzCanonical(f, "", func(encoded []byte) []byte {
		chain, err := record.DecodeChain(encoded, acceptSignature)
		if err != nil {
			return nil
		}
		return chain.Encode()
	})
}

func listSampleFiles() []*record.File {
	network := credentials.New(1)
	order := network.NewOrder("s", epoch, generatePayload(1100))
	_, rotation := network.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{SealedOrders: credentials.ListSealEntries(order)}})
	return []*record.File{network.NewOrder("s", epoch, nil).File, order.File, rotation, network.Revoke(record.DeviceKey{1}), network.Adopt(order.ID)}
}

func FuzzFile(f *testing.F) {
	chain := credentials.New(1).Chain
	for _, file := range listSampleFiles() {
		f.Add(file.Encode())
	}
	fuzzCanonical(f, "", func(encoded []byte) []byte {
		file, err := record.DecodeFile(encoded)
		if err != nil {
			return nil
		}
		_, _ = chain.VerifyFile(file, acceptSignature)
		return must(record.ParseFile(file.Armor())).Encode()
	})
}

func FuzzText(f *testing.F) {
	for _, file := range listSampleFiles() {
		f.Add(file.Armor())
		f.Add(file.Signatures()[0].Armor(record.TypeOrder))
		f.Add([]byte(file.Signatures()[0].Key.String()))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if file, err := record.ParseFile(text); err == nil && must(record.ParseFile(file.Armor())).ID() != file.ID() {
			t.Fatal("the record changed in a round trip")
		}
		if signature, err := record.ParseSignature(record.TypeOrder, text); err == nil {
			must(record.ParseSignature(record.TypeOrder, signature.Armor(record.TypeOrder)))
		}
		if key, err := record.ParsePublicKey(text); err == nil && must(record.ParsePublicKey([]byte(key.String()))) != key {
			t.Fatal("the key changed in a round trip")
		}
	})
}
