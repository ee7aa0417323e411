package simulator

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"github.com/flynn/noise"

	"marrowbasin.example/quorumcast/record"
)

// The stand-ins in this file have the sizes of X25519 and ChaCha20-Poly1305, and fail as they do for a
// wrong key, a wrong nonce or altered bytes. They are not cryptography: they hide and protect nothing.
// The processor still charges the time of the real functions.
const (
	keySize = 32
	tagSize = 16
)

var (
	errWrongTag     = errors.New("simulated cipher: tag mismatch")
	errWrongKeySize = errors.New("simulated key agreement: key size is not 32 bytes")
	checksumTable   = crc32.MakeTable(crc32.Castagnoli)
)

func newCipherSuite(n *node) noise.CipherSuite {
	agreement := &keyAgreement{node: n}
	agreement.staticPrivate, agreement.staticPublic = record.DeriveLinkKey(n.device.Key)
	return noise.NewCipherSuite(agreement, checksumCipherFunction{}, noise.HashSHA256)
}

// keyAgreement adds the two public keys. An ephemeral key is its own public key, and the static key has
// the real public key that the peer's certificate states.
type keyAgreement struct {
	node                        *node
	staticPrivate, staticPublic [keySize]byte
}

func (k *keyAgreement) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	k.node.handshakes.addAmount(k.node.now, 1)
	k.node.cpu.chargeOperation()
	key := make([]byte, keySize)
	_, err := io.ReadFull(random, key)
	return noise.DHKey{Private: key, Public: bytes.Clone(key)}, err
}

func (k *keyAgreement) DH(private, remotePublic []byte) ([]byte, error) {
	if len(private) != keySize || len(remotePublic) != keySize {
		return nil, errWrongKeySize
	}
	k.node.cpu.chargeOperation()
	public := private
	if bytes.Equal(private, k.staticPrivate[:]) {
		public = k.staticPublic[:]
	}
	shared := make([]byte, keySize)
	for index := range shared {
		shared[index] = public[index] + remotePublic[index]
	}
	return shared, nil
}

func (*keyAgreement) DHLen() int     { return keySize }
func (*keyAgreement) DHName() string { return "Sum" }

type checksumCipherFunction struct{}

func (checksumCipherFunction) CipherName() string { return "Checksum" }

func (checksumCipherFunction) Cipher(key [keySize]byte) noise.Cipher {
	return &checksumCipher{binary.LittleEndian.Uint64(key[:]), binary.LittleEndian.Uint64(key[8:])}
}

// checksumCipher leaves the plaintext as it is, and appends a tag of the key, the nonce and a checksum.
type checksumCipher struct{ low, high uint64 }

func (c *checksumCipher) computeTag(nonce uint64, associatedData, plaintext []byte) (low, high uint64) {
	checksum := crc32.Update(crc32.Checksum(associatedData, checksumTable), checksumTable, plaintext)
	return c.low + nonce, c.high + uint64(checksum)
}

func (c *checksumCipher) Encrypt(output []byte, nonce uint64, associatedData, plaintext []byte) []byte {
	low, high := c.computeTag(nonce, associatedData, plaintext)
	start := len(output)
	output = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(append(output, plaintext...), low), high)
	c.maskPrefix(output[start:len(output)-tagSize], nonce)
	return output
}

func (c *checksumCipher) Decrypt(output []byte, nonce uint64, associatedData, ciphertext []byte) ([]byte, error) {
	length := len(ciphertext) - tagSize
	if length < 0 {
		return nil, errWrongTag
	}
	tagLow, tagHigh := binary.LittleEndian.Uint64(ciphertext[length:]), binary.LittleEndian.Uint64(ciphertext[length+8:])
	output = append(output, ciphertext[:length]...)
	plaintext := output[len(output)-length:]
	c.maskPrefix(plaintext, nonce)
	if low, high := c.computeTag(nonce, associatedData, plaintext); low != tagLow || high != tagHigh {
		return nil, errWrongTag
	}
	return output, nil
}

// maskPrefix makes the first bytes depend on the key, because Noise derives the next key by encrypting zeros.
func (c *checksumCipher) maskPrefix(text []byte, nonce uint64) {
	if len(text) >= keySize {
		binary.LittleEndian.PutUint64(text, binary.LittleEndian.Uint64(text)^(c.high+nonce))
		binary.LittleEndian.PutUint64(text[8:], binary.LittleEndian.Uint64(text[8:])^(c.low+c.high))
	}
}
