package store

import (
	"path/filepath"

	"marrowbasin.example/quorumcast/record"
)

const (
	versionLabelPrefix = "\x00\x08"
	versionLabelSize   = len(versionLabelPrefix) + 8

	// versionsName, in the log directory and in the format of a state file, holds the versions that records without
	// flagRanked have only in their envelopes. It starts with the count and the digest of the entries that it covers.
	versionsName       = "versions"
	versionsHeaderSize = 16
	savedVersionSize   = len(record.OrderID{}) + 8
)

// setVersion adds no label for the usual version, so that it takes neither disk nor memory.
func (m *metadata) setVersion(version int64) {
	if version > m.issuedAt && m.flags&flagVersioned == 0 {
		m.labels += string(byteOrder.AppendUint64([]byte(versionLabelPrefix), uint64(version)))
		m.flags |= flagVersioned
	}
}

// splitVersion returns the labels other than the version, and the version.
func (m *metadata) splitVersion() (labels string, version int64) {
	end := len(m.labels) - versionLabelSize
	if m.flags&flagVersioned == 0 || end < 0 {
		return m.labels, m.issuedAt
	}
	return m.labels[:end], int64(byteOrder.Uint64([]byte(m.labels[end+len(versionLabelPrefix):])))
}

// loadVersions sets the version of each entry that an earlier release wrote. It reads their envelopes once, and saves
// the result, so that pruning or damage changes no rank afterwards.
func (s *Store) loadVersions() error {
	path := filepath.Join(s.logDirectory, versionsName)
	saved, _, err := s.readOptionalFile(path)
	if err != nil {
		return err
	}
	coveredCount := s.applySavedVersions(saved)
	var versions []byte
	hasReadEnvelope := false
	for sequence, entry := range s.table.iterateEntries() {
		if entry.flags&flagRanked != 0 {
			continue
		}
		if sequence > coveredCount && entry.state <= StateDamaged {
			entry.setVersion(s.readVersion(entry))
			hasReadEnvelope = true
		}
		if _, version := entry.splitVersion(); version != entry.issuedAt {
			versions = byteOrder.AppendUint64(append(versions, entry.id[:]...), uint64(version))
		}
	}
	if hasReadEnvelope && !s.config.ReadOnly {
		header := byteOrder.AppendUint64(byteOrder.AppendUint64(nil, s.table.count), s.table.updateDigest(0, 0, s.table.count))
		s.epochWrites = append(s.epochWrites, func() error { return writeStateFile(s.config.FileSystem, path, append(header, versions...)) })
	}
	return nil
}

// applySavedVersions returns the number of entries that saved covers, which is 0 if it describes another log.
func (s *Store) applySavedVersions(saved []byte) (coveredCount uint64) {
	if len(saved) < versionsHeaderSize {
		return 0
	}
	for rest := saved[versionsHeaderSize:]; len(rest) >= savedVersionSize; rest = rest[savedVersionSize:] {
		if sequence := s.table.find(record.OrderID(rest)); sequence != 0 {
			s.table.get(sequence).setVersion(int64(byteOrder.Uint64(rest[len(record.OrderID{}):])))
		}
	}
	coveredCount = byteOrder.Uint64(saved)
	if coveredCount > s.table.count || s.table.updateDigest(0, 0, coveredCount) != byteOrder.Uint64(saved[8:]) {
		return 0
	}
	return coveredCount
}

// readVersion returns 0 for a damaged record. Its repair writes a header with the version.
func (s *Store) readVersion(entry *metadata) int64 {
	header, body, err := s.readRecord(entry)
	if err != nil {
		return 0
	}
	envelope, err := record.DecodeEnvelope(s.config.Network, body[:header.envelopeSize])
	if err != nil {
		return 0
	}
	return envelope.Header().GetVersion()
}
