package reconcile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// backlogSite is an empty station whose witness is gateway.
type backlogSite struct {
	*fleet
	gateway, station *node
	// isSourceless has the orders that the driver of gateway declines to fetch.
	isSourceless map[record.OrderID]bool
}

// newBacklogSite returns a site whose gateway and its source hold orders. The gateway has pruned the first prunedCount.
func newBacklogSite(t *testing.T, orders []credentials.Order, prunedCount int) *backlogSite {
	return newBacklogSiteWithClass(t, cellular, orders, prunedCount)
}

func newBacklogSiteWithClass(t *testing.T, stationClass record.LinkClass, orders []credentials.Order, prunedCount int) *backlogSite {
	f := newFleet(t, 1)
	s := &backlogSite{f, f.addNode(cellular, orders), f.addNode(stationClass, nil), map[record.OrderID]bool{}}
	s.pruneOrders(orders[:prunedCount])
	s.gateway.dial(f.addNode(cellular, orders))
	s.station.config.IsWitness = func(*link.Link) bool { return true }
	s.station.PollWitnesses(f.Now(), nil)
	s.station.dial(s.gateway)
	return s
}

func (s *backlogSite) pruneOrders(orders []credentials.Order) {
	for _, order := range orders {
		s.gateway.orderSet.MarkPruned([]record.OrderID{order.ID})
	}
}

// runDrivers acts as the drivers of station and gateway until condition holds, and fails the test after timeout.
func (s *backlogSite) runDrivers(timeout time.Duration, condition func() bool) {
	s.t.Helper()
	for deadline := s.Now() + timeout; !s.RunUntil(time.Second, condition); {
		if s.Now() >= deadline {
			s.t.Fatalf("condition false after %v: the station has %d orders and status %+v", timeout, len(s.station.disk), s.station.getStatus())
		}
		s.station.PollWitnesses(s.Now(), []*link.Link{s.station.endpoint.FindLink(s.gateway.serial)})
		isDamaged := map[record.OrderID]bool{}
		for _, request := range s.gateway.ListPrunedRequests(s.Now(), func(id record.OrderID) bool { return s.isSourceless[id] }) {
			entry, _ := s.gateway.orderSet.Index().Find(request.ID)
			isDamaged[request.ID] = entry.Pruned
		}
		for _, id := range s.gateway.orderSet.SetDamaged(isDamaged) {
			s.gateway.transfer.CancelFetch(s.Now(), id.Prefix())
		}
	}
}

func (s *backlogSite) waitForOrderCount(timeout time.Duration, count int) {
	s.t.Helper()
	s.runDrivers(timeout, func() bool { return len(s.station.disk) >= count })
}

func (s *backlogSite) isHeld(order credentials.Order) bool {
	entry, _ := s.station.orderSet.Index().Find(order.ID)
	return s.station.AwaitsBacklog(s.Now(), &entry)
}

func TestOrderOfACatchUpIsHeldUntilTheEarlierPrunedOnesAreInTheLog(t *testing.T) {
	orders := getMonth()[:100]
	s := newBacklogSite(t, orders, 90)
	s.runDrivers(backlogHoldTimeout/2, func() bool {
		firstMissing := slices.IndexFunc(orders, func(order credentials.Order) bool { return !s.station.orderSet.IsDurable(order.ID) })
		for index, order := range orders {
			if firstMissing >= 0 && firstMissing < min(index, 90) && s.station.orderSet.IsDurable(order.ID) && !s.isHeld(order) {
				t.Fatalf("order %d is released, although order %d is missing", index, firstMissing)
			}
		}
		return firstMissing < 0
	})
	if slices.ContainsFunc(orders, s.isHeld) {
		t.Error("an order is held, although the log is complete")
	}
}

func TestOrderIsHeldForAnEarlierOneThatTheGatewayIsFetchingForAnotherClient(t *testing.T) {
	orders := getMonth()[:2]
	s := newBacklogSite(t, orders, 1)
	s.gateway.config.IsBlocked = func(l *link.Link) bool { return l.Certificate().Serial != s.station.serial }
	s.gateway.orderSet.SetDamaged(map[record.OrderID]bool{orders[0].ID: true})
	if s.station.waitForOrders(1, 10*time.Second); !s.isHeld(orders[1]) {
		t.Error("the later order is released, although the earlier one is missing")
	}
}

