package eligibility

import "marrowbasin.example/quorumcast/record"

// IncompleteOrder is a setpoint whose header is verified, and that is not in the log.
type IncompleteOrder struct {
	ID record.OrderID
	// Subject is empty if the header was verified before the last start. SubjectHash is its orderset.HashSubject.
	Subject     string
	SubjectHash uint64
}
