// Package record defines Quorumcast's signed formats and verifies them: the genesis record, rotations,
// orders, revocations, seal supplements and device certificates.
//
// Every record has one canonical encoding, its content. Signatures are SSHSIG signatures over the
// statement, which is the record's type, its network ID and its content. A record's ID is the SHA-256
// of the statement, so it does not depend on who signed.
//
// People exchange a [File], which is armored text with any number of signatures. Peers exchange the
// wire form, which has exactly the threshold of signatures. A [Chain] verifies both.
//
// The package does no I/O and reads no clock. Decoded values alias their input and must not be
// modified; except for File, they are safe for concurrent use. docs/record-format.md specifies the bytes.
package record
