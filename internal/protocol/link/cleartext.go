package link

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// sendAsCleartext sends plaintext without encryption if it is a single unacknowledged message of one of
// Config.CleartextKinds, and reports whether it did.
func (l *Link) sendAsCleartext(plaintext []byte) bool {
	reader := wire.NewReader(plaintext)
	frameType, kind := reader.Byte(), wire.Kind(reader.Byte())
	if frameType != frameUnacknowledged || !slices.Contains(l.endpoint.config.CleartextKinds, kind) {
		return false
	}
	_, body := readMessageFrame(reader)
	if reader.Finish() != nil || len(body) > session.MaxCleartextSize {
		return false
	}
	l.session.SendCleartext(kind, body)
	return true
}

// HandleCleartext delivers a message that anyone on the path may have forged, so nothing in it counts against the link.
func (h sessionHost) HandleCleartext(now time.Duration, s *session.Session, kind wire.Kind, body []byte) {
	l := getOpenLink(s)
	if l == nil || !slices.Contains(h.endpoint.config.CleartextKinds, kind) {
		return
	}
	l.markSeen(now)
	l.liveness.usedAt, l.liveness.isHandlingCleartext = now, true
	_ = h.HandleMessage(now, l, kind, body)
	l.liveness.isHandlingCleartext = false
}
