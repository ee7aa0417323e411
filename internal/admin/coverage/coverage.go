// Package coverage compares the receipts of a survey with a roster. The
// coverage command and the dashboard both show its Report.
package coverage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

// Options describes a survey.
type Options struct {
	OrderID string
	// Timeout is the longest duration. 0 selects the daemon's default.
	Timeout time.Duration
	// AwaitsResults keeps asking the targeted stations until they report applied or failed.
	AwaitsResults bool
	// AllowsUnknownOrder surveys an order that the operator's peer does not hold.
	AllowsUnknownOrder bool
}

// Survey is one survey of a roster. Its methods are safe for concurrent use.
type Survey struct {
	peer    *client.Client
	fleet   *roster.Roster
	options Options
	// order has only an ID if the peer does not hold it.
	order     client.Order
	startedAt time.Time

	// mutex guards the fields below.
	mutex     sync.Mutex
	status    client.Status
	latest    client.SurveyUpdate
	updatedAt time.Time
	receipts  map[uint32]*client.Receipt
}

// NewSurvey looks up the order. Run starts the survey.
func NewSurvey(ctx context.Context, peer *client.Client, fleet *roster.Roster, options Options) (*Survey, error) {
	if err := CheckRoster(fleet); err != nil {
		return nil, err
	}
	id, err := record.ParseOrderID(options.OrderID)
	if err != nil {
		return nil, err
	}
	s := &Survey{peer: peer, fleet: fleet, options: options, receipts: map[uint32]*client.Receipt{}, startedAt: time.Now()}
	if s.order, err = peer.GetOrder(ctx, id.String()); options.AllowsUnknownOrder && client.HasCode(err, client.CodeNotFound) {
		s.order = client.Order{ID: id.String()}
	} else if err != nil {
		return nil, err
	}
	s.updatedAt = s.startedAt
	s.status, err = peer.GetStatus(ctx)
	return s, err
}

// CheckRoster refuses a roster with which no station could be confirmed.
func CheckRoster(fleet *roster.Roster) error {
	if !slices.ContainsFunc(fleet.Devices(), (*roster.Device).HasDeviceKey) {
		return errors.New("the roster pins no device key, so no receipt can be verified; use the roster that 'quorumcast device enroll' keeps")
	}
	return nil
}

// Run returns when the survey has ended. It calls onUpdate after each update, with the number of stations that have answered.
func (s *Survey) Run(ctx context.Context, onUpdate func(answerCount int)) error {
	request := client.SurveyRequest{OrderID: s.order.ID, DurationSeconds: s.options.Timeout.Seconds()}
	for _, device := range s.fleet.Devices() {
		if device.HasDeviceKey() {
			request.Stations = append(request.Stations, client.SurveyStation{
				Serial: device.Serial, DeviceKey: device.DeviceKey.String(), AwaitsResult: s.options.AwaitsResults && s.isTargeted(device),
			})
		}
	}
	for update, err := range s.peer.Survey(ctx, request) {
		if err != nil {
			return fmt.Errorf("survey order %.12s: %w", s.order.ID, err)
		}
		onUpdate(s.applyUpdate(update))
	}
	status, err := s.peer.GetStatus(ctx)
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.status = status
	}
	return err
}

func (s *Survey) applyUpdate(update client.SurveyUpdate) (answerCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range update.Receipts {
		s.receipts[update.Receipts[index].Serial] = &update.Receipts[index]
	}
	s.latest, s.updatedAt = update, time.Now()
	return len(s.receipts)
}

func (s *Survey) isTargeted(device *roster.Device) bool {
	return len(s.order.TargetGroups) == 0 || slices.ContainsFunc(device.Groups, func(group string) bool { return slices.Contains(s.order.TargetGroups, group) })
}
