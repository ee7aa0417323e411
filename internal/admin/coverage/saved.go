package coverage

import (
	"context"
	"encoding/hex"
	"errors"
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

// sendSilentTargets lets the peer decode the saved states of the stations that have not answered. It lacks their targets
// after an upgrade, or if only a courier has brought a state.
func (s *Survey) sendSilentTargets(ctx context.Context) {
	var stations []client.StationTargets
	s.mutex.Lock()
	for _, device := range s.devices {
		if device.HasDeviceKey() && s.receipts[device.Serial] == nil {
			signer := client.SavedStation{Serial: device.Serial, KeyPrefix: hex.EncodeToString(device.DeviceKey[:client.KeyPrefixSize])}
			stations = append(stations, client.StationTargets{SavedStation: signer, Targets: device.GetEffectiveCertificate().ListTargets()})
		}
	}
	s.mutex.Unlock()
	// A peer of an earlier release lacks this endpoint. loadSavedResults reports a record that is unavailable.
	_ = s.peer.SetStationTargets(ctx, stations)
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
	precedesLoss := false
	for index, order := range s.orders {
		counts := &report.Orders[index].Counts
		precedesLoss = precedesLoss || counts.Unconfirmed+counts.Earlier > 0 && (order.IssuedAt.Before(s.lostUntil) || order.DeliveredAt.Before(s.lostUntil))
	}
	if !s.lostUntil.IsZero() && precedesLoss {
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

func formatTime(instant time.Time) string { return instant.UTC().Format(time.DateTime) + " UTC" }
