package coverage

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
)

// savedResults is what one device signed in earlier surveys. Devices with the same results share them.
type savedResults struct {
	keyPrefix string
	results   *[]client.OrderResult
}

// loadSavedResults keeps the results that it has after a failure. That becomes an alarm, since the survey does not depend on them.
func (s *Survey) loadSavedResults(ctx context.Context) {
	listed, err := s.peer.ListSavedResults(ctx, s.sortedIDs)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		s.setSavedResults(listed.Groups)
		s.lostUntil = listed.LostUntil.Time
	} else if s.saved == nil || !errors.Is(ctx.Err(), context.Canceled) {
		s.savedError = err
	}
}

// refreshSavedResults delays the survey by at most savedResultsTimeout.
func (s *Survey) refreshSavedResults(ctx context.Context) {
	if time.Since(s.refreshedAt) > maxSavedAge {
		ctx, cancel := context.WithTimeout(ctx, savedResultsTimeout)
		defer cancel()
		s.loadSavedResults(ctx)
		s.refreshedAt = time.Now()
	}
}

// listSavedAlarms says why the earlier results in report may be incomplete.
func (s *Survey) listSavedAlarms(report *Report) (alarms []string) {
	if s.savedError != nil {
		alarms = append(alarms, "the results of earlier surveys are unavailable, so an unconfirmed station may have confirmed before: "+s.savedError.Error())
	}
	precedesLoss := func(reported Order) bool {
		order := &s.orders[reported.surveyIndex]
		return reported.Counts.Unconfirmed+reported.Counts.Earlier > 0 && (order.IssuedAt.Before(s.lostUntil) || order.DeliveredAt.Before(s.lostUntil))
	}
	if !s.lostUntil.IsZero() && slices.ContainsFunc(report.Orders, precedesLoss) {
		alarms = append(alarms, "this peer has lost saved results from up to "+formatTime(s.lostUntil)+
			" to damage, a failed write or its size limit, so a station that does not answer may have reported another state than the one shown")
	}
	if s.latest.SaveError != "" {
		alarms = append(alarms, "this peer cannot save these results for later surveys: "+s.latest.SaveError)
	}
	return alarms
}

func (s *Survey) setSavedResults(listed []client.SavedResults) {
	s.saved, s.savedError = map[uint32][]savedResults{}, nil
	for _, group := range listed {
		results := new(group.Results)
		for _, station := range group.Stations {
			s.saved[station.Serial] = append(s.saved[station.Serial], savedResults{station.KeyPrefix, results})
		}
	}
}

// findSavedResults returns nil unless the present key of device has signed a result.
func (s *Survey) findSavedResults(device *roster.Device) *[]client.OrderResult {
	for _, saved := range s.saved[device.Serial] {
		if saved.keyPrefix == hex.EncodeToString(device.DeviceKey[:client.KeyPrefixSize]) {
			return saved.results
		}
	}
	return nil
}

// findReplacedResults returns what another key with the serial number of device has signed, or nil.
// Of several, it takes the one that stated applied last.
func (s *Survey) findReplacedResults(device *roster.Device) (replaced *[]client.OrderResult) {
	own := s.findSavedResults(device)
	var latest time.Time
	for _, saved := range s.saved[device.Serial] {
		for _, result := range *saved.results {
			if appliedAt := result.GetAppliedAt(); saved.results != own && appliedAt.After(latest) {
				replaced, latest = saved.results, appliedAt.Time
			}
		}
	}
	return replaced
}

// Attendance says which stations have answered a survey, whatever its orders.
type Attendance struct {
	startedAt           time.Time
	isSilent, isRevoked map[uint32]bool
	// fleet has the keys that were asked. It is nil if isRevoked needs no such check.
	fleet *roster.Roster
}

// GetAttendance returns a snapshot.
func (s *Survey) GetAttendance() Attendance {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	attendance := Attendance{s.startedAt, map[uint32]bool{}, map[uint32]bool{}, s.fleet}
	for _, device := range s.devices {
		if s.isRevoked[device.Serial] {
			attendance.isRevoked[device.Serial] = true
		} else if s.receipts[device.Serial] == nil {
			attendance.isSilent[device.Serial] = true
		}
	}
	return attendance
}

// omitsDevice reports whether device was enrolled after the survey, which then says nothing about it.
func (a *Attendance) omitsDevice(device *roster.Device) bool {
	if a.fleet == nil {
		return false
	}
	asked := a.fleet.FindBySerial(device.Serial)
	return asked == nil || asked.DeviceKey != device.DeviceKey
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.DateTime) + " UTC" }
