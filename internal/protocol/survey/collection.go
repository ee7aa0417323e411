package survey

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// A station whose receipt is not final is pending again after half as long as the survey has run,
// and then for at least as long as it has run, within these bounds.
const (
	minRefreshDelay  = time.Second
	maxRefreshDelay  = time.Minute
	minRefreshWindow = 3 * time.Second
	maxRefreshWindow = 10 * time.Second
)

// Goal is the condition that a station must reach for a survey to end early. While the survey runs, a station
// is asked again if it is short of its goal, is recovering, or has an order that is held, pending or failed.
type Goal uint8

// Each goal includes the one before it.
const (
	// GoalStored is reached when every order is on disk.
	GoalStored Goal = iota
	// GoalSettled is reached when no order is held, or waits for a consumer.
	GoalSettled
	// GoalResult is reached when every order that targets the station is applied, failed or skipped.
	GoalResult
)

// IsReachedBy reports whether a station with results has reached g.
func (g Goal) IsReachedBy(results Results) bool {
	if g == GoalStored {
		return !results.Contains(StateMissing)
	}
	return results.isSettled() && (g == GoalSettled || !results.Contains(StateStored))
}

// Station is a device whose receipt is expected.
type Station struct {
	Serial uint32
	Key    record.DeviceKey
	Goal   Goal
}

// Collection is a survey at its operator. It stays readable after its end.
type Collection struct {
	challenge         Challenge
	stations          []stationState // by serial number
	revokedSerials    []uint32
	startedAt, endsAt time.Duration
	// sharedUntil is 0 unless the survey is shared.
	sharedUntil time.Duration
	// changedSerials lists the stations whose isChanged is set.
	changedSerials []uint32
	// openCount stations are short of their goal, and askedCount were at the latest request.
	openCount, askedCount int
	// isStateSurvey makes each receipt final. The caller decides whether to ask again.
	isStateSurvey, isFinished bool
}

// stationState holds its receipt in encoded form, which takes a third of the memory.
type stationState struct {
	Station
	hasReachedGoal, isFinal, isChanged bool
	// isAcknowledged is set once a round has shown the arrival of receipt.
	isAcknowledged bool
	// isRefreshing is set while the rounds ask for a newer receipt, and isRepeated once the same one has then arrived.
	isRefreshing, isRepeated bool
	receipt                  []byte
	// A state survey does not ask the station after endsAt.
	refreshAt, endsAt time.Duration
	// replaced is the last revision of the station's other process. Their sequence is unknown, so it may return, but only if it is final.
	replaced revision
}

func newCollection(now time.Duration, request Request, isRevoked func(record.DeviceKey) bool) (*Collection, error) {
	c := &Collection{startedAt: now, isStateSurvey: IsStateSurvey(request.OrderIDs)}
	if request.IsShared && c.isStateSurvey {
		c.sharedUntil = now + SharingPeriod
	}
	return c, c.addStations(now, request, isRevoked)
}

// addStations leaves out the stations whose keys are revoked, since they cannot answer. After an error, c is unchanged.
func (c *Collection) addStations(now time.Duration, request Request, isRevoked func(record.DeviceKey) bool) error {
	if request.Duration <= 0 || request.Duration > MaxDuration {
		return fmt.Errorf("survey duration is %v, expected more than 0 and at most %v", request.Duration, MaxDuration)
	}
	endsAt := min(now+request.Duration, c.startedAt+MaxDuration)
	stations := slices.Grow(slices.Clone(c.stations), len(request.Stations))
	var revokedSerials, replacedSerials []uint32
	for _, station := range request.Stations {
		switch index, isKnown := c.findStation(station.Serial); {
		case isRevoked(station.Key):
			revokedSerials = append(revokedSerials, station.Serial)
		case !isKnown:
			stations = append(stations, stationState{Station: station, endsAt: endsAt})
		case stations[index].Key != station.Key:
			stations[index], replacedSerials = stationState{Station: station, endsAt: endsAt}, append(replacedSerials, station.Serial)
		case !stations[index].isChanged: // Otherwise its latest receipt is news to the caller too.
			stations[index].hasReachedGoal, stations[index].isFinal, stations[index].endsAt = false, false, max(endsAt, stations[index].endsAt)
		}
	}
	slices.SortFunc(stations, func(a, b stationState) int { return cmp.Compare(a.Serial, b.Serial) })
	var serials serialSet
	openCount := 0
	for index, station := range stations {
		if index > 0 && station.Serial == stations[index-1].Serial {
			return fmt.Errorf("serial number %d is listed twice", station.Serial)
		} else if serials.add(station.Serial); !station.hasReachedGoal {
			openCount++
		}
	}
	if size := len(serials.encode()); size > maxSetSize {
		return fmt.Errorf("the serial numbers of %d stations take %d bytes, limit %d; survey the roster in parts", len(stations), size, maxSetSize)
	}
	c.changedSerials = slices.DeleteFunc(c.changedSerials, func(serial uint32) bool { return slices.Contains(replacedSerials, serial) })
	c.stations, c.revokedSerials, c.openCount, c.askedCount, c.endsAt = stations, revokedSerials, openCount, openCount, max(c.endsAt, endsAt)
	return nil
}

