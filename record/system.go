package record

// The subjects of system orders, whose actuator is the peer itself.
const (
	// SystemSubjectPrefix starts every such subject. NewOrderFile refuses it for other orders.
	SystemSubjectPrefix = "quorumcast/"
	// WitnessesSubject replaces the list of witnesses of the targeted devices.
	WitnessesSubject = SystemSubjectPrefix + "witnesses"
	// CertificateSubject replaces the certificate of one device.
	CertificateSubject = SystemSubjectPrefix + "certificate"
)

// systemTag is the critical extension of Header.System. It has no value.
const systemTag = 4

// IsSystemSubject reports whether subject is that of a system order. No consumer gets an order with such a subject.
func IsSystemSubject(subject string) bool {
	return subject == WitnessesSubject || subject == CertificateSubject
}

// decodeSystemExtension sets System.
func (h *Header) decodeSystemExtension(d *decoder, value []byte) {
	if h.System = true; len(value) > 0 || h.OneShot || h.ExpiresAt != 0 {
		d.fail(ErrMalformed, "a system order has an extension value, an expiry or the flag one_shot")
	} else if !IsSystemSubject(h.Subject) {
		d.fail(ErrUnsupported, "system order with subject %q", h.Subject)
	}
}
