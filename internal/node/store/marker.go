package store

import (
	"errors"
	"fmt"
	"hash/crc64"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

const (
	markerName         = "marker"
	markerPrefix       = "epoch-"
	markerFormat       = markerPrefix + "%x-%t-%d-%d-%x-%d-%d-%x-%x"
	markerJournalInfix = "-j"
	// maxMarkerListingCount bounds the listings of a read-only store, whose daemon may rename the marker at any time.
	maxMarkerListingCount = 100
)

// marker describes the newest contents that the store has had. It is the name of an empty file in the state directory,
// which is renamed at each change. Copying a backup over the store cannot undo that: the copy either leaves the newer
// name in place, or creates the older one as a file with another identity.
type marker struct {
	epoch          uint64
	isNeverRun     bool
	inheritedCount uint64 // of entries that the log had when the epoch began
	entryCount     uint64 // of synced entries; the log may have more
	entryDigest    uint64 // of the first entryCount entries
	stateCount     int    // of synced critical states; the directory may have more
	changeCount    uint64
	identity       fileIdentity // of the marker's file
	// journalSequence is that of a synced batch of this epoch, or 0. The journal may have more.
	journalSequence uint64
}

func (m marker) encodeName() string {
	name := fmt.Sprintf(markerFormat, m.epoch, m.isNeverRun, m.inheritedCount, m.entryCount, m.entryDigest,
		m.stateCount, m.changeCount, m.identity.birthTime, m.identity.inode)
	if m.journalSequence == 0 {
		return name
	}
	return name + markerJournalInfix + strconv.FormatUint(m.journalSequence, 10)
}

func decodeMarkerName(name string) (m marker, valid bool) {
	_, err := fmt.Sscanf(name, markerFormat, &m.epoch, &m.isNeverRun, &m.inheritedCount, &m.entryCount, &m.entryDigest,
		&m.stateCount, &m.changeCount, &m.identity.birthTime, &m.identity.inode)
	_, sequenceText, _ := strings.Cut(name, markerJournalInfix)
	m.journalSequence, _ = strconv.ParseUint(sequenceText, 10, 64) // The comparison below detects an error.
	return m, err == nil && m.encodeName() == name
}

// fileIdentity distinguishes a file from its copies. It survives renaming, chown and chmod.
type fileIdentity struct {
	// birthTime is generationFlag plus the inode's generation if the file system records only that, and 0 if neither.
	birthTime uint64
	inode     uint64
}

const generationFlag = 1 << 63

func getFileIdentity(file File) fileIdentity {
	identity := fileIdentity{birthTime: uint64(file.BirthTime()), inode: file.Inode()}
	if identity.birthTime != 0 {
		return identity
	}
	if generation := file.InodeGeneration(); generation != 0 {
		identity.birthTime = generationFlag | uint64(generation)
	}
	return identity
}

// isSameFile prefers birth times, because file systems reuse inode numbers, and some assign them at each mount.
func (i fileIdentity) isSameFile(other fileIdentity) bool {
	switch {
	case i.birthTime == 0 || other.birthTime == 0:
		return i.inode == other.inode
	case i.birthTime&generationFlag != 0:
		return i == other
	}
	return i.birthTime == other.birthTime
}

// markerListing describes the marker files. A power loss during a rename can leave one file with several names.
type markerListing struct {
	names   []string
	newest  marker
	hasCopy bool // some name does not describe its file
	// mayBeExtracted means that the newest name lacks the generation that its inode has, so that the inode number may
	// have been reused, and that the file was accessed after its creation. An archiver causes that, and the store never does.
	mayBeExtracted bool
}

func (s *Store) listMarkers() (listing markerListing, err error) {
	for range maxMarkerListingCount {
		listing, err = s.listMarkersOnce()
		if mayHaveRaced := errors.Is(err, fs.ErrNotExist) || len(listing.names) == 0; !mayHaveRaced || !s.config.ReadOnly {
			break
		}
	}
	return listing, err
}

func (s *Store) listMarkersOnce() (listing markerListing, err error) {
	names, err := s.listStateDirectory()
	if err != nil {
		return listing, err
	}
	for _, name := range names {
		if !strings.HasPrefix(name, markerPrefix) {
			continue
		}
		decoded, valid := decodeMarkerName(name)
		var mayBeExtracted bool
		err := useFile(s.config.FileSystem, filepath.Join(s.stateDirectory, name), os.O_RDONLY, func(file File) error {
			actual := getFileIdentity(file)
			mayBeExtracted = decoded.identity.birthTime == 0 && actual.birthTime&generationFlag != 0 && file.AccessTime() != file.ModificationTime()
			listing.hasCopy = listing.hasCopy || !valid || !decoded.identity.isSameFile(actual)
			return nil
		})
		if isUnreadable(err) {
			listing.hasCopy = true // Nothing proves the contrary.
		} else if err != nil {
			return listing, err
		}
		listing.names = append(listing.names, name)
		if decoded.changeCount >= listing.newest.changeCount {
			listing.newest, listing.mayBeExtracted = decoded, mayBeExtracted
		}
	}
	return listing, nil
}

func (s *Store) buildMarkerPath(m marker) string {
	return filepath.Join(s.stateDirectory, m.encodeName())
}

// createMarker gives s.marker a new file, without syncing the directory. It requires s.markerMutex.
// Each start does that, because renaming a file in the lower layer of an overlay changes its identity.
func (s *Store) createMarker() error { return s.createMarkerIn(s.stateDirectory) }

func (s *Store) createMarkerIn(directory string) error {
	s.marker.changeCount++
	temporaryPath := filepath.Join(directory, markerName+temporarySuffix)
	err := useFile(s.config.FileSystem, temporaryPath, os.O_WRONLY|os.O_CREATE, func(file File) error {
		s.marker.identity = getFileIdentity(file)
		return file.Sync()
	})
	if err != nil {
		return err
	}
	return s.config.FileSystem.Rename(temporaryPath, filepath.Join(directory, s.marker.encodeName()))
}

// advanceMarker renames the marker so that it covers every entry of the table. The next sync of the state directory makes that durable.
func (s *Store) advanceMarker() error {
	s.markerMutex.Lock()
	defer s.markerMutex.Unlock()
	return s.renameMarker(nil)
}

// advanceAndSyncMarker makes the marker durable, so that a later loss of anything that it covers starts a new epoch.
func (s *Store) advanceAndSyncMarker() error {
	if err := s.advanceMarker(); err != nil {
		return err
	}
	return s.config.FileSystem.SyncDirectory(s.stateDirectory)
}

// renameMarker is advanceMarker for the holder of s.markerMutex. The marker also covers synced, which the table lacks so far.
func (s *Store) renameMarker(synced []pendingRecord) error {
	next := s.marker
	next.changeCount++
	next.journalSequence = s.journalSequence.Load()
	s.mutex.RLock()
	next.entryDigest = s.table.updateDigest(next.entryDigest, next.entryCount, s.table.count)
	next.entryCount, next.stateCount = s.table.count, len(s.criticalStates)
	s.mutex.RUnlock()
	for index := range synced {
		if sequence, _ := s.numbering.findSequence(synced[index].entryNumber); sequence > next.entryCount {
			next.entryCount, next.entryDigest = sequence, synced[index].updateDigest(next.entryDigest)
		}
	}
	if err := s.config.FileSystem.Rename(s.buildMarkerPath(s.marker), s.buildMarkerPath(next)); err != nil {
		return err
	}
	s.marker = next
	return nil
}

// updateDigest extends the digest of the entries up to afterSequence to those up to lastSequence.
// Repair, pruning and retirement do not change it.
func (t *entryTable) updateDigest(digest, afterSequence, lastSequence uint64) uint64 {
	if afterSequence < t.retiredCount {
		digest, afterSequence = t.retiredDigest, t.retiredCount
	}
	for sequence := afterSequence + 1; sequence <= lastSequence; sequence++ {
		digest = t.get(sequence).updateDigest(digest)
	}
	return digest
}

func (m *metadata) updateDigest(digest uint64) uint64 {
	var input [12]byte
	return crc64.Update(digest, crc64.MakeTable(crc64.ECMA), byteOrder.AppendUint32(append(input[:0], m.id[:8]...), m.startID))
}
