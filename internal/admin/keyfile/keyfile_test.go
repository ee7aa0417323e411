package keyfile

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/pem"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
	"golang.org/x/text/encoding/unicode"

	"marrowbasin.example/quorumcast/internal/parallel"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error %v, expected %q", err, expected)
	}
}

func generateKey(t *testing.T, passphrase string) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "key")
	_, err := Generate(path, "comment", []byte(passphrase))
	requireNoError(t, err)
	return path
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return string(content)
}

func writeFile(t *testing.T, content string) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "file")
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func openKey(t *testing.T, path string) *Key {
	t.Helper()
	key, err := Open(path)
	requireNoError(t, err)
	t.Cleanup(key.Close)
	return key
}

// checkSignatures signs concurrently with key, and verifies against the public key file of path.
func checkSignatures(t *testing.T, key *Key, path string) {
	t.Helper()
	publicKey, err := ReadPublicKey(path + PublicSuffix)
	requireNoError(t, err)
	requireNoError(t, parallel.ForEach(16, func(index int) error {
		signature, err := key.Sign(rand.Reader, []byte{byte(index)})
		if err != nil {
			return err
		}
		return publicKey.Verify([]byte{byte(index)}, signature)
	}))
}

func supplyPassphrase(passphrase string) PassphraseReader {
	return func() ([]byte, error) { return []byte(passphrase), nil }
}

// startAgent serves an empty in-process ssh-agent at SSH_AUTH_SOCK.
func startAgent(t *testing.T) agent.Agent { return serveAgent(t, agent.NewKeyring()) }

func serveAgent(t *testing.T, keyring agent.Agent) agent.Agent {
	t.Helper()
	t.Chdir(t.TempDir()) // A relative path fits a socket address.
	t.Setenv("SSH_AUTH_SOCK", "agent.sock")
	listener, err := net.Listen("unix", "agent.sock")
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, listener.Close()) })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() { _ = errors.Join(agent.ServeAgent(keyring, connection), connection.Close()) }()
		}
	}()
	return keyring
}

func TestGenerateRestrictsAndNeverOverwritesKey(t *testing.T) {
	path := generateKey(t, "")
	information, err := os.Stat(path)
	requireNoError(t, err)
	if mode := information.Mode().Perm(); mode != 0o600 {
		t.Errorf("mode %#o, expected 0600", mode)
	}
	original := readFile(t, path)
	if _, err := Generate(path, "", nil); !errors.Is(err, fs.ErrExist) || readFile(t, path) != original {
		t.Errorf("error %v, expected fs.ErrExist and an unchanged key", err)
	}
	requireNoError(t, os.Remove(path))
	expectError(t, CheckAbsent(path), "key.pub already exists")
	_, err = Generate(path, "", nil)
	if _, statErr := os.Stat(path); !errors.Is(err, fs.ErrExist) || statErr == nil {
		t.Errorf("error %v, expected fs.ErrExist and no private key beside another public key", err)
	}
}

func TestKeysSurviveTextEditors(t *testing.T) {
	path := generateKey(t, "")
	for name, convert := range map[string]func(string) (string, error){
		"CRLF":            func(text string) (string, error) { return strings.ReplaceAll(text, "\n", "\r\n"), nil },
		"byte order mark": unicode.UTF8BOM.NewEncoder().String,
		"UTF-16":          unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String,
	} {
		for _, suffix := range []string{"", PublicSuffix} {
			content, err := convert(readFile(t, path+suffix))
			requireNoError(t, err)
			convertedPath := writeFile(t, content)
			expectError(t, CheckNotKey(convertedPath), "holds a key")
			key := openKey(t, convertedPath)
			if actual := formatPublicKey(key.PublicKey()); !strings.HasPrefix(readFile(t, path+PublicSuffix), actual) {
				t.Errorf("%s: public key %s differs from the generated one", name, actual)
			}
			if suffix == "" {
				requireNoError(t, key.Unlock(nil))
				checkSignatures(t, key, path)
			}
		}
	}
}

func TestEncryptedKeyNeedsPassphraseOrAgent(t *testing.T) {
	keyring, path := startAgent(t), generateKey(t, "correct")
	key := openKey(t, path)
	expectError(t, key.Unlock(supplyPassphrase("wrong")), "password incorrect")
	requireNoError(t, key.Unlock(supplyPassphrase("correct")))
	checkSignatures(t, key, path)
	expectError(t, openKey(t, path+PublicSuffix).Unlock(nil), "ssh-agent does not hold")

	privateKey, err := ReadPrivateKey(path, supplyPassphrase("correct"))
	requireNoError(t, err)
	requireNoError(t, keyring.Add(agent.AddedKey{PrivateKey: privateKey}))
	for _, suffix := range []string{"", PublicSuffix} {
		key = openKey(t, path+suffix)
		requireNoError(t, key.Unlock(supplyPassphrase("wrong")))
		checkSignatures(t, key, path)
	}

	for index, candidate := range []*Key{key, openKey(t, path)} {
		if wasLoaded, err := candidate.RemoveFromAgent(); err != nil || wasLoaded != (index == 0) {
			t.Errorf("removal %d: wasLoaded %t, error %v, expected true only for the first", index, wasLoaded, err)
		}
	}
}

func TestUnusableFileNamesCause(t *testing.T) {
	path := generateKey(t, "")
	privateText, publicText := readFile(t, path), readFile(t, path+PublicSuffix)
	for content, expected := range map[string]string{
		"":                                 "not an OpenSSH key",
		publicText + publicText:            "several public keys",
		privateText[:len(privateText)/2]:   "is damaged",
		strings.Repeat("a", maxFileSize+1): "too large",
	} {
		_, err := Open(writeFile(t, content))
		expectError(t, err, expected)
	}
	_, err := ReadPublicKey(path)
	expectError(t, err, "is a private key")

	otherKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	requireNoError(t, err)
	block, err := ssh.MarshalPrivateKey(otherKey, "")
	requireNoError(t, err)
	_, err = ReadPrivateKey(writeFile(t, string(pem.EncodeToMemory(block))), nil)
	expectError(t, err, "not an Ed25519 key")

	t.Setenv("SSH_AUTH_SOCK", filepath.Join(t.TempDir(), "absent"))
	expectError(t, openKey(t, path+PublicSuffix).Unlock(nil), "ssh-agent is unreachable")
	requireNoError(t, CheckNotKey(writeFile(t, "close intake 14")))
}