// Nonce identifies the survey in the receipts' signatures.
func (c *Collection) Nonce() uint64 { return c.challenge.Nonce }

// IsFinished reports whether the survey has ended.
func (c *Collection) IsFinished() bool { return c.isFinished }

// ListRevokedSerials returns the stations that are not asked, because their keys were revoked before the latest request.
func (c *Collection) ListRevokedSerials() []uint32 { return c.revokedSerials }

// FindKey returns the key that has signed the receipt of FindReceipt.
func (c *Collection) FindKey(serial uint32) (key record.DeviceKey) {
	if index, isFound := c.findStation(serial); isFound {
		key = c.stations[index].Key
	}
	return key
}

// FindReceipt returns the verified receipt of a station, or nil.
func (c *Collection) FindReceipt(serial uint32) *Receipt {
	if index, isFound := c.findStation(serial); isFound {
		receipt, _ := DecodeReceipt(c.stations[index].receipt, len(c.challenge.Orders.prefixes)) // It fails only if there is none.
		return receipt
	}
	return nil
}

// TakeChangedSerials returns up to limit stations whose receipts have changed, or have answered a new request, since they were last returned.
func (c *Collection) TakeChangedSerials(limit int) (serials []uint32) {
	for ; len(c.changedSerials) > 0 && len(serials) < limit; c.changedSerials = c.changedSerials[1:] {
		index, _ := c.findStation(c.changedSerials[0])
		c.stations[index].isChanged, serials = false, append(serials, c.changedSerials[0])
	}
	return serials
}

// selectPending keeps a station pending for a whole refresh window, unless a newer receipt arrives.
// Otherwise a relay could hide its progress by replaying its earlier receipt. The window stays open until
// the station has answered, since rounds and receipts may take longer than that on a lossy route.
func (c *Collection) selectPending(now time.Duration) (pending serialSet) {
	for index := range c.stations {
		station := &c.stations[index]
		switch {
		case station.isFinal || c.isStateSurvey && now >= station.endsAt:
			station.isAcknowledged = true
		case station.receipt == nil:
			pending.add(station.Serial)
		case c.isStateSurvey && !station.isAcknowledged: // Until a round omits the station, its neighbors repeat its last receipt.
			station.isAcknowledged = true
		case c.isStateSurvey:
			station.isRefreshing = true
			pending.add(station.Serial)
		case !station.isAcknowledged || station.isRepeated && now >= station.refreshAt+min(max(station.refreshAt-c.startedAt, minRefreshWindow), maxRefreshWindow):
			station.isRefreshing, station.isRepeated = false, false
			station.isAcknowledged, station.refreshAt = true, now+min(max((now-c.startedAt)/2, minRefreshDelay), maxRefreshDelay)
		case now >= station.refreshAt:
			station.isRefreshing = true
			pending.add(station.Serial)
		}
	}
	return pending
}

func (c *Collection) findStation(serial uint32) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.stations, serial, func(s stationState, serial uint32) int { return cmp.Compare(s.Serial, serial) })
}

// recordArrival records an unverified receipt that repeats the one held. It returns the index of the station with serial,
// and whether receipt would replace the one that it has.
func (c *Collection) recordArrival(serial uint32, receipt []byte) (index int, isOutdated bool) {
	index, isFound := c.findStation(serial)
	if !isFound || c.isFinished {
		return index, false
	}
	station := &c.stations[index]
	if station.isRefreshing && bytes.Equal(receipt, station.receipt) {
		if station.isRepeated = true; c.isStateSurvey {
			c.recordAnswer(station, true, true)
		}
	}
	return index, station.receipt == nil || getRevision(receipt).supersedes(getRevision(station.receipt))
}

// addReceipt records a receipt that key has signed.
func (c *Collection) addReceipt(serial uint32, key record.DeviceKey, receipt *Receipt) {
	index, isOutdated := c.recordArrival(serial, receipt.Encoded)
	if !isOutdated || c.stations[index].Key != key {
		return
	}
	station := &c.stations[index]
	hasReachedGoal := station.Goal.IsReachedBy(receipt.Results)
	isFinal := hasReachedGoal && receipt.Results.isSettled() && !receipt.Results.Contains(StateFailed) && receipt.Alarms&AlarmRecovering == 0
	if (!isFinal || c.isStateSurvey) && !receipt.revision.supersedes(station.replaced) {
		return
	}
	if held := getRevision(station.receipt); held.process != receipt.revision.process {
		station.replaced = held
	}
	station.receipt = receipt.Encoded
	c.recordAnswer(station, hasReachedGoal || c.isStateSurvey, isFinal || c.isStateSurvey)
}

func (c *Collection) recordAnswer(station *stationState, hasReachedGoal, isFinal bool) {
	if station.hasReachedGoal {
		c.openCount++
	}
	if station.hasReachedGoal, station.isFinal = hasReachedGoal, isFinal; hasReachedGoal {
		c.openCount--
	}
	if !station.isChanged {
		c.changedSerials = append(c.changedSerials, station.Serial)
	}
	station.isChanged, station.isAcknowledged, station.isRefreshing = true, false, false
}
