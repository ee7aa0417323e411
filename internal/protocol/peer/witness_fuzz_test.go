package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
)

// FuzzWitnessAndSuccessorMessages checks that no message from one of three witnesses keeps a station from recovering and acting.
func FuzzWitnessAndSuccessorMessages(fuzzer *testing.F) {
	request := (&witness.ListingRequest{Below: orderset.MaxPrecedence, NeedsBound: true}).Encode()
	for kind, body := range map[wire.Kind][]byte{
		witness.KindListingRequest: request, witness.KindInquiry: request, witness.KindListing: (&witness.Listing{Below: orderset.MaxPrecedence}).Encode(),
		witness.KindTime: make([]byte, 16), witness.KindStorageRequest: make([]byte, 33), witness.KindStored: make([]byte, 33),
		witness.KindRefusal: make([]byte, 16), witness.KindCounter: make([]byte, 36), witness.KindCounterAnswer: make([]byte, 37),
		witness.KindVerdict: make([]byte, 9), witness.KindCorrections: {1}, successor.KindSuperseded: {1, 0, 0, 0, 0, 0, 0, 0, 9, 0x71, 1}, successor.KindHeader: {1},
	} {
		fuzzer.Add(byte(kind), body)
	}
	fuzzer.Fuzz(func(t *testing.T, kind byte, body []byte) {
		f := newTestFleet(t, 1)
		witnesses, station := f.addRelays(1), f.addStation(cellularClass)
		witnesses[0].filterIncoming = func(l *link.Link, received wire.Kind, _ []byte) bool {
			if received == witness.KindListingRequest {
				l.Send(link.Message{Kind: wire.KindWitness + wire.Kind(kind&0x1f), Body: body})
			}
			return true
		}
		f.restore(station, nil, witnesses...)
		f.requireEndOfRecovery(2*time.Minute, station)
		order := f.newAction("close", 0)
		f.publishAt(order, witnesses[1])
		f.requireDelivery(order, liveDeadline, station)
		f.requireActions(station, "close")
	})
}
