package survey

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// An operator may start StartBurst surveys at once, and one in each StartInterval.
// Forwarders allow twice the burst, for surveys that reach them late.
const (
	StartBurst    = 6
	StartInterval = 20 * time.Second
)

const (
	// maxRecordCount limits the remembered surveys, and maxOperatorCount the remembered operators. The oldest is forgotten.
	maxRecordCount   = 256
	maxOperatorCount = 64
	// operatorTimeout is how long an operator's newest start time is kept.
	operatorTimeout = time.Hour
)

// history refuses surveys that are replayed or too frequent.
type history struct {
	surveys   []*surveyRecord  // oldest first
	operators []operatorRecord // least recently used first
}

// operatorRecord goes by device key. A stolen device shares its serial number with its replacement, and could lock that out.
type operatorRecord struct {
	key            record.DeviceKey
	budget         wire.Budget
	newestIssuedAt int64
	admittedAt     time.Duration
}

// surveyRecord outlives a session. It lets a later round resume the survey, and keeps earlier ones from being replayed.
type surveyRecord struct {
	nonce        uint64
	latestNumber uint8
	prefixDigest [32]byte
	operator     *record.Certificate
	// startedAt is the start of the survey on this peer's clock.
	startedAt time.Duration
}

func (h *history) findSurvey(nonce uint64) *surveyRecord {
	if index := slices.IndexFunc(h.surveys, func(known *surveyRecord) bool { return known.nonce == nonce }); index >= 0 {
		return h.surveys[index]
	}
	return nil
}

func (h *history) addSurvey(now time.Duration, first *round, operator *record.Certificate) *surveyRecord {
	added := &surveyRecord{nonce: first.nonce, prefixDigest: first.orders.prefixDigest, operator: operator, startedAt: now - first.elapsed}
	h.surveys = appendBounded(h.surveys, added, maxRecordCount)
	return added
}

// admitSurvey decides on the first round seen of a survey, whose signature is valid.
// It is a replay if it is much older than the operator's newest, unless it is current by wallTime, as after the correction of a fast clock.
// A refused survey is offered again with its next round, and may then be admitted.
func (h *history) admitSurvey(now time.Duration, wallTime int64, key record.DeviceKey, first *round) bool {
	operator := operatorRecord{key: key, budget: wire.NewBudget(1/StartInterval.Seconds(), 2*StartBurst)}
	index := slices.IndexFunc(h.operators, func(known operatorRecord) bool { return known.key == key })
	if index >= 0 && now-h.operators[index].admittedAt < operatorTimeout {
		operator = h.operators[index]
	}
	isCurrent := max(wallTime-first.issuedAt, first.issuedAt-wallTime) <= MaxDuration.Milliseconds()
	if !isCurrent && first.issuedAt+MaxDuration.Milliseconds() < operator.newestIssuedAt || !operator.budget.Take(now, 1) {
		return false
	}
	operator.newestIssuedAt, operator.admittedAt = max(operator.newestIssuedAt, first.issuedAt), now
	if index >= 0 || len(h.operators) == maxOperatorCount {
		h.operators = slices.Delete(h.operators, max(index, 0), max(index, 0)+1)
	}
	h.operators = append(h.operators, operator)
	return true
}