func TestDenialsOfTheNewestPrunedOrdersHideNoOlderOnes(t *testing.T) {
	orders := getMonth()[:2*maxPrunedEntries]
	s := newBacklogSite(t, orders, len(orders))
	s.gateway.filter = func(_ *link.Link, message *link.Message) bool { return message.Kind != KindAnswer }
	s.waitUntil(time.Minute, "the query", func() bool { return s.gateway.receivedCounts[KindQuery] > 0 })
	for _, order := range orders[maxPrunedEntries:] {
		entry := orderset.NewEntry(order.Verified)
		s.gateway.HandlePrunedOrderRequested(s.Now(), s.gateway.endpoint.FindLink(s.station.serial), &entry)
	}
	p := s.station.partners.Get(s.station.endpoint.FindLink(s.gateway.serial))
	s.waitUntil(time.Minute, "the denials", func() bool { return len(p.backlog.entries) == maxPrunedEntries })
	s.gateway.filter = nil
	s.waitUntil(time.Minute, "the comparison", func() bool { return p.isConfirmed })
	if oldest := describeOrder(orders[0]); !p.backlog.unlistedKeys.Contains(oldest.Key()) {
		t.Errorf("unlistedKeys %v, expected it to contain the oldest order", p.backlog.unlistedKeys)
	}
}

func TestRequestForAPrunedOrderRevealsTheEarlierOnes(t *testing.T) {
	orders := getMonth()[:3]
	s := newBacklogSite(t, orders[:1], 0)
	s.waitUntil(time.Minute, "synchronization", func() bool { return len(s.station.disk) == 1 && s.station.getStatus().Synchronized })
	s.Run(10 * time.Second)
	s.station.probeAt, s.gateway.probeAt = wire.Never, wire.Never
	s.gateway.accept(orders[1:]...)
	s.pruneOrders(orders[1:])
	s.station.transfer.AddListing(s.Now(), s.station.endpoint.FindLink(s.gateway.serial), describeOrder(orders[2]), false)
	p := s.station.partners.Get(s.station.endpoint.FindLink(s.gateway.serial))
	s.waitUntil(10*time.Second, "both entries", func() bool { return len(p.backlog.entries) == 2 })
}

func TestHoldForABacklogEndsEarly(t *testing.T) {
	orders := getMonth()[:2]
	newOrder := func(subject string) credentials.Order {
		return administrators.SignOrder(record.Header{Subject: subject, IssuedAt: orders[1].Verified.Header().IssuedAt + 1, OneShot: true}, []byte("stop"))
	}
	for name, endHold := range map[string]func(*backlogSite){
		"timeout":   func(s *backlogSite) { s.Run(backlogHoldTimeout) },
		"new order": func(s *backlogSite) { s.station.accept(newOrder("intake/14")) },
		"no source": func(s *backlogSite) {
			s.isSourceless[orders[0].ID] = true
			startedAt := s.Now()
			if s.runDrivers(backlogHoldTimeout/3, func() bool { return !s.isHeld(orders[1]) }); s.Now() < startedAt+sourcelessHoldTimeout {
				t.Errorf("the hold ended after %v, expected at least %v", s.Now()-startedAt, sourcelessHoldTimeout)
			}
		},
	} {
		s := newBacklogSite(t, orders, 1)
		s.station.waitForOrders(1, 10*time.Second)
		unrelated := newOrder("gate")
		if s.station.accept(unrelated); !s.isHeld(orders[1]) || s.isHeld(unrelated) {
			t.Fatalf("%s: held %t and %t, expected a hold of the old order and none of the new one", name, s.isHeld(orders[1]), s.isHeld(unrelated))
		}
		if endHold(s); s.isHeld(orders[1]) || len(s.station.disk) > 3 || s.station.orderSet.Contains(orders[0].ID) {
			t.Errorf("%s: held %t, expected a release without the pruned order", name, s.isHeld(orders[1]))
		}
	}
}

func TestHoldEndsIfThePolledOrdersHaveNoSource(t *testing.T) {
	orders := getMonth()[:2*MaxPrunedRequests]
	for name, filter := range map[string]func(*link.Link, *link.Message) bool{
		"more orders than one poll":     nil,
		"gateway of an earlier release": func(_ *link.Link, message *link.Message) bool { return message.Kind != KindAvailability },
		"disk cap admits only one order": func(_ *link.Link, message *link.Message) bool {
			const reportSize = 9
			for index := 2*reportSize - 1; message.Kind == KindAvailability && index < len(message.Body); index += reportSize {
				message.Body[index] = byte(AvailabilityPending)
			}
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, newest := newBacklogSite(t, orders, len(orders)-1), orders[len(orders)-1]
			for _, order := range orders {
				s.isSourceless[order.ID] = true
			}
			s.gateway.filter = filter
			if s.station.waitForOrders(1, 10*time.Second); !s.isHeld(newest) {
				t.Fatal("the newest order is released before the first poll")
			}
			s.runDrivers(backlogHoldTimeout/3, func() bool { return !s.isHeld(newest) })
		})
	}
}

