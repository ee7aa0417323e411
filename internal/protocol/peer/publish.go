package peer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxPublicationCount limits the Publish calls that have no result yet.
	maxPublicationCount = 1024
	// maxQueuedOverhead exceeds the bytes of a usual unwritten order apart from its payload.
	maxQueuedOverhead = 2 << 10
	// Requests of up to maxSmallPublicationBytes, including that overhead, have reserved capacity in the queues.
	maxSmallPublicationBytes = 16 << 10
	reservedPublicationCount = 128
	reservedPublicationBytes = 2 << 20
	// publishTimeout is how long a Publish call waits for the chain and the disk.
	publishTimeout = 30 * time.Second
	// publishRetryInterval is the interval at which a record that needs a longer chain is tried again.
	publishRetryInterval = 250 * time.Millisecond
)

// ErrNotStored marks a publication that has failed without a verdict against its record, which may still take effect.
var ErrNotStored = errors.New("the record is not on this peer's disk")

// publication is a Publish call that has no result yet.
type publication struct {
	result    PublishResult
	file      *record.File
	options   chain.RotationOptions
	pinned    *record.Chain // instead of file, for a Pin call
	imported  *chain.Import // instead of file, for an ImportChain call
	accepted  bool          // only the disk is awaited
	expiresAt time.Duration
	// verified describes an order that awaits the chain or the clocks, or is nil.
	verified *orderset.Entry
}

// Publish verifies a record, stores it and spreads it. Exactly one PublishResult with token follows.
// A record that needs a longer chain or the witnesses' clocks waits for them. The peer retains file.
func (p *Peer) Publish(now time.Duration, token uint64, file *record.File) {
	p.PublishRotation(now, token, file, chain.RotationOptions{})
}

// PublishRotation is Publish for a rotation that may omit orders which the peer holds.
func (p *Peer) PublishRotation(now time.Duration, token uint64, file *record.File, options chain.RotationOptions) {
	p.setTime(now)
	waiting := &publication{result: PublishResult{Token: token}, file: file, options: options, expiresAt: now + publishTimeout}
	if file.Type() == record.TypeOrder {
		waiting.result.ID = record.OrderID(file.ID())
	}
	p.startPublication(now, waiting)
}

// Pin makes the peer follow a chain that an operator vouches for; see chain.Synchronizer.Pin.
// Exactly one PublishResult with token follows.
func (p *Peer) Pin(now time.Duration, token uint64, chain *record.Chain) {
	p.setTime(now)
	p.startPublication(now, &publication{result: PublishResult{Token: token}, pinned: chain, expiresAt: now + publishTimeout})
}

// MustDelayPublications reports whether files could exceed a limit of the queues, and publications in progress will make room.
// The driver then waits before it calls Publish. A call without a file, such as Pin, counts as one nil element.
func (p *Peer) MustDelayPublications(files []*record.File) bool {
	countLimit, byteLimit := maxPublicationCount-reservedPublicationCount, orderset.MaxCatchUpBacklogBytes
	if IsSmallPublication(files) {
		countLimit, byteLimit = countLimit+reservedPublicationCount, byteLimit+reservedPublicationBytes
	}
	isBacklogFull := p.orderSet.WriteFailure() == nil && p.orderSet.UnwrittenBytes()+estimateQueuedBytes(files) > byteLimit
	return len(p.publications) > 0 && (len(p.publications)+len(files) > countLimit || isBacklogFull)
}

// IsSmallPublication reports whether files may use the capacity of the queues that MustDelayPublications denies to larger requests.
func IsSmallPublication(files []*record.File) bool {
	return estimateQueuedBytes(files) <= maxSmallPublicationBytes
}

func estimateQueuedBytes(files []*record.File) (byteCount int) {
	for _, file := range files {
		if byteCount += maxQueuedOverhead; file != nil && file.Type() == record.TypeOrder {
			byteCount += len(file.StoredPayload())
		}
	}
	return byteCount
}

// IsPublicationBacklogDraining is witness.Service.IsBacklogDraining. The driver then slows its calls of Publish down.
func (p *Peer) IsPublicationBacklogDraining(now time.Duration) bool {
	return p.witnesses.IsBacklogDraining(now)
}

