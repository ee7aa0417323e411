package witness

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// snapshotStateVersion 1 lacks answer.undatedPrefixes, and its verdicts are the prefixes of new orders.
	// Version 2 lacks snapshot.targets.
	snapshotStateVersion = 3
	// maxUnprovenDowntime limits what the wall clock may add to the age of a log. A clock that was set after the log
	// began would otherwise make every command look new.
	maxUnprovenDowntime = time.Hour
	maxSavedCount       = 1 << 16
)

// logAge measures the time since a log began, across restarts.
type logAge struct {
	// beganAt is the latest time, on the core's clock, at which the log can have begun.
	beganAt     time.Duration
	wallBeganAt int64
	// hasUnprovenDowntime means that the device was off for a time that only its wall clock measured.
	hasUnprovenDowntime bool
}

// getAgeBounds returns ListingRequest.MinAge and MaxAge.
func (s *Service) getAgeBounds(now time.Duration) (minAge, maxAge time.Duration) {
	age := &s.snapshot.age
	minAge = now - age.beganAt
	downtime := s.readWallClock(now) - age.wallBeganAt - minAge.Milliseconds()
	if !age.hasUnprovenDowntime || downtime < 0 || downtime > maxUnprovenDowntime.Milliseconds() {
		downtime = 0
	}
	return minAge, minAge + time.Duration(downtime)*time.Millisecond
}

func (s *Service) encodeSnapshot(now time.Duration) []byte {
	snapshot, age := s.snapshot, &s.snapshot.age
	encoded := binary.BigEndian.AppendUint64([]byte{snapshotStateVersion}, snapshot.epoch)
	encoded = append(encoded, wire.EncodeFlags(snapshot.isClosed, snapshot.isComplete, age.hasUnprovenDowntime))
	bootTime := s.config.BootTime + now - s.startedAt + s.getSuspendedTime()
	for _, milliseconds := range []int64{(now - age.beganAt).Milliseconds(), bootTime.Milliseconds() + 1, age.wallBeganAt} {
		encoded = appendTimestamp(encoded, milliseconds)
	}
	encoded = appendPrecedence(wire.AppendLengthPrefixed(encoded, []byte(s.config.BootID)), snapshot.bound)
	encoded = wire.AppendLengthPrefixed(encoded, snapshot.boundEnvelope)
	for _, count := range []int{snapshot.quorum.recoveredCount, snapshot.quorum.totalCount, int(snapshot.generation), len(snapshot.targets)} {
		encoded = binary.AppendUvarint(encoded, uint64(count))
	}
	for _, target := range snapshot.targets {
		encoded = wire.AppendLengthPrefixed(encoded, []byte(target))
	}
	for _, a := range snapshot.answers {
		encoded = wire.AppendLengthPrefixed(wire.AppendAddrPort(append(encoded, a.witness[:]...), a.address), a.Encode())
		encoded = binary.AppendUvarint(encoded, uint64(len(a.verdicts)))
		for _, v := range a.verdicts {
			encoded = append(encoded, v.encode()...)
		}
		encoded = binary.AppendUvarint(encoded, uint64(len(a.undatedPrefixes)))
		for _, prefix := range a.undatedPrefixes {
			encoded = binary.BigEndian.AppendUint64(encoded, prefix)
		}
	}
	return encoded
}

// decodeSnapshot returns nil unless encoded is a snapshot of the given epoch. now is the time of clocks.BootTime.
func decodeSnapshot(now time.Duration, encoded []byte, epoch uint64, clocks Clocks) *snapshot {
	reader, s := wire.NewReader(encoded), &snapshot{epoch: epoch}
	version := reader.Byte()
	if version < 1 || version > snapshotStateVersion || reader.Uint64() != epoch {
		return nil
	}
	reader.Flags(&s.isClosed, &s.isComplete, &s.age.hasUnprovenDowntime)
	savedAge, savedBootTime := readDuration(reader), readDuration(reader)
	s.age.beganAt, s.age.wallBeganAt = now-savedAge, readTimestamp(reader)
	if bootID := string(reader.LengthPrefixed()); bootID != "" && bootID == clocks.BootID {
		s.age.beganAt -= max(0, clocks.BootTime-savedBootTime)
	} else {
		s.age.hasUnprovenDowntime = true
	}
	s.bound, s.boundEnvelope = readPrecedence(reader), slices.Clone(reader.LengthPrefixed())
	s.quorum = quorum{recoveredCount: reader.Count(maxSavedCount), totalCount: reader.Count(maxSavedCount)}
	s.generation = uint32(reader.Count(record.MaxGeneration))
	if version > 2 {
		s.targets = []string{}
		for range reader.Count(reader.Len()) {
			s.targets = append(s.targets, string(reader.LengthPrefixed()))
		}
	}
	for reader.Len() > 0 {
		var witness linkKey
		copy(witness[:], reader.Bytes(len(witness)))
		address := reader.AddrPort()
		listing, err := DecodeListing(reader.LengthPrefixed())
		if err != nil {
			return nil
		}
		a := s.addAnswer(witness, address, listing)
		for range reader.Count(maxListedCount) {
			if version == 1 {
				a.verdicts = append(a.verdicts, verdict{reader.Uint64(), DatingAfter})
			} else {
				a.verdicts = append(a.verdicts, readVerdict(reader))
			}
		}
		if version > 1 {
			a.undatedPrefixes = nil
			for range reader.Count(len(a.Entries) + len(a.verdicts)) {
				a.undatedPrefixes = append(a.undatedPrefixes, reader.Uint64())
			}
		} else if s.isComplete { // Its inquiries ended with the recovery.
			a.undatedPrefixes = nil
		}
	}
	if reader.Err() != nil {
		return nil
	}
	return s
}

func (s *snapshot) addAnswer(witness linkKey, address netip.AddrPort, listing Listing) *answer {
	a := &answer{witness: witness, address: address, Listing: listing}
	a.Bound, a.Entries = nil, nil
	a.addEntries(listing.Entries)
	s.answers = append(s.answers, a)
	return a
}

// IsRecoveryUnfinished is Service.IsRecovering for a stopped peer, from its log's epoch and its saved states.
func IsRecoveryUnfinished(logEpoch uint64, states map[string][]byte) bool {
	saved := LoadSavedHistory(logEpoch, false, states).snapshot
	return saved != nil && !saved.isComplete
}
