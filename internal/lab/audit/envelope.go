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
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// From docs/record-format.md.
const (
	orderType      = 3
	orderNamespace = "quorumcast-order"
	// taggedSignatureSize is the size of a signer's index and its Ed25519 signature.
	taggedSignatureSize = 1 + ed25519.SignatureSize
)

// VerifyEnvelope reports whether encoded has the header of a published order, and valid signatures of exactly the
// threshold of that generation's administrators.
func VerifyEnvelope(signed *workload.Workload, published *checker.Checker, encoded []byte) bool {
	headerSize, offset := binary.Uvarint(encoded)
	if offset <= 0 || headerSize > uint64(len(encoded)-offset) {
		return false
	}
	header, signatures := encoded[offset:][:headerSize], encoded[offset:][headerSize:]
	network := signed.Generations[0].Chain.NetworkID()
	statement := slices.Concat([]byte{orderType}, network[:], header)
	orderIndex, _, isPublished := published.FindOrder(sha256.Sum256(statement))
	if !isPublished || len(signatures) != 1+credentials.Threshold*taggedSignatureSize || signatures[0] != credentials.Threshold {
		return false
	}
	administrators, previousIndex := signed.Generations[signed.Plan.Orders[orderIndex].Generation-1].Administrators, -1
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
