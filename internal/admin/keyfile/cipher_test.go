package keyfile

import (
	"encoding/pem"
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

func TestCiphersOfOpenSSHAreOpenedOrTheRemedyWorks(t *testing.T) {
	t.Setenv("SSH_AUTH_SOCK", filepath.Join(t.TempDir(), "absent"))
	for cipherName, isSupported := range map[string]bool{
		"aes256-ctr": true, "aes256-cbc": true, "aes128-ctr": false, "aes256-gcm@openssh.com": false, "chacha20-poly1305@openssh.com": false,
	} {
		t.Run(cipherName, func(t *testing.T) {
			path := generateWithOpenSSH(t, cipherName)
			if !isSupported {
				expectError(t, openKey(t, path).Unlock(supplyPassphrase("correct")), "ssh-keygen -p -Z aes256-ctr -f "+path)
				conversion := exec.CommandContext(t.Context(), "ssh-keygen", "-p", "-Z", "aes256-ctr", "-f", path, "-a", "2", "-P", "correct", "-N", "correct")
				requireNoError(t, conversion.Run())
			}
			key := openKey(t, path)
			expectError(t, key.Unlock(supplyPassphrase("wrong")), "password incorrect")
			requireNoError(t, key.Unlock(supplyPassphrase("correct")))
			checkSignatures(t, key, path)
		})
	}
}

func FuzzParseContainer(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x04none"))
	f.Fuzz(func(_ *testing.T, fields []byte) {
		parseContainer(pem.EncodeToMemory(&pem.Block{Type: "OPENSSH PRIVATE KEY", Bytes: append([]byte(containerMagic), fields...)}))
	})
}
