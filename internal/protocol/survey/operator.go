package survey

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"time"

	"marrowbasin.example/quorumcast/record"
)

const (
	// DefaultDuration leaves time to print the report within a minute.
	DefaultDuration = 55 * time.Second
	// MaxDuration is the longest survey.
	MaxDuration = 10 * time.Minute
	// MaxCollectionCount limits the surveys that an operator runs at one time.
	MaxCollectionCount = maxOperatorSessionCount - 1

	// Rounds are a twentieth of the survey's age apart, within these bounds. Their numbers then fit a byte.
	minRoundInterval = 3 * time.Second
	maxRoundInterval = 15 * time.Second
	// The rounds of up to maxQuickStationCount stations are small, and their receipts are verified at once. So they start
	// minQuickRoundInterval apart, and then a quarter of the survey's age. That adds fewer than quickRoundCount rounds.
	maxQuickStationCount  = 2000
	minQuickRoundInterval = 300 * time.Millisecond
	quickRoundCount       = 12
)

// Errors of Start.
var (
	ErrNotOperator = errors.New("this device's certificate lacks the operator flag")
	ErrRateLimited = errors.New("too many surveys")
)

// Request describes a survey.
type Request struct {
	// OrderIDs must satisfy NewSelection.
	OrderIDs []record.OrderID
	// IssuedAt is the wall clock in Unix milliseconds.
	IssuedAt int64
	// Stations must have distinct serial numbers.
	Stations []Station
	// Duration is at most MaxDuration. The survey ends sooner if every station has reached its goal.
	Duration time.Duration
}

// Start begins a survey.
func (s *Surveyor) Start(now time.Duration, request Request) (*Collection, error) {
	if !s.config.Certificate.Operator {
		return nil, fmt.Errorf("%w; run this at a peer that was enrolled with --operator", ErrNotOperator)
	}
	orders, err := NewSelection(request.OrderIDs)
	if err != nil {
		return nil, err
	}
	if err := s.checkCapacity(); err != nil {
		return nil, err
	}
	c, err := newCollection(now, request, s.config.IsRevoked)
	if err != nil {
		return nil, err
	}
	if !s.startBudget.Take(now, 1) {
		return nil, fmt.Errorf("%w: the limit is %d at once and one every %v; try again in %.0f s",
			ErrRateLimited, StartBurst, StartInterval, math.Ceil((s.startBudget.ReadyAt(now, 1) - now).Seconds()))
	}
	first := round{
		nonce: s.config.Random.Uint64(), orders: orders, span: findSpan(s.config.OrderSet, request.OrderIDs),
		issuedAt: max(request.IssuedAt, 0), certificate: s.config.Certificate.Encode(),
	}
	current := s.addSession(now, &first, s.history.addSurvey(now, &first, s.config.Certificate))
	current.collection, c.challenge = c, current.challenge
	s.issueRound(now, current, 0)
	return c, nil
}

func (s *Surveyor) checkCapacity() error {
	runningCount := 0
	for _, other := range s.sessions {
		if other.collection != nil && !other.collection.isFinished {
			runningCount++
		}
	}
	if runningCount >= MaxCollectionCount {
		return fmt.Errorf("%w: %d are running, which is the limit; wait for one to end", ErrRateLimited, runningCount)
	}
	return nil
}

// Stop ends a survey, unless it has ended. A round without pending stations tells the forwarders.
func (s *Surveyor) Stop(now time.Duration, c *Collection) {
	if !c.isFinished {
		c.isFinished = true
		current := s.findSession(c.challenge.Nonce)
		current.collection = &Collection{startedAt: c.startedAt, isFinished: true} // The session outlives the survey, but its receipts need not.
		s.issueRound(now, current, current.number+1)
	}
}

// advanceCollection delays a round while receipts wait for verification, since forwarders would send them again.
func (s *Surveyor) advanceCollection(now time.Duration, current *session) {
	c := current.collection
	age := now - c.startedAt
	interval := min(max(age/20, minRoundInterval), maxRoundInterval)
	if len(c.stations) <= maxQuickStationCount && s.getAccess().IsRelay {
		interval = min(interval, max(age/4, minQuickRoundInterval))
	}
	if s.inboxBytes > maxBatchSize {
		interval = min(2*interval, maxRoundInterval)
	}
	if c.openCount == 0 || now >= c.endsAt {
		s.Stop(now, c)
	} else if now-current.roundAt >= interval {
		s.issueRound(now, current, current.number+1)
	}
}

func (s *Surveyor) issueRound(now time.Duration, current *session, number uint8) {
	c, next := current.collection, *current.round
	next.number, next.elapsed, next.pending = number, min(now-c.startedAt, MaxDuration), nil
	if number == 1 {
		current.feedbackTime = next.elapsed
	}
	if !c.isFinished {
		c.addReceipt(s.config.Certificate.Serial, s.config.Certificate.DeviceKey, s.signReceipt(now, next.nonce, next.orders.prefixes))
		next.pending = c.selectPending(now)
	}
	next.sign(current.challenge.Network, s.config.DeviceKey)
	s.spreadRound(now, current, &next)
}

// collectEntry verifies against the pinned key. A failure may come from a replaced device, through an honest forwarder.
func (s *Surveyor) collectEntry(now time.Duration, current *session, entry Entry) {
	index, isOutdated := current.collection.recordArrival(entry.Serial, entry.Receipt)
	if !isOutdated {
		return
	}
	s.cpuBudget.Charge(now, s.config.PublicKeyCost.Seconds())
	key := current.collection.stations[index].Key
	receipt, err := current.challenge.Verify(bytes.Clone(entry.Receipt), key, s.config.VerifySignature)
	if err != nil {
		s.counters.InvalidReceipts++
		return
	}
	current.collection.addReceipt(entry.Serial, key, receipt)
}
