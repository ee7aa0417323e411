package keyfile

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func generateWithOpenSSH(t *testing.T, cipherName string) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "key")
	command := exec.CommandContext(t.Context(), "ssh-keygen", "-q", "-t", "ed25519", "-a", "2", "-N", "correct", "-Z", cipherName, "-f", path)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("ssh-keygen: %v: %s", err, output)
	}
	return path
}

func TestCiphersOfOpenSSHAreOpenedOrNamed(t *testing.T) {
	t.Setenv("SSH_AUTH_SOCK", filepath.Join(t.TempDir(), "absent"))
	for _, cipherName := range []string{
		"aes128-ctr", "aes192-ctr", "aes256-ctr", "aes256-cbc", "aes128-gcm@openssh.com", "aes256-gcm@openssh.com", "chacha20-poly1305@openssh.com",
	} {
		t.Run(cipherName, func(t *testing.T) {
			path := generateWithOpenSSH(t, cipherName)
			key := openKey(t, path)
			expectError(t, key.Unlock(supplyPassphrase("wrong")), "password incorrect")
			requireNoError(t, key.Unlock(supplyPassphrase("correct")))
			checkSignatures(t, key, path)
		})
	}
	_, err := ReadPrivateKey(generateWithOpenSSH(t, "aes128-cbc"), supplyPassphrase("correct"))
	expectError(t, err, "ssh-keygen -p -Z aes256-ctr")
}

func FuzzEncryptedPrivatePart(f *testing.F) {
	f.Add([]byte("12341234"), make([]byte, 16))
	f.Fuzz(func(_ *testing.T, privatePart, tag []byte) {
		for _, algorithm := range extraCiphers {
			_, _ = algorithm.decrypt(make([]byte, algorithm.secretSize), &container{PrivatePart: privatePart, Tag: tag})
		}
		parseContainer(privatePart)
	})
}
