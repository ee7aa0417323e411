package delivery

import (
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

// The reasons that Consumers.FindResult gives with eligibility.OutcomeSkipped.
const (
	ReasonSuperseded       = client.ReasonSuperseded
	ReasonSuccessorOverdue = "successor overdue"
	ReasonExpired          = "expired"
	ReasonRecovered        = "recovered one-shot command"
	ReasonUncertain        = "one-shot command that may have run before"
	ReasonInherited        = "one-shot command that another consumer was handed"
	ReasonUnknowable       = "older than the recovery snapshot"
	ReasonPruned           = "payload pruned"
	ReasonNoMatch          = "no consumer matches"
	// ReasonFollowedByCommand applies to a setpoint that would undo a later command of its subject, which may have run.
	ReasonFollowedByCommand = "followed by a one-shot command"
	// ReasonFollowedByOrder applies to a further attempt at a command, or one of a new name's backlog, after a later order of its subject.
	ReasonFollowedByOrder = "followed by a later order"
	// ReasonReversed applies, with eligibility.OutcomeFailed, to an order that the consumer got before an earlier one.
	ReasonReversed = client.ReasonReversed
	// ReasonPossiblyReversed replaces that for a command without a result, as one of a lost disk or of another name.
	ReasonPossiblyReversed = "one-shot command that may have run, and that an earlier order of its subject followed"
	// ReasonStartedAtEnd applies to an order that a new name ignores, although it may replace a lost or deleted consumer.
	ReasonStartedAtEnd = "ignored by start_at_end"
	// ReasonUndone applies to a recovered command that arrived after the repetition of an earlier setpoint.
	ReasonUndone = "recovered one-shot command that an earlier setpoint has undone"
	// ReasonForgotten applies to an order that may have failed or expired unread, but whose result is beyond maxResultRanges.
	ReasonForgotten = "the result is no longer stored"
	// ReasonPassed means that the consumer started after the order, or skipped it for a cause that no longer holds.
	ReasonPassed = "passed over by the consumer"
)

var holdReasons = [...]string{
	eligibility.HoldSnapshotOpen: client.HeldRecovery, eligibility.HoldSnapshotListing: client.HeldRecovery,
	eligibility.HoldUnsealed: client.HeldUnsealed, eligibility.HoldClock: client.HeldClock, eligibility.HoldRepair: client.HeldRepair,
	eligibility.HoldCounter: client.HeldRecovery, eligibility.HoldLaterCommand: client.HeldRecovery,
	eligibility.HoldPublication: client.HeldPublication, eligibility.HoldBacklog: client.HeldBacklog,
}

// evaluation is what the log and the core know about an entry, for a reader that obeys some of the device's targets.
type evaluation struct {
	eligibility.Assessment
	entry                                    store.Entry
	isTargeted, isSupersededInLog, isExpired bool
	// isInherited means that the entry is in the reader's consumerState.InheritedCommands.
	isInherited bool
	// discount is the entry's element of orderset.Discounts.
	discount    int64
	isAbandoned bool
}

// evaluateEntry evaluates entry for a reader that obeys groups. It must be called without l.mutex.
func (l *Log) evaluateEntry(entry store.Entry, groups []string, assess eligibility.Assessor) evaluation {
	// The assessment comes first: a successor stops being pending only after it is in the log.
	e := evaluation{Assessment: assess(entry.ID, groups), entry: entry, isTargeted: isTargeted(entry, groups)}
	e.isSupersededInLog, e.discount = l.isSupersededInLog(entry, groups), l.getDiscount(entry.ID)
	e.isAbandoned = e.isSupersededInLog && l.isAbandoned(entry.ID)
	// Signers accept an issue time up to MaxClockSkew ahead of their clocks, so
	// without this margin its author's fast clock could expire other orders.
	provenTime := l.FindNewestIssuedAt() - record.MaxClockSkew.Milliseconds()
	if e.IsNewestDoubted {
		provenTime = 0
	}
	if l.config.TrustedClock != nil {
		provenTime = max(provenTime, l.config.TrustedClock().UnixMilli())
		if e.Expiry == eligibility.ExpiryUnknown {
			e.Expiry = eligibility.ExpiryNotReached
		}
	}
	e.isExpired = entry.ExpiresAt != 0 && (provenTime >= entry.ExpiresAt || e.Expiry == eligibility.ExpiryReached)
	return e
}

func (l *Log) isSupersededInLog(entry store.Entry, groups []string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.abandoned[entry.ID] || entry.OneShot {
		return l.abandoned[entry.ID]
	}
	latest, isFound := l.findLatestEntry(entry.Subject, groups)
	return isFound && l.summary.compareEntries(latest, entry) > 0
}

func isTargeted(entry store.Entry, groups []string) bool {
	return (&record.Header{TargetGroups: entry.TargetGroups}).Targets(groups)
}

func (e *evaluation) hasPendingSuccessor() bool {
	return !e.entry.OneShot && e.PendingSuccessor != record.OrderID{}
}

func (e *evaluation) isSuperseded() bool { return e.isSupersededInLog || e.hasPendingSuccessor() }

// isHistoryKnown reports whether isRecovered is final.
func (e *evaluation) isHistoryKnown() bool {
	return e.Hold != eligibility.HoldSnapshotOpen && e.Hold != eligibility.HoldSnapshotListing
}

func (e *evaluation) isRecovered() bool {
	return e.entry.Recovered || e.History == eligibility.HistoryRecovered || e.History == eligibility.HistoryUnknowable
}

// mayHaveRunElsewhere reports whether a lost disk, a lost state or an earlier name of the reader may have covered the order.
func (e *evaluation) mayHaveRunElsewhere() bool {
	return e.isRecovered() || e.isInherited || e.History == eligibility.HistoryUncertain
}

// findSkipReason returns why a consumer with options will not get the order, or "".
func (e *evaluation) findSkipReason(options *client.ConsumerOptions) string {
	isBacklog := e.isHistoryKnown() && e.isRecovered() && !options.IncludeRecovered
	switch {
	case e.isSuperseded() && (isBacklog || !options.IncludeSuperseded):
		if !e.isSupersededInLog && e.IsSuccessorOverdue {
			return ReasonSuccessorOverdue
		}
		return ReasonSuperseded
	case isBacklog && e.entry.OneShot:
		return ReasonRecovered
	case e.isInherited && !options.IncludeRecovered:
		return ReasonInherited
	case isBacklog && e.History == eligibility.HistoryUnknowable:
		return ReasonUnknowable
	case e.entry.OneShot && e.isHistoryKnown() && e.History == eligibility.HistoryUncertain &&
		options.OneShotRetry == client.OneShotRetryNever && !options.IncludeRecovered:
		return ReasonUncertain
	case e.isExpired && !options.IncludeExpired:
		return ReasonExpired
	case e.entry.State == store.StatePruned:
		return ReasonPruned
	}
	return ""
}

// describeOrder returns the order without its payload.
func (e *evaluation) describeOrder() client.Order {
	entry := &e.entry
	return client.Order{
		Sequence: entry.Sequence, Cursor: entry.Cursor(), ID: entry.ID.String(),
		Subject: entry.Subject, Generation: entry.Generation, TargetGroups: entry.TargetGroups,
		IssuedAt: client.NewTimestamp(entry.IssuedAt), ExpiresAt: client.NewTimestamp(entry.ExpiresAt),
		DeliveredAt: client.Timestamp{Time: time.UnixMilli(entry.DeliveredAt).UTC()},
		OneShot:     entry.OneShot, Targeted: e.isTargeted, Superseded: e.isSuperseded(), Expired: e.isExpired,
		ExpiryUnknown: entry.ExpiresAt != 0 && !e.isExpired && e.Expiry == eligibility.ExpiryUnknown,
		// A reader of the log that ignores Held must not take a possibly recovered order for a new one.
		Recovered: e.isRecovered() || !e.isHistoryKnown(),
		Held:      holdReasons[e.Hold], DiscountMilliseconds: e.discount, Abandoned: e.isAbandoned,
	}
}
