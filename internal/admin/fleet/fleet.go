// Package fleet joins the orders of an operator's peer, the roster and the stations' receipts. For each station and subject it
// tells which order is in force, what the station did with it, and how old that knowledge is. It uses only the local API.
package fleet

import (
	"context"
	"encoding/hex"
	"slices"
	"strings"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxTextSize is the length to which a payload is cut.
	maxTextSize = 256
	// Of one subject and target, keptOrderCount orders are kept, and up to maxKeptOrderCount if they need attention.
	keptOrderCount    = 16
	maxKeptOrderCount = 64
	// recentPeriod is how long a replaced command or an expired order can need attention. A station reports it about as long.
	recentPeriod = 24 * time.Hour
	// everyDevice is the target of an order without targets.
	everyDevice = ""
	// prefixLength is the number of digits by which a receipt names an order.
	prefixLength = 16
)

// Fleet is safe for concurrent use.
type Fleet struct {
	peer *client.Client

	// mutex guards the fields below, and all orders and stations.
	mutex  sync.Mutex
	roster *roster.Roster
	// stations is indexed like the roster's devices.
	stations []*station
	bySerial map[uint32]*station
	log      orderLog
	// status is that of the operator's peer, whose generation was first seen at generationSeenAt.
	status           client.Status
	generationSeenAt time.Time
	stateCursor      uint64
	// saveError is the peer's reason for not saving receipts, and lostUntil the time up to which it has lost some.
	saveError string
	lostUntil time.Time
	// The remaining fields are zero until Run. changes has the names of the stations.
	changes    map[changeKey][]string
	isPeerDown bool
	watch      Watch
	watchedAt  time.Time
}

// orderLog indexes the orders of the peer's log.
type orderLog struct {
	cursor   string
	byPrefix map[string]*order
	// byTarget has the orders of each target and subject, by descending rank.
	byTarget map[string]map[string][]*order
}

// order has at most maxTextSize bytes of its payload.
type order struct {
	client.Order
	payloadSize int
	isText      bool
	// isUnsealed means that a seal omits the order. isOld is set recentPeriod after its arrival, and isEnded as long after its expiry.
	isUnsealed, isOld, isEnded bool
	// counts covers the stations that it targets. It is a head at headCount of them, and at followedCount a command follows it.
	counts                                    coverage.Counts
	headCount, followedCount, noConsumerCount int
}

func (o *order) getPrefix() string { return o.ID[:prefixLength] }

func (o *order) listTargets() []string {
	if len(o.TargetGroups) == 0 {
		return []string{everyDevice}
	}
	return o.TargetGroups
}

func (o *order) needsAttention() bool {
	return !o.isEnded && (o.counts.CountExceptions() > 0 || o.noConsumerCount > 0)
}

// compareOrders sorts by subject, and then by descending rank.
func compareOrders(a, b *order) int {
	if a.Subject != b.Subject {
		return strings.Compare(a.Subject, b.Subject)
	}
	return strings.Compare(b.Rank, a.Rank)
}

// Load reads the peer's log and its saved receipts. It asks no station.
func Load(ctx context.Context, peer *client.Client, devices *roster.Roster) (*Fleet, error) {
	if err := coverage.CheckRoster(devices); err != nil {
		return nil, err
	}
	f := &Fleet{peer: peer}
	f.setRoster(devices)
	if _, err := f.readStatus(ctx); err != nil {
		return nil, err
	} else if err := f.readLog(ctx); err != nil {
		return nil, err
	} else if err := f.readStates(ctx); err != nil {
		return nil, err
	}
	return f, f.readSavedResults(ctx)
}

// GetRoster returns the current roster.
func (f *Fleet) GetRoster() *roster.Roster {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.roster
}

// setRoster keeps what is known of the devices whose keys stay. Each other one is due for a survey.
func (f *Fleet) setRoster(devices *roster.Roster) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous := f.bySerial
	f.roster, f.stations, f.bySerial, f.stateCursor = devices, nil, map[uint32]*station{}, 0
	for _, device := range devices.Devices() {
		s := previous[device.Serial]
		if s == nil || s.DeviceKey != device.DeviceKey {
			s = &station{keyPrefix: hex.EncodeToString(device.DeviceKey[:client.KeyPrefixSize]), schedule: newSchedule()}
		}
		s.Device, s.region = device, devices.GetRegionName(device.Region)
		s.targets = append(device.GetEffectiveCertificate().ListTargets(), everyDevice)
		f.stations, f.bySerial[device.Serial] = append(f.stations, s), s
	}
	f.recount()
}

