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

// RewrapMessages replaces each pending message of the selected orders whose wrapper has changed in size. A
// retransmission after an outage would otherwise not name a successor that has arrived meanwhile.
func (e *Endpoint) RewrapMessages(isSelected func(orderPrefix uint64) bool) {
	for l := range e.Links() {
		var outdated []*orderMessage
		l.visitFrames(func(f *frame) {
			if m := f.orderMessage; m != nil && isSelected(m.OrderPrefix) && !slices.Contains(outdated, m) &&
				len(l.buildWrapper(&m.Message)) != m.wrapperSize {
				outdated = append(outdated, m)
			}
		})
		for _, m := range outdated {
			l.cancelFrames(MaxMessageSize, func(f *frame) bool { return f.orderMessage == m })
			l.queueMessage(m.Message)
		}
	}
}
