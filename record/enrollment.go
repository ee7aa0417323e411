package record

import "fmt"

// VerifyEnrollment checks the signature of an enrollment file's content, which SignContent has made with TypeEnrollment.
// issuer must be an enrollment key of the chain's head.
func (c *Chain) VerifyEnrollment(issuer IssuerID, content, signature []byte) error {
	key := c.head.findEnrollmentKey(issuer)
	if key == nil {
		return fmt.Errorf("%w: issuer %x is not an enrollment key of generation %d", ErrUnknownIssuer, issuer, c.head.Number)
	}
	if !(statement{TypeEnrollment, c.network, content}).buildSignedData().isSignedBy(&key.Key, signature, nil) {
		return newSignatureError("enrollment key")
	}
	return nil
}
