package link

import "time"

// Discard is Close without a packet, for a link whose remote peer has restarted.
func (l *Link) Discard() { l.close(ReasonReset, false) }

func (l *Link) discardSession() {
	l.Discard()
	l.notifyRemote = false // It may have been closed since the last Flush.
	l.session.Close()
}

// SuspendSessions is DiscardSessions, except that each open link for which canSuspend is true stays open.
// Such a link receives packets and queues messages, but sends nothing that needs a nonce until EndSuspension.
func (e *Endpoint) SuspendSessions(now, openedBefore time.Duration, canSuspend func(*Link) bool) {
	for _, l := range e.links {
		switch {
		case l == nil || l.OpenedAt() >= openedBefore:
		case !l.closed && !l.isOnSharedChannel && canSuspend(l):
			l.session.SetSuspended(true)
		default:
			l.discardSession()
		}
	}
	e.sessions.DiscardHandshakes(now)
}

// EndSuspension lets the suspended links send again if areNoncesUnused, and otherwise discards them.
func (e *Endpoint) EndSuspension(areNoncesUnused bool) {
	for l := range e.Links() {
		switch {
		case !l.session.IsSuspended():
		case areNoncesUnused:
			l.session.SetSuspended(false)
			l.markDirty()
		default:
			l.discardSession()
		}
	}
}
