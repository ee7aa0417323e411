package surveys

import (
	"cmp"
	"encoding/binary"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/resultrange"
	"marrowbasin.example/quorumcast/record"
)

// indexPageLength is the number of prefixes in one value of the journal.
const indexPageLength = 256

// indexTable assigns each order its index in resultrange.Ranges. An index never changes, even if the log is replaced.
type indexTable struct {
	byPrefix map[uint64]uint32
	// pages has the encoded prefixes, by index divided by indexPageLength.
	pages map[uint32][]byte
	// The next indexes below resultrange.FirstTargetedIndex, and from it.
	nextShared, nextTargeted uint32
}

func newIndexTable() indexTable {
	return indexTable{
		byPrefix: map[uint64]uint32{}, pages: map[uint32][]byte{0: make([]byte, 8)}, nextShared: 1, nextTargeted: resultrange.FirstTargetedIndex,
	}
}

// addPrefix returns the new index.
func (t *indexTable) addPrefix(prefix uint64, isTargeted bool) uint32 {
	next := &t.nextShared
	if isTargeted {
		next = &t.nextTargeted
	}
	index := *next
	*next, t.byPrefix[prefix] = index+1, index
	t.pages[index/indexPageLength] = binary.BigEndian.AppendUint64(t.pages[index/indexPageLength], prefix)
	return index
}

func (t *indexTable) loadPage(number uint32, page []byte) {
	t.pages[number] = slices.Clip(page)
	for offset := range len(page) / 8 {
		index := number*indexPageLength + uint32(offset)
		if index >= resultrange.FirstTargetedIndex {
			t.nextTargeted = max(t.nextTargeted, index+1)
		} else if t.nextShared = max(t.nextShared, index+1); index == 0 {
			continue
		}
		t.byPrefix[binary.BigEndian.Uint64(page[8*offset:])] = index
	}
}

// LoggedOrder is the part of an entry of the peer's log that decides whether it is a head.
type LoggedOrder struct {
	Sequence uint64
	Rank     record.Rank
	Subject  string
	Targets  []string
	IssuedAt int64
	OneShot  bool
}

type headCandidate struct {
	rank             record.Rank
	sequence, prefix uint64
	index            uint32
	oneShot          bool
	subject          *subjectHeads
}

// subjectHeads is the working memory of replayOrders. command is nil unless it is above setpoint.
type subjectHeads struct{ setpoint, command *headCandidate }

// headLog has the valid orders of the peer's log, each list in its sequence.
type headLog struct {
	lastSequence uint64
	// invalidIDs were left out, because a pin has abandoned them or a seal omits them.
	invalidIDs []record.OrderID
	broadcasts []*headCandidate
	byTarget   map[string][]*headCandidate
	subjects   map[string]*subjectHeads
	// listed is the storage of the result of listOrders.
	listed []*headCandidate
}

func newHeadLog(invalidIDs []record.OrderID) headLog {
	return headLog{invalidIDs: invalidIDs, byTarget: map[string][]*headCandidate{}, subjects: map[string]*subjectHeads{}}
}

func (l *headLog) addOrder(logged *LoggedOrder, index uint32) {
	if l.subjects[logged.Subject] == nil {
		l.subjects[logged.Subject] = new(subjectHeads)
	}
	added := &headCandidate{logged.Rank, logged.Sequence, logged.Rank.ID.Prefix(), index, logged.OneShot, l.subjects[logged.Subject]}
	if len(logged.Targets) == 0 {
		l.broadcasts = append(l.broadcasts, added)
	}
	for _, target := range logged.Targets {
		l.byTarget[target] = append(l.byTarget[target], added)
	}
}

