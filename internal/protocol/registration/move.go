package registration

import (
	"maps"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// Move describes a list of witnesses that has yet to replace the present one. The zero value means that there is none.
//
// Only a majority of the present list can show that a disk is the latest. A copy of a token shows nothing, since the device
// may have registered again. So an answer stands in for a present witness only if that has handed over its table for this
// very order, from which on the device registers with both lists. Every other start that moves, fences.
type Move struct {
	OrderID record.OrderID
	// IsSuperseded means that a higher order has let the device register with only the present list again.
	IsSuperseded bool
	// Witnesses has the keys of the present witnesses by serial number.
	Witnesses map[uint32][32]byte
	// Candidates are the devices that only the next list has. They reveal a later token, but their answers confirm nothing.
	Candidates [][32]byte
	// HasMajority lets the round choose its token without the present witnesses, which may be gone. Each of those is still
	// read before it gets that token.
	HasMajority bool
	// IsStoring postpones the next round, which would void the answers of the candidates.
	IsStoring bool
}

// SetMove must precede Advance.
func (r *Registrar) SetMove(move Move) {
	if move.OrderID != r.move.OrderID {
		if clear(r.handedOver); !r.isConfirmed && r.phase == phaseReading {
			clear(r.statuses) // A witness that is in both lists must state the handovers too.
		}
	}
	r.move = move
}

func (r *Registrar) isCandidate(witness [32]byte) bool {
	return slices.Contains(r.move.Candidates, witness)
}

func (r *Registrar) buildHandoverQuestion() *Handovers {
	if r.isConfirmed || len(r.move.Witnesses) == 0 {
		return nil
	}
	serials := slices.Sorted(maps.Keys(r.move.Witnesses))
	return &Handovers{r.move.OrderID, serials[:min(len(serials), MaxHandoverCount)]}
}

func (r *Registrar) addHandovers(stated *Handovers) {
	if stated != nil && stated.OrderID == r.move.OrderID {
		for serial := range r.move.Witnesses {
			r.handedOver[serial] = r.handedOver[serial] || slices.Contains(stated.Serials, serial)
		}
	}
}

// CountHandovers returns the number of present witnesses whose handover an answer of this round has stated, and how many of
// those have not answered themselves.
func (r *Registrar) CountHandovers() (count, unreadCount int) {
	for serial, key := range r.move.Witnesses {
		if r.handedOver[serial] {
			if count++; !r.HasRead(key) {
				unreadCount++
			}
		}
	}
	return count, unreadCount
}

// NeedsFence reports whether a start has yet to read majority present witnesses, directly or through their handovers.
func (r *Registrar) NeedsFence(majority int) bool {
	readCount := r.CountAnswers()
	if _, unreadCount := r.CountHandovers(); !r.move.IsSuperseded {
		readCount += unreadCount
	}
	return !r.isConfirmed && r.baseValue != 0 && readCount < majority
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
