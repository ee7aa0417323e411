package transfer

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const chainKey = 99

// fakeChainStore accepts only expected.
type fakeChainStore struct {
	expected      []byte
	acceptedCount int
}

func (*fakeChainStore) FindData(uint64) []byte { return nil }

func (s *fakeChainStore) AcceptData(_ time.Duration, _ *link.Link, _ uint64, data []byte) (bool, error) {
	switch {
	case len(data) == 1: // An unknown version proves nothing.
		return false, nil
	case !bytes.Equal(data, s.expected):
		return false, wire.ErrMisbehavior
	}
	s.acceptedCount++
	return true, nil
}

// newChainFixture returns a peer whose window is full of envelopes when four neighbors announce a rotation.
func newChainFixture(t *testing.T) (f *fixture, requests []*request) {
	f = newFixture(t, uhfClass, slices.Repeat([]record.LinkClass{wiredClass}, 4)...)
	f.chain.expected = bytes.Repeat([]byte{1, 2, 3}, 300)
	for index := range 16 {
		f.receiveOffer(index%len(f.links), uint64(index+1), headerDeadline)
	}
	f.advanceTime(10 * time.Millisecond)
	for _, l := range f.links {
		f.AddChainOffer(f.heardAt+10*time.Millisecond, l, chainKey, len(f.chain.expected))
	}
	f.advanceTime(10 * time.Millisecond)
	requests = slices.Clone(f.missing.byPrefix[chainKey].requests)
	if len(requests) != minChainSourceCount {
		t.Fatalf("%d requests for chain data, expected %d", len(requests), minChainSourceCount)
	}
	return f, requests
}

func (f *fixture) receiveChainPart(n *neighbor, tag uint16, index, lastIndex int, data []byte) error {
	message := EnvelopePart{Offer: Offer{Prefix: chainKey}, Tag: tag, Index: index, LastIndex: lastIndex, Data: data}.BuildMessage()
	return f.HandleMessage(f.heardAt+time.Second, n.link, KindChainPart, slices.Concat(message.Body, message.Tail))
}

func TestChainDataIsJoinedFromSeveralSources(t *testing.T) {
	f, requests := newChainFixture(t)
	for index, part := range SplitEnvelope(f.chain.expected) {
		if err := f.receiveChainPart(requests[index].source, requests[index].tag, index, 1, part); err != nil {
			t.Fatal(err)
		}
	}
	if isMissing := f.missing.byPrefix[chainKey] != nil; isMissing || f.chain.acceptedCount != 1 {
		t.Errorf("accepted %d times, still missing: %t; expected once and false", f.chain.acceptedCount, isMissing)
	}
}

func TestFalseChainPartBlamesOnlyASoleSender(t *testing.T) {
	for secondIndex, isBlamed := range []bool{true, false} {
		f, requests := newChainFixture(t)
		parts, second := SplitEnvelope(f.chain.expected), requests[secondIndex]
		_ = f.receiveChainPart(requests[0].source, requests[0].tag, 0, 1, make([]byte, len(parts[0])))
		err := f.receiveChainPart(second.source, second.tag, 1, 1, parts[1])
		it := f.missing.byPrefix[chainKey]
		if errors.Is(err, wire.ErrMisbehavior) != isBlamed || it == nil || it.isDisputed == isBlamed {
			t.Errorf("second part from source %d: error %v, expected blame %t and missing data", secondIndex, err, isBlamed)
		}
	}
}

func TestUnrequestedChainDataIsNotVerified(t *testing.T) {
	f, requests := newChainFixture(t)
	index := slices.IndexFunc(f.neighbors, func(n *neighbor) bool { return n != requests[0].source && n != requests[1].source })
	if err := f.receiveChainPart(f.neighbors[index], 1, 0, 0, f.chain.expected); err != nil || f.chain.acceptedCount > 0 {
		t.Errorf("error %v, accepted %d times; expected neither", err, f.chain.acceptedCount)
	}
}

func TestUselessChainDataCostsOnlyItsSendersClaim(t *testing.T) {
	f, requests := newChainFixture(t)
	if err := f.receiveChainPart(requests[0].source, requests[0].tag, 0, 0, []byte{9}); err != nil {
		t.Fatal(err)
	}
	pushed := EnvelopePart{Offer: Offer{Prefix: chainKey}, Data: []byte{9}}.BuildMessage()
	body := slices.Concat(pushed.Body, pushed.Tail)
	if err := f.HandleMessage(f.heardAt, requests[1].source.link, KindEnvelope, body); err != nil {
		t.Fatal(err)
	}
	if it := f.missing.byPrefix[chainKey]; it == nil || it.countClaims() != len(f.links)-1 {
		t.Errorf("the fetch has ended, or does not have the other %d sources", len(f.links)-1)
	}
}
