package survey

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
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
	// SharingPeriod is the age up to which Extend adds stations to a shared survey.
	SharingPeriod = DefaultDuration
)

// Errors of Start.
var (
	ErrNotOperator = errors.New("this device's certificate lacks the operator flag")
	ErrRateLimited = errors.New("too many surveys")
	ErrNotShared   = errors.New("the survey takes no further request")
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
	// IsShared keeps a state survey open for SharingPeriod, so that later requests need no start of their own.
	IsShared bool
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

// Extend asks the stations of request for a new receipt within the shared survey c.
func (s *Surveyor) Extend(now time.Duration, c *Collection, request Request) error {
	if c.isFinished || now >= c.sharedUntil {
		return ErrNotShared
	}
	s.tickAt, s.findSession(c.Nonce()).askedAt = now, now
	return c.addStations(now, request, s.config.IsRevoked)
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

// HandleOwnCertificateChanged ends this peer's surveys if it has lost the operator flag. Their rounds carry the former certificate.
func (s *Surveyor) HandleOwnCertificateChanged(now time.Duration) {
	for _, current := range slices.Clone(s.sessions) {
		if current.collection != nil && !s.config.Certificate.Operator {
			s.Stop(now, current.collection)
		}
	}
}

// computeEarliestAge returns the age of a survey before which forwarders refuse its round with number.
func computeEarliestAge(number int) time.Duration {
	return time.Duration(number-quickRoundCount) * minRoundInterval / 4
}

// advanceCollection delays a round while receipts wait for verification, since forwarders would send them again.
func (s *Surveyor) advanceCollection(now time.Duration, current *session) {
	c := current.collection
	age := now - current.askedAt
	interval := min(max(age/20, minRoundInterval), maxRoundInterval)
	if c.askedCount <= maxQuickStationCount && s.getAccess().IsRelay {
		interval = min(interval, max(age/4, minQuickRoundInterval))
	}
	if s.inboxBytes > maxBatchSize {
		interval = min(2*interval, maxRoundInterval)
	} else if c.openCount == 0 && len(current.pending) == 0 {
		interval = maxRoundInterval // The rounds of an idle shared survey only keep the forwarders' sessions.
	}
	// The margin of two rounds allows for the forwarders' later starts.
	isTimely := now-c.startedAt >= computeEarliestAge(int(current.number)+3)
	if (c.openCount == 0 || now >= c.endsAt) && now >= c.sharedUntil {
		s.Stop(now, c)
	} else if now-current.roundAt >= interval && isTimely {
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
