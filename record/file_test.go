package record_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestArmorSurvivesMailAndChat(t *testing.T) {
	file := credentials.New(1).NewOrder("intake/14", epoch, generatePayload(1500)).File
	text := string(file.Armor())
	for name, modified := range map[string]string{
		"CRLF and byte order mark": "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"),
		"UTF-16":                   must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)),
		"quoted twice":             "On Monday, Ada wrote:\n> > " + strings.ReplaceAll(text, "\n", "\n> > ") + "\nRegards",
		"quoted and rewrapped":     strings.ReplaceAll(strings.ReplaceAll(text, "\n", "\n> "), "QUORUMCAST ", "QUORUMCAST\n> "),
		"one line":                 strings.ReplaceAll(text, "\n", " "),
		"code block":               "```\n" + text + "```",
		"dashes and spaces":        strings.NewReplacer("--", "\u2014", " ", "\u00a0", "\n", "\u200b\n\n\t").Replace(text),
	} {
		if parsed, err := record.ParseFile([]byte(modified)); err != nil || !bytes.Equal(parsed.Encode(), file.Encode()) {
			t.Errorf("%s: error %v", name, err)
		}
	}
}

func TestUnreadableTextNamesTheCause(t *testing.T) {
	network := credentials.New(1)
	text := string(network.NewOrder("a", epoch, nil).File.Armor())
	lines := strings.SplitAfter(text, "\n")
	for expected, modified := range map[string]string{
		"found no line":           "hello",
		"END QUORUMCAST ORDER":    text[:len(text)/2],
		"checksum does not match": strings.Replace(text, lines[2], "", 1),
		"holds a chain":           string(network.Chain.Armor()),
		"labelled \"rotation\"":   strings.ReplaceAll(text, "ORDER", "ROTATION"),
		"different records":       text + string(network.NewOrder("b", epoch, nil).File.Armor()),
		"more than 64 blocks":     strings.Repeat(text, 65),
		"limit 33554432":          strings.Repeat(" ", record.MaxFileSize+1),
	} {
		if _, err := record.ParseFile([]byte(modified)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected one with %q", err, expected)
		}
	}
}

func TestMergeCombinesParallelSignatures(t *testing.T) {
	network := credentials.New(1)
	file := network.NewOrder("s", epoch, nil).File
	thread := append(network.Sign(file, 4, 1).Armor(), network.Sign(file, 1, 2).Armor()...)
	merged := must(record.ParseFile(thread))
	must(network.Chain.VerifyFile(merged, nil))

	forged := file.WithSignatures(file.Signatures()[0], record.Signature{Key: network.Administrators[1].Public, Value: make([]byte, 64)})
	expectError(t, merged.Merge(forged), record.ErrInvalidSignature)
	if len(merged.Signatures()) != 3 {
		t.Errorf("%d signatures after a failed merge, expected 3", len(merged.Signatures()))
	}
}

func TestFileRefusalNamesTheCause(t *testing.T) {
	network := credentials.New(1)
	second, _ := network.Rotate(credentials.RotationOptions{})
	file := network.NewOrder("s", epoch, []byte("open")).File
	for expected, refused := range map[error]*record.File{
		record.ErrBelowThreshold:    network.Sign(file, 0, 1),
		record.ErrUnknownSigner:     credentials.SignWith(file, network.Administrators[0], network.Administrators[1], network.EnrollmentKey),
		record.ErrInvalidSignature:  must(record.DecodeFile(bytes.Replace(file.Encode(), []byte("open"), []byte("shut"), 1))),
		record.ErrWrongNetwork:      credentials.New(2).NewOrder("s", epoch, nil).File,
		record.ErrUnknownGeneration: second.NewOrder("s", epoch, nil).File,
	} {
		_, err := network.Chain.VerifyFile(refused, nil)
		expectError(t, err, expected)
	}
}

