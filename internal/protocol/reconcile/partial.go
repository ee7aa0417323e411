package reconcile

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxWholeTransferTime is the longest that one order may occupy a link as a single message. A longer one
	// travels in pieces, which cost 12% more bytes but survive a change of source and let live orders pass.
	maxWholeTransferTime = 2 * time.Second
	// maxPartials limits the bodies that are assembled from pieces.
	maxPartials = 8
)

// partial is a body that is being assembled from data pieces. It outlives its missingOrder,
// so the pieces are kept when the order is dropped and listed again.
type partial struct {
	id                  record.OrderID
	order               *record.VerifiedOrder // nil until the envelope has arrived
	pieces              [][]byte
	received, requested uint64 // bit sets of piece indexes
}

func (r *Reconciler) findPartial(id record.OrderID) *partial {
	for _, body := range r.fetcher.partials {
		if body.id == id {
			return body
		}
	}
	return nil
}

func (r *Reconciler) discardPartial(id record.OrderID) {
	r.fetcher.partials = slices.DeleteFunc(r.fetcher.partials, func(body *partial) bool { return body.id == id })
}

func (r *Reconciler) hasEnvelope(order *missingOrder) bool {
	body := r.findPartial(order.ID)
	return body != nil && body.order != nil
}

func (r *Reconciler) needsPieces(order *missingOrder, p *partner) bool {
	return order.PayloadSize > 2*record.ShardSize &&
		link.ComputeTransmitTime(order.PayloadSize, min(r.config.Link.DownlinkKbit, p.getClass().UplinkKbit)) > maxWholeTransferTime
}

// startPartial reserves a partial for order, if necessary in place of one that nothing is fetching.
func (r *Reconciler) startPartial(order *missingOrder) bool {
	f := &r.fetcher
	if r.findPartial(order.ID) != nil {
		return true
	}
	if len(f.partials) == maxPartials {
		index := slices.IndexFunc(f.partials, func(body *partial) bool {
			other := r.missing.find(body.id)
			return other == nil || body.order == nil && !other.isRequested
		})
		if index < 0 {
			return false
		}
		f.partials = slices.Delete(f.partials, index, index+1)
	}
	f.partials = append(f.partials, &partial{id: order.ID})
	return true
}

// handleEnvelope processes a verified envelope that came without its body.
func (r *Reconciler) handleEnvelope(order *missingOrder, verified *record.VerifiedOrder) {
	header := verified.Header()
	if order.PayloadSize != header.PayloadSize { // the listing was false
		lister := order.lister
		r.missing.remove(order)
		order.PayloadSize, order.lister = header.PayloadSize, lister
		r.missing.add(order)
	}
	if body := r.findPartial(order.ID); body != nil && body.order == nil {
		body.order, body.pieces = verified, make([][]byte, header.Body.ShardCount())
	}
}

// requestPieces continues the bodies that have been started, oldest first.
func (pass *round) requestPieces() {
	for _, body := range pass.fetcher.partials {
		order := pass.missing.find(body.id)
		if order == nil || body.order == nil || pass.isLeftToBroadcast(order) {
			continue
		}
		commitment := body.order.Header().Body
		size := commitment.ShardLength() + commitment.ProofLength() + packetOverheadBytes
		for index := range commitment.DataShardCount() {
			if (body.received|body.requested)>>index&1 != 0 {
				continue
			}
			if !pass.hasBudget() {
				return
			}
			s := pass.chooseSource(order, size)
			if s == nil {
				break
			}
			body.requested |= 1 << index
			pass.addTransfer(s, order, RequestItem{ID: body.id, IsPiece: true, Value: index}, size)
		}
	}
}

func (r *Reconciler) handlePiece(now time.Duration, p *partner, message []byte) error {
	reader := wire.NewReader(message)
	tag, pieceIndex, piece := reader.Uint16(), reader.Count(maxPieceCount-1), reader.Rest()
	if err := reader.Err(); err != nil {
		return err
	}
	index := p.findTransfer(tag)
	isExpected := index >= 0 && p.transfers[index].item.IsPiece && p.transfers[index].item.Value == pieceIndex
	for _, body := range r.fetcher.partials {
		// A piece that comes after its timeout is still of use, if it fits one of the bodies.
		if body.order == nil || isExpected && body.id != p.transfers[index].item.ID {
			continue
		}
		commitment := body.order.Header().Body
		err := commitment.VerifyPiece(pieceIndex, piece)
		if isExpected {
			if err != nil {
				return fmt.Errorf("%w: piece %d of order %s: %w", wire.ErrMisbehavior, pieceIndex, body.id, err)
			}
			r.completeTransfer(now, p, index)
		}
		if err == nil && pieceIndex < commitment.DataShardCount() {
			r.wakeAt(now)
			return r.addPiece(now, p, body, pieceIndex, piece)
		}
	}
	return nil
}

func (r *Reconciler) addPiece(now time.Duration, p *partner, body *partial, pieceIndex int, piece []byte) error {
	order, commitment := r.missing.find(body.id), body.order.Header().Body
	if order == nil {
		return nil
	}
	order.failureCount = 0
	body.pieces[pieceIndex] = bytes.Clone(piece)
	if body.received |= 1 << pieceIndex; body.received != ^uint64(0)>>(64-commitment.DataShardCount()) {
		return nil
	}
	r.discardPartial(body.id)
	payload, err := r.config.DecodePayload(commitment, body.pieces)
	if err == nil {
		err = r.acceptOrder(now, p, order, body.order, payload)
	}
	return r.handleRejection(now, p, order, err)
}
