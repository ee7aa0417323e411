package transfer

import (
	"slices"
	"testing"
	"time"
)

const namedPrefix = 99

// offerInventedOrders makes the first two neighbors offer the same old orders.
func (f *fixture) offerInventedOrders() {
	for index := range 2 * minOfferAllowance {
		f.receiveOffer(index%2, uint64(1+index/2), 25*time.Second)
	}
}

func TestOrderThatAWitnessHasNamedGoesBeforeOlderClaims(t *testing.T) {
	f := newFixture(t, uhfClass, wiredClass, wiredClass, wiredClass)
	f.witnesses = fakeWitnesses{standby: f.links[2], named: []uint64{namedPrefix}}
	f.offerInventedOrders()
	f.receiveOffer(2, namedPrefix, 5*time.Second)
	if prefix := f.waitForRequests(1)[0].Prefix; prefix != namedPrefix {
		t.Errorf("the first request is for order %d, expected %d", prefix, namedPrefix)
	}
}

func TestOrdersThatNoWitnessHasNamedCostOtherSourcesNothing(t *testing.T) {
	for _, hasStandby := range []bool{false, true} {
		f := newFixture(t, uhfClass, wiredClass, wiredClass, wiredClass)
		if f.offerInventedOrders(); hasStandby {
			f.witnesses = fakeWitnesses{standby: f.links[2], namedUntil: f.network.Now()}
		}
		f.waitForRequests(1)
		missingBytes := f.measureHeaderLoad(f.network.Now()).missingBytes
		f.advanceTime(10 * time.Second)
		isPresumed := slices.ContainsFunc(f.requests, func(r sentRequest) bool { return r.sourceIndex == 2 })
		if isPresumed == hasStandby || (missingBytes == 0) != hasStandby {
			t.Errorf("standby link: %t; a third neighbor was asked: %t; %d bytes are reserved", hasStandby, isPresumed, missingBytes)
		}
	}
}
