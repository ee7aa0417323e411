package successor

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// maxSuccessorCount is above the number of targets of any device.
	maxSuccessorCount = 32
	// lowerCountUnit is what each lower order adds to the first varint of a wrapper, which also counts the successors.
	lowerCountUnit = maxSuccessorCount + 1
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
	successors, lowerOrders []uint64
	kind                    wire.Kind
	body                    []byte
}

func (m *deferredMessage) getOrderPrefix() uint64 { return wire.NewReader(m.body).Uint64() }

// BuildWrapper returns the start of a message of KindSuperseded, or nil if this peer knows no other order of the subject that
// concerns the remote end of l. namesLowerOrders is set for an envelope.
func (t *Tracker) BuildWrapper(now time.Duration, l *link.Link, orderPrefix uint64, namesLowerOrders bool) []byte {
	entry, isKnown := t.FindHeader(orderPrefix)
	targets := l.Certificate().ListTargets()
	if !isKnown || !entry.Targets.Matches(targets) {
		return nil
	}
	supportsRanks := l.SupportsRanks()
	successors, isCovered := t.listSuccessors(&entry, targets, func(other *orderset.Entry) bool {
		return other.IsReadable() && (supportsRanks || !other.NeedsRanks())
	})
	if !isCovered { // The remote end takes the order only once another peer has proved the header of a pruned successor.
		successors, isCovered = t.listSuccessors(&entry, targets, func(other *orderset.Entry) bool { return supportsRanks || !other.NeedsRanks() })
	}
	var lowerOrders []*orderset.Entry
	if entry.OneShot && namesLowerOrders && supportsRanks && !isCovered {
		lowerOrders = t.listLowerOrders(now, &entry, targets)
	}
	if len(successors)+len(lowerOrders) == 0 {
		return nil
	}
	wrapper := binary.AppendUvarint(nil, uint64(len(successors)+lowerCountUnit*len(lowerOrders)))
	for _, successor := range successors {
		t.recordNamedSuccessor(l, successor.ID.Prefix())
	}
	for _, named := range append(successors, lowerOrders...) {
		wrapper = binary.BigEndian.AppendUint64(wrapper, named.ID.Prefix())
	}
	return wrapper
}

// listSuccessors returns a few of the selected orders in the order set, such that every actuator of a device with targets
// for which one of them supersedes lower has a successor among the result. isCovered means that every actuator has.
func (t *Tracker) listSuccessors(
	lower *orderset.Entry, targets []string, isSelected func(*orderset.Entry) bool,
) (successors []*orderset.Entry, isCovered bool) {
	successors = t.config.OrderSet.Index().ListSuccessors(lower, targets, func(entry *orderset.Entry) orderset.Validity {
		if isSelected(entry) && t.isValid(entry) {
			return orderset.Valid
		}
		return orderset.Invalid
	})
	for _, successor := range slices.Backward(successors) {
		if successor.Covers(lower) {
			return []*orderset.Entry{successor}, true
		}
	}
	return successors, false
}

// rewrapMessages makes the pending messages of the other orders of a subject name a new one.
func (t *Tracker) rewrapMessages(added *orderset.Entry) {
	t.config.Endpoint.RewrapMessages(func(prefix uint64) bool {
		entry, _ := t.FindHeader(prefix)
		// A command changes only the names of higher commands, and a batch adds hundreds in ascending order.
		return entry.Subject == added.Subject && prefix != added.ID.Prefix() && (!added.OneShot || orderset.CompareRanks(added, &entry) < 0)
	}, func(l *link.Link) bool { return added.Targets.Matches(l.Certificate().ListTargets()) })
}

func (t *Tracker) handleSuperseded(now time.Duration, l *link.Link, body []byte) error {
	reader, message := wire.NewReader(body), deferredMessage{}
	counts := reader.Count(maxSuccessorCount + lowerCountUnit*maxLowerCount)
	for range counts % lowerCountUnit {
		if prefix := reader.Uint64(); !t.IsHeaderKnown(prefix) {
			message.successors = append(message.successors, prefix)
		}
	}
	for range counts / lowerCountUnit {
		message.lowerOrders = append(message.lowerOrders, reader.Uint64())
	}
	message.kind, message.body = wire.Kind(reader.Byte()), reader.Rest()
	if reader.Err() != nil || message.kind < wire.KindOverlay || message.kind == KindSuperseded {
		return wire.ErrMalformed
	}
	if !t.AwaitsSuccessors(message.getOrderPrefix(), message.successors) {
		return t.dispatchMessage(now, l, message)
	}
	// The scheduler fetches the headers. Only one that it refuses, such as an unsealed one, needs a request here.
	requestAt := now
	if message.kind != KindNames {
		requestAt += t.config.OnDeferred(now, l, message.kind, message.body, message.successors)
	}
	message.body = bytes.Clone(message.body)
	t.deferMessage(requestAt, l, message)
	return nil
}

func (t *Tracker) dispatchMessage(now time.Duration, l *link.Link, message deferredMessage) error {
	if len(message.lowerOrders) > 0 { // Its names replace those of an earlier part of the envelope.
		t.removePostponedName(l, message.getOrderPrefix())
	}
	err := t.config.Dispatch(now, l, message.kind, message.body)
	if err == nil && len(message.lowerOrders) > 0 {
		t.addLowerOrders(now, l, message.getOrderPrefix(), message.lowerOrders)
	}
	return err
}

// IsAlreadySuperseded reports whether no actuator of this device can get an order anyway. So of many
// orders with one subject, only the newest has to wait.
func (t *Tracker) IsAlreadySuperseded(orderPrefix uint64) bool {
	entry, isKnown := t.FindHeader(orderPrefix)
	if !isKnown {
		return false
	}
	_, isCovered := t.listSuccessors(&entry, t.getOwnScope().Targets, func(*orderset.Entry) bool { return true })
	return isCovered || t.hasCoveringHeader(&entry)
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
			isSuperseded := t.IsAlreadySuperseded(message.getOrderPrefix())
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
	if l.IsOpen() && t.dispatchMessage(now, l, message) != nil {
		l.Close(link.ReasonMalformed) // unless a ban has closed it
	}
}