func (p *Peer) startPublication(now time.Duration, waiting *publication) {
	if len(p.publications) >= maxPublicationCount {
		waiting.result.Err = fmt.Errorf("%w: %d published records are waiting for the chain or the disk; try again later", ErrNotStored, maxPublicationCount)
		p.pending.PublishResults = append(p.pending.PublishResults, waiting.result)
	} else if !p.advancePublication(now, waiting) {
		p.publications = append(p.publications, waiting)
	}
}

// advancePublication reports whether it has issued the publication's result.
func (p *Peer) advancePublication(now time.Duration, waiting *publication) bool {
	result := &waiting.result
	if !waiting.accepted {
		result.Duplicate, result.Err = p.acceptRecord(now, waiting)
		waiting.accepted = result.Err == nil
	}
	durable := p.chain.IsSaved()
	if waiting.file != nil && waiting.file.Type() == record.TypeOrder {
		durable = p.orderSet.IsDurable(result.ID)
	}
	if (waiting.accepted && !durable) || chain.IsTemporary(result.Err) || errors.Is(result.Err, witness.ErrClocksAwaited) {
		if now < waiting.expiresAt {
			p.retryPublicationsAt = min(p.retryPublicationsAt, now+publishRetryInterval)
			return false
		}
		if waiting.accepted {
			result.Err = fmt.Errorf("%w after %v, although it is valid and may take effect; check status, then publish it again", ErrNotStored, publishTimeout)
		} else {
			result.Err = fmt.Errorf("no change after %v: %w", publishTimeout, result.Err)
		}
	}
	p.pending.PublishResults = append(p.pending.PublishResults, *result)
	if waiting.verified != nil {
		p.handleOrderChanged(waiting.verified)
	}
	return true
}

// acceptRecord verifies an order even if it is held, so a bad copy is never reported as published.
func (p *Peer) acceptRecord(now time.Duration, waiting *publication) (duplicate bool, err error) {
	if waiting.pinned != nil {
		return false, p.chain.Pin(now, waiting.pinned)
	} else if waiting.imported != nil {
		return false, p.chain.Import(now, waiting.imported)
	}
	file := waiting.file
	if file.Type() != record.TypeOrder {
		if p.recordCarriedAmendment(file) {
			return true, nil
		}
		options := waiting.options
		options.Supplements = slices.DeleteFunc(slices.Clone(options.Supplements), p.recordCarriedAmendment)
		return p.chain.Publish(now, file, options)
	}
	if p.chain.IsExcluded(p.config.Certificate) {
		return false, ErrExcluded
	}
	order, err := p.Chain().VerifyOrderFile(file, p.config.VerifySignature)
	if err != nil {
		return false, err
	}
	if _, isKnown := p.orderSet.Index().Find(order.ID()); !isKnown {
		if err := file.CheckPayload(); err != nil {
			return false, err
		}
		if waiting.verified == nil {
			waiting.verified = new(orderset.NewEntry(order))
			p.handleOrderChanged(waiting.verified)
		}
		isChecked, err := p.witnesses.CheckIssueTime(now, order.Header().IssuedAt)
		if waiting.result.IsTimeUnknown = !isChecked; err != nil {
			return false, err
		}
		// An accepted order spreads and supersedes, which a later refusal could not undo.
		if err := p.chain.CheckConfirmed(now); err != nil {
			return false, err
		}
	}
	err = p.orderSet.Accept(now, orderset.Write{Order: order, Payload: file.StoredPayload(), Origin: orderset.OriginPublish})
	if errors.Is(err, orderset.ErrDuplicate) {
		return true, nil
	}
	return false, err
}

// recordCarriedAmendment reports whether a rotation has taken over the effect of file. The chain's head then confirms it.
func (p *Peer) recordCarriedAmendment(file *record.File) bool {
	if !p.chain.IsCarriedOver(file) {
		return false
	}
	if p.carriedAmendments == nil {
		p.carriedAmendments = map[record.Hash]bool{}
	}
	p.carriedAmendments[file.ID()] = true
	return true
}

// FindHighestVersion returns the version of the highest known order of any targets that outranks entry and is not invalid, or 0.
func (p *Peer) FindHighestVersion(entry *orderset.Entry) int64 {
	if higher := p.listHighestOrders(entry, selectAllOrders); len(higher) > 0 {
		return higher[0].Rank().Version
	}
	return 0
}

func selectAllOrders(*orderset.Entry) bool { return true }

