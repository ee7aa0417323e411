package transfer

import "slices"

// Code is the compact code for other data than payloads, with shards of another length.
type Code struct {
	layout
	size int
}

// NewCompactCode returns the code of size bytes in shards of up to maxShardLength, of which there must be fewer than 256.
func NewCompactCode(size, maxShardLength int) Code {
	return Code{computeLayoutWithin(size, maxShardLength), size}
}

// DataCount returns the number of shards that restore the data.
func (c Code) DataCount() int { return c.dataCount }

// TotalCount returns the number of different shards.
func (c Code) TotalCount() int { return c.totalCount }

// ShardLength returns the length of each shard.
func (c Code) ShardLength() int { return c.shardLength }

// Encode returns all shards of data.
func (c Code) Encode(data []byte) ([][]byte, error) {
	coder, err := c.getCompactCoder()
	if err != nil {
		return nil, err
	}
	shards := make([][]byte, c.totalCount)
	for index := range shards {
		shards[index] = c.getDataShard(data, index) // zeros for a parity shard
	}
	return shards, coder.Encode(shards)
}

// Decode restores the data, without checking it. It does not modify shards.
func (c Code) Decode(shards [][]byte) ([]byte, error) {
	coder, err := c.getCompactCoder()
	if err != nil {
		return nil, err
	}
	shards = slices.Clone(shards)
	if err := coder.ReconstructData(shards); err != nil {
		return nil, err
	}
	return c.joinDataShards(shards, c.size), nil
}
