// Package attestation signs and verifies JSON statements that a device makes
// about itself, for people to carry in files. The signature scheme is SSHSIG
// under the device key, with one namespace for each kind of statement.
package attestation

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"

	"github.com/hiddeco/sshsig"
	"golang.org/x/crypto/ssh"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/record"
)

type document struct {
	// Statement is signed without insignificant white space, so that a change of
	// indentation or line endings is harmless.
	Statement   json.RawMessage `json:"statement"`
	Certificate []byte          `json:"certificate"`
	Signature   []byte          `json:"signature"`
}

// Sign returns a JSON document with statement, the device's certificate and its signature.
func Sign(identity datadir.Identity, namespace string, statement any) ([]byte, error) {
	message, err := json.Marshal(statement)
	if err != nil {
		return nil, err
	}
	signer, err := ssh.NewSignerFromKey(identity.DeviceKey)
	if err != nil {
		return nil, err
	}
	signature, err := sshsig.Sign(bytes.NewReader(message), signer, sshsig.HashSHA512, namespace)
	if err != nil {
		return nil, err
	}
	content, err := json.MarshalIndent(document{message, identity.Certificate.Encode(), signature.Marshal()}, "", "  ")
	return append(content, '\n'), err
}

// Verify checks a result of Sign against chain, decodes its statement, and
// returns the device's certificate. The caller must check that with a Registry, because
// a chain alone cannot tell whether peers still accept it.
func Verify(chain *record.Chain, namespace string, content []byte, statement any) (*record.Certificate, error) {
	var parsed document
	var message bytes.Buffer
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err == nil {
		err = json.Unmarshal(content, &parsed)
	}
	if err == nil {
		err = json.Compact(&message, parsed.Statement)
	}
	if err != nil {
		return nil, fmt.Errorf("not a %s document: %w", namespace, err)
	}
	certificate, err := record.DecodeCertificate(parsed.Certificate)
	if err != nil {
		return nil, err
	}
	if err := chain.VerifyCertificateSignature(certificate, nil); err != nil {
		return nil, err
	}
	if err := verifySignature(certificate.DeviceKey, namespace, message.Bytes(), parsed.Signature); err != nil {
		return nil, fmt.Errorf("%w of device %q: %w; get a new copy", record.ErrInvalidSignature, certificate.Name, err)
	}
	if err := json.Unmarshal(message.Bytes(), statement); err != nil {
		return nil, err
	}
	return certificate, nil
}

func verifySignature(deviceKey record.DeviceKey, namespace string, message, encoded []byte) error {
	key, err := ssh.NewPublicKey(ed25519.PublicKey(deviceKey[:]))
	if err != nil {
		return err
	}
	signature, err := sshsig.ParseSignature(encoded)
	if err != nil {
		return err
	}
	return sshsig.Verify(bytes.NewReader(message), signature, key, sshsig.HashSHA512, namespace)
}