// listHighestOrders is orderset.Index.ListHighest for the known orders that are not invalid.
func (p *Peer) listHighestOrders(entry *orderset.Entry, isSelected func(*orderset.Entry) bool) []*orderset.Entry {
	higher := p.orderSet.Index().ListHighest(entry, func(other *orderset.Entry) bool {
		return isSelected(other) && p.chain.GetValidity(other) != orderset.Invalid
	})
	for header := range p.successors.IterateSubject(entry.Subject) {
		if orderset.CompareRanks(header, entry) > 0 && isSelected(header) {
			higher = append(higher, header)
		}
	}
	slices.SortFunc(higher, func(a, b *orderset.Entry) int { return orderset.CompareRanks(b, a) })
	return higher
}

// FindSuccessor returns a setpoint or tombstone that may supersede a known order at one of its targets, or zero.
// isCovered means that it and others certainly do at all of them.
func (p *Peer) FindSuccessor(_ time.Duration, id record.OrderID) (successor record.OrderID, isCovered bool) {
	return p.findHigherOrder(id, false)
}

// FindHigherCommand is FindSuccessor for the commands that outrank an order.
func (p *Peer) FindHigherCommand(id record.OrderID) (command record.OrderID, isCovered bool) {
	return p.findHigherOrder(id, true)
}

// ListUnexpectedOrders returns the higher orders that may share a target with a known order, by descending rank,
// except those that were published at this peer after it.
func (p *Peer) ListUnexpectedOrders(id record.OrderID) (ids []record.OrderID) {
	entry, isKnown := p.orderSet.Index().Find(id)
	if !isKnown {
		return nil
	}
	isUnexpected := func(other *orderset.Entry) bool { return !isPublishedAfter(other, &entry) }
	overlapping, _ := entry.SelectOverlapping(p.listHighestOrders(&entry, isUnexpected))
	for _, other := range overlapping {
		ids = append(ids, other.ID)
	}
	return ids
}

// isPublishedAfter reports whether other may have followed entry in one batch, whose publisher knows of both.
func isPublishedAfter(other, entry *orderset.Entry) bool {
	return other.HasOrigin(orderset.OriginPublish) && !other.IsAcceptedBefore(entry)
}

func (p *Peer) findHigherOrder(id record.OrderID, isCommand bool) (higher record.OrderID, isCovered bool) {
	entry, isKnown := p.orderSet.Index().Find(id)
	if !isKnown {
		return higher, false
	}
	candidates := slices.DeleteFunc(p.listHighestOrders(&entry, selectAllOrders), func(other *orderset.Entry) bool {
		return other.OneShot != isCommand
	})
	overlapping, isCovered := entry.SelectOverlapping(candidates)
	isUnexpected := func(other *orderset.Entry) bool { return !isPublishedAfter(other, &entry) }
	if len(overlapping) == 0 {
		return higher, false
	} else if index := slices.IndexFunc(overlapping, isUnexpected); !isCovered && index > 0 {
		return overlapping[index].ID, false
	}
	return overlapping[0].ID, isCovered
}

func (p *Peer) retryPublications(now time.Duration) {
	p.retryPublicationsAt = wire.Never
	p.publications = slices.DeleteFunc(p.publications, func(waiting *publication) bool { return p.advancePublication(now, waiting) })
}

// finishPublications answers the Publish calls that await the write of one order. If a rotation has withdrawn the
// write until its seal page arrives, they go back to waiting for the chain.
func (p *Peer) finishPublications(id record.OrderID, err error) {
	p.publications = slices.DeleteFunc(p.publications, func(waiting *publication) bool {
		if !waiting.accepted || waiting.result.ID != id {
			return false
		}
		if chain.IsTemporary(err) {
			waiting.accepted = false
			return false
		}
		if err != nil {
			waiting.result.Err = fmt.Errorf("%w, but other peers may have executed it, so check its coverage before signing it anew: %w", ErrNotStored, err)
		}
		p.pending.PublishResults = append(p.pending.PublishResults, waiting.result)
		return true
	})
}

// publisher is the Peer in its role as the timer of publications.
type publisher Peer

func (p *publisher) HandleTimer(now time.Duration) { (*Peer)(p).retryPublications(now) }
func (p *publisher) NextDeadline() time.Duration   { return p.retryPublicationsAt }
