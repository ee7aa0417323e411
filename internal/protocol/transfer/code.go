package transfer

import (
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"marrowbasin.example/quorumcast/record"
)

const (
	maxShardCount = 256 // the size of GF(2^8)
	// minCompactShardCount keeps the library from building a table of 32 MB on processors without vector instructions.
	minCompactShardCount = 20
	compactExpansion     = 3
)

// layout describes a systematic erasure code: any dataCount of its shards restore the payload.
type layout struct{ dataCount, totalCount, shardLength int }

// computeLayout returns the layout of the signed code of body, or that of its compact code.
func computeLayout(body *record.BodyCommitment, form Form) layout {
	if form == FormCompactShards {
		return computeCompactLayout(body.Size)
	}
	return layout{body.DataShardCount(), body.ShardCount(), body.ShardLength()}
}

func computeCompactLayout(size int) layout { return computeLayoutWithin(size, compactSize) }

func computeLayoutWithin(size, maxShardLength int) layout {
	dataCount := divideRoundingUp(size, maxShardLength)
	totalCount := min(max(compactExpansion*dataCount, minCompactShardCount), maxShardCount)
	return layout{dataCount, totalCount, divideRoundingUp(size, dataCount)}
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// sliceData returns the part of data that belongs to the data shard at index. The last ones may be short.
func (l layout) sliceData(data []byte, index int) []byte {
	return data[min(index*l.shardLength, len(data)):min((index+1)*l.shardLength, len(data))]
}

// getDataShard is sliceData, padded with zeros.
func (l layout) getDataShard(payload []byte, index int) []byte {
	shard := slices.Clip(l.sliceData(payload, index))
	return append(shard, make([]byte, l.shardLength-len(shard))...)
}

// joinDataShards returns the payload of size bytes, or nil if a data shard is missing. It ignores proofs.
func (l layout) joinDataShards(shards [][]byte, size int) []byte {
	if slices.ContainsFunc(shards[:l.dataCount], func(shard []byte) bool { return shard == nil }) {
		return nil
	}
	payload := make([]byte, 0, l.dataCount*l.shardLength)
	for _, shard := range shards[:l.dataCount] {
		payload = append(payload, shard[:l.shardLength]...)
	}
	return payload[:size]
}

// compactCoders caches one coder for each number of data shards, of which there are at most 161.
var compactCoders sync.Map

func (l layout) getCompactCoder() (reedsolomon.Encoder, error) {
	if coder, found := compactCoders.Load(l.dataCount); found {
		return coder.(reedsolomon.Encoder), nil
	}
	coder, err := reedsolomon.New(l.dataCount, l.totalCount-l.dataCount,
		reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	if err == nil {
		compactCoders.Store(l.dataCount, coder)
	}
	return coder, err
}

// EncodeCompactShards returns all shards of the compact code of payload. No signature covers them.
func EncodeCompactShards(payload []byte) ([][]byte, error) {
	return NewCompactCode(len(payload), compactSize).Encode(payload)
}

// DecodeCompactShards restores a payload of size bytes, without checking it. It does not modify shards.
func DecodeCompactShards(shards [][]byte, size int) ([]byte, error) {
	return NewCompactCode(size, compactSize).Decode(shards)
}

// SplitEnvelope returns the parts in which an envelope travels if it does not fit one packet.
func SplitEnvelope(envelope []byte) [][]byte {
	return slices.Collect(slices.Chunk(envelope, computeCompactLayout(len(envelope)).shardLength))
}