// readStatus reports whether the chain's head has changed, which a pin may have done that abandons orders.
func (f *Fleet) readStatus(ctx context.Context) (isChainNew bool, err error) {
	status, err := f.peer.GetStatus(ctx)
	if err != nil {
		return false, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous := f.status
	if f.status = status; status.Generation != previous.Generation {
		f.generationSeenAt = time.Now()
	}
	if !status.StartedAt.Equal(previous.StartedAt.Time) {
		f.repeatOpenRequests()
	}
	if !slices.Equal(status.UnsealedOrders, previous.UnsealedOrders) {
		f.recount()
	}
	return status.ChainHead != previous.ChainHead, nil
}

// readLog replaces the orders. The stations of those that are new become due for a survey.
func (f *Fleet) readLog(ctx context.Context) error {
	log := orderLog{byPrefix: map[string]*order{}, byTarget: map[string]map[string][]*order{}}
	for delivered, err := range f.peer.ReadOrders(ctx, "") {
		if err != nil {
			return err
		}
		log.insertOrder(newOrder(delivered))
		log.pruneOrders(log.byPrefix[delivered.ID[:prefixLength]])
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for prefix, o := range log.byPrefix {
		if f.log.byPrefix != nil && f.log.byPrefix[prefix] == nil {
			f.scheduleTargeted(o)
		}
	}
	f.log = log
	f.recount()
	return nil
}

func newOrder(delivered client.Order) *order {
	o := &order{Order: delivered, payloadSize: len(delivered.Payload), isText: isText(delivered.Payload)}
	o.Payload = slices.Clone(o.Payload[:min(o.payloadSize, maxTextSize)])
	return o
}

func (l *orderLog) insertOrder(o *order) {
	l.cursor, l.byPrefix[o.getPrefix()] = o.Cursor, o
	for _, target := range o.listTargets() {
		if l.byTarget[target] == nil {
			l.byTarget[target] = map[string][]*order{}
		}
		orders := l.byTarget[target][o.Subject]
		index, isListed := slices.BinarySearchFunc(orders, o, compareOrders)
		if isListed { // A pin has brought it back.
			orders = slices.Delete(orders, index, index+1)
		}
		l.byTarget[target][o.Subject] = slices.Insert(orders, index, o)
	}
}

// pruneOrders forgets a low order of the subject and each target of added, but never a head.
func (l *orderLog) pruneOrders(added *order) {
	for _, target := range added.listTargets() {
		orders := l.byTarget[target][added.Subject]
		var heads headFilter
		index := -1
		for candidate, o := range orders {
			if !heads.acceptOrder(o) && candidate >= keptOrderCount && (len(orders) > maxKeptOrderCount || !o.needsAttention()) {
				index = candidate
			}
		}
		if index < 0 {
			continue
		}
		removed := orders[index]
		l.byTarget[target][added.Subject] = slices.Delete(orders, index, index+1)
		if !slices.ContainsFunc(removed.listTargets(), func(other string) bool { return slices.Contains(l.byTarget[other][added.Subject], removed) }) {
			delete(l.byPrefix, removed.getPrefix())
		}
	}
}

// addOrder follows readLog.
func (f *Fleet) addOrder(delivered client.Order) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	added, indexes := newOrder(delivered), f.roster.ListTargeted(delivered.TargetGroups)
	added.setFlags(f.status.UnsealedOrders)
	var rows []row
	countSubject := func(sign int) {
		for _, index := range indexes {
			rows = f.stations[index].evaluateOrders(rows[:0], f.log.listSubjectOrders(f.stations[index], added.Subject))
			f.stations[index].countRows(rows, sign)
		}
	}
	countSubject(-1)
	f.log.insertOrder(added)
	f.log.pruneOrders(added)
	countSubject(1)
	f.scheduleTargeted(added)
}

func (o *order) setFlags(unsealedIDs []string) {
	o.isUnsealed, o.isOld = slices.Contains(unsealedIDs, o.ID), time.Since(o.DeliveredAt.Time) > recentPeriod
	o.isEnded = !o.ExpiresAt.IsZero() && time.Since(o.ExpiresAt.Time) > recentPeriod
}

// listSubjectOrders returns by descending rank the orders of subject that target s. The caller must not modify the result.
func (l *orderLog) listSubjectOrders(s *station, subject string) (orders []*order) {
	for _, target := range s.targets {
		if more := l.byTarget[target][subject]; orders == nil {
			orders = more
		} else if len(more) > 0 {
			orders = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(orders, more)), compareOrders))
		}
	}
	return orders
}

// listOrders returns the orders that target s, sorted by compareOrders.
func (l *orderLog) listOrders(s *station) (orders []*order) {
	for _, target := range s.targets {
		for _, more := range l.byTarget[target] {
			orders = append(orders, more...)
		}
	}
	slices.SortFunc(orders, compareOrders)
	return slices.Compact(orders)
}

// recount must follow each change other than by addOrder and updateStation. It requires f.mutex.
func (f *Fleet) recount() {
	for _, o := range f.log.byPrefix {
		o.counts, o.headCount, o.followedCount, o.noConsumerCount = coverage.Counts{}, 0, 0, 0
		o.setFlags(f.status.UnsealedOrders)
	}
	var rows []row
	for _, s := range f.stations {
		orders := f.log.listOrders(s)
		s.resolveHeads(orders)
		rows = s.evaluateOrders(rows[:0], orders)
		s.countRows(rows, 1)
	}
}

// updateStation keeps the orders' counts in step with modify, and records the results that it changes. It requires f.mutex.
func (f *Fleet) updateStation(s *station, modify func(orders []*order)) {
	orders := f.log.listOrders(s)
	before := s.evaluateOrders(nil, orders)
	s.countRows(before, -1)
	modify(orders)
	after := s.evaluateOrders(nil, orders)
	s.countRows(after, 1)
	for index, changed := range after {
		if changed.state != before[index].state && changed.isResult() {
			f.recordChange(changeKey{kind: ChangeResult, order: changed.order, state: changed.state, detail: changed.detail}, s)
		}
	}
}

func describeTargets(targets []string) []string {
	texts := []string{}
	for _, target := range targets {
		kind, name := record.DescribeTarget(target)
		texts = append(texts, kind+" "+name)
	}
	return texts
}
