package mqtt

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"strings"

	"marrowbasin.example/quorumcast/internal/osutil/safefile"
)

// maxCredentialFileSize bounds a password file, a key or a bundle of certificates.
const maxCredentialFileSize = 1 << 20

// Credentials names files, which are read at each connection so that a renewal needs no restart. An empty path means none.
type Credentials struct {
	Username, PasswordPath string
	// AuthorityPath has the trusted authorities, instead of the system's.
	AuthorityPath            string
	CertificatePath, KeyPath string
}

func (c Credentials) readPassword() ([]byte, error) {
	if c.PasswordPath == "" {
		return nil, nil
	}
	content, err := safefile.Read(c.PasswordPath, maxCredentialFileSize)
	return []byte(strings.TrimRight(string(content), "\r\n")), err
}

func (c Credentials) loadTLSConfig() (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if c.AuthorityPath != "" {
		authorities, err := safefile.Read(c.AuthorityPath, maxCredentialFileSize)
		if err != nil {
			return nil, err
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(authorities) {
			return nil, fmt.Errorf("%s holds no PEM certificate", c.AuthorityPath)
		}
	}
	if c.CertificatePath != "" {
		certificate, err := c.loadCertificate()
		if err != nil {
			return nil, fmt.Errorf("load client certificate %s with the unencrypted key %s: %w", c.CertificatePath, c.KeyPath, err)
		}
		// Config.Certificates would withhold one whose issuer the broker does not name, and so hide the broker's reason.
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	}
	return config, nil
}

func (c Credentials) loadCertificate() (tls.Certificate, error) {
	certificate, err := safefile.Read(c.CertificatePath, maxCredentialFileSize)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := safefile.Read(c.KeyPath, maxCredentialFileSize)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}
