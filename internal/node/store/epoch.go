package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
)

// epochFileSuffix, after Config.Directory, names a file with the newest epoch, in the format of a state file.
// It lies outside the store, to detect one that was moved away and back with its original files.
const epochFileSuffix = ".epoch"

// successorsStateName holds verified headers that supersede entries of the log. Without them a consumer would act on
// those entries, so damage to that state starts a new epoch.
const successorsStateName = "successors"

// ownerStateName holds the Config.Owner of the latest start.
const ownerStateName = "owner"

// GetEpoch identifies the latest loss of the log. It is a random number other than 0, which Open replaces if the store is
// new, was restored, or may have lost entries or a critical state. It is 0 for a log that predates epochs, had finished
// its recovery and has lost nothing since.
//
// The epoch is on disk when Open returns. If the disk fails, Status shows that, and no write succeeds before the epoch is
// saved. A read-only store that finds a loss returns a number that was never saved.
func (s *Store) GetEpoch() uint64 { return s.epoch }

// IsNeverRun reports whether the epoch began with the file Config.NeverRunPath, so that no earlier log existed.
func (s *Store) IsNeverRun() bool { return s.isNeverRun }

// HasLostStateFile reports whether Open found fewer critical states than the previous start left.
func (s *Store) HasLostStateFile() bool { return s.hasLostStateFile }

// epochEvidence is what the files say about the store's past.
type epochEvidence struct {
	markers           markerListing
	states            map[string]stateCondition // critical states only
	journal           journalEvidence
	hasEpochFile      bool
	savedEpoch        []byte // nil if the epoch file is missing or damaged
	savedOwner        []byte // nil if that state is missing or damaged
	hasGuardFile      bool   // intact or not
	hasNeverRunFile   bool
	hasLostSuccessors bool
	hasManifestLoss   bool // of the manifest, or of an entry that it lists
	hasDamagedInode   bool // in the state directory
	// isLegacy means that the log predates epochs, had finished its recovery, and is intact.
	isLegacy bool
}

// isEmpty reports whether there is no marker, epoch file or journal, as in a directory of the first release.
func (e *epochEvidence) isEmpty() bool {
	return len(e.markers.names) == 0 && !e.hasEpochFile && e.journal.sequence == 0
}

func (s *Store) buildEpochPath() string { return filepath.Clean(s.config.Directory) + epochFileSuffix }

// readEpochEvidence must precede loadLog: under a running daemon, the marker then never covers more than the table.
func (s *Store) readEpochEvidence() (evidence epochEvidence, err error) {
	if evidence.markers, err = s.listMarkers(); err != nil {
		return evidence, err
	}
	if evidence.journal, err = s.loadJournal(evidence.markers.newest.journalSequence); err != nil {
		return evidence, err
	}
	if evidence.states, err = s.inspectCriticalStates(); err != nil {
		return evidence, err
	}
	evidence.hasGuardFile = s.hasGuard()
	if evidence.hasDamagedInode, err = s.hasDamagedStateInode(); err != nil {
		return evidence, err
	}
	if evidence.savedEpoch, evidence.hasEpochFile, err = s.readOptionalFile(s.buildEpochPath()); err != nil {
		return evidence, err
	}
	successors, hasSuccessors, err := s.readOptionalFile(s.buildStatePath(successorsStateName))
	if err != nil {
		return evidence, err
	}
	evidence.hasLostSuccessors = hasSuccessors && successors == nil
	if s.config.Owner != "" {
		if evidence.savedOwner, _, err = s.readOptionalFile(s.buildStatePath(ownerStateName)); err != nil {
			return evidence, err
		}
	}
	if s.config.NeverRunPath != "" {
		_, evidence.hasNeverRunFile, err = s.readOptionalFile(s.config.NeverRunPath)
	}
	return evidence, err
}

