package peer

import "time"

// IsCaughtUp reports whether the peer has neighbors, and has written every order that they are known to serve. It needs no witness.
func (p *Peer) IsCaughtUp(now time.Duration) bool { return p.isCaughtUp(now) }
