package peer

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
)

// GetEvidence returns what the device knows about its time and its disk. It has no side effects.
// A bundle that is being stored holds the orders like the wait of a start.
func (p *Peer) GetEvidence(now time.Duration) decision.Evidence {
	evidence := p.witnesses.GetEvidence(now)
	evidence.IsStartAwaited = evidence.IsStartAwaited || p.bundle.isActive
	evidence.StartWaitEndedAt = max(evidence.StartWaitEndedAt, p.bundle.endedAt)
	return evidence
}

// DateStart returns the date of a discontinuity at the monotonic time at, once the time is known. It has no side effects.
func (p *Peer) DateStart(at time.Duration) (unixMilliseconds int64, isKnown bool) {
	return p.witnesses.DateStart(at)
}

// CloseRecovery ends the fence's wait for witnesses, with the orders that the device has. Unless it returns an error,
// it calls onSaved once that is on disk or its write has failed.
func (p *Peer) CloseRecovery(now time.Duration, onSaved func(error)) error {
	p.setTime(now)
	return p.witnesses.CloseRecovery(now, onSaved)
}

// HandleMissedTime is witness.Service.HandleMissedTime.
func (p *Peer) HandleMissedTime(now, missedTime time.Duration) {
	p.setTime(now)
	p.witnesses.HandleMissedTime(now, missedTime)
}

// CompareWitnesses is checkpoint.Service.CompareWitnesses.
func (p *Peer) CompareWitnesses(now, since time.Duration) (pendingCount int) {
	p.setTime(now)
	return p.checkpoints.CompareWitnesses(now, since)
}

// handleCommandHandedOut makes the device register again, without haste.
func (p *Peer) handleCommandHandedOut(now time.Duration) { p.witnesses.RepeatRegistration(now) }

// canServeHeads reports whether the peer may answer a station's request for heads.
func (p *Peer) canServeHeads() bool { return p.witnesses.CanServe() && !p.bundle.isActive }

// IsUsedAsWitness reports whether stations name this peer as their witness, so that it keeps the heads of all targets.
func (p *Peer) IsUsedAsWitness() bool { return p.witnesses.IsNamed() }

// EstimateWallTime returns the lower end of the known time. It has no side effects.
func (p *Peer) EstimateWallTime(now time.Duration) (unixMilliseconds int64, isKnown bool) {
	if p.witnesses == nil { // New creates the other packages first.
		return 0, false
	}
	known := p.GetEvidence(now).Time
	return known.Earliest, known.IsKnown
}

func (p *Peer) reportEvidence(now time.Duration, isTimeChanged bool) {
	if p.witnesses != nil && p.heads.ObserveStart(p.witnesses.GetEvidence(now).StartObservedAt) {
		p.forgetFleetHeads()
	}
	if isTimeChanged {
		p.updateWindow(now)
	}
	p.handleEvidenceChanged()
}
