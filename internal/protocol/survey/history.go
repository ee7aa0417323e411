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
	// maxNonceCount limits the remembered surveys, and maxOperatorCount the remembered operators. The oldest is forgotten.
	maxNonceCount    = 256
	maxOperatorCount = 64
	// operatorTimeout is how long an operator's newest start time is kept. It ends the lockout after a clock error.
	operatorTimeout = time.Hour
)

// history refuses surveys that are replayed or too frequent. It compares an operator's clock only with itself.
type history struct {
	nonces    []uint64
	operators []operatorRecord // least recently used first
}

// operatorRecord goes by device key. A stolen device shares its serial number with its replacement, and could lock that out.
type operatorRecord struct {
	key            record.DeviceKey
	budget         wire.Budget
	newestIssuedAt int64
	admittedAt     time.Duration
}

func (h *history) containsNonce(nonce uint64) bool { return slices.Contains(h.nonces, nonce) }

func (h *history) addNonce(nonce uint64) {
	h.nonces = appendBounded(h.nonces, nonce, maxNonceCount)
}

// admitSurvey decides on the first round seen of a survey, whose signature is valid.
// A refused survey is offered again with its next round, and may then be admitted.
func (h *history) admitSurvey(now time.Duration, key record.DeviceKey, first *round) bool {
	operator := operatorRecord{key: key, budget: wire.NewBudget(1/StartInterval.Seconds(), 2*StartBurst)}
	index := slices.IndexFunc(h.operators, func(known operatorRecord) bool { return known.key == key })
	if index >= 0 && now-h.operators[index].admittedAt < operatorTimeout {
		operator = h.operators[index]
	}
	if first.issuedAt+MaxDuration.Milliseconds() < operator.newestIssuedAt || !operator.budget.Take(now, 1) {
		return false
	}
	operator.newestIssuedAt, operator.admittedAt = max(operator.newestIssuedAt, first.issuedAt), now
	if index >= 0 || len(h.operators) == maxOperatorCount {
		h.operators = slices.Delete(h.operators, max(index, 0), max(index, 0)+1)
	}
	h.operators = append(h.operators, operator)
	return true
}
