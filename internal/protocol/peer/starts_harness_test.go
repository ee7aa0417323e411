package peer

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
)

// signalType is the first byte of a datagram outside a session.
const signalType = 0x06

// startFilters apply to the messages of package starts that a peer receives, as datagrams and on links alike. Each may be nil.
type startFilters struct {
	// dropsRequest gets the serial number of the sender.
	dropsRequest func(serial uint32, request *starts.Request) bool
	// dropsAnswers also covers the answers to a request for the time alone.
	dropsAnswers func() bool
	// dropsDatagrams leaves only the links to requests.
	dropsDatagrams bool
	// onSignalSent observes the payload of each signal that the peer sends.
	onSignalSent func(signal []byte)
}

func dropAllRequests(uint32, *starts.Request) bool { return true }

func dropAllAnswers() bool { return true }

func dropRegistrations(_ uint32, request *starts.Request) bool { return request.Token != nil }

func isStore(request *starts.Request) bool { return request.Token != nil && request.Token.Token != nil }

func (f *startFilters) dropsMessage(l *link.Link, kind wire.Kind, body []byte) bool {
	if kind == starts.KindRequest && f.dropsRequest != nil {
		request, _ := starts.DecodeRequest(body)
		return f.dropsRequest(l.Certificate().Serial, &request)
	}
	return (kind == starts.KindAnswer || kind == witness.KindTime) && f.dropsAnswers != nil && f.dropsAnswers()
}

func (f *startFilters) dropsSignal(signal []byte) bool {
	if wire.Kind(signal[0]) == starts.KindRequest {
		datagram, _ := starts.DecodeDatagram(signal)
		return f.dropsDatagrams || f.dropsRequest != nil && f.dropsRequest(datagram.Serial, &datagram.Request)
	}
	return f.dropsMessage(nil, wire.Kind(signal[0]), nil)
}

func (f *startFilters) observeDatagram(datagram []byte) {
	const networkMACSize = 8
	if f.onSignalSent != nil && datagram[0] == signalType {
		f.onSignalSent(datagram[1 : len(datagram)-networkMACSize])
	}
}

// runUntilConfirmed reports whether a majority has stored the token of p's start within timeout.
func (f *testFleet) runUntilConfirmed(timeout time.Duration, peers ...*testPeer) bool {
	return f.RunUntil(timeout, func() bool {
		return !slices.ContainsFunc(peers, func(p *testPeer) bool { return !p.GetEvidence(f.Now()).IsConfirmed })
	})
}
