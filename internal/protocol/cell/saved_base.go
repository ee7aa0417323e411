package cell

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// A base saves its key with the holders. After a restart it uses the successor of that key, which they can derive.
// So each run has its own key, and its packet and block numbers start at zero.

const (
	// BaseStateName names the saved key of a base.
	BaseStateName = "cell-base"
	// savedStateVersion starts the state of a base or a station. Any other state is ignored.
	savedStateVersion = 1

	// A base is silent until it has checked its saved key and synced the successor, but for at most maxKeyWait.
	maxKeyWait      = 25 * time.Second
	keyPollInterval = 100 * time.Millisecond
)

// savedBase is the content of BaseStateName.
type savedBase struct {
	// logEpoch and fenceTime change with each restore.
	logEpoch  uint64
	fenceTime int64
	key       cellKey
	// drawnAt is the Unix time in milliseconds of the key that was last drawn at random.
	drawnAt                    int64
	headHash, revocationDigest record.Hash
	holders                    []*record.Certificate
	// sites is Base.sites.
	sites map[uint64][]string
}

func (s *savedBase) encode() []byte {
	encoded := binary.BigEndian.AppendUint64([]byte{savedStateVersion}, s.logEpoch)
	encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, uint64(s.fenceTime)), uint64(s.drawnAt))
	encoded = slices.Concat(encoded, s.key[:], s.headHash[:], s.revocationDigest[:])
	for _, holder := range s.holders {
		encoded = appendTargets(wire.AppendLengthPrefixed(encoded, holder.Encode()), s.sites[getCertificateTag(holder)])
	}
	return encoded
}

// decodeSavedBase returns nil unless encoded is a whole state with a holder.
func decodeSavedBase(encoded []byte) *savedBase {
	reader := wire.NewReader(encoded)
	version := reader.Byte()
	s := &savedBase{logEpoch: reader.Uint64(), fenceTime: int64(reader.Uint64()), drawnAt: int64(reader.Uint64())}
	s.sites = map[uint64][]string{}
	for _, field := range [][]byte{s.key[:], s.headHash[:], s.revocationDigest[:]} {
		copy(field, reader.Bytes(len(field)))
	}
	for reader.Len() > 0 {
		holder, err := record.DecodeCertificate(reader.LengthPrefixed())
		if err != nil {
			return nil
		}
		s.holders, s.sites[getCertificateTag(holder)] = append(s.holders, holder), readTargets(reader)
	}
	if version != savedStateVersion || reader.Err() != nil || len(s.holders) == 0 {
		return nil
	}
	return s
}

// keyStore tracks the saved state of a base.
type keyStore struct {
	// loaded is the state from before the start, until the base has decided whether to use it.
	loaded *savedBase
	// isResumed means that the key is a successor. Its list of holders may lack the last ones before the restart.
	isResumed bool
	// isUnsynced means that it must not be used yet, since a further restart would use it again.
	isUnsynced bool
	// isDirty means that the next write has yet to start, and mayExist that the disk may have a state.
	isDirty, isWriting, mayExist bool
}

// computeRevocationDigest summarizes the devices that are revoked.
func (b *Base) computeRevocationDigest() (digest record.Hash) {
	hash := sha256.New()
	for _, key := range b.config.Chain.ListRevokedKeys() {
		hash.Write(key[:])
	}
	return record.Hash(hash.Sum(nil))
}

// advanceKey replaces the key when that is due, and saves it. It reports whether the key may be used.
func (b *Base) advanceKey(now time.Duration) (isUsable bool) {
	evidence, store := b.config.GetEvidence(now), &b.store
	switch isWaiting := store.loaded != nil || store.isUnsynced; {
	case isWaiting && now >= b.startedAt+maxKeyWait:
		b.discardSavedKey(now, "the start or the disk is too slow")
	case store.loaded != nil:
		if !evidence.IsStartAwaited && b.config.IsChainCurrent(now) {
			b.resumeKey(now)
		}
	case now > b.keyedAt+keyLifetime || evidence.Fence.Time != b.fenceTime:
		b.replaceKey(now)
	}
	if store.isDirty && store.loaded == nil && !store.isWriting && evidence.Time.IsKnown {
		b.saveKey(evidence.Time.Earliest - (now - b.keyedAt).Milliseconds())
	}
	if store.loaded != nil || store.isUnsynced {
		b.wakeAt(now + keyPollInterval)
		return false
	}
	return true
}

// resumeKey follows the wait of the start, after which the base has the revocations of its witnesses.
func (b *Base) resumeKey(now time.Duration) {
	saved, evidence := b.store.loaded, b.config.GetEvidence(now)
	age := time.Duration(evidence.Time.Latest-saved.drawnAt) * time.Millisecond
	switch {
	case saved.logEpoch != b.config.LogEpoch || saved.fenceTime != evidence.Fence.Time || evidence.IsFenceOpen:
		b.discardSavedKey(now, "the disk was restored or damaged")
	case !evidence.IsConfirmed || !evidence.Time.IsKnown: // An image of the disk may have used the successor.
		b.discardSavedKey(now, "the witnesses have not confirmed the start")
	case age < 0 || age >= keyLifetime:
		b.discardSavedKey(now, "the key has expired")
	case saved.headHash != b.config.Chain.Chain().HeadHash() || saved.revocationDigest != b.computeRevocationDigest() ||
		slices.ContainsFunc(saved.holders, b.isInvalid):
		b.discardSavedKey(now, "a rotation or a revocation has happened")
	default:
		maps.Copy(saved.sites, b.sites) // An applicant's report is newer.
		b.sites = saved.sites
		b.useKey(now, saved.key.deriveSuccessor(), saved.holders)
		b.keyedAt, b.store.isResumed, b.store.isUnsynced = now-age, true, true
	}
}

func (b *Base) discardSavedKey(now time.Duration, reason string) {
	b.config.Logger.Info("saved key of the cell is replaced, so its stations must join again", "reason", reason)
	b.replaceKey(now)
}

// saveKey removes the state if nobody has the key.
func (b *Base) saveKey(drawnAt int64) {
	var encoded []byte
	if len(b.keyHolders) > 0 {
		saved := savedBase{b.config.LogEpoch, b.fenceTime, b.key, drawnAt, b.headHash, b.revocationDigest, b.keyHolders, b.sites}
		encoded = saved.encode()
	}
	if b.store.isDirty = false; encoded != nil || b.store.mayExist {
		b.store.isWriting, b.store.mayExist = true, encoded != nil
		b.config.SaveState(BaseStateName, encoded)
	}
}

// HandleSaved takes the result of a state write. It ignores the names of other packages.
// After a failure the disk may keep an older key, whose successor no run has used.
func (b *Base) HandleSaved(now time.Duration, name string, err error) {
	if name != BaseStateName {
		return
	}
	if b.store.isWriting = false; err != nil && b.store.isUnsynced {
		b.discardSavedKey(now, "its successor cannot be saved")
	}
	b.store.isUnsynced = false
	b.wakeAt(now)
}
