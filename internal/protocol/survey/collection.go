package survey

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/record"
)

const (
	// DefaultDuration leaves time to print the report within a minute.
	DefaultDuration = 55 * time.Second
	// MaxDuration is the longest survey.
	MaxDuration = 10 * time.Minute
	// maxCollectionCount limits the surveys that an operator runs at one time.
	maxCollectionCount = maxSessionCount - 1

	// Rounds are a twentieth of the survey's age apart, within these bounds. Their numbers then fit a byte.
	minRoundInterval = 3 * time.Second
	maxRoundInterval = 15 * time.Second

	// A station whose receipt is short of its goal is pending again for refreshWindow, after
	// half as long as the survey has run, from minRefreshDelay to maxRefreshDelay.
	refreshWindow   = 10 * time.Second
	minRefreshDelay = 6 * time.Second
	maxRefreshDelay = time.Minute
)

// Errors of Start.
var (
	ErrNotOperator = errors.New("this device's certificate lacks the operator flag")
	ErrRateLimited = errors.New("too many surveys")
)

// Station is a device whose receipt is expected.
type Station struct {
	Serial uint32
	Key    record.DeviceKey
	// AwaitsResult keeps asking until the state is StateApplied or StateFailed, and not only StateStored.
	AwaitsResult bool
}

// Request describes a survey.
type Request struct {
	OrderID record.OrderID
	// IssuedAt is the wall clock in Unix milliseconds.
	IssuedAt int64
	// Stations must have distinct serial numbers.
	Stations []Station
	// Duration is at most MaxDuration. The survey ends sooner if every station has reached its goal.
	Duration time.Duration
}

// Collection is a survey at its operator. It stays readable after its end.
type Collection struct {
	challenge         Challenge
	stations          []stationState // by serial number
	startedAt, endsAt time.Duration
	// openCount stations are short of their goal.
	openCount  int
	isFinished bool
}

type stationState struct {
	Station
	requestIndex int
	receipt      *Receipt
	refreshAt    time.Duration
}

func (s *stationState) hasReachedGoal() bool {
	return s.receipt != nil && (s.receipt.State > StateStored || s.receipt.State == StateStored && !s.AwaitsResult)
}

// Challenge returns what the receipts are signed for.
func (c *Collection) Challenge() Challenge { return c.challenge }

// IsFinished reports whether the survey has ended.
func (c *Collection) IsFinished() bool { return c.isFinished }

// ListReceipts returns the verified receipt of each of Request.Stations, or nil. The receipts are immutable.
func (c *Collection) ListReceipts() []*Receipt {
	receipts := make([]*Receipt, len(c.stations))
	for index := range c.stations {
		receipts[c.stations[index].requestIndex] = c.stations[index].receipt
	}
	return receipts
}

// Start begins a survey.
func (s *Surveyor) Start(now time.Duration, request Request) (*Collection, error) {
	if !s.config.Certificate.Operator {
		return nil, fmt.Errorf("%w; run this at a peer that was enrolled with --operator", ErrNotOperator)
	}
	c, err := newCollection(now, request)
	if err != nil {
		return nil, err
	}
	runningCount := 0
	for _, other := range s.sessions {
		if other.collection != nil && !other.collection.isFinished {
			runningCount++
		}
	}
	if runningCount >= maxCollectionCount {
		return nil, fmt.Errorf("%w: %d are running, which is the limit; wait for one to end", ErrRateLimited, runningCount)
	}
	if !s.startBudget.Take(now, 1) {
		return nil, fmt.Errorf("%w: the limit is %d at once and one every %v; try again in %.0f s",
			ErrRateLimited, StartBurst, StartInterval, math.Ceil((s.startBudget.ReadyAt(now, 1) - now).Seconds()))
	}
	first := round{nonce: s.config.Random.Uint64(), orderID: request.OrderID, issuedAt: max(request.IssuedAt, 0), certificate: s.config.Certificate.Encode()}
	current := s.addSession(now, &first, s.config.Certificate)
	current.collection, c.challenge = c, current.challenge
	s.issueRound(now, current, 0)
	return c, nil
}

