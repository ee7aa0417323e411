package actuator

import (
	"math"
	"slices"
	"time"
)

// scanBatchSize subjects are evaluated in one step of a scan, which takes about 5 ms. A scan only finds the subjects to watch.
// Every handout and receipt has its own evaluation, so none depends on how far the scan has come.
const scanBatchSize = 1024

// scan is an evaluation of all subjects, which proceeds with each refresh so that the core serves packets in between.
type scan struct {
	// actuators have yet to be scanned. subjects has those that remain for the first, once isListed.
	actuators []*actuator
	subjects  []string
	isListed  bool
	// allSubjects and subjectsAfterHistory are the results of Device.ListSubjects.
	allSubjects, subjectsAfterHistory []string
}

// beginScan must follow a change that may affect any subject of actuators.
func (s *Set) beginScan(actuators ...*actuator) {
	others := slices.DeleteFunc(s.scan.actuators, func(a *actuator) bool { return slices.Contains(actuators, a) })
	s.scan = scan{actuators: append(others, actuators...)}
}

// advanceScan evaluates about subjectCount subjects.
func (s *Set) advanceScan(subjectCount int) {
	for c := &s.scan; len(c.actuators) > 0; c.actuators, c.isListed = c.actuators[1:], false {
		a := c.actuators[0]
		if !c.isListed {
			c.subjects, c.isListed = a.selectSubjects(s.listScannedSubjects(a)), true
		}
		for ; len(c.subjects) > 0; c.subjects = c.subjects[1:] {
			if subjectCount--; subjectCount < 0 {
				return
			}
			s.updateSubject(a, c.subjects[0], scope{hasRecentCommands: true})
		}
	}
	s.scan = scan{}
}

// AdvanceScan evaluates one batch of a scan, and reports whether more remain. A driver repeats it before a call that would
// evaluate all of those at once, such as GetStatus or Open, and serves other events in between.
func (s *Set) AdvanceScan(now time.Duration) (isUnfinished bool) {
	s.refresh(now)
	return len(s.scan.actuators) > 0
}

// refreshAll is refresh for a caller that reads the watches or the floors of all subjects.
func (s *Set) refreshAll(now time.Duration) {
	s.refresh(now)
	s.advanceScan(math.MaxInt)
	s.commitChanges()
}

func (s *Set) updateAllSubjects(a *actuator) {
	s.beginScan(a)
	s.advanceScan(math.MaxInt)
}

func (s *Set) listScannedSubjects(a *actuator) []string {
	// Only a fence makes an order of the history due again.
	fence, list := s.getEvidence(a).Fence, &s.scan.allSubjects
	omitsHistory := s.config.IsInHistory != nil && len(a.PastViews) == 0 && (fence.Time == 0 || fence.IsFirst)
	if omitsHistory {
		list = &s.scan.subjectsAfterHistory
	}
	if *list == nil {
		*list = s.config.Device.ListSubjects(omitsHistory)
	}
	return *list
}

// selectSubjects returns those of deviceSubjects and of the cursors that match the filters of a, and the watched subjects.
func (a *actuator) selectSubjects(deviceSubjects []string) []string {
	var subjects orderedSet[string]
	for _, subject := range deviceSubjects {
		if MatchesSubject(a.View.Subjects, subject) {
			subjects.add(subject)
		}
	}
	var others []string
	for subject := range a.cursors {
		if !subjects.contains(subject) && MatchesSubject(a.View.Subjects, subject) {
			others = append(others, subject)
		}
	}
	for subject := range a.watches {
		if !subjects.contains(subject) && (a.cursors[subject] == nil || !MatchesSubject(a.View.Subjects, subject)) {
			others = append(others, subject)
		}
	}
	slices.Sort(others)
	return append(subjects.take(), others...)
}
