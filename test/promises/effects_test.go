package promises

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

var (
	// statesWithoutEffect say that no consumer has acted on an order.
	statesWithoutEffect = []string{"skipped", "superseded", "cancelled"}
	// failureStates fail coverage --wait, and cause the event order.failed.
	failureStates = []string{"skipped", "uncertain", "failed"}
)

// maxPostdating is how long before its issue time a setpoint can run.
const maxPostdating = 30 * time.Second

func (e event) getSource() string { return cmp.Or(e.Source, sourceCoverage) }

func (e event) isAnswer() bool { return e.Kind == kindSurveyed || e.Kind == kindAnswered }

// addUncertainStates extends the states that a settled receipt may give an order which will not run, if the history shows the
// cause in its reason. So a station with an intact record, whose attempt was not interrupted, must be certain.
func (c *checker) addUncertainStates(expected []string, surveyed []entry, observed event, disk *diskHistory) []string {
	order := c.orders[observed.Entry.ID]
	if order.Tombstone || !slices.Contains(expected, "skipped") || !c.hasCause(observed.Reason, order, disk, observed.Time) {
		return expected
	}
	setpoints := slices.DeleteFunc(slices.Clone(surveyed), func(other entry) bool { return other.Tombstone })
	if !order.OneShot && isSuperseded(order, setpoints, observed.Peer) {
		expected = append(expected, "replaced")
	}
	return append(expected, "uncertain")
}

// hasCause is false for "disk unconfirmed", since the witnesses of a settled station serve.
func (c *checker) hasCause(reason string, order entry, disk *diskHistory, at time.Duration) bool {
	switch {
	case strings.HasSuffix(reason, "record lost"):
		earliestHandout := c.issuedAt[order.ID] - startMargin
		if !order.OneShot {
			earliestHandout -= maxPostdating
		}
		// A later start than the first can be the one that detects an image.
		lostAt := max(disk.resumedAt, disk.datingStart, disk.findLastStart(min(disk.confirmedAt, at)))
		fencedAt := max(disk.moveFencedAt, disk.renamedAt)
		return disk.disk > 0 && earliestHandout < lostAt || fencedAt > 0 && earliestHandout < fencedAt
	case strings.HasSuffix(reason, "attempt interrupted"):
		return c.hasReceived(disk, actuatorConsumer, order.ID) || c.mayHaveLostHandout(order, disk)
	case strings.HasSuffix(reason, "a consumer has applied it"):
		return c.hasReceived(disk, actuatorConsumer, order.ID)
	}
	return false
}

// mayHaveLostHandout reports whether a process ended, or a request got no response, while order could be handed out or reserved.
// That lasts from its delivery until the device had a successor.
func (c *checker) mayHaveLostHandout(order entry, disk *diskHistory) bool {
	held := c.copies[copyKey{order.ID, disk.peer}]
	if held == nil {
		return false
	}
	for id, seenAt := range disk.seenAt {
		if seenAt < c.signedAt[order.ID] && !c.isUnsealed[id] && disk.disk == 0 && isSuccessor(c.orders[id], order, disk.peer) {
			return false
		}
	}
	previous := c.findPreviousDisk(disk)
	return slices.ContainsFunc(disk.handoutLosses, held.storedAt.Before) || !disk.isEmpty && previous != nil && c.mayHaveLostHandout(order, previous)
}