// hasOtherOwner takes the never-run file for another device's enrollment if the store names no owner. A release that
// writes markers removes that file before its first append.
func (s *Store) hasOtherOwner(evidence *epochEvidence) bool {
	if evidence.savedOwner == nil {
		return s.config.Owner != "" && evidence.hasNeverRunFile && evidence.markers.newest.entryCount > 0
	}
	return string(evidence.savedOwner) != s.config.Owner
}

// findLoss returns why the store may lack something that it once held, or "".
func (s *Store) findLoss(evidence *epochEvidence) string {
	for name, condition := range evidence.states {
		switch {
		case condition == conditionDamaged && !isIrreplaceableState(name):
			return fmt.Sprintf("the state %q is damaged", name)
		case condition == conditionCopied, condition == conditionUnidentified && !evidence.isLegacy:
			return fmt.Sprintf("the state %q was restored from a copy", name)
		}
	}
	switch newest := evidence.markers.newest; {
	case evidence.hasLostSuccessors:
		return "the saved headers of successors are damaged"
	case evidence.hasManifestLoss:
		return "the manifest of the log or one of its entries was lost"
	case s.hasOtherOwner(evidence):
		return "the store belongs to another device"
	case evidence.isLegacy:
		return ""
	case len(evidence.markers.names) == 0:
		return "the store has no epoch marker"
	case evidence.markers.hasCopy:
		return "the store was restored from a copy"
	case len(evidence.savedEpoch) == 8 && byteOrder.Uint64(evidence.savedEpoch) != newest.epoch:
		return "another store was used in this data directory"
	case s.hasLostStateFile:
		return "a state file was removed"
	case s.table.count < newest.entryCount:
		return fmt.Sprintf("the log has %d entries, expected at least %d", s.table.count, newest.entryCount)
	case s.table.updateDigest(0, 0, newest.entryCount) != newest.entryDigest:
		return "entries of the log were lost or replaced"
	}
	return s.findJournalLoss(evidence.journal, evidence.markers.newest)
}

// selectEpoch continues the epoch or starts a new one, and plans the writes that save the result.
func (s *Store) selectEpoch(evidence *epochEvidence) error {
	s.hasLostStateFile = len(evidence.states) < evidence.markers.newest.stateCount
	loss := s.findLoss(evidence)
	switch {
	case loss != "":
		hasPast := len(s.segments) > 0 || len(evidence.states) > 0 || !evidence.isEmpty() || evidence.hasGuardFile
		s.marker = marker{
			epoch: 1 + rand.Uint64N(math.MaxUint64), isNeverRun: evidence.hasNeverRunFile && !hasPast, inheritedCount: s.table.count,
		}
		if hasPast {
			s.config.Logger.Warn("the store may have lost data; starting a recovery", "reason", loss)
		}
	case evidence.isLegacy:
		restoredCount, err := s.readLegacyRestoredCount()
		if err != nil {
			return err
		}
		s.marker = marker{inheritedCount: restoredCount}
	default:
		s.marker = evidence.markers.newest
	}
	s.epoch, s.isNeverRun = s.marker.epoch, s.marker.isNeverRun
	s.journalSequence.Store(s.marker.journalSequence)
	s.journal.isRecorded = s.marker.journalSequence > 0
	s.marker.inheritedCount = min(s.marker.inheritedCount, s.table.count)
	for sequence, entry := range s.table.iterateEntries() {
		if sequence <= s.marker.inheritedCount {
			entry.flags |= flagRecovered
		}
	}
	for name, condition := range evidence.states {
		if isConsumerState(name) && s.hasOtherOwner(evidence) { // What it has acknowledged never reached this device's actuator.
			continue
		}
		if condition != conditionDamaged || isIrreplaceableState(name) {
			s.criticalStates[name] = true
		}
	}
	if !s.config.ReadOnly {
		s.epochWrites = append(s.epochWrites, s.planEpochWrites(evidence, loss != "")...)
	}
	if s.epoch == 0 {
		return s.loadLegacyGeneration()
	}
	return nil
}

