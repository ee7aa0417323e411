// Package audit judges whether the order data that an honest peer sends is what the administrators signed.
// It shares no verification code with the product, so a defect there cannot hide from it.
package audit

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/hiddeco/sshsig"
	"golang.org/x/crypto/ssh"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// From docs/record-format.md and docs/protocol.md.
const (
	reportDomain   = "quorumcast unsealed order report 1"
	orderType      = 3
	orderNamespace = "quorumcast-order"
	// taggedSignatureSize is the size of a signer's index and its Ed25519 signature.
	taggedSignatureSize = 1 + ed25519.SignatureSize
)

// VerifyEnvelope reports whether encoded has the header of a published order, and valid signatures of exactly the
// threshold of that generation's administrators.
func VerifyEnvelope(signed *workload.Workload, published *checker.Checker, encoded []byte) bool {
	return verifySignatures(signed, encoded, func(id record.OrderID) uint32 {
		if orderIndex, _, isPublished := published.FindOrder(id); isPublished {
			return signed.Plan.Orders[orderIndex].Generation
		}
		return 0
	})
}

// VerifyReport reports whether encoded is a report of an unsealed order that an enrolled device has signed, and whose
// envelope has a valid threshold of its own generation. The order need not be published: no peer can tell one that
// leaked keys have signed, and a report never leads to a delivery.
func VerifyReport(signed *workload.Workload, encoded []byte) bool {
	reader, network := wire.NewReader(encoded), signed.Generations[0].Chain.NetworkID()
	signature, certificate, encodedEnvelope := reader.Bytes(ed25519.SignatureSize), reader.LengthPrefixed(), reader.Rest()
	reporter, certificateErr := record.DecodeCertificate(certificate)
	envelope, envelopeErr := record.DecodeEnvelope(network, encodedEnvelope)
	if certificateErr != nil || envelopeErr != nil {
		return false
	}
	peerIndex, isEnrolled := signed.FindPeer(reporter.Serial)
	id := envelope.ID()
	return isEnrolled && bytes.Equal(certificate, signed.Enroll(peerIndex).Certificate.Encode()) &&
		ed25519.Verify(reporter.DeviceKey[:], slices.Concat([]byte(reportDomain), network[:], id[:], certificate), signature) &&
		verifySignatures(signed, encodedEnvelope, func(record.OrderID) uint32 { return envelope.Header().Generation })
}

// verifySignatures checks an envelope against the generation that findGeneration returns for its ID, or fails if that is 0.
func verifySignatures(signed *workload.Workload, encoded []byte, findGeneration func(record.OrderID) uint32) bool {
	headerSize, offset := binary.Uvarint(encoded)
	if offset <= 0 || headerSize > uint64(len(encoded)-offset) {
		return false
	}
	header, signatures := encoded[offset:][:headerSize], encoded[offset:][headerSize:]
	network := signed.Generations[0].Chain.NetworkID()
	statement := slices.Concat([]byte{orderType}, network[:], header)
	generation := findGeneration(sha256.Sum256(statement))
	if generation == 0 || generation > uint32(len(signed.Generations)) ||
		len(signatures) != 1+credentials.Threshold*taggedSignatureSize || signatures[0] != credentials.Threshold {
		return false
	}
	administrators, previousIndex := signed.Generations[generation-1].Administrators, -1
	for tagged := range slices.Chunk(signatures[1:], taggedSignatureSize) {
		index := int(tagged[0])
		if index <= previousIndex || index >= len(administrators) {
			return false
		}
		key := administrators[index].Signer.PublicKey()
		signature := &sshsig.Signature{
			Version: 1, PublicKey: key, Namespace: orderNamespace, HashAlgorithm: sshsig.HashSHA512,
			Signature: &ssh.Signature{Format: key.Type(), Blob: tagged[1:]},
		}
		if sshsig.Verify(bytes.NewReader(statement), signature, key, sshsig.HashSHA512, orderNamespace) != nil {
			return false
		}
		previousIndex = index
	}
	return true
}