func TestSourcelessOrderEndsNoHoldWhileOthersArrive(t *testing.T) {
	orders := getMonth()
	s, newest := newBacklogSite(t, orders, len(orders)-1), orders[len(orders)-1]
	s.isSourceless[orders[len(orders)-2].ID] = true
	s.station.waitForOrders(1, 10*time.Second)
	checkedUntil := s.Now() + 2*sourcelessHoldTimeout
	if s.runDrivers(backlogHoldTimeout, func() bool { return s.Now() >= checkedUntil || !s.isHeld(newest) }); !s.isHeld(newest) {
		t.Errorf("the newest order is released with %d of %d orders in the log", len(s.station.disk), len(orders))
	}
}

func TestHoldEndsBeforeTheExpiryOfACommand(t *testing.T) {
	const lifetime = 40 * time.Second
	orders := slices.Clone(getMonth()[:2])
	header := record.Header{Subject: "gate", IssuedAt: orders[1].Verified.Header().IssuedAt + 1, OneShot: true}
	header.ExpiresAt = header.IssuedAt + lifetime.Milliseconds()
	orders = append(orders, administrators.SignOrder(header, []byte("close")))
	s := newBacklogSite(t, orders, 1)
	startedAt := s.Now()
	s.station.config.EstimateWallTime = func(now time.Duration) (int64, bool) { return header.IssuedAt + (now - startedAt).Milliseconds(), true }
	s.gateway.config.IsBlocked = func(l *link.Link) bool { return l.Certificate().Serial != s.station.serial }
	s.gateway.config.IsCurrent = func(time.Duration) bool { return true }
	s.gateway.reportsDueUntil = wire.Never // It reports AvailabilityPending throughout.
	s.station.waitForOrders(2, 10*time.Second)
	s.runDrivers(lifetime, func() bool { return !s.isHeld(orders[2]) })
	if remainingTime := startedAt + lifetime - s.Now(); remainingTime > expiryMargin || remainingTime < expiryMargin/2 || s.isHeld(orders[1]) {
		t.Errorf("release %v before the expiry, predecessor held %t; expected about %v and false", remainingTime, s.isHeld(orders[1]), expiryMargin)
	}
}

func TestBacklogOfPrunedOrdersArrivesInFullPolls(t *testing.T) {
	orders := getMonth()
	s := newBacklogSite(t, orders, len(orders))
	s.waitForOrderCount(catchUpDeadline, len(orders))
	s.runDrivers(time.Minute, func() bool { return s.station.getStatus().Synchronized })
}

func TestBacklogArrivesFromAGatewayThatIgnoresIsPrunedOnly(t *testing.T) {
	orders := getMonth()[:40]
	s := newBacklogSite(t, orders, 30)
	s.station.filter = func(_ *link.Link, message *link.Message) bool {
		if q, err := DecodeQuery(message.Body); message.Kind == KindQuery && err == nil {
			q.Ranges[0].IsPrunedOnly = false
			message.Body = q.Encode()
		}
		return true
	}
	s.waitForOrderCount(catchUpDeadline, len(orders))
}

func TestPrunedOrdersWithoutASourceHideNoOlderOnes(t *testing.T) {
	const availableCount = 10
	orders := getMonth()[:availableCount+MaxPrunedRequests+1]
	s := newBacklogSite(t, orders, len(orders))
	for _, order := range orders[availableCount:] {
		s.isSourceless[order.ID] = true
	}
	s.waitForOrderCount(2*prunedRequestLifetime, availableCount)
	s.runDrivers(time.Minute, func() bool { return s.station.getStatus().LacksUnavailable })
}

func TestPollsWithoutASourceFitTheBudgetOfAMeteredStation(t *testing.T) {
	const duration, budgetBytes = 6 * time.Hour, 40_000_000 / 30 / 4
	class, orders := cellular, getMonth()
	class.Metered = true
	s := newBacklogSiteWithClass(t, class, orders, len(orders))
	for _, order := range orders {
		s.isSourceless[order.ID] = true
	}
	s.runDrivers(2*duration, func() bool { return s.Now() >= duration })
	var violation error
	if byteCount := s.station.host.SentBytes + s.station.host.ReceivedBytes; byteCount > budgetBytes {
		violation = fmt.Errorf("%d bytes in %v, expected at most %d", byteCount, duration, budgetBytes)
	}
	knownbug.ExpectFailure(t, "M75", violation)
}

