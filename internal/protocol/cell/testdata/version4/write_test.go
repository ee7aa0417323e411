package cell

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/record"
)

// TestWriteFixture runs in this package at 29166018, and writes the file that CELL_FIXTURE names.
func TestWriteFixture(t *testing.T) {
	key, signer := cellKey{1, 2, 3}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	block := appendItem(nil, &item{kind: itemRotation, key: 7, data: []byte("rotation")})
	block = appendItem(block, &item{isLive: true, successors: []uint64{8}, lowerOrders: []uint64{9, 10}, data: []byte("envelope"), payload: []byte("body")})
	shards, _ := selectCode(len(block)).Encode(block)
	seal := func(f frame) []byte {
		return sealPacket(record.NetworkID{4}, key.newCipher(), signer, packetHeader{20, 3, link.ConvertKbit(9.6), 1000}, f.encode())
	}
	fixture := map[string]string{}
	for name, encoded := range map[string][]byte{
		"join":    join{11, 12, []uint64{13}}.encode(),
		"welcome": (&welcome{key, 999, 300, true, allowance{40, 5}}).encode(),
		"repair":  encodeRepairs([]repair{{300, 2}}),
		"beacon":  seal(frame{nextNumber: 301, number: 100, isBeacon: true, hasReplay: true, allowance: allowance{40, 5}, proofKind: 0x82, data: bytes.Repeat([]byte{6}, 19)}),
		"shard":   seal(frame{nextNumber: 301, number: 300, hasBacklog: true, class: classBacklog, isReplay: true, size: len(block), remainingCount: 2, data: shards[0]}),
	} {
		fixture[name] = hex.EncodeToString(encoded)
	}
	encoded, _ := json.MarshalIndent(fixture, "", "  ")
	if err := os.WriteFile(os.Getenv("CELL_FIXTURE"), append(encoded, '\n'), 0o644); err != nil {
		t.Fatal(err)
	}
}
