package keyfile

import (
	"crypto/rand"
	"testing"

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