// checkEffects compares every answer, from any source and time, with what the equipment had done.
func (c *checker) checkEffects(events []event) {
	firstEffects := map[copyKey]event{}
	for _, observed := range slices.Backward(events) {
		if observed.Kind == kindActed || observed.Kind == kindHanded && observed.Detail == actuatorConsumer && c.peers[observed.Peer].bridgeKind == "" {
			firstEffects[copyKey{observed.Entry.ID, observed.Peer}] = observed
		}
	}
	for _, observed := range events {
		order := c.orders[observed.Entry.ID]
		if !observed.isAnswer() || isSystemOrder(order) {
			continue
		}
		effect, hasEffect := firstEffects[copyKey{observed.Entry.ID, observed.Peer}]
		// A handler's report to the test can lag behind its result.
		if (observed.Detail == resultApplied || observed.RecallsApplied) && (!hasEffect || effect.Time > observed.Time+overtakingMargin) {
			c.reportViolation(ruleEffect, observed, "%s reports or recalls order %.8s as applied, but it had not run", observed.getSource(), observed.Entry.ID)
		}
		if !slices.Contains(statesWithoutEffect, observed.Detail) || !hasEffect || c.mayRunAfterSkip(order, observed, effect) {
			continue
		}
		found := newViolation(ruleEffect, observed, "%s reports order %.8s as %q (%s), but it ran at %.3f s",
			observed.getSource(), observed.Entry.ID, observed.Detail, observed.Reason, effect.Time.Seconds())
		if c.hasUndetectableImage(effect, observed.Time) {
			found.message += ", before an image of which no answering witness had a token"
			c.outsideAssumption = append(c.outsideAssumption, found)
		} else {
			c.violations = append(c.violations, found)
		}
	}
}

// mayRunAfterSkip reports whether a skip can have been true at the time of its receipt, although effect followed. That needs
// a successor which a seal has omitted since, a change of the device's groups, or a later disk.
func (c *checker) mayRunAfterSkip(order entry, answer, effect event) bool {
	if answer.Kind == kindSurveyed || answer.IsSettled {
		return false
	}
	for id := range c.isUnsealed {
		if isHigherOfSubject(c.orders[id], order) && c.rotatedAt[c.orders[id].Generation+1] < effect.Time {
			return true
		}
	}
	_, disk := c.getHistories(effect)
	previous := c.findPreviousDisk(disk)
	return isZoneOrder(order) && !c.peers[effect.Peer].zone.isProvenMember(c.signedAt[order.ID], effect.Time) ||
		previous != nil && previous.replacedAt > c.signedAt[order.ID] && effect.Time > answer.Time
}

// hasUndetectableImage reports whether an image has replaced the record of effect by at, after most witnesses had lost their tokens.
func (c *checker) hasUndetectableImage(effect event, at time.Duration) bool {
	for _, disk := range c.disks {
		if disk.peer == effect.Peer && disk.disk > effect.Disk && disk.imageCreatedAt < effect.Time && disk.startedAt < at &&
			c.haveWitnessesLostTokens(disk.peer, disk.imageCreatedAt, min(disk.confirmedAt, at)) {
			return true
		}
	}
	return false
}

// checkConsoleAnswers requires that the console forgets no execution despite its restarts, and has the events of each settled result.
// The history has its events before its last answers.
func (c *checker) checkConsoleAnswers(events []event) {
	type report struct {
		copyKey
		source, state string
	}
	reports, isApplied := map[report]bool{}, map[copyKey]bool{}
	for _, observed := range events {
		if observed.Kind == kindAnswered {
			reports[report{copyKey{observed.Entry.ID, observed.Peer}, observed.Source, observed.Detail}] = true
		}
	}
	for _, observed := range events {
		key := copyKey{observed.Entry.ID, observed.Peer}
		if observed.Kind != kindAnswered || observed.Source != sourceConsole && observed.Source != sourceResultEvent {
			continue
		}
		isKnown := observed.Detail == resultApplied || observed.RecallsApplied
		if observed.Source == sourceConsole && isApplied[key] && !isKnown {
			c.reportViolation(ruleRecalled, observed, "the console reports order %.8s as %q (%s), and no longer as applied", key.id, observed.Detail, observed.Reason)
		}
		isApplied[key] = isApplied[key] || isKnown
		for _, source := range listEventTypes(observed.Detail) {
			if observed.IsSettled && !reports[report{key, source, observed.Detail}] {
				c.reportViolation(ruleRecalled, observed, "the console reports order %.8s as %q (%s) without an event %s", key.id, observed.Detail, observed.Reason, source)
			}
		}
	}
}

// listEventTypes returns the events that the console must have for an order in force in the given state.
func listEventTypes(state string) []string {
	if slices.Contains(failureStates, state) {
		return []string{sourceResultEvent, sourceFailureEvent}
	} else if state == resultApplied {
		return []string{sourceResultEvent}
	}
	return nil
}
