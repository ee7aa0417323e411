package datadir

import (
	"bytes"
	"crypto/ed25519"
	"path/filepath"
	"testing"
)

func TestDeviceKeyIsNeverOverwritten(t *testing.T) {
	directory := Directory(filepath.Join(t.TempDir(), "peer"))
	createKey := func(seed byte) ed25519.PrivateKey {
		return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
	}
	for _, seed := range []byte{1, 1, 2} {
		if err := directory.SaveDeviceKey(createKey(seed)); (err == nil) != (seed == 1) {
			t.Errorf("key of seed %d: error %v, expected one only for seed 2", seed, err)
		}
	}
	if key, err := directory.LoadDeviceKey(); err != nil || !key.Equal(createKey(1)) {
		t.Errorf("error %v or another key, expected the key of seed 1", err)
	}
}
