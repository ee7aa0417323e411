package simulator

import (
	"bytes"
	"crypto/ed25519"
	"hash/maphash"
	"slices"
	"sync"

	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/record"
)

// internKeyLength is the number of bytes, from each end of a value, that select its entry.
const internKeyLength = 64

// cache shares immutable bytes and the results of pure functions between peers. It only saves real time
// and memory: a hit and a miss return the same value and charge the same virtual CPU time.
// It holds only valid records, so hostile peers cannot make it grow.
type cache struct {
	seed maphash.Seed
	// values maps hashValue to the []byte of the workload's envelopes, payloads and pieces.
	values sync.Map
	// bodies holds the workload's out-of-line bodies. It changes only between windows.
	bodies         map[record.BodyCommitment]*body
	bodiesByPrefix map[uint64]*body
	// bodiesByCompactShard maps hashValue of each compact shard that was encoded to its *body.
	bodiesByCompactShard sync.Map
	ordersByPrefix       map[uint64]*workload.Order
	// validSignatures maps the hash of a signature to its *signedMessage.
	validSignatures sync.Map
	// certificates maps the hash of an enrolled certificate's encoding to its *decodedCertificate.
	certificates sync.Map
}

type decodedCertificate struct {
	encoded     []byte
	certificate *record.Certificate
}

type body struct {
	payload                     []byte
	shardLength                 int
	getPieces, getCompactShards func() ([][]byte, error)
}

type signedMessage struct{ key, message, signature []byte }

func newCache() *cache {
	return &cache{seed: maphash.MakeSeed(), bodies: map[record.BodyCommitment]*body{}, bodiesByPrefix: map[uint64]*body{}, ordersByPrefix: map[uint64]*workload.Order{}}
}

func (c *cache) hashValue(value []byte) uint64 {
	length := min(len(value), internKeyLength)
	return 3*maphash.Bytes(c.seed, value[:length]) + maphash.Bytes(c.seed, value[len(value)-length:])
}

func (c *cache) addValues(values ...[]byte) {
	for _, value := range values {
		c.values.Store(c.hashValue(value), slices.Clip(value))
	}
}

func (c *cache) addOrder(order *workload.Order) {
	c.addValues(order.Envelope)
	c.ordersByPrefix[order.ID.Prefix()] = order
	commitment := order.Verified.Header().Body
	if commitment == nil {
		return
	}
	c.addValues(order.Payload)
	c.bodies[*commitment] = &body{
		payload: order.Payload, shardLength: commitment.ShardLength(),
		getPieces: sync.OnceValues(func() ([][]byte, error) {
			pieces, err := commitment.EncodePieces(order.Payload)
			for _, piece := range pieces {
				c.addValues(piece, piece[:commitment.ShardLength()])
			}
			return pieces, err
		}),
		getCompactShards: sync.OnceValues(func() ([][]byte, error) {
			shards, err := transfer.EncodeCompactShards(order.Payload)
			c.addValues(shards...)
			for _, shard := range shards {
				c.bodiesByCompactShard.Store(c.hashValue(shard), c.bodies[*commitment])
			}
			return shards, err
		}),
	}
	c.bodiesByPrefix[order.ID.Prefix()] = c.bodies[*commitment]
}

// findValue returns the shared copy of value if it belongs to the workload, or else nil.
func (c *cache) findValue(value []byte) []byte {
	if entry, found := c.values.Load(c.hashValue(value)); found && bytes.Equal(entry.([]byte), value) {
		return entry.([]byte)
	}
	return nil
}

// intern returns an immutable copy of value, which is shared if it belongs to the workload.
func (c *cache) intern(value []byte) []byte {
	if shared := c.findValue(value); shared != nil {
		return shared
	}
	return bytes.Clone(value)
}

func (c *cache) addCertificate(certificate *record.Certificate) {
	encoded := certificate.Encode()
	if decoded, err := record.DecodeCertificate(encoded); err == nil {
		c.certificates.Store(maphash.Bytes(c.seed, encoded), &decodedCertificate{encoded, decoded})
	}
}

func (c *cache) decodeCertificate(encoded []byte) (*record.Certificate, error) {
	if entry, found := c.certificates.Load(maphash.Bytes(c.seed, encoded)); found {
		if known := entry.(*decodedCertificate); bytes.Equal(known.encoded, encoded) {
			return known.certificate, nil
		}
	}
	return record.DecodeCertificate(encoded)
}