// planEpochWrites orders the writes so that a crash between any two neither hides a loss nor suggests one.
func (s *Store) planEpochWrites(evidence *epochEvidence, isEpochNew bool) (writes []func() error) {
	fileSystem := s.config.FileSystem
	planRemoval := func(path string) {
		writes = append(writes, func() error { return removeFile(fileSystem, path) })
	}
	writeOwner := func(owner string) func() error {
		return func() error { return writeStateFile(fileSystem, s.buildStatePath(ownerStateName), []byte(owner)) }
	}
	if evidence.savedOwner == nil && s.hasOtherOwner(evidence) {
		writes = append(writes, writeOwner("unknown")) // replaces the evidence of the never-run file
	}
	if evidence.hasNeverRunFile && !s.isNeverRun {
		planRemoval(s.config.NeverRunPath)
	}
	if isEpochNew {
		planRemoval(filepath.Join(s.logDirectory, legacySynchronizedName))
	}
	writeEpochFile := func() error {
		err := writeStateFile(fileSystem, s.buildEpochPath(), byteOrder.AppendUint64(nil, s.epoch))
		if isUnreadable(err) && s.hasDamagedInode(s.buildEpochPath()) {
			return nil // The file cannot be replaced. If it becomes readable with another epoch, a recovery starts.
		}
		return err
	}
	if isEpochNew && len(evidence.markers.names) > 0 {
		writes = append(writes, writeEpochFile) // invalidates all old markers at once
	}
	syncMarker := func() error { return fileSystem.SyncDirectory(s.stateDirectory) }
	isContinued := !isEpochNew && !evidence.isLegacy
	planCleanup := func() {
		for _, name := range evidence.markers.names {
			planRemoval(filepath.Join(s.stateDirectory, name))
		}
		if evidence.hasLostSuccessors {
			planRemoval(s.buildStatePath(successorsStateName))
		}
	}
	switch {
	case evidence.hasDamagedInode:
		writes = append(writes, s.planStateDirectoryReplacement()...)
	case isContinued:
		writes = append(writes, s.createMarker, syncMarker)
		planCleanup()
	default:
		planCleanup()
		for _, name := range slices.Sorted(maps.Keys(evidence.states)) {
			if !s.criticalStates[name] {
				planRemoval(s.buildStatePath(name))
			} else if condition := evidence.states[name]; condition == conditionCopied || condition == conditionUnidentified {
				writes = append(writes, func() error { return s.rewriteState(name) })
			}
		}
		writes = append(writes, s.createMarker)
	}
	writes = append(writes, func() error { return s.renameMarker(nil) }, syncMarker)
	if isEpochNew || evidence.savedEpoch == nil {
		writes = append(writes, writeEpochFile)
	}
	if evidence.hasManifestLoss {
		writes = append(writes, s.replaceManifest)
	}
	if evidence.hasNeverRunFile && s.isNeverRun {
		planRemoval(s.config.NeverRunPath)
	}
	if string(evidence.savedOwner) != s.config.Owner {
		writes = append(writes, writeOwner(s.config.Owner))
	}
	if !evidence.hasDamagedInode && !errors.Is(s.readGuard(guardStateName), ErrUnsupportedVersion) {
		writes = append(writes, s.installGuard)
	}
	return writes
}

// saveEpoch performs the planned writes that have not succeeded yet. It must succeed before an append or a change of a state.
func (s *Store) saveEpoch() (err error) {
	s.markerMutex.Lock()
	defer s.markerMutex.Unlock()
	for ; len(s.epochWrites) > 0; s.epochWrites = s.epochWrites[1:] {
		if err = s.epochWrites[0](); err != nil {
			err = fmt.Errorf("save the epoch of the log: %w", err)
			break
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.epochError = err
	return err
}

// readOptionalFile returns the data of a file in the format of a state file, or nil if it is missing or damaged.
func (s *Store) readOptionalFile(path string) (data []byte, exists bool, err error) {
	data, _, err = readStateFile(s.config.FileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	}
	if errors.Is(err, ErrDamaged) {
		err = nil
	}
	return data, true, err
}
