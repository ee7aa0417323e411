package transfer

import (
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/record"
)

func TestForgerWithAGoodRecordSpoilsOnlyItsOwnShare(t *testing.T) {
	for name, class := range map[string]record.LinkClass{"signed code": narrowbandClass, "compact code": uhfClass} {
		t.Run(name, func(t *testing.T) {
			f, order := newFixture(t, class, wiredClass, wiredClass, wiredClass, wiredClass), newOrder(0, 16384)
			for index, l := range f.links {
				f.byLink.Get(l).hasSentTruePieces = true
				f.receivePush(index, order, 0)
			}
			form, it := f.waitForRequests(1)[0].Form, f.missing.byPrefix[order.ID.Prefix()]
			commitment, dataCount := order.Verified.Header().Body, it.body.dataCount
			shards, err := f.encodeShards(commitment, order.Payload, form)
			if err != nil {
				t.Fatal(err)
			}
			const falseCount = 3
			for index := range dataCount + falseCount {
				sourceIndex := 1 + index%3
				if index < falseCount {
					sourceIndex, shards[index] = 0, make([]byte, len(shards[index]))
				}
				n := f.byLink.Get(f.links[sourceIndex])
				it.findHolder(n).pieceCredit++
				n.explainedPieceCount++
				length := computePieceLength(commitment, f.selectRequestForm(f.network.Now(), it, n))
				f.receiveMessage(sourceIndex, Piece{Prefix: it.prefix, Index: index, Data: shards[index][:length]}.BuildMessage())
			}
			if isHeld := f.isHeld(it.prefix); !isHeld || !slices.Equal(f.accused, f.links[:1]) {
				t.Errorf("isHeld is %t and %d links were reported, expected true and only the first", isHeld, len(f.accused))
			}
		})
	}
}

// Regression: all sources stayed excluded for four attempts, because their parts had waited for a successor.
func TestDisputedEnvelopeIsRequestedAtOnceAfterItsRelease(t *testing.T) {
	f, order := newFixture(t, meteredClass, wiredClass, wiredClass), newOrder(0, 1000)
	prefix, parts := order.ID.Prefix(), SplitEnvelope(order.Verified.Encode())
	for index := range f.links {
		f.receiveOffer(index, prefix, headerDeadline)
	}
	requests, it := f.waitForRequests(2), f.missing.byPrefix[prefix]
	for _, request := range requests {
		f.awaitRelease(f.network.Now(), it, f.byLink.Get(f.links[request.sourceIndex]), EnvelopePart{Tag: request.tag}, true)
	}
	parts[0] = make([]byte, len(parts[0]))
	for index, data := range parts {
		request := requests[min(index, 1)]
		part := EnvelopePart{Offer: Offer{Prefix: prefix}, Tag: request.tag, Index: index, LastIndex: len(parts) - 1, Data: data}
		f.receiveMessage(request.sourceIndex, part.BuildMessage())
	}
	f.advanceTime(f.GetAttemptTime())
	if last := f.requests[len(f.requests)-1]; !it.isDisputed || last.Form != FormWholeEnvelope {
		t.Errorf("isDisputed is %t and the last request has form %d, expected true and FormWholeEnvelope", it.isDisputed, last.Form)
	}
}

// Regression: leaving out one sender at a time failed, and the whole body was fetched again with proofs.
func TestTwoForgersOfFewPiecesSpoilOnlyTheirOwnShares(t *testing.T) {
	f, order := newFixture(t, uhfClass, slices.Repeat([]record.LinkClass{wiredClass}, 5)...), newOrder(0, 16384)
	for index := range f.links {
		f.receivePush(index, order, 0)
	}
	f.waitForRequests(1)
	it := f.missing.byPrefix[order.ID.Prefix()]
	shards, err := EncodeCompactShards(order.Payload)
	if err != nil {
		t.Fatal(err)
	}
	const forgerCount, falseCount = 2, 4
	for index := range it.body.dataCount + falseCount {
		sourceIndex := forgerCount + index%3
		if index < falseCount {
			sourceIndex, shards[index] = index%forgerCount, make([]byte, len(shards[index]))
		}
		n := f.byLink.Get(f.links[sourceIndex])
		it.findHolder(n).pieceCredit++
		n.explainedPieceCount++
		f.receiveMessage(sourceIndex, Piece{Prefix: it.prefix, Index: index, Data: shards[index]}.BuildMessage())
	}
	if isHeld := f.isHeld(it.prefix); !isHeld || !slices.Equal(f.accused, f.links[:forgerCount]) {
		t.Errorf("isHeld is %t and %d links were reported, expected true and the first %d", isHeld, len(f.accused), forgerCount)
	}
}
