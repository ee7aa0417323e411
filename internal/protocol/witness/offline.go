package witness

import (
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// SavedHistory answers from the saved recovery snapshot alone, for a reader of a stopped peer's disk.
type SavedHistory struct {
	snapshot   *snapshot // nil if the log needs no recovery
	isNeverRun bool
}

// LoadSavedHistory takes the values of Config.LogEpoch, Config.IsNeverRun and Config.State.
func LoadSavedHistory(logEpoch uint64, isNeverRun bool, states map[string][]byte) SavedHistory {
	if c := loadCounter(logEpoch, states); c.restoreEpoch != 0 {
		logEpoch, isNeverRun = c.restoreEpoch, false
	}
	saved := decodeSnapshot(0, states[SnapshotStateName], logEpoch, Clocks{})
	if saved == nil && logEpoch != 0 {
		saved = &snapshot{}
	}
	return SavedHistory{saved, isNeverRun}
}

// AssessHistory is Service.AssessHistory without what the running peer has yet to save.
func (h SavedHistory) AssessHistory(entry *orderset.Entry) (eligibility.History, eligibility.Hold) {
	if h.snapshot != nil && !h.isNeverRun && h.snapshot.lacksEvidence(entry) {
		return eligibility.HistoryRecovered, eligibility.HoldNone
	}
	if h.snapshot == nil || !h.snapshot.mayContain(entry) {
		return eligibility.HistoryNew, eligibility.HoldNone
	} else if !h.snapshot.isClosed {
		return eligibility.HistoryNew, eligibility.HoldSnapshotOpen
	}
	history, hold := h.snapshot.consultAnswers(entry, func(uint64) bool { return h.snapshot.isComplete })
	if hold != eligibility.HoldNone && h.snapshot.isComplete {
		history, hold = eligibility.HistoryUnknowable, eligibility.HoldNone
	}
	if h.isNeverRun && history != eligibility.HistoryRecovered {
		history = eligibility.HistoryNew
	}
	return history, hold
}
