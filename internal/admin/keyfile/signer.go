package keyfile

import (
	"bytes"
	"cmp"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"syscall"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
)

// Key is an ssh.Signer backed by a key file or by ssh-agent. Its public key is
// available at once; the passphrase or the agent is needed only by Unlock.
// A Key is safe for concurrent use after Unlock.
type Key struct {
	path           string
	privateContent []byte // nil if path is a public key file
	publicKey      ssh.PublicKey
	signer         ssh.Signer
	agentSocket    net.Conn
	agentClient    agent.Agent // the only reader of agentSocket
}

// Open reads a private key file, or a public key file whose private key is in
// ssh-agent.
func Open(path string) (*Key, error) {
	content, err := readText(path)
	if err != nil {
		return nil, err
	}
	key := &Key{path: path}
	if isPrivateKey(content) {
		key.privateContent = content
		key.publicKey, err = extractPublicKey(path, content)
	} else {
		key.publicKey, err = parsePublicKey(path, content)
	}
	if err != nil {
		return nil, err
	}
	return key, nil
}

// extractPublicKey reads the unencrypted header of OpenSSH's PROTOCOL.key
// format. x/crypto exposes that header only for encrypted files, and cannot
// open the files of security keys.
func extractPublicKey(path string, content []byte) (ssh.PublicKey, error) {
	var header struct {
		Cipher, KDF, KDFOptions string
		KeyCount                uint32
		PublicKey               []byte
		Rest                    []byte `ssh:"rest"`
	}
	if block, _ := pem.Decode(content); block != nil {
		fields, hasMagic := bytes.CutPrefix(block.Bytes, []byte("openssh-key-v1\x00"))
		if hasMagic && ssh.Unmarshal(fields, &header) == nil {
			return ssh.ParsePublicKey(header.PublicKey)
		}
	}
	return nil, fmt.Errorf("%s is damaged or is not a private key in OpenSSH format", path)
}

// PublicKey returns the key's public part.
func (k *Key) PublicKey() ssh.PublicKey { return k.publicKey }

// HasPrivateFile reports whether the opened file is a private key file.
func (k *Key) HasPrivateFile() bool { return k.privateContent != nil }

// Unlock makes the key ready to sign. An unencrypted file is used directly.
// Otherwise ssh-agent is preferred, and readPassphrase is the last resort.
func (k *Key) Unlock(readPassphrase PassphraseReader) error {
	if signer, err := ssh.ParsePrivateKey(k.privateContent); err == nil {
		k.signer = signer
		return nil
	}
	agentErr := k.findInAgent()
	switch {
	case agentErr == nil:
		return nil
	case !k.HasPrivateFile():
		return fmt.Errorf("%s is a public key, and %w; give the private key file, or load it with ssh-add", k.path, agentErr)
	case k.publicKey.Type() == ssh.KeyAlgoSKED25519:
		return fmt.Errorf("%s is on a security key, and %w; load it with 'ssh-add %s'", k.path, agentErr, k.path)
	}
	private, err := parsePrivateKey(k.path, k.privateContent, readPassphrase)
	if err != nil {
		return err
	}
	k.signer, err = ssh.NewSignerFromKey(private)
	return err
}

// ErrNoAgent means that no ssh-agent runs at the address that this process knows.
var ErrNoAgent = errors.New("SSH_AUTH_SOCK names no ssh-agent")

func connectToAgent() (net.Conn, error) {
	address := cmp.Or(os.Getenv("SSH_AUTH_SOCK"), defaultAgentAddress)
	if address == "" {
		return nil, ErrNoAgent
	}
	socket, err := dialAgent(address)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		err = ErrNoAgent
	}
	if err != nil {
		return nil, fmt.Errorf("ssh-agent is unreachable: %w", err)
	}
	return socket, nil
}

func (k *Key) findInAgent() error {
	socket, err := connectToAgent()
	if err != nil {
		return err
	}
	client := agent.NewClient(socket)
	signers, err := client.Signers()
	if err != nil {
		return errors.Join(fmt.Errorf("ssh-agent did not list its keys: %w", err), socket.Close())
	}
	for _, signer := range signers {
		if bytes.Equal(signer.PublicKey().Marshal(), k.publicKey.Marshal()) {
			k.signer, k.agentSocket, k.agentClient = signer, socket, client
			return nil
		}
	}
	return errors.Join(fmt.Errorf("ssh-agent does not hold %s", ssh.FingerprintSHA256(k.publicKey)), socket.Close())
}

// Sign implements ssh.Signer. It requires a successful Unlock.
func (k *Key) Sign(random io.Reader, data []byte) (*ssh.Signature, error) {
	return k.signer.Sign(random, data)
}

// RemoveFromAgent unloads the key, also where it is loaded with a certificate, and reports whether ssh-agent
// held it. It fails if the agent could be hiding the key.
func (k *Key) RemoveFromAgent() (wasLoaded bool, err error) {
	socket, err := connectToAgent()
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, socket.Close()) }()
	client := agent.NewClient(socket)
	identities, err := client.List()
	if err != nil {
		return false, err
	}
	// A locked agent lists no keys, as an empty one does, but refuses every other request.
	if len(identities) == 0 && client.RemoveAll() != nil {
		return false, errors.New("the agent is locked")
	}
	for _, identity := range identities {
		encoded := identity.Marshal()
		parsed, _ := ssh.ParsePublicKey(encoded) // A key of an unknown type is another key.
		if certificate, isCertificate := parsed.(*ssh.Certificate); isCertificate {
			encoded = certificate.Key.Marshal()
		}
		if bytes.Equal(encoded, k.publicKey.Marshal()) {
			wasLoaded, err = true, errors.Join(err, client.Remove(identity))
		}
	}
	return wasLoaded, err
}

// Close releases the connection to ssh-agent, if any.
func (k *Key) Close() {
	if k.agentSocket != nil {
		_ = k.agentSocket.Close() // Every request has been answered, so nothing is lost.
	}
}
