package chain

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// FuzzMessages sends a script of messages, each a kind and a length-prefixed body, from an enrolled peer.
func FuzzMessages(f *testing.F) {
	genesis := credentials.New(1)
	orders := signOrders(genesis, 2)
	second, file := sealOrders(genesis, orders...)
	third := rotateKeys(second, 1, "")
	revocation, err := second.Chain.VerifyFile(second.Revoke(record.DeviceKey{1}), nil)
	if err != nil {
		f.Fatal(err)
	}
	encode := func(kind wire.Kind, body []byte) []byte { return wire.AppendLengthPrefixed([]byte{byte(kind)}, body) }
	f.Add(append(encode(KindHead, NewHead(third.Chain).Encode()), encode(KindRotations, wire.AppendLengthPrefixed(nil, third.Chain.Head().Encode()))...))
	f.Add(append(encode(KindRotationRequest, []byte{2, 100}), encode(KindPageRequest, []byte{2, 0, 100, 1})...))
	f.Add(encode(KindPages, wire.AppendLengthPrefixed([]byte{2, 0, 0}, file.Pages()[record.SetSeal][0])))
	f.Add(append(encode(KindAmendment, revocation), encode(KindAmendmentRequest, make([]byte, 8))...))
	f.Add(slices.Concat(encode(KindAmendmentOffer, nil), encode(KindFetchedAmendment, revocation), encode(KindAmendmentFetch, nil)))
	unsealed := genesis.NewOrder("intake/14", credentials.Epoch-1, nil)
	reporter := newTestFleet(f).addNode(second, unsealed)
	reporter.refreshReports()
	f.Add(slices.Concat(encode(KindReportNotice, nil), encode(KindReportOffer, unsealed.ID[:16]), encode(KindReport, EncodeReport(reporter.chain.NetworkID(), reporter.config.Certificate, reporter.config.DeviceKey, unsealed.ID, unsealed.Envelope)),
		encode(KindReportSubscription, nil), encode(KindReportRequest, unsealed.ID[:8])))

	f.Fuzz(func(t *testing.T, script []byte) {
		fleet := newTestFleet(t)
		victim, sender := fleet.addNode(second), fleet.addNode(second)
		victim.connect(sender)
		l := victim.findLink(sender)
		for reader := wire.NewReader(script); reader.Len() > 0 && l.IsOpen(); fleet.Run(time.Millisecond) {
			_ = victim.HandleMessage(fleet.Now(), l, wire.Kind(reader.Byte()), reader.LengthPrefixed())
		}
		fleet.Run(2 * time.Minute)
		status := victim.Status()
		if !third.Chain.Contains(status.Generation, status.HeadHash) || status.Generation < 2 || status.Fork != nil ||
			len(status.RevokedDevices) > 1 || len(status.Reports) > 1 || victim.checkSealed(unsealed) == nil || victim.IsDeliveryHeld() {
			t.Fatalf("unsigned input changed the status to %+v", status)
		}
	})
}

func FuzzHead(f *testing.F) {
	f.Add(Head{Generation: 1}.Encode())
	f.Add(Head{Generation: 3, unsavedCount: 2}.Encode())
	f.Add(Head{Generation: 2, AmendmentCount: 1, AmendmentDigest: 7, RevocationDigest: 7, isConfirmed: true}.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		head, err := DecodeHead(encoded)
		if err != nil {
			return
		}
		head.acceptsLongRequests = head.AmendmentCount > 0 // Encode always states RevocationDigest.
		if decoded, err := DecodeHead(head.Encode()); err != nil || decoded != head {
			t.Errorf("head %+v is decoded as %+v, with error %v", head, decoded, err)
		}
	})
}
