package keyfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
)

// These are variables so that tests can shorten them.
var (
	// agentTimeout bounds a request that ssh-agent answers without the user.
	agentTimeout = 5 * time.Second
	// agentSignTimeout leaves time for a confirmation, a PIN or a touch.
	agentSignTimeout = 2 * time.Minute
)

// Key is an ssh.Signer backed by a key file or by ssh-agent. Its public key is
// available at once; the passphrase or the agent is needed only by Unlock.
// A Key is safe for concurrent use after Unlock.
type Key struct {
	// ReportDelay, if set, is told why ssh-agent delays or cannot serve a request. It may be called from another goroutine.
	ReportDelay func(cause error)

	path           string
	privateContent []byte // nil if path is a public key file
	publicKey      ssh.PublicKey
	signer         ssh.Signer // nil if the key is in ssh-agent
	// agentMutex guards agent, which is nil unless the key is in ssh-agent.
	agentMutex sync.Mutex
	agent      *agentConnection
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
	if file := parseContainer(content); file != nil {
		return ssh.ParsePublicKey(file.PublicKey)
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
	if errors.Is(agentErr, errAgentTimeout) && k.ReportDelay != nil {
		k.ReportDelay(fmt.Errorf("%w, so the key file is used", agentErr))
	}
	private, err := parsePrivateKey(k.path, k.privateContent, readPassphrase)
	if err != nil {
		return err
	}
	k.signer, err = ssh.NewSignerFromKey(private)
	return err
}

var (
	// ErrNoAgent means that no ssh-agent runs at the address that this process knows.
	ErrNoAgent = errors.New("SSH_AUTH_SOCK names no ssh-agent")
	// ErrKeptByAgent means that the agent still has a key after a request to remove it, as gpg-agent does.
	ErrKeptByAgent  = errors.New("the agent still holds the key")
	errAgentTimeout = errors.New("ssh-agent did not answer")
)

type agentConnection struct {
	socket net.Conn
	client agent.Agent // the only reader of socket
	// isBroken means that socket is closed or has failed. isTimedOut means that callWithTimeout has closed it.
	isBroken, isTimedOut atomic.Bool
}

// Read implements io.Reader for client, whose errors do not tell a failed socket from a refusal.
func (c *agentConnection) Read(buffer []byte) (int, error) {
	return c.recordResult(c.socket.Read(buffer))
}

// Write implements io.Writer for client.
func (c *agentConnection) Write(buffer []byte) (int, error) {
	return c.recordResult(c.socket.Write(buffer))
}

func (c *agentConnection) recordResult(size int, err error) (int, error) {
	if err != nil {
		c.isBroken.Store(true)
	}
	return size, err
}

func connectToAgent() (*agentConnection, error) {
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
	connection := &agentConnection{socket: socket}
	connection.client = agent.NewClient(connection)
	return connection, nil
}

func (c *agentConnection) close() {
	c.isBroken.Store(true)
	_ = c.socket.Close() // No request is buffered, so nothing is lost.
}

// callWithTimeout closes the connection unless request returns within timeout.
func (c *agentConnection) callWithTimeout(timeout time.Duration, request func() error) error {
	timer := time.AfterFunc(timeout, func() {
		c.isTimedOut.Store(true)
		c.close()
	})
	if err := request(); timer.Stop() {
		return err
	}
	return fmt.Errorf("%w within %s", errAgentTimeout, timeout)
}

func (k *Key) findInAgent() error {
	connection, err := connectToAgent()
	if err != nil {
		return err
	}
	var signers []ssh.Signer
	if err := connection.callWithTimeout(agentTimeout, func() (err error) {
		signers, err = connection.client.Signers()
		return err
	}); err != nil {
		connection.close()
		return fmt.Errorf("the agent's keys cannot be listed: %w", err)
	}
	for _, signer := range signers {
		if bytes.Equal(signer.PublicKey().Marshal(), k.publicKey.Marshal()) {
			k.agent = connection
			return nil
		}
	}
	connection.close()
	return fmt.Errorf("ssh-agent does not hold %s", ssh.FingerprintSHA256(k.publicKey))
}

// Sign implements ssh.Signer. It requires a successful Unlock. It connects to ssh-agent again after a timeout or a restart.
func (k *Key) Sign(random io.Reader, data []byte) (*ssh.Signature, error) {
	if k.signer != nil {
		return k.signer.Sign(random, data)
	}
	signature, isDisconnected, err := k.signInAgent(data)
	if isDisconnected {
		signature, _, err = k.signInAgent(data)
	}
	if errors.Is(err, errAgentTimeout) {
		return nil, fmt.Errorf("%w; answer its prompt, or unset SSH_AUTH_SOCK and give the private key file", err)
	}
	return signature, err
}

// signInAgent sets isDisconnected if the agent has ended the connection, as at its restart.
func (k *Key) signInAgent(data []byte) (signature *ssh.Signature, isDisconnected bool, err error) {
	connection, err := k.getAgentConnection()
	if err != nil {
		return nil, false, err
	}
	err = k.awaitSignature(connection, func() (err error) {
		signature, err = connection.client.Sign(k.publicKey, data)
		return err
	})
	return signature, err != nil && connection.isBroken.Load() && !connection.isTimedOut.Load(), err
}

// getAgentConnection replaces a broken connection.
func (k *Key) getAgentConnection() (*agentConnection, error) {
	k.agentMutex.Lock()
	defer k.agentMutex.Unlock()
	if k.agent == nil {
		return nil, fmt.Errorf("%s is closed or not unlocked", k.path)
	} else if k.agent.isBroken.Load() {
		connection, err := connectToAgent()
		if err != nil {
			return nil, err
		}
		k.agent.close()
		k.agent = connection
	}
	return k.agent, nil
}

func (k *Key) awaitSignature(connection *agentConnection, request func() error) error {
	if k.ReportDelay != nil {
		timer := time.AfterFunc(agentTimeout, func() {
			k.ReportDelay(fmt.Errorf("%w yet, and may be waiting for a confirmation, a PIN or a touch", errAgentTimeout))
		})
		defer timer.Stop()
	}
	return connection.callWithTimeout(agentSignTimeout, request)
}

// RemoveFromAgent unloads the key, also where it is loaded with a certificate, and reports whether ssh-agent
// held it. It succeeds only if the agent then neither lists the key nor signs with it, and could not be hiding it.
func (k *Key) RemoveFromAgent() (wasLoaded bool, err error) {
	connection, err := connectToAgent()
	if err != nil {
		return false, err
	}
	defer connection.close()
	if err := connection.callWithTimeout(agentTimeout, func() (err error) {
		wasLoaded, err = k.removeIdentities(connection.client)
		return err
	}); err != nil {
		return wasLoaded, err
	}
	// gpg-agent signs with a stored key that it does not list.
	return wasLoaded, k.awaitSignature(connection, func() error {
		if _, err := connection.client.Sign(k.publicKey, []byte("quorumcast erasure check")); err == nil {
			return ErrKeptByAgent
		}
		return nil
	})
}

func (k *Key) removeIdentities(client agent.Agent) (wasLoaded bool, err error) {
	identities, err := client.List()
	if err != nil {
		return false, err
	}
	// A locked agent lists no keys, as an empty one does, but refuses every other request.
	if len(identities) == 0 && client.RemoveAll() != nil {
		return false, errors.New("the agent is locked")
	}
	for _, identity := range identities {
		if k.matchesIdentity(identity) {
			wasLoaded, _ = true, client.Remove(identity) // The reply proves nothing, so the next list decides.
		}
	}
	if identities, err = client.List(); err == nil && slices.ContainsFunc(identities, k.matchesIdentity) {
		err = ErrKeptByAgent
	}
	return wasLoaded, err
}

func (k *Key) matchesIdentity(identity *agent.Key) bool {
	encoded := identity.Marshal()
	parsed, _ := ssh.ParsePublicKey(encoded) // A key of an unknown type is another key.
	if certificate, isCertificate := parsed.(*ssh.Certificate); isCertificate {
		encoded = certificate.Key.Marshal()
	}
	return bytes.Equal(encoded, k.publicKey.Marshal())
}

// Close releases the connection to ssh-agent, if any.
func (k *Key) Close() {
	k.agentMutex.Lock()
	defer k.agentMutex.Unlock()
	if k.agent != nil {
		k.agent.close()
		k.agent = nil
	}
}
