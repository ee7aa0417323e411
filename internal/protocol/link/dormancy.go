package link

import "marrowbasin.example/quorumcast/internal/protocol/wire"

// SetDormant reduces the keep-alives of a link to the few that the remote peer needs, even if its NAT mapping then
// expires. Ending that state reopens the mapping.
func (l *Link) SetDormant(isDormant bool) {
	v, now := &l.liveness, l.endpoint.now
	wasDormant := v.isDormant
	if v.isDormant = isDormant; wasDormant && !isDormant && v.keepAliveAt != wire.Never {
		v.keepAliveAt = min(v.keepAliveAt, max(now, v.sentAt+l.getKeepAliveInterval(now)))
		l.markDirty()
	}
}
