// Package keyfile creates and opens Ed25519 keys in OpenSSH's file formats, and
// finds them in ssh-agent.
package keyfile

import (
	"bytes"
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/crypto/ssh"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"marrowbasin.example/quorumcast/internal/osutil/safefile"
)

const (
	// PublicSuffix turns the path of a private key into that of its public key.
	PublicSuffix = ".pub"
	// maxFileSize is far above the size of any key file.
	maxFileSize = 64 << 10
)

// PassphraseReader obtains the passphrase of an encrypted key file.
type PassphraseReader func() ([]byte, error)

// EncodePrivateKey returns the content of a private key file, which is
// unencrypted if passphrase is empty.
func EncodePrivateKey(key ed25519.PrivateKey, comment string, passphrase []byte) ([]byte, error) {
	var block *pem.Block
	var err error
	if len(passphrase) == 0 {
		block, err = ssh.MarshalPrivateKey(key, comment)
	} else {
		block, err = ssh.MarshalPrivateKeyWithPassphrase(key, comment, passphrase)
	}
	if err != nil {
		return nil, fmt.Errorf("encode private key: %w", err)
	}
	return pem.EncodeToMemory(block), nil
}

// CheckAbsent returns an error if path or its public key file exists.
func CheckAbsent(path string) error {
	for _, candidate := range []string{path, path + PublicSuffix} {
		if _, err := os.Lstat(candidate); !errors.Is(err, fs.ErrNotExist) {
			if err != nil {
				return err
			}
			return fmt.Errorf("%s already exists, and a key is never overwritten; choose another file name", candidate)
		}
	}
	return nil
}

// Generate writes a new private key to path, and its public key beside it. It
// never overwrites a file.
func Generate(path, comment string, passphrase []byte) (ssh.PublicKey, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	publicKey, err := ssh.NewPublicKey(public)
	if err != nil {
		return nil, err
	}
	encoded, err := EncodePrivateKey(private, comment, passphrase)
	if err != nil {
		return nil, err
	}
	if err := safefile.Create(path, encoded, 0o600); err != nil {
		return nil, err
	}
	line := fmt.Appendf(nil, "%s %s\n", formatPublicKey(publicKey), comment)
	if err := safefile.Create(path+PublicSuffix, line, 0o644); err != nil {
		return nil, errors.Join(err, os.Remove(path))
	}
	return publicKey, nil
}

// formatPublicKey returns the type and base64 fields of a public key file.
func formatPublicKey(key ssh.PublicKey) string {
	return string(bytes.TrimSpace(ssh.MarshalAuthorizedKey(key)))
}

// CheckNotKey returns an error if path holds a key, or is a small file that
// cannot be read and so might hold one.
func CheckNotKey(path string) error {
	if existing, err := os.Stat(path); err == nil && existing.Mode().IsRegular() && existing.Size() <= maxFileSize {
		content, err := readText(path)
		if err != nil {
			return err
		}
		if isKey(content) {
			return fmt.Errorf("%s holds a key, and a key is never overwritten; choose another file name", path)
		}
	}
	return nil
}

func isKey(content []byte) bool {
	_, _, _, _, err := ssh.ParseAuthorizedKey(content)
	return err == nil || isPrivateKey(content)
}

func isPrivateKey(content []byte) bool { return bytes.Contains(content, []byte("PRIVATE KEY-----")) }

func readText(path string) ([]byte, error) {
	content, err := safefile.Read(path, maxFileSize)
	if err != nil {
		return nil, err
	}
	content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return content, err
}

// ReadPublicKey reads a file that holds exactly one public key.
func ReadPublicKey(path string) (ssh.PublicKey, error) {
	content, err := readText(path)
	if err != nil {
		return nil, err
	}
	if isPrivateKey(content) {
		return nil, fmt.Errorf("%s is a private key; give its public key, %s%s", path, path, PublicSuffix)
	}
	return parsePublicKey(path, content)
}

func parsePublicKey(path string, content []byte) (ssh.PublicKey, error) {
	key, _, _, rest, err := ssh.ParseAuthorizedKey(content)
	if err != nil {
		return nil, fmt.Errorf("%s is not an OpenSSH key; create one with 'quorumcast key generate'", path)
	}
	if isKey(rest) {
		return nil, fmt.Errorf("%s holds several public keys, expected one", path)
	}
	return key, nil
}

// ReadPrivateKey reads an Ed25519 private key. It calls readPassphrase only for
// an encrypted file; nil means that the file must be unencrypted.
func ReadPrivateKey(path string, readPassphrase PassphraseReader) (ed25519.PrivateKey, error) {
	content, err := readText(path)
	if err != nil {
		return nil, err
	}
	return parsePrivateKey(path, content, readPassphrase)
}

func parsePrivateKey(path string, content []byte, readPassphrase PassphraseReader) (ed25519.PrivateKey, error) {
	file := parseContainer(content)
	parsed, err := ssh.ParseRawPrivateKey(content)
	if file != nil && file.Cipher != "none" && readPassphrase != nil {
		var passphrase []byte
		if err := file.checkCipher(path); err != nil {
			return nil, err
		} else if passphrase, err = readPassphrase(); err != nil {
			return nil, err
		}
		parsed, err = ssh.ParseRawPrivateKeyWithPassphrase(content, passphrase)
	}
	if err != nil {
		return nil, fmt.Errorf("open private key %s: %w", path, err)
	}
	key, isEd25519 := parsed.(*ed25519.PrivateKey)
	if !isEd25519 || file == nil {
		return nil, fmt.Errorf("%s is not an Ed25519 key in OpenSSH format; create one with 'quorumcast key generate'", path)
	}
	if public, err := ssh.NewPublicKey(ed25519.NewKeyFromSeed(key.Seed()).Public()); err != nil || !bytes.Equal(public.Marshal(), file.PublicKey) {
		return nil, fmt.Errorf("%s is damaged: its private and public parts do not match; restore it from a backup", path)
	}
	return *key, nil
}
