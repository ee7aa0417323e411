package keyfile

import (
	"crypto/rand"
	"testing"
	"time"

	"golang.org/x/crypto/ssh/agent"
)

func TestKeyConnectsToTheAgentAgainAfterATimeout(t *testing.T) {
	path, keyring, prompt := generateKey(t, ""), agent.NewKeyring(), make(chan struct{})
	addKeyToAgent(t, serveAgent(t, silentAgent{keyring, false, prompt}), path, "")
	key := openKey(t, path+PublicSuffix)
	requireNoError(t, key.Unlock(nil))
	setAgentTimeouts(t, time.Minute, 10*time.Millisecond)
	_, err := key.Sign(rand.Reader, nil)
	expectError(t, err, "did not answer")
	close(prompt)
	setAgentTimeouts(t, time.Minute, time.Minute)
	checkSignatures(t, key, path)
}

func TestKeyConnectsToARestartedAgent(t *testing.T) {
	const passphrase = "correct"
	path := generateKey(t, passphrase)
	addKeyToAgent(t, startAgent(t), path, passphrase)
	key := openKey(t, path+PublicSuffix)
	requireNoError(t, key.Unlock(nil))
	requireNoError(t, key.agent.socket.Close())
	addKeyToAgent(t, startAgent(t), path, passphrase)
	checkSignatures(t, key, path)
}
