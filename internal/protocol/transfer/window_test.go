package transfer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

func TestQueueDebtOnIdleDownlink(t *testing.T) {
	for name, test := range map[string]struct {
		class             record.LinkClass
		age               time.Duration
		isRequestExpected bool
	}{
		"does not delay a live body": {meteredClass, 0, true},
		"delays catch-up":            {meteredClass, MaxAge, false},
		"delays a slow link":         {uhfClass, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.class, wiredClass)
			f.window.queue.charge(f.network.Now(), 4*f.getQueueTarget())
			f.receivePush(0, newOrder(0, 60000), test.age)
			f.advanceTime(f.getQueueTarget())
			if isRequested := len(f.requests) > 0; isRequested != test.isRequestExpected {
				t.Errorf("isRequested is %t after one queue target, expected %t", isRequested, test.isRequestExpected)
			}
			f.waitForRequests(1)
		})
	}
}
