package link

import "slices"

// maxHeldMessageCount limits the held messages of one order. A further one is refused, as by a full queue.
const maxHeldMessageCount = 1024

type heldMessage struct {
	link    *Link
	message Message
}

// HoldMessages withdraws the pending messages with orderPrefix from all links. It keeps them and any later ones until
// ReleaseMessages.
func (e *Endpoint) HoldMessages(orderPrefix uint64) {
	if _, isHeld := e.heldMessages[orderPrefix]; isHeld {
		return
	}
	var held []heldMessage
	for l := range e.Links() {
		if e.orderFrameCounts[orderPrefix] == 0 {
			break
		}
		var pending []*orderMessage
		l.visitFramesOfKey(orderPrefix, func(f *frame) {
			if m := f.orderMessage; m != nil && m.OrderPrefix == orderPrefix && !slices.Contains(pending, m) {
				pending = append(pending, m)
			}
		})
		for _, m := range pending {
			l.cancelFrames(m.Key, MaxMessageSize, func(f *frame) bool { return f.orderMessage == m })
			held = append(held, heldMessage{l, m.Message})
		}
	}
	if e.heldMessages == nil {
		e.heldMessages = map[uint64][]heldMessage{}
	}
	e.heldMessages[orderPrefix] = held
}

// holdMessage reports whether HoldMessages applies to message, and whether it is then kept.
func (l *Link) holdMessage(message Message) (isHeld, isKept bool) {
	held, isHeld := l.endpoint.heldMessages[message.OrderPrefix]
	if isKept = isHeld && len(held) < maxHeldMessageCount; isKept {
		l.endpoint.heldMessages[message.OrderPrefix] = append(held, heldMessage{l, message})
	}
	return isHeld, isKept
}

// ReleaseMessages sends the held messages with orderPrefix, with their present wrappers.
func (e *Endpoint) ReleaseMessages(orderPrefix uint64) {
	held := e.heldMessages[orderPrefix]
	delete(e.heldMessages, orderPrefix)
	for _, m := range held {
		if isWithheld := e.config.IsWithheld; !m.link.closed && (isWithheld == nil || !isWithheld(m.link, m.message.Kind)) {
			m.link.queueMessage(m.message)
		}
	}
}