func (c *cache) verifySignature(key ed25519.PublicKey, message, signature []byte) bool {
	hash := maphash.Bytes(c.seed, signature)
	if entry, found := c.validSignatures.Load(hash); found {
		if known := entry.(*signedMessage); bytes.Equal(known.key, key) && bytes.Equal(known.message, message) && bytes.Equal(known.signature, signature) {
			return true
		}
	}
	if !ed25519.Verify(key, message, signature) {
		return false
	}
	c.validSignatures.Store(hash, &signedMessage{bytes.Clone(key), bytes.Clone(message), bytes.Clone(signature)})
	return true
}

func (c *cache) encodePieces(commitment *record.BodyCommitment, payload []byte) ([][]byte, error) {
	if body := c.bodies[*commitment]; body != nil && bytes.Equal(body.payload, payload) {
		return body.getPieces()
	}
	return commitment.EncodePieces(payload)
}

// decodePayload skips the decoding if there are enough pieces and all of them are the true ones.
func (c *cache) decodePayload(commitment *record.BodyCommitment, pieces [][]byte) ([]byte, error) {
	if body := c.bodies[*commitment]; body != nil {
		truePieces, err := body.getPieces()
		if err == nil && countTruePieces(pieces, truePieces, body.shardLength) >= commitment.DataShardCount() {
			return body.payload, nil
		}
	}
	return commitment.DecodePayload(pieces)
}

// decodeCompactShards skips the decoding if all shards are true ones of a body, and hold at least its size.
func (c *cache) decodeCompactShards(shards [][]byte, size int) ([]byte, error) {
	first := shards[max(slices.IndexFunc(shards, func(shard []byte) bool { return shard != nil }), 0)]
	if entry, found := c.bodiesByCompactShard.Load(c.hashValue(first)); found {
		body := entry.(*body)
		trueShards, err := body.getCompactShards()
		if err == nil && size == len(body.payload) && countTruePieces(shards, trueShards, len(trueShards[0]))*len(first) >= size {
			return body.payload, nil
		}
	}
	return transfer.DecodeCompactShards(shards, size)
}

// countTruePieces returns the number of pieces that are not nil, or 0 if one of them is shorter than shardLength or false.
func countTruePieces(pieces, truePieces [][]byte, shardLength int) (count int) {
	if len(pieces) != len(truePieces) {
		return 0
	}
	for index, piece := range pieces {
		if piece == nil {
			continue
		}
		if len(piece) < shardLength || !bytes.HasPrefix(truePieces[index], piece) {
			return 0
		}
		count++
	}
	return count
}

// verifySignature is the peer's record.SignatureVerifier.
func (n *node) verifySignature(key ed25519.PublicKey, message, signature []byte) bool {
	n.cpu.chargeOperation()
	switch {
	case n.now < 0, checkpoint.IsSignedMessage(message), registration.IsSignedMessage(message):
	case bytes.Equal(key, n.simulation.workload.Generations[0].EnrollmentKey.Public.Point[:]):
		n.certificateCheckCount++
	default:
		n.signatureCheckCount++
	}
	return n.simulation.cache.verifySignature(key, message, signature) || n.simulation.options.Defects[n.index] == DefectNoVerification
}

func (n *node) encodePieces(commitment *record.BodyCommitment, payload []byte) ([][]byte, error) {
	parityCount := commitment.ShardCount() - commitment.DataShardCount()
	n.cpu.chargeCoding(commitment.Size+commitment.ShardCount()*commitment.ShardLength(), parityCount*commitment.Size)
	if n.simulation.options.Defects[n.index] == DefectWrongPieces {
		pieces, err := commitment.EncodePieces(payload)
		for _, piece := range pieces {
			piece[0]++
		}
		return pieces, err
	}
	return n.simulation.cache.encodePieces(commitment, payload)
}

func (n *node) decodePayload(commitment *record.BodyCommitment, pieces [][]byte) ([]byte, error) {
	missingCount := 0
	for _, piece := range pieces[:min(len(pieces), commitment.DataShardCount())] {
		if piece == nil {
			missingCount++
		}
	}
	n.cpu.chargeCoding(commitment.Size, missingCount*commitment.Size)
	return n.simulation.cache.decodePayload(commitment, pieces)
}
