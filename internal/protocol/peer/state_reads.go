package peer

import "time"

// selectStateReader returns chain.Config.ReadState, which is nil unless the driver performs Effects.StateReads.
func (p *Peer) selectStateReader() func(name string) {
	if p.config.LoadState == nil {
		return nil
	}
	return func(name string) { p.pending.StateReads = append(p.pending.StateReads, name) }
}

// HandleStateRead takes the result of one of Effects.StateReads, and retains data. A failed read has nil data.
func (p *Peer) HandleStateRead(now time.Duration, name string, data []byte) {
	p.setTime(now)
	p.chain.HandleStateRead(now, name, data)
	p.retryPublications(now)
}
