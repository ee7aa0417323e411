package registration

import (
	"slices"
	"time"
)

// candidates are the devices of a list of witnesses that has yet to replace the present one. They take part in each round,
// and so reveal a later token, but their answers confirm nothing.
type candidates struct {
	keys [][32]byte
	// hasMajority means that a majority of that list has answered in this round.
	hasMajority bool
	// isStoring postpones the next round, which would void their answers.
	isStoring bool
}

// SetCandidates takes the devices that only the next list has. hasMajority lets the round choose its token without the
// present witnesses, which may be gone. Each of those is still read before it gets that token.
func (r *Registrar) SetCandidates(keys [][32]byte, hasMajority, isStoring bool) {
	r.candidates = candidates{keys, hasMajority, isStoring}
}

func (r *Registrar) isCandidate(witness [32]byte) bool {
	return slices.Contains(r.candidates.keys, witness)
}

// lacksRecord reports whether only candidates have answered a start, and none has a token as recent as those of this disk.
// They have then missed the present witnesses' records, so their silence about a later token proves nothing.
func (r *Registrar) lacksRecord() bool {
	return !r.isConfirmed && r.baseValue != 0 && r.CountAnswers() == 0 && len(r.seenValues) == 0
}

// Renew ensures a round that asks the witnesses from visitAt on, whatever the budget of rounds.
func (r *Registrar) Renew(now, visitAt time.Duration) {
	if r.isStored {
		r.beginRound(now, visitAt)
	}
	r.visitAt = min(r.visitAt, visitAt)
}

// HasStored reports whether a witness has stored the token of this round.
func (r *Registrar) HasStored(witness [32]byte) bool { return r.statuses[witness] == StatusStored }

// IsStored reports whether a majority has stored the token of this round.
func (r *Registrar) IsStored() bool { return r.isStored }
