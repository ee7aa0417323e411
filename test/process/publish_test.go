package process

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"math/bits"
	"os"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestInvalidOrdersAreNamedAndNeitherStoredNorRelayed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	entry := c.Peers[0]
	genuine := c.newOrder("intake/14", []byte("close"))
	altered := c.Network.SignOrder(*genuine.File.Header(), []byte("open!"))
	foreign := credentials.New(1).NewOrder("intake/14", credentials.Epoch, []byte("close"))
	for expectedMessage, file := range map[string]*record.File{
		"too few signatures: signature count 2, threshold 3": c.Network.Sign(genuine.File, 0, 1),
		"invalid signature": altered.File.WithSignatures(genuine.File.Signatures()...),
		"wrong network":     foreign.File,
		"repeated signer":   c.Network.Sign(genuine.File, 0, 0, 1),
	} {
		requireFailure(t, expectedMessage, "publish", "--data", entry.Directory, c.writeRecordFile(file))
	}
	if log, err := os.ReadFile(entry.GetLogPath()); !bytes.Contains(log, []byte(`msg="record not published" type=order id=`+genuine.ID.String())) {
		t.Errorf("log %q, error %v, expected the refusal of order %s", log, err, genuine.ID)
	}
	large := c.newOrder("pumps", newRandomPayload(record.MaxPayloadSize))
	encodeSize := func(size uint64) []byte {
		return append(binary.AppendUvarint(nil, size), large.File.Header().Body.PayloadHash[:]...)
	}
	for expectedMessage, text := range map[string][]byte{
		"payload too large: 65537 bytes, limit 65536": armorWithReplacement(large.File, encodeSize(65536), encodeSize(65537)),
		"payload does not match":                      armorWithReplacement(large.File, large.Payload[:16], make([]byte, 16)),
		"cannot read armored text":                    []byte("close intake 14\n"),
	} {
		path := c.writeRecordFile(genuine.File)
		requireSuccess(t, os.WriteFile(path, text, 0o600))
		requireFailure(t, expectedMessage, "publish", "--data", entry.Directory, path)
	}

	// The refused copies must not block the real order, which shares an ID with two of them.
	c.publishOrder(entry, genuine)
	c.waitForConvergence(liveDeadline)
	for _, peer := range c.Peers {
		status, err := peer.Client.GetStatus(t.Context())
		if requireSuccess(t, err); status.Counters.Bans != 0 || status.Counters.MalformedMessages != 0 {
			t.Errorf("%s has counters %+v, so it received something invalid", peer.Certificate.Name, status.Counters)
		}
	}
}

// armorWithReplacement returns a record that the tools refuse to write: file
// with the first occurrence of original replaced, under a valid armor checksum.
func armorWithReplacement(file *record.File, original, replacement []byte) []byte {
	encoded := bytes.Replace(file.Encode(), original, replacement, 1)
	checksum := sha256.Sum256(encoded)
	body := base64.RawStdEncoding.EncodeToString(append(encoded, checksum[:4]...))
	return []byte("-----BEGIN QUORUMCAST ORDER-----\n" + body + "\n-----END QUORUMCAST ORDER-----\n")
}

func TestRepublishingWithAnySignerSubsetDeliversNothingNew(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	orders := []credentials.Order{c.publishText("intake/14", "close"), c.publishText("pumps", strings.Repeat("x", 5000))}
	c.waitForConvergence(liveDeadline)
	for subset := range uint(1 << credentials.AdministratorCount) {
		if bits.OnesCount(subset) < credentials.Threshold {
			continue
		}
		var signers []int
		for index := credentials.AdministratorCount - 1; index >= 0; index-- {
			if subset&(1<<index) != 0 {
				signers = append(signers, index)
			}
		}
		for _, order := range orders {
			result, err := c.Peers[subset%3].Client.Publish(t.Context(), c.Network.Sign(order.File, signers...).Armor())
			if expected := (client.PublishResult{Type: "order", ID: order.ID.String(), Duplicate: true, Status: client.StatusConfirmed}); err != nil || result != expected {
				t.Fatalf("signers %v: result %+v, error %v, expected %+v", signers, result, err, expected)
			}
		}
	}
	requireSuccess(t, c.Peers[1].Stop())
	requireSuccess(t, c.Peers[1].Start(t.Context()))
	output := runProgram(t, executable, "publish", "--data", c.Peers[1].Directory, c.writeRecordFile(c.Network.Sign(orders[0].File, 2, 3, 4)))
	if !strings.Contains(output, "already published order "+orders[0].ID.String()) {
		t.Errorf("output after a restart is %q", output)
	}
	c.publishText("marker", "last")
	c.waitForConvergence(liveDeadline)
}

func TestSecondDaemonOnDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	requireFailure(t, "in use by another process", "run", "--data", c.Peers[0].Directory, "--listen", "127.0.0.1:0")
	c.publishText("intake/14", "close") // The first daemon still has its socket.
	requireSuccess(t, c.Peers[0].CheckLog(t.Context(), c.published))
}
