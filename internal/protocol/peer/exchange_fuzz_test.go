package peer

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// FuzzSignals gives a witness and its station a connectionless payload, which needs no certificate.
func FuzzSignals(f *testing.F) {
	f.Add(checkpoint.EncodeSignal(checkpoint.KindQuery, make([]byte, checkpoint.QuerySize)))
	f.Add(checkpoint.EncodeSignal(checkpoint.KindCertificateQuery, make([]byte, checkpoint.CertificateQuerySize)))
	for _, kind := range []wire.Kind{1, checkpoint.KindAnswer, checkpoint.KindCertificate, checkpoint.KindRefusal} {
		f.Add(checkpoint.EncodeSignal(kind, make([]byte, 8)))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		fleet := newAttackedFleet(t)
		for _, from := range []netip.AddrPort{fleet.victim.host.Address, fleet.attacker.host.Address} {
			for _, p := range []*testPeer{fleet.victim, fleet.honest} {
				(*linkHandler)(p.Peer).HandleSignal(fleet.Now(), from, bytes.Clone(payload))
			}
		}
		fleet.requireLiveDelivery(100)
	})
}

// FuzzAlteredMessages reaches the parsers that need a nonce or an open request. One of three witnesses alters its
// messages of one kind, during a station's recovery, a publication and a survey.
func FuzzAlteredMessages(fuzzer *testing.F) {
	for kind := range wire.KindCheckpoint + 0x10 - wire.KindChain {
		if kind%0x10 < 2 || (wire.KindChain+kind).Protocol() == wire.KindSurvey && wire.KindChain+kind <= survey.KindCredit {
			fuzzer.Add(byte(wire.KindChain+kind), byte(8), []byte{0x80}, false)
		}
	}
	fuzzer.Fuzz(func(t *testing.T, kind, offset byte, mask []byte, isTruncated bool) {
		f := newTestFleet(t, 1)
		f.LossRate = 0
		witnesses, station := f.addRelays(1), f.addStation(cellularClass)
		operator := f.addOperator(wiredClass, witnesses...)
		witnesses[0].filterOutgoing = func(_ *link.Link, message *link.Message) bool {
			if message.Kind == wire.Kind(kind) {
				body := slices.Concat(message.Body, message.Tail)
				start := min(int(offset), len(body))
				end := start + min(len(mask), len(body)-start)
				for index := start; index < end; index++ {
					body[index] ^= mask[index-start]
				}
				if isTruncated {
					body = body[:end]
				}
				message.Body, message.Tail, message.RebuildBody = body, nil, nil
			}
			return true
		}
		f.restore(station, nil, witnesses...)
		f.settle()
		order := f.newAction("close", 3000)
		f.requirePublication(witnesses[1], order.File, nil)
		f.requireDelivery(order, liveDeadline, station)
		f.Run(5 * time.Second)
		if receipt := f.runSurvey(operator, order)[station.getSerial()-1]; receipt == nil || !receipt.Results.Contains(survey.StateApplied) {
			t.Errorf("receipt %+v, expected the state applied", receipt)
		}
	})
}
