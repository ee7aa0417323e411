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
// very order, from which on it forwards the device's tokens. Every other start that moves, fences.
type Move struct {
	Order record.Rank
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
	if move.Order != r.move.Order {
		if clear(r.handovers); !r.isConfirmed && r.phase == phaseReading {
			clear(r.statuses) // A witness that is in both lists must state the handovers too.
		}
	}
	r.move = move
}

// SetMembers takes all other devices of the next list. A handover is not signed, so it counts once most of them have stated it.
func (r *Registrar) SetMembers(members [][32]byte) { r.members = members }

// SetList takes the rank of the order that has named the present witnesses, or the zero rank.
func (r *Registrar) SetList(rank record.Rank) { r.list = rank }

func (r *Registrar) isCandidate(witness [32]byte) bool {
	return slices.Contains(r.move.Candidates, witness)
}

func (r *Registrar) buildHandoverQuestion() *Handovers {
	if r.isConfirmed || r.move.Order == (record.Rank{}) {
		return nil
	}
	serials := slices.Sorted(maps.Keys(r.move.Witnesses))
	return &Handovers{OrderID: r.move.Order.ID, Serials: serials[:min(len(serials), MaxHandoverCount)]}
}

func (r *Registrar) addHandovers(witness [32]byte, stated *Handovers) {
	if stated != nil && stated.OrderID == r.move.Order.ID {
		r.handovers[witness] = stated
	}
}

// isStatedByMajority reports whether most members of the next list have stated handovers in this round for which isStated is true.
func (r *Registrar) isStatedByMajority(isStated func(*Handovers) bool) bool {
	count := 0
	for _, member := range r.members {
		if stated := r.handovers[member]; stated != nil && isStated(stated) {
			count++
		}
	}
	return 2*count > len(r.members)
}

// CountHandovers returns the number of present witnesses whose handover the next list has stated in this round, and whether
// it has stated Handovers.WasInForce.
func (r *Registrar) CountHandovers() (count int, wasInForce bool) {
	for serial := range r.move.Witnesses {
		if r.isStatedByMajority(func(h *Handovers) bool { return slices.Contains(h.Serials, serial) }) {
			count++
		}
	}
	return count, r.isStatedByMajority(func(h *Handovers) bool { return h.WasInForce })
}

// NeedsFence reports whether a start has yet to read majority present witnesses, directly or through their handovers.
func (r *Registrar) NeedsFence(majority int) bool {
	readCount := r.CountAnswers()
	for serial, key := range r.move.Witnesses {
		hasTokens := func(h *Handovers) bool {
			return slices.Contains(h.Serials, serial) && slices.Contains(h.TokenSerials, serial)
		}
		if r.isStatedByMajority(hasTokens) && !r.HasRead(key) && !r.move.IsSuperseded {
			readCount++
		}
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
