package daemon

import (
	"crypto/rand"
	"encoding/binary"
)

// kernelRandomSource is a source for math/rand/v2 that reads crypto/rand at each use. A generator in the process would
// repeat its keys in a resumed snapshot. Linux reseeds its own when the generation ID of the virtual machine changes.
type kernelRandomSource struct{}

func (kernelRandomSource) Uint64() uint64 {
	var word [8]byte
	_, _ = rand.Read(word[:]) // It never returns an error.
	return binary.LittleEndian.Uint64(word[:])
}
