package record

import "time"

// formatVersion is the first byte of every record's content.
const formatVersion = 1

// Limits of orders, in bytes unless the name says otherwise.
const (
	MaxPayloadSize       = 65536
	MaxInlinePayloadSize = 1024 // a larger payload is replaced by a BodyCommitment
	ShardSize            = 1024 // upper bound of BodyCommitment.ShardLength
	MaxSubjectSize       = 255
	MaxGroupCount        = 16
	// MaxEnvelopeSize bounds a header with every field at its limit, plus MaxAdministratorCount signatures.
	MaxEnvelopeSize = 5632
)

// Limits that several record types share, in bytes unless the name says otherwise.
const (
	MaxNameSize       = 64 // of a network, administrator, device, region or group
	MaxExtensionCount = 4
	MaxExtensionSize  = 128
	// MaxCertificateSize lets a certificate fit one handshake packet at an MTU of 576.
	MaxCertificateSize = 360
	// MaxSignedSize bounds the wire form of a rotation, revocation or supplement, so that it fits one link message.
	MaxSignedSize = 64 << 10
	// MaxFileSize bounds armored text. A rotation file with a seal of 90,000 orders takes 4 MB.
	MaxFileSize = 32 << 20
)

// Limits of a batch.
const (
	MaxBatchOrderCount = 1000
	// MaxBatchPayloadSize bounds the sum of the payloads, so that five signed copies can be merged in 128 MiB of memory.
	MaxBatchPayloadSize = 4 << 20
)

// Limits of the chain and its amendments.
const (
	MaxAdministratorCount = 32 // a signer index has five bits
	MaxEnrollmentKeyCount = 16
	MaxGeneration         = 1 << 16
	MaxListLength         = 1024 // device keys or order IDs that one record lists
	MaxReasonSize         = 255
	MaxPageCount          = 512  // of one PagedSet
	MaxPageEntryCount     = 1024 // of one page
)

// MaxSerial is the largest serial number of a device. Peers use the next value to mean "no device".
const MaxSerial uint32 = 1<<32 - 2

// MaxClockSkew is how far a record's issue time may be ahead of the clock of a tool that signs it.
const MaxClockSkew = 5 * time.Minute

// MaxPredecessorAge limits Header.Predecessor to orders that every peer can still get. Only drafting enforces it.
const MaxPredecessorAge = 24 * time.Hour

// MaxPublicationSkew is how far an order's issue time may be ahead of the time that the publishing peer knows.
const MaxPublicationSkew = 30 * time.Second

// maxTimestamp is the last millisecond of the year 9999, the limit of RFC 3339.
const maxTimestamp = 253402300799999
