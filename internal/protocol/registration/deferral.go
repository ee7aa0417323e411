package registration

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// A busy witness confirms the token of an authenticated sender before it checks the signature, which is half of its work
// for a start. It keeps the previous tokens until then, and states no unchecked one. So a false signature deceives
// only its sender, and erases no evidence.

const (
	// The checks begin deferralTime after the latest token that was deferred, and take checkCPUShare of a core, checkBurst at a time.
	deferralTime  = 3 * time.Second
	checkCPUShare = 0.2
	checkBurst    = 2 * time.Millisecond
	// maxPreviousCount limits entry.previous.
	maxPreviousCount = 3
)

func (t *Table) deferCheck(now time.Duration, e *entry) {
	if t.checkAt = now + deferralTime; !e.isListed {
		e.isListed, t.unchecked = true, append(t.unchecked, e)
	}
}

// checkToken leaves e with its latest token whose signature is true.
func (t *Table) checkToken(e *entry) {
	if len(e.previous) == 0 {
		return
	}
	signer, err := record.DecodeCertificate(e.token.Certificate)
	for _, previous := range slices.Backward(e.previous) {
		if err == nil && t.isSignedBy(signer, e.token) {
			break
		}
		previous.Certificate = e.token.Certificate
		e.token, e.isSynced, e.onSynced = previous, false, nil
	}
	e.previous = nil
	t.markUnsaved(e)
}

func (t *Table) isSignedBy(signer *record.Certificate, token Token) bool {
	t.checkCount++
	return t.authority.isSignedBy(signer, token)
}

// GetCheckCount returns the number of signatures of tokens that the table has checked.
func (t *Table) GetCheckCount() int { return t.checkCount }

// CheckDeferred checks some of the deferred signatures, if that is due. publicKeyCost is the time of one.
func (t *Table) CheckDeferred(now, publicKeyCost time.Duration) {
	if now < t.checkAt {
		return
	}
	var cost time.Duration
	for ; cost < checkBurst && len(t.unchecked) > 0; cost += publicKeyCost {
		t.checkToken(t.unchecked[0])
		t.unchecked[0].isListed, t.unchecked = false, t.unchecked[1:]
	}
	if t.checkAt = now + time.Duration(float64(cost)/checkCPUShare); len(t.unchecked) == 0 {
		t.checkAt, t.unchecked = wire.Never, nil
	}
}
