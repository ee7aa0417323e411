package cell

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"os"
	"reflect"
	"testing"

	"marrowbasin.example/quorumcast/record"
)

// readFixture returns a message or a packet that the fourth release has encoded. See testdata/version4/write_test.go.
func readFixture(t *testing.T, name string) []byte {
	t.Helper()
	var fixture map[string]string
	content, err := os.ReadFile("testdata/version4/frames.json")
	if err == nil {
		err = json.Unmarshal(content, &fixture)
	}
	encoded, hexErr := hex.DecodeString(fixture[name])
	if err != nil || hexErr != nil || len(encoded) == 0 {
		t.Fatalf("read fixture %q: %v, %v", name, err, hexErr)
	}
	return encoded
}

func requireDecoded(t *testing.T, decoded, expected any, err error) {
	t.Helper()
	if err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, expected)
	}
}

func TestMessagesOfTheFourthReleaseAreUnchanged(t *testing.T) {
	j, err := decodeJoin(readFixture(t, "join"))
	requireDecoded(t, j, join{11, 12, []uint64{13}}, err)
	requireDecoded(t, j.encode(), readFixture(t, "join"), nil)
	repairs, err := decodeRepairs(readFixture(t, "repair"))
	requireDecoded(t, repairs, []repair{{300, 2}}, err)
	requireDecoded(t, encodeRepairs(repairs), readFixture(t, "repair"), nil)

	encoded := readFixture(t, "welcome")
	w, err := decodeWelcome(encoded)
	requireDecoded(t, w, welcome{cellKey{1, 2, 3}, 999, 300, true, allowance{40, 5}, false}, err)
	// That release refuses a longer welcome, and ignores a further flag.
	w.answersListeners, encoded[len(encoded)-1] = true, encoded[len(encoded)-1]|2
	requireDecoded(t, w.encode(), encoded, nil)
}

func TestBroadcastsOfTheFourthReleaseAreUnchanged(t *testing.T) {
	network, cipher, signer := record.NetworkID{4}, cellKey{1, 2, 3}.newCipher(), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	openFixture := func(name string) frame {
		packet := readFixture(t, name)
		header, _ := readPacketHeader(packet)
		f, err := decodeFrame(openPacket(network, cipher, record.DeviceKey(signer.Public().(ed25519.PublicKey)), ed25519.Verify, packet))
		requireDecoded(t, sealPacket(network, cipher, signer, header, f.encode()), packet, err)
		return f
	}
	requireDecoded(t, openFixture("beacon"), frame{
		nextNumber: 301, number: 100, isBeacon: true, hasReplay: true, allowance: allowance{40, 5},
		proofKind: 0x82, data: bytes.Repeat([]byte{6}, 19),
	}, nil)
	shard := openFixture("shard")
	items, err := decodeItems(shard.data[:shard.size])
	requireDecoded(t, items, []*item{
		{kind: itemRotation, key: 7, data: []byte("rotation")},
		{isLive: true, successors: []uint64{8}, lowerOrders: []uint64{9, 10}, data: []byte("envelope"), payload: []byte("body")},
	}, err)
}
