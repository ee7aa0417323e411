package keyfile

import (
	"bytes"
	"encoding/pem"
	"fmt"

	"golang.org/x/crypto/ssh"
)

const containerMagic = "openssh-key-v1\x00"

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

// checkCipher refuses a file that x/crypto cannot open with any passphrase.
func (c *container) checkCipher(path string) error {
	if c.Cipher == "aes256-ctr" || c.Cipher == "aes256-cbc" {
		return nil
	}
	return fmt.Errorf("%s is encrypted with the unsupported cipher %.40q; load it with 'ssh-add', or convert it with 'ssh-keygen -p -Z aes256-ctr -f %[1]s'",
		path, c.Cipher)
}
