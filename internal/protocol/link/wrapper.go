package link

import "slices"

// buildWrapper returns the bytes that precede the body of message, or nil.
func (l *Link) buildWrapper(message *Message) []byte {
	if build := l.endpoint.config.BuildWrapper; build != nil && message.OrderPrefix != 0 {
		if wrapper := build(l, message.Kind, message.OrderPrefix); wrapper != nil {
			return append(wrapper, byte(message.Kind))
		}
	}
	return nil
}

// prepend avoids a copy of the longer part, which other links share.
func (m *Message) prepend(head []byte) {
	if len(m.Tail) == 0 {
		m.Body, m.Tail = head, m.Body
	} else {
		m.Body = append(head, m.Body...)
	}
}

// orderMessage is a pending Message with an OrderPrefix, as it was before its wrapper.
type orderMessage struct {
	Message
	wrapperSize int
}

// releaseOrderFrame removes f from Endpoint.orderFrameCounts, once.
func (e *Endpoint) releaseOrderFrame(f *frame) {
	if m := f.orderMessage; m != nil {
		if e.orderFrameCounts[m.OrderPrefix]--; e.orderFrameCounts[m.OrderPrefix] == 0 {
			delete(e.orderFrameCounts, m.OrderPrefix)
		}
		f.orderMessage = nil
	}
}

// RewrapMessages replaces each pending message of the selected orders and links whose wrapper has changed in size. A
// retransmission after an outage would otherwise not name a successor that has arrived meanwhile.
// It calls isSelected once for each pending order, in any order, and reads no queue unless it selects one.
func (e *Endpoint) RewrapMessages(isSelected func(orderPrefix uint64) bool, isLinkSelected func(*Link) bool) {
	selected := map[uint64]bool{}
	for prefix := range e.orderFrameCounts {
		if isSelected(prefix) {
			selected[prefix] = true
		}
	}
	if len(selected) == 0 {
		return
	}
	for l := range e.Links() {
		if !isLinkSelected(l) {
			continue
		}
		var outdated []*orderMessage
		l.visitFrames(func(f *frame) {
			if m := f.orderMessage; m != nil && selected[m.OrderPrefix] && !slices.Contains(outdated, m) &&
				len(l.buildWrapper(&m.Message)) != m.wrapperSize {
				outdated = append(outdated, m)
			}
		})
		for _, m := range outdated {
			l.cancelFrames(m.Key, MaxMessageSize, func(f *frame) bool { return f.orderMessage == m })
			l.queueMessage(m.Message)
		}
	}
}
