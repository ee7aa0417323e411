package simulator

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// clockHandler puts a node's scenario time and index in front of each log record.
type clockHandler struct {
	slog.Handler
	node *node
}

func (h clockHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo || h.node.isTraced
}

func (h clockHandler) Handle(ctx context.Context, entry slog.Record) error {
	entry.Time = time.Time{} // omits the wall clock
	entry.Message = fmt.Sprintf("%.4f peer %d: %s", h.node.now.Seconds(), h.node.index, entry.Message)
	return h.Handler.Handle(ctx, entry)
}

func (h clockHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return clockHandler{h.Handler.WithAttrs(attributes), h.node}
}

func (h clockHandler) WithGroup(name string) slog.Handler {
	return clockHandler{h.Handler.WithGroup(name), h.node}
}

func (s *Simulation) attachLoggers() {
	handler := slog.NewTextHandler(s.options.LogOutput, nil)
	for _, index := range slices.Concat(s.options.LoggedPeers, s.options.TracedPeers) {
		s.nodes[index].logger = slog.New(clockHandler{handler, s.nodes[index]})
	}
	for _, index := range s.options.TracedPeers {
		s.nodes[index].isTraced = true
	}
}

// describeAddress returns the index and group of the peer at an address, and the port.
func (s *Simulation) describeAddress(address netip.AddrPort) string {
	peerIndex, found := netmodel.FindPeer(s.plan, address)
	if !found {
		return address.String()
	}
	return fmt.Sprintf("%s:%d", s.describePeer(peerIndex), address.Port())
}

func (s *Simulation) describePeer(peerIndex int) string {
	return fmt.Sprintf("%d/%s", peerIndex, s.plan.GetGroup(peerIndex).Name)
}

// messageTracer is a peer.Interceptor that logs links and messages, and changes nothing.
type messageTracer struct{ node *node }

func (t messageTracer) describeLink(l *link.Link) string {
	peerIndex, found := t.node.simulation.workload.FindPeer(l.Certificate().Serial)
	if !found {
		return l.Address().String()
	}
	return t.node.simulation.describePeer(peerIndex)
}

// findOrderIndex returns the index in the plan of the order with the given ID prefix, or -1.
func (t messageTracer) findOrderIndex(prefix uint64) int {
	orders := t.node.simulation.workload.Orders
	for index := len(orders) - 1; index >= 0; index-- {
		if order := orders[index].Verified; order != nil && order.ID().Prefix() == prefix {
			return index
		}
	}
	return -1
}

// describeContent returns log attributes for the fields of a message of package transfer.
func (t messageTracer) describeContent(kind wire.Kind, body []byte) []any {
	switch kind {
	case transfer.KindSubscription:
		subscription, _ := transfer.DecodeSubscription(body)
		return []any{"copies", subscription.CopyCount}
	case transfer.KindOffer, checkpoint.KindNotice:
		offer, _ := transfer.DecodeOffer(body)
		return []any{"order", t.findOrderIndex(offer.Prefix), "age", offer.Age}
	case transfer.KindEnvelope:
		part, _ := transfer.DecodeEnvelopePart(body)
		return []any{"order", t.findOrderIndex(part.Prefix), "tag", part.Tag, "part", part.Index, "last_part", part.LastIndex}
	case transfer.KindPiece:
		piece, _ := transfer.DecodePiece(body)
		return []any{"order", t.findOrderIndex(piece.Prefix), "tag", piece.Tag, "shard", piece.Index}
	case transfer.KindRequest:
		request, _ := transfer.DecodeRequest(body)
		attributes := []any{"tag", request.FirstTag}
		for _, item := range request.Items {
			attributes = append(attributes, "order", t.findOrderIndex(item.Prefix), "pieces", item.Count)
		}
		return attributes
	default:
		return nil
	}
}

func (t messageTracer) logMessage(event, direction string, l *link.Link, kind wire.Kind, body []byte) {
	attributes := []any{direction, t.describeLink(l), "kind", fmt.Sprintf("%#x", uint8(kind)), "size", len(body)}
	t.node.logger.Debug(event, append(attributes, t.describeContent(kind, body)...)...)
}

func (t messageTracer) HandleLinkUp(_ time.Duration, l *link.Link) {
	t.node.logger.Debug("link up", "remote", t.describeLink(l), "initiator", l.IsInitiator(), "purpose", l.Purpose())
}

func (t messageTracer) HandleLinkDown(_ time.Duration, l *link.Link, reason link.CloseReason) {
	t.node.logger.Debug("link down", "remote", t.describeLink(l), "reason", reason)
}

func (t messageTracer) FilterIncoming(_ time.Duration, l *link.Link, kind wire.Kind, body []byte) bool {
	if s := t.node.simulation; s.options.OnMessage != nil {
		senderIndex, _ := s.workload.FindPeer(l.Certificate().Serial)
		s.options.OnMessage(t.node.now, senderIndex, kind, body)
	}
	t.logMessage("message received", "from", l, kind, body)
	return true
}

func (t messageTracer) FilterOutgoing(_ time.Duration, l *link.Link, message *link.Message) bool {
	t.logMessage("message queued", "to", l, message.Kind, slices.Concat(message.Body, message.Tail))
	return true
}

func (t messageTracer) FilterSignal(_ time.Duration, from netip.AddrPort, payload []byte) bool {
	t.node.logger.Debug("signal received", "from", t.node.simulation.describeAddress(from), "size", len(payload))
	return true
}

func (messageTracer) Attach(time.Duration, *peer.Peer) {}
func (messageTracer) HandleTimer(time.Duration)        {}
func (messageTracer) NextDeadline() time.Duration      { return wire.Never }

func (messageTracer) ClaimLink(time.Duration, *link.Link) bool { return false }
