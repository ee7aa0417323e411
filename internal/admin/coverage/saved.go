package coverage

import (
	"context"
	"encoding/hex"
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
		s.setSavedResults(listed)
	}
	if s.saved == nil {
		s.savedError = err
	}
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

// Attendance says which stations have answered a survey, whatever its orders.
type Attendance struct {
	startedAt           time.Time
	isSilent, isRevoked map[uint32]bool
}

// GetAttendance returns a snapshot.
func (s *Survey) GetAttendance() Attendance {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	attendance := Attendance{s.startedAt, map[uint32]bool{}, map[uint32]bool{}}
	for _, device := range s.devices {
		if s.isRevoked[device.Serial] {
			attendance.isRevoked[device.Serial] = true
		} else if s.receipts[device.Serial] == nil {
			attendance.isSilent[device.Serial] = true
		}
	}
	return attendance
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.DateTime) + " UTC" }
