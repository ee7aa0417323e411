package link

// Discard is Close without a packet, for a link whose remote peer has restarted.
func (l *Link) Discard() { l.close(ReasonReset, false) }