// listOrders returns the orders of a device with targets, in the sequence of the log. The result is valid until the next call.
func (l *headLog) listOrders(targets []string) []*headCandidate {
	var own []*headCandidate
	for _, target := range targets {
		own = append(own, l.byTarget[target]...)
	}
	slices.SortFunc(own, func(a, b *headCandidate) int { return cmp.Compare(a.sequence, b.sequence) })
	orders, broadcasts := l.listed[:0], l.broadcasts
	for _, order := range slices.Compact(own) {
		count, _ := slices.BinarySearchFunc(broadcasts, order.sequence, func(other *headCandidate, sequence uint64) int { return cmp.Compare(other.sequence, sequence) })
		orders, broadcasts = append(append(orders, broadcasts[:count]...), order), broadcasts[count:]
	}
	orders = append(orders, broadcasts...)
	l.listed = orders
	return orders
}

// headDigest is the number of some heads, and the sum of their prefixes.
type headDigest struct {
	count    int
	checksum uint64
}

// replaceHead takes nil for no head, in *slot and in added.
func (d *headDigest) replaceHead(slot **headCandidate, added *headCandidate) {
	if removed := *slot; removed != nil {
		d.count, d.checksum = d.count-1, d.checksum-removed.prefix
	}
	if *slot = added; added != nil {
		d.count, d.checksum = d.count+1, d.checksum+added.prefix
	}
}

// replayOrders sets the subjectHeads of orders. It returns the length of the longest start of orders whose heads have the
// digest expected, or -1, and the number of heads at the end.
func replayOrders(orders []*headCandidate, expected headDigest) (matchedLength, headCount int) {
	for _, order := range orders {
		*order.subject = subjectHeads{}
	}
	var digest headDigest
	if digest != expected {
		matchedLength = -1
	}
	for position, order := range orders {
		heads := order.subject
		isAboveCommand := heads.command == nil || order.rank.IsAbove(heads.command.rank)
		if heads.setpoint == nil || order.rank.IsAbove(heads.setpoint.rank) {
			switch {
			case order.oneShot && isAboveCommand:
				digest.replaceHead(&heads.command, order)
			case !order.oneShot && isAboveCommand:
				digest.replaceHead(&heads.command, nil)
				fallthrough
			case !order.oneShot:
				digest.replaceHead(&heads.setpoint, order)
			}
		}
		if digest == expected {
			matchedLength = position + 1
		}
	}
	return matchedLength, digest.count
}

// headMatch relates a state receipt to the log.
type headMatch struct {
	// isMatched means that the receipt has the heads that the log had at sequence, and isCurrent that it still has those.
	isMatched, isCurrent bool
	sequence             uint64
	// isUnexpected means that a named head is not among the device's orders, or that the receipt has more heads than those give.
	isUnexpected bool
	// isComplete means that the receipt matches, and has the result of every head. decodeHeads sets it.
	isComplete bool
}

// matchHeads tries each sequence number of the log. If one matches, it returns the heads that stated gives by their checksum.
func (l *headLog) matchHeads(stated *survey.Heads, targets []string) (match headMatch, others []*headCandidate) {
	expected := headDigest{len(stated.Named) + stated.OtherCount, stated.OtherChecksum}
	for _, prefix := range stated.Named {
		expected.checksum += prefix
	}
	orders := l.listOrders(targets)
	length, headCount := replayOrders(orders, expected)
	if length < 0 {
		isUnknown := func(prefix uint64) bool {
			return !slices.ContainsFunc(orders, func(order *headCandidate) bool { return order.prefix == prefix })
		}
		return headMatch{isUnexpected: headCount < expected.count || slices.ContainsFunc(stated.Named, isUnknown)}, nil
	}
	if match = (headMatch{isMatched: true, isCurrent: length == len(orders)}); !match.isCurrent {
		replayOrders(orders[:length], expected)
	}
	others = make([]*headCandidate, 0, stated.OtherCount)
	for _, order := range orders[:length] {
		if match.sequence = order.sequence; (order.subject.setpoint == order || order.subject.command == order) && !slices.Contains(stated.Named, order.prefix) {
			others = append(others, order)
		}
	}
	if len(others) != stated.OtherCount { // The named heads are not among those with this checksum.
		return headMatch{isUnexpected: true}, nil
	}
	return match, others
}