func newCollection(now time.Duration, request Request) (*Collection, error) {
	if request.Duration <= 0 || request.Duration > MaxDuration {
		return nil, fmt.Errorf("survey duration is %v, expected more than 0 and at most %v", request.Duration, MaxDuration)
	}
	c := &Collection{stations: make([]stationState, len(request.Stations)), startedAt: now, endsAt: now + request.Duration, openCount: len(request.Stations)}
	for index, station := range request.Stations {
		c.stations[index] = stationState{Station: station, requestIndex: index}
	}
	sort.Slice(c.stations, func(a, b int) bool { return c.stations[a].Serial < c.stations[b].Serial })
	for index := 1; index < len(c.stations); index++ {
		if serial := c.stations[index].Serial; serial == c.stations[index-1].Serial {
			return nil, fmt.Errorf("serial number %d is listed twice", serial)
		}
	}
	if size := len(c.selectPending(now).encode()); size > maxSetSize {
		return nil, fmt.Errorf("the serial numbers of %d stations take %d bytes, limit %d; survey the roster in parts", len(c.stations), size, maxSetSize)
	}
	return c, nil
}

// Stop ends a survey, unless it has ended. A round without pending stations tells the forwarders.
func (s *Surveyor) Stop(now time.Duration, c *Collection) {
	if !c.isFinished {
		c.isFinished = true
		current := s.findSession(c.challenge.Nonce)
		s.issueRound(now, current, current.number+1)
	}
}

// advanceCollection delays a round while receipts wait for verification, since forwarders would send them again.
func (s *Surveyor) advanceCollection(now time.Duration, current *session) {
	c := current.collection
	interval := min(max((now-c.startedAt)/20, minRoundInterval), maxRoundInterval)
	if s.inboxBytes > maxBatchSize {
		interval = min(2*interval, maxRoundInterval)
	}
	if c.openCount == 0 || now >= c.endsAt {
		s.Stop(now, c)
	} else if !c.isFinished && now-current.roundAt >= interval {
		s.issueRound(now, current, current.number+1)
	}
}

func (s *Surveyor) issueRound(now time.Duration, current *session, number uint8) {
	c, next := current.collection, *current.round
	next.number, next.elapsed, next.pending = number, min(now-c.startedAt, MaxDuration), nil
	if !c.isFinished {
		s.collectEntry(now, current, Entry{Serial: s.config.Certificate.Serial, Receipt: s.signReceipt(next.nonce, next.orderID.Prefix())})
		next.pending = c.selectPending(now)
	}
	next.sign(current.challenge.Network, s.config.DeviceKey)
	s.spreadRound(now, current, &next)
}

// selectPending keeps a station pending for a whole refreshWindow, whatever arrives. Otherwise a relay could
// hide its progress by replaying its earlier receipt.
func (c *Collection) selectPending(now time.Duration) (pending serialSet) {
	for index := range c.stations {
		station := &c.stations[index]
		switch {
		case station.hasReachedGoal():
		case station.receipt != nil && now >= station.refreshAt+refreshWindow:
			station.refreshAt = c.computeRefreshTime(now)
		case station.receipt == nil || now >= station.refreshAt:
			pending.add(station.Serial)
		}
	}
	return pending
}

func (c *Collection) computeRefreshTime(now time.Duration) time.Duration {
	return now + min(max((now-c.startedAt)/2, minRefreshDelay), maxRefreshDelay)
}

// findImprovable returns the station with serial if a receipt with state would be news, or else nil.
func (c *Collection) findImprovable(serial uint32, state State) *stationState {
	index, isFound := slices.BinarySearchFunc(c.stations, serial, func(s stationState, serial uint32) int { return cmp.Compare(s.Serial, serial) })
	if !isFound || c.isFinished || c.stations[index].receipt != nil && c.stations[index].receipt.State >= state {
		return nil
	}
	return &c.stations[index]
}

// collectEntry verifies against the pinned key. A failure may come from a replaced device, through an honest forwarder.
func (s *Surveyor) collectEntry(now time.Duration, current *session, entry Entry) {
	station := current.collection.findImprovable(entry.Serial, getState(entry.Receipt))
	if station == nil {
		return
	}
	s.cpuBudget.Charge(now, s.config.PublicKeyCost.Seconds())
	receipt, err := current.challenge.Verify(bytes.Clone(entry.Receipt), station.Key, s.config.VerifySignature)
	if err != nil {
		s.counters.InvalidReceipts++
		return
	}
	current.collection.addReceipt(now, entry.Serial, station.Key, receipt)
}

// addReceipt records a receipt that key has signed.
func (c *Collection) addReceipt(now time.Duration, serial uint32, key record.DeviceKey, receipt *Receipt) {
	station := c.findImprovable(serial, receipt.State)
	if station == nil || station.Key != key {
		return
	}
	wasOpen := !station.hasReachedGoal()
	if station.receipt, station.refreshAt = receipt, c.computeRefreshTime(now); wasOpen && station.hasReachedGoal() {
		c.openCount--
	}
}