func TestCancelBacklogHoldsReleasesAHeldOrderAndReportsThatOnce(t *testing.T) {
	orders := getMonth()[:2]
	s := newBacklogSite(t, orders, 1)
	s.station.CancelBacklogHolds() // No backlog is pending yet.
	if s.station.waitForOrders(1, 10*time.Second); !s.isHeld(orders[1]) {
		t.Fatal("the later order is released before the cancellation")
	}
	changeCount := 0
	s.station.config.OnHoldChanged = func() { changeCount++ }
	s.station.CancelBacklogHolds()
	s.station.CancelBacklogHolds()
	if s.isHeld(orders[1]) || changeCount != 1 {
		t.Errorf("isHeld = %t and changeCount = %d, expected false and 1", s.isHeld(orders[1]), changeCount)
	}
}

func TestAbandonedOrdersThatAGatewayHasPrunedAreNotMissing(t *testing.T) {
	orders := getMonth()[:30]
	s := newBacklogSite(t, orders, 25)
	for _, order := range orders[5:25] {
		s.isSourceless[order.ID] = true
	}
	s.gateway.config.IsAbandoned = func(entry *orderset.Entry) bool { return s.isSourceless[entry.ID] }
	s.runDrivers(time.Minute, func() bool { return len(s.station.disk) == 10 && s.station.getStatus().Synchronized })
}

// newSiteWithPrunedListings returns a site whose gateway has pruned orders after the station got their headers.
func newSiteWithPrunedListings(t *testing.T, orders []credentials.Order) *backlogSite {
	s := newBacklogSite(t, orders, 0)
	s.gateway.filter = func(_ *link.Link, message *link.Message) bool {
		return message.Kind == transfer.KindEnvelope || !message.Unreliable
	}
	s.waitUntil(time.Minute, "the headers", func() bool { return len(s.station.transfer.ListPendingHeaders()) == len(orders) })
	s.pruneOrders(orders)
	s.gateway.filter = nil
	s.gateway.transfer.HandleChainChanged(s.Now()) // This empties its cache.
	if len(s.station.disk) > 0 {
		t.Fatalf("the station has %d orders before the pruning, expected 0", len(s.station.disk))
	}
	return s
}

func TestOrdersThatArePrunedAfterTheirListingArrive(t *testing.T) {
	orders := newOrders(3, credentials.Epoch, 1, 20000)
	newSiteWithPrunedListings(t, orders).waitForOrderCount(time.Minute, len(orders))
}

func TestOrderThatEveryPeerHasPrunedAfterItsListingIsReported(t *testing.T) {
	orders := newOrders(1, credentials.Epoch, 1, 20000)
	s := newSiteWithPrunedListings(t, orders)
	s.isSourceless[orders[0].ID] = true
	s.runDrivers(2*prunedRequestLifetime, func() bool { return s.station.getStatus().LacksUnavailable })
}

func TestRepublishedOrderReachesAStationWhosePollsHavePaused(t *testing.T) {
	orders := getMonth()[:1]
	s := newBacklogSite(t, orders, 1)
	s.isSourceless[orders[0].ID], s.gateway.config.OnPrunedRequest = true, func() {}
	pausedAt := s.Now() + 2*prunedRequestLifetime
	if s.runDrivers(3*prunedRequestLifetime, func() bool { return s.Now() >= pausedAt }); len(s.station.disk) > 0 {
		t.Fatal("the station has the order, although the gateway declines to fetch it")
	}
	s.gateway.filter = func(l *link.Link, message *link.Message) bool { // Only KindRepublished can end the pause.
		return l.Certificate().Serial != s.station.serial || message.Kind != KindDigest && message.Kind != KindAnswer
	}
	s.gateway.HandleRepublication(s.Now(), s.gateway.endpoint.FindLink(s.nodes[2].serial), orders[0].ID)
	s.waitForOrderCount(20*time.Second, 1)
}

func TestFalseRepublicationsCauseOnlyAFewFetches(t *testing.T) {
	orders := getMonth()[:1]
	s := newBacklogSite(t, orders, 1)
	s.gateway.config.OnPrunedRequest = func() {}
	s.Run(10 * time.Second)
	fetchCount := 0
	for range 2 * maxRefetchCount {
		s.gateway.HandleRepublication(s.Now(), s.gateway.endpoint.FindLink(s.station.serial), orders[0].ID)
		fetchCount += len(s.gateway.ListPrunedRequests(s.Now(), func(record.OrderID) bool { return true }))
		s.Run(prunedRequestLifetime)
	}
	if fetchCount == 0 || fetchCount > maxRefetchCount {
		t.Errorf("%d fetches, expected 1 to %d", fetchCount, maxRefetchCount)
	}
}
