package keyfile

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
)

func TestRemovalLeavesNoUsableKeyInTheAgent(t *testing.T) {
	path, keyring := generateKey(t, ""), startAgent(t)
	private, err := ReadPrivateKey(path, nil)
	requireNoError(t, err)
	key := openKey(t, path)
	requireNoError(t, key.Unlock(nil))
	certificate := &ssh.Certificate{Key: key.PublicKey(), CertType: ssh.UserCert, ValidPrincipals: []string{"ana"}}
	requireNoError(t, certificate.SignCert(rand.Reader, key))
	requireNoError(t, keyring.Add(agent.AddedKey{PrivateKey: private}))
	requireNoError(t, keyring.Add(agent.AddedKey{PrivateKey: private, Certificate: certificate}))

	requireNoError(t, keyring.Lock([]byte("password")))
	if _, err := key.RemoveFromAgent(); err == nil {
		t.Error("removal from a locked agent succeeded")
	}
	requireNoError(t, keyring.Unlock([]byte("password")))
	_, err = key.RemoveFromAgent()
	requireNoError(t, err)
	if identities, err := keyring.List(); err != nil || len(identities) > 0 {
		t.Errorf("%d identities with error %v, expected none", len(identities), err)
	}
}

// keepingAgent acknowledges removals without performing them, as gpg-agent does.
type keepingAgent struct {
	agent.Agent
	isListEmpty bool
}

func (keepingAgent) Remove(ssh.PublicKey) error { return nil }
func (keepingAgent) RemoveAll() error           { return nil }

func (a keepingAgent) List() ([]*agent.Key, error) {
	if a.isListEmpty {
		return nil, nil
	}
	return a.Agent.List()
}

func addKeyToAgent(t *testing.T, keyring agent.Agent, path, passphrase string) {
	t.Helper()
	private, err := ReadPrivateKey(path, supplyPassphrase(passphrase))
	requireNoError(t, err)
	requireNoError(t, keyring.Add(agent.AddedKey{PrivateKey: private}))
}

func TestRemovalFailsIfTheAgentKeepsTheKey(t *testing.T) {
	for _, isListEmpty := range []bool{false, true} {
		path := generateKey(t, "")
		addKeyToAgent(t, serveAgent(t, keepingAgent{agent.NewKeyring(), isListEmpty}), path, "")
		if _, err := openKey(t, path).RemoveFromAgent(); !errors.Is(err, ErrKeptByAgent) {
			t.Errorf("isListEmpty %t: error %v, expected ErrKeptByAgent", isListEmpty, err)
		}
	}
}

// silentAgent answers no request for a signature, and optionally none for its list, before the test ends.
type silentAgent struct {
	agent.Agent
	isListSilent bool
	testEnded    <-chan struct{}
}

func (a silentAgent) List() ([]*agent.Key, error) {
	if a.isListSilent {
		<-a.testEnded
	}
	return a.Agent.List()
}

func (a silentAgent) Sign(key ssh.PublicKey, data []byte) (*ssh.Signature, error) {
	<-a.testEnded
	return a.Agent.Sign(key, data)
}

func setAgentTimeouts(t *testing.T, timeout, signTimeout time.Duration) {
	originalTimeout, originalSignTimeout := agentTimeout, agentSignTimeout
	t.Cleanup(func() { agentTimeout, agentSignTimeout = originalTimeout, originalSignTimeout })
	agentTimeout, agentSignTimeout = timeout, signTimeout
}

func TestKeyFileIsUsedIfTheAgentIsSilent(t *testing.T) {
	setAgentTimeouts(t, time.Millisecond, time.Millisecond)
	serveAgent(t, silentAgent{agent.NewKeyring(), true, t.Context().Done()})
	path := generateKey(t, "correct")
	key := openKey(t, path)
	var delayCause error
	key.ReportDelay = func(cause error) { delayCause = cause }
	requireNoError(t, key.Unlock(supplyPassphrase("correct")))
	expectError(t, delayCause, "so the key file is used")
	checkSignatures(t, key, path)
	expectError(t, openKey(t, path+PublicSuffix).Unlock(nil), "did not answer")
	_, err := key.RemoveFromAgent()
	expectError(t, err, "did not answer")
}

func TestWaitForTheAgentsSignatureIsReportedAndBounded(t *testing.T) {
	path := generateKey(t, "")
	addKeyToAgent(t, serveAgent(t, silentAgent{agent.NewKeyring(), false, t.Context().Done()}), path, "")
	key, delayCauses := openKey(t, path+PublicSuffix), make(chan error, 1)
	key.ReportDelay = func(cause error) { delayCauses <- cause }
	requireNoError(t, key.Unlock(nil))
	setAgentTimeouts(t, 0, 200*time.Millisecond)
	_, err := key.Sign(rand.Reader, nil)
	expectError(t, err, "unset SSH_AUTH_SOCK")
	expectError(t, <-delayCauses, "may be waiting")
}