// A signer sees the attached payload, so a header that commits to anything else must not even parse.
func TestParsingRecomputesCommitments(t *testing.T) {
	network := credentials.New(1)
	order := network.NewOrder("s", epoch, generatePayload(3000))
	_, rotation := network.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{SealedOrders: credentials.ListSealEntries(order)}})
	body := order.File.Header().Body
	for _, test := range []struct {
		file     *record.File
		field    []byte
		expected error
	}{
		{order.File, body.PayloadHash[:], record.ErrPayloadMismatch}, {order.File, body.Root[:], record.ErrPayloadMismatch},
		{order.File, order.Payload[:32], record.ErrPayloadMismatch}, {rotation, order.ID[:], record.ErrInvalidPage},
	} {
		_, err := record.DecodeFile(bytes.Replace(test.file.Encode(), test.field, make([]byte, len(test.field)), 1))
		expectError(t, err, test.expected)
	}
}

func TestSecurityKeyNeedsUserPresence(t *testing.T) {
	chain, token := newSecurityKeyChain()
	file := must(record.NewOrderFile(chain, record.Header{Subject: "s"}, nil))
	expectError(t, file.Sign(chain, softwareSecurityKey{Key: token.Key}), record.ErrInvalidSignature)
	expectError(t, file.Sign(chain, token), nil)
	must(verifyEnvelope(chain, must(chain.VerifyFile(must(record.ParseFile(file.Armor())), nil)), nil))
}

func TestSignaturesInteroperateWithSSHKeygen(t *testing.T) {
	if _, err := exec.LookPath("ssh-keygen"); err != nil {
		t.Skip("ssh-keygen is not installed")
	}
	directory := t.TempDir()
	runKeygen := func(input []byte, arguments ...string) []byte {
		command := exec.Command("ssh-keygen", arguments...)
		var standardError bytes.Buffer
		command.Dir, command.Stdin, command.Stderr, command.Env = directory, bytes.NewReader(input), &standardError, []string{}
		output, err := command.Output()
		if err != nil {
			t.Fatalf("ssh-keygen %v: %v: %s", arguments, err, &standardError)
		}
		return output
	}
	network := credentials.New(1)
	file := network.NewOrder("s", epoch, nil).File
	namespace := file.Type().Namespace()

	runKeygen(nil, "-q", "-t", "ed25519", "-N", "", "-f", "key")
	key := must(record.ParsePublicKey(append([]byte("\ufeff"), must(os.ReadFile(filepath.Join(directory, "key.pub")))...)))
	text := runKeygen(file.Statement(), "-Y", "sign", "-f", "key", "-n", namespace)
	signature := must(record.ParseSignature(file.Type(), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n> "))))
	if signature.Key != key || !file.IsValidSignature(signature) {
		t.Error("the signature from ssh-keygen is not valid")
	}
	for _, options := range [][]string{{"-n", "file"}, {"-n", namespace, "-O", "hashalg=sha256"}} {
		_, err := record.ParseSignature(file.Type(), runKeygen(file.Statement(), append([]string{"-Y", "sign", "-f", "key"}, options...)...))
		expectError(t, err, record.ErrInvalidSignature)
	}

	_, token := newSecurityKeyChain()
	for _, signature := range []record.Signature{file.Signatures()[0], must(record.SignContent(file.Type(), file.NetworkID(), file.Content(), token))} {
		must(0, os.WriteFile(filepath.Join(directory, "signers"), []byte("admin "+signature.Key.String()+"\n"), 0o600))
		must(0, os.WriteFile(filepath.Join(directory, "signature"), signature.Armor(file.Type()), 0o600))
		runKeygen(file.Statement(), "-Y", "verify", "-f", "signers", "-I", "admin", "-n", namespace, "-s", "signature")
	}
}

func BenchmarkParseRotationOf90000Orders(b *testing.B) {
	entries := make([]record.SetEntry, 90000)
	for i := range entries {
		entries[i] = record.NewSealEntry(record.OrderID{byte(i), byte(i >> 8), byte(i >> 16)}, epoch+int64(i))
	}
	_, file := credentials.New(1).Rotate(credentials.RotationOptions{Draft: record.RotationDraft{SealedOrders: entries}})
	text := file.Armor()
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		must(record.ParseFile(text))
	}
}

func BenchmarkParseLargestOrder(b *testing.B) {
	payload := make([]byte, record.MaxPayloadSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload) // It never fails.
	text := credentials.New(1).NewOrder("pumps", credentials.Epoch, payload).File.Armor()
	for b.Loop() {
		if _, err := record.ParseFile(text); err != nil {
			b.Fatal(err)
		}
	}
}
