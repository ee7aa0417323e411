package keyfile

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha512"
	"crypto/subtle"
	"crypto/x509"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/blowfish" //nolint:staticcheck // The file format prescribes it.
	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/ssh"
)

const (
	containerMagic = "openssh-key-v1\x00"
	// maxRoundCount is the limit of x/crypto, which is 128 times OpenSSH's default.
	maxRoundCount = 2048
	gcmNonceSize  = 12
)

// container is a private key file in the format of OpenSSH's PROTOCOL.key.
type container struct {
	Cipher, KDF, KDFOptions string
	KeyCount                uint32
	PublicKey, PrivatePart  []byte
	// Tag follows the private part if the cipher authenticates it.
	Tag []byte `ssh:"rest"`
}

// parseContainer returns nil unless content is a private key file in OpenSSH format.
func parseContainer(content []byte) *container {
	var parsed container
	if block, _ := pem.Decode(content); block != nil {
		if fields, hasMagic := bytes.CutPrefix(block.Bytes, []byte(containerMagic)); hasMagic && ssh.Unmarshal(fields, &parsed) == nil {
			return &parsed
		}
	}
	return nil
}

// extraCiphers are the ciphers of 'ssh-keygen -Z' that x/crypto cannot open, other than those in CBC mode.
// secretSize is the size of the key and the initialization vector together.
var extraCiphers = map[string]struct {
	secretSize int
	decrypt    func(secret []byte, file *container) ([]byte, error)
}{
	"aes128-ctr":                    {16 + aes.BlockSize, decryptCTR},
	"aes192-ctr":                    {24 + aes.BlockSize, decryptCTR},
	"aes128-gcm@openssh.com":        {16 + gcmNonceSize, decryptGCM},
	"aes256-gcm@openssh.com":        {32 + gcmNonceSize, decryptGCM},
	"chacha20-poly1305@openssh.com": {2 * chacha20.KeySize, decryptChaCha20},
}

// checkCipher refuses a file that no passphrase could open.
func (c *container) checkCipher(path string) error {
	if _, isExtra := extraCiphers[c.Cipher]; isExtra || c.Cipher == "aes256-ctr" || c.Cipher == "aes256-cbc" {
		return nil
	}
	return fmt.Errorf("%s is encrypted with the unsupported cipher %.40q; convert it with 'ssh-keygen -p -Z aes256-ctr -f %[1]s'",
		path, c.Cipher)
}

// parseEncryptedKey is ssh.ParseRawPrivateKeyWithPassphrase, and also opens extraCiphers.
func parseEncryptedKey(content, passphrase []byte) (any, error) {
	file := parseContainer(content)
	if file == nil || file.KDF != "bcrypt" || extraCiphers[file.Cipher].decrypt == nil {
		return ssh.ParseRawPrivateKeyWithPassphrase(content, passphrase)
	}
	var options struct {
		Salt       []byte
		RoundCount uint32
	}
	if err := ssh.Unmarshal([]byte(file.KDFOptions), &options); err != nil {
		return nil, err
	}
	if options.RoundCount < 1 || options.RoundCount > maxRoundCount {
		return nil, fmt.Errorf("the key derivation has %d rounds, expected 1 to %d", options.RoundCount, maxRoundCount)
	}
	algorithm := extraCiphers[file.Cipher]
	plaintext, err := algorithm.decrypt(deriveSecret(passphrase, options.Salt, int(options.RoundCount), algorithm.secretSize), file)
	// The private part starts with two copies of a random 32-bit number.
	if err != nil || len(plaintext) < 8 || !bytes.Equal(plaintext[:4], plaintext[4:8]) {
		return nil, errors.Join(x509.IncorrectPasswordError, err)
	}
	decrypted := container{Cipher: "none", KDF: "none", KeyCount: file.KeyCount, PublicKey: file.PublicKey, PrivatePart: plaintext}
	block := &pem.Block{Type: "OPENSSH PRIVATE KEY", Bytes: append([]byte(containerMagic), ssh.Marshal(decrypted)...)}
	return ssh.ParseRawPrivateKey(pem.EncodeToMemory(block))
}

func applyKeyStream(stream cipher.Stream, ciphertext []byte) []byte {
	plaintext := make([]byte, len(ciphertext))
	stream.XORKeyStream(plaintext, ciphertext)
	return plaintext
}

func decryptCTR(secret []byte, file *container) ([]byte, error) {
	keySize := len(secret) - aes.BlockSize
	block, err := aes.NewCipher(secret[:keySize])
	if err != nil {
		return nil, err
	}
	return applyKeyStream(cipher.NewCTR(block, secret[keySize:]), file.PrivatePart), nil
}

func decryptGCM(secret []byte, file *container) ([]byte, error) {
	keySize := len(secret) - gcmNonceSize
	block, err := aes.NewCipher(secret[:keySize])
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		return nil, err
	}
	return aead.Open(nil, secret[keySize:], slices.Concat(file.PrivatePart, file.Tag), nil)
}

// decryptChaCha20 follows PROTOCOL.chacha20poly1305 with sequence number 0: block 0 yields the key of the tag, and the data starts
// at block 1. As with the ciphers that have no tag, a changed key is detected by comparison with the public key.
func decryptChaCha20(secret []byte, file *container) ([]byte, error) {
	stream, err := chacha20.NewUnauthenticatedCipher(secret[:chacha20.KeySize], make([]byte, chacha20.NonceSize))
	if err != nil {
		return nil, err
	}
	stream.SetCounter(1)
	return applyKeyStream(stream, file.PrivatePart), nil
}

// deriveSecret is OpenSSH's bcrypt_pbkdf, which x/crypto does not export. It is PBKDF2 with computeBcryptHash as the
// pseudorandom function, and interleaves the bytes of its blocks.
func deriveSecret(passphrase, salt []byte, roundCount, size int) []byte {
	passphraseDigest, secret := sha512.Sum512(passphrase), make([]byte, size)
	blockCount := (size + len(bcryptPlaintext) - 1) / len(bcryptPlaintext)
	for blockIndex := range blockCount {
		input, sum := binary.BigEndian.AppendUint32(slices.Clip(salt), uint32(blockIndex+1)), make([]byte, len(bcryptPlaintext))
		for range roundCount {
			input = computeBcryptHash(passphraseDigest, sha512.Sum512(input))
			subtle.XORBytes(sum, sum, input)
		}
		for index := blockIndex; index < size; index += blockCount {
			secret[index] = sum[index/blockCount]
		}
	}
	return secret
}

const (
	bcryptPlaintext      = "OxychromaticBlowfishSwatDynamite"
	bcryptIterationCount = 64
)

func computeBcryptHash(key, salt [sha512.Size]byte) []byte {
	state, _ := blowfish.NewSaltedCipher(key[:], salt[:]) // It fails only for an empty key.
	for range bcryptIterationCount {
		blowfish.ExpandKey(salt[:], state)
		blowfish.ExpandKey(key[:], state)
	}
	hash := []byte(bcryptPlaintext)
	for block := range slices.Chunk(hash, blowfish.BlockSize) {
		for range bcryptIterationCount {
			state.Encrypt(block, block)
		}
	}
	for word := range slices.Chunk(hash, 4) { // The result is in little-endian words.
		slices.Reverse(word)
	}
	return hash
}
