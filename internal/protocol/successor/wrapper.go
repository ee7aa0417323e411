package successor

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxSuccessorCount is above the number of targets of any device.
	maxSuccessorCount = 32
	// Messages beyond these limits, or whose header does not come, are dropped. Their protocol repairs that like a loss.
	maxDeferredLinkBytes  = 512 << 10
	maxDeferredTotalBytes = 4 << 20
	// reservedLinkBytes may be deferred beyond maxDeferredTotalBytes, so that liars cannot take all of it.
	reservedLinkBytes = 8 << 10
	// deferredMessageOverhead is charged for each message, so that empty ones are limited too.
	deferredMessageOverhead = 320
)

// deferredMessage waits for the headers of successors.
type deferredMessage struct {
	successors []uint64
	kind       wire.Kind
	body       []byte
}

// BuildWrapper returns the start of a message of KindSuperseded, or nil if this peer knows no successor of the order
// that concerns the remote end of l. It names a pruned or damaged successor too, unless readable ones cover the order.
// The remote end then takes the order only once another peer has proved that header.
func (t *Tracker) BuildWrapper(l *link.Link, orderPrefix uint64) []byte {
	index := t.config.OrderSet.Index()
	entry, isKnown := t.findHeader(orderPrefix)
	if !isKnown {
		return nil
	}
	targets := l.Certificate().ListTargets()
	successors, isCovered := index.ListCoveringSuccessors(&entry, targets, (*orderset.Entry).IsReadable)
	if !isCovered {
		successors, _ = index.ListCoveringSuccessors(&entry, targets, func(*orderset.Entry) bool { return true })
	}
	if len(successors) == 0 {
		return nil
	}
	wrapper := []byte{byte(len(successors))}
	for _, successor := range successors {
		wrapper = binary.BigEndian.AppendUint64(wrapper, successor.ID.Prefix())
		t.recordNamedSuccessor(l, successor.ID.Prefix())
	}
	return wrapper
}

// rewrapPredecessors makes the pending messages of the orders that a new one supersedes name it.
func (t *Tracker) rewrapPredecessors(order *record.VerifiedOrder) {
	if order.Header().OneShot {
		return
	}
	subjectHash, verdicts := orderset.HashSubject(order.Header().Subject), map[uint64]bool{order.ID().Prefix(): false}
	t.config.Endpoint.RewrapMessages(func(prefix uint64) bool {
		hasSubject, isDecided := verdicts[prefix]
		if !isDecided {
			entry, _ := t.findHeader(prefix)
			hasSubject = entry.SubjectHash == subjectHash
			verdicts[prefix] = hasSubject
		}
		return hasSubject
	})
}

func (t *Tracker) handleSuperseded(now time.Duration, l *link.Link, body []byte) error {
	reader, message := wire.NewReader(body), deferredMessage{}
	for range reader.Count(maxSuccessorCount) {
		if prefix := reader.Uint64(); !t.IsHeaderKnown(prefix) {
			message.successors = append(message.successors, prefix)
		}
	}
	message.kind, message.body = wire.Kind(reader.Byte()), reader.Rest()
	if reader.Err() != nil || message.kind < wire.KindOverlay || message.kind == KindSuperseded {
		return wire.ErrMalformed
	}
	if len(message.successors) == 0 || t.isAlreadySuperseded(message) {
		return t.config.Dispatch(now, l, message.kind, message.body)
	}
	// The scheduler fetches the headers. Only one that it refuses, such as an unsealed one, needs a request here.
	requestAt := now + t.config.OnDeferred(now, l, message.kind, message.body, message.successors)
	message.body = bytes.Clone(message.body)
	t.deferMessage(requestAt, l, message)
	return nil
}

// isAlreadySuperseded reports whether no consumer of this device can get the order of message anyway. So of many
// orders with one subject, only the newest has to wait.
func (t *Tracker) isAlreadySuperseded(message deferredMessage) bool {
	entry, isKnown := t.findHeader(wire.NewReader(message.body).Uint64())
	if !isKnown {
		return false
	}
	targets := t.config.Certificate.ListTargets()
	isCovering := func(header *pendingHeader) bool {
		return header.Targets == entry.Targets && header.Supersedes(&entry, targets)
	}
	held, isCovered := t.config.OrderSet.Index().ListCoveringSuccessors(&entry, targets, func(*orderset.Entry) bool { return true })
	return isCovered && len(held) > 0 || slices.ContainsFunc(t.pending.latest[entry.SubjectHash], isCovering)
}

// deferMessage makes message wait for the header of its first successor, or drops it.
func (t *Tracker) deferMessage(requestAt time.Duration, l *link.Link, message deferredMessage) {
	state, request := t.links.Add(l), t.findOrAddRequest(requestAt, l, message.successors[0])
	limit := maxDeferredLinkBytes
	if t.deferredBytes > maxDeferredTotalBytes {
		limit = reservedLinkBytes
	}
	if size := len(message.body) + deferredMessageOverhead; request != nil && state.deferredBytes+size <= limit {
		request.messages = append(request.messages, message)
		state.deferredBytes += size
		t.deferredBytes += size
	}
}

// endRequest dispatches the messages that waited for the header of request, or drops them if it has not come.
func (t *Tracker) endRequest(now time.Duration, l *link.Link, state *linkState, request *headerRequest) {
	isProven := t.IsHeaderKnown(request.prefix)
	if isProven {
		state.provenCount = min(state.provenCount+1, maxRequestCount)
	}
	for _, message := range request.messages {
		t.releaseBytes(state, message)
		message.successors = slices.DeleteFunc(message.successors, t.IsHeaderKnown)
		switch {
		case !isProven || !l.IsOpen():
		case len(message.successors) > 0:
			t.deferMessage(now, l, message)
		default:
			t.dispatchDeferred(now, l, message)
		}
	}
}

// releaseSuperseded dispatches the messages of l that a header other than the awaited one has made harmless.
func (t *Tracker) releaseSuperseded(now time.Duration, l *link.Link, state *linkState) {
	var released []deferredMessage
	for _, request := range state.requests {
		request.messages = slices.DeleteFunc(request.messages, func(message deferredMessage) bool {
			isSuperseded := t.isAlreadySuperseded(message)
			if isSuperseded {
				released = append(released, message)
				t.releaseBytes(state, message)
			}
			return isSuperseded
		})
	}
	for _, message := range released {
		t.dispatchDeferred(now, l, message)
	}
}

func (t *Tracker) releaseBytes(state *linkState, message deferredMessage) {
	state.deferredBytes -= len(message.body) + deferredMessageOverhead
	t.deferredBytes -= len(message.body) + deferredMessageOverhead
}

func (t *Tracker) dispatchDeferred(now time.Duration, l *link.Link, message deferredMessage) {
	if l.IsOpen() && t.config.Dispatch(now, l, message.kind, message.body) != nil {
		l.Close(link.ReasonMalformed) // unless a ban has closed it
	}
}
