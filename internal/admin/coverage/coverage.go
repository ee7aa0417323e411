// Package coverage compares the receipts of a survey with a roster. The
// coverage command shows its Report.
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
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/internal/wait"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxQueueDuration exceeds the time for which other surveys can delay one.
	maxQueueDuration = survey.MaxDuration + 2*survey.StartInterval
	// savedResultsTimeout bounds the time for which earlier results delay a survey. Run requests them again at its end.
	savedResultsTimeout = 5 * time.Second
	// maxSavedAge is the age from which the start of a survey reloads the earlier results, since other surveys ran while it waited.
	maxSavedAge = time.Second
	// retryDelay follows a request for which the peer had no memory.
	retryDelay = 2 * time.Second
)

// Options describes a survey.
type Options struct {
	// OrderIDs may be short.
	OrderIDs []string
	// Timeout is the longest duration. 0 selects the daemon's default.
	Timeout time.Duration
	// AwaitsConsumers keeps asking a station while an order is held or pending there.
	AwaitsConsumers bool
	// AwaitsResults keeps asking a station until each order that targets it is applied, failed or skipped.
	AwaitsResults bool
	// AllowsUnknownOrder surveys orders that the operator's peer does not hold.
	AllowsUnknownOrder bool
	// OmitsUntargeted neither asks nor reports the stations that no order targets.
	OmitsUntargeted bool
}

// Survey is one survey of a roster. Its methods are safe for concurrent use.
type Survey struct {
	peer    *client.Client
	fleet   *roster.Roster
	devices []*roster.Device
	options Options
	// orders have no payloads. One that the peer does not hold has only an ID.
	orders []client.Order
	// sortedIDs is the order of the results in a receipt.
	sortedIDs []string
	// resultIndexes has the index in sortedIDs of each of orders.
	resultIndexes []int
	// initialGeneration is that of the operator's peer before the start.
	initialGeneration uint32
	// Only NewSurvey and Run use refreshedAt, the time of the latest refreshSavedResults.
	refreshedAt time.Time

	// mutex guards the fields below.
	mutex  sync.Mutex
	status client.Status
	latest client.SurveyUpdate
	// startedAt and updatedAt are the times of the first and the latest update.
	startedAt, updatedAt time.Time
	signedIDs            []string
	// saved holds the results of earlier surveys. savedError and lostUntil say why it may be incomplete.
	saved      map[uint32][]savedResults
	savedError error
	lostUntil  time.Time
	receipts   map[uint32]*receipt
	isRevoked  map[uint32]bool
	// isOwnEarlier holds the Earlier of every update.
	isOwnEarlier map[client.EarlierOrders]bool
	// distinctResults lets the stations that state the same results share them, and their evaluation.
	distinctResults map[string]*[]client.OrderResult
}

// receipt has its Results in sharedResults.
type receipt struct {
	client.Receipt
	sharedResults *[]client.OrderResult
}

// NewSurvey looks up the orders, and the results of earlier surveys. Run starts the survey.
func NewSurvey(ctx context.Context, peer *client.Client, fleet *roster.Roster, options Options) (*Survey, error) {
	if err := CheckRoster(fleet); err != nil {
		return nil, err
	}
	var orders []client.Order
	for _, text := range options.OrderIDs {
		order, err := peer.GetOrder(ctx, text)
		if id, parseErr := record.ParseOrderID(text); parseErr == nil && options.AllowsUnknownOrder && client.HasCode(err, client.CodeNotFound) {
			order = client.Order{ID: id.String()}
		} else if err != nil {
			return nil, err
		}
		if order.Payload = nil; !slices.ContainsFunc(orders, func(other client.Order) bool { return other.ID == order.ID }) {
			orders = append(orders, order)
		}
	}
	status, err := peer.GetStatus(ctx)
	s := newSurvey(fleet, orders, status, options)
	if s.peer = peer; err == nil {
		s.refreshSavedResults(ctx)
	}
	return s, err
}

func newSurvey(fleet *roster.Roster, orders []client.Order, status client.Status, options Options) *Survey {
	s := &Survey{
		fleet: fleet, devices: fleet.Devices(), options: options, orders: orders, status: status,
		receipts: map[uint32]*receipt{}, isRevoked: map[uint32]bool{}, distinctResults: map[string]*[]client.OrderResult{},
		initialGeneration: status.Generation, isOwnEarlier: map[client.EarlierOrders]bool{},
	}
	s.sortedIDs = slicesx.Map(orders, func(order client.Order) string { return order.ID })
	slices.Sort(s.sortedIDs)
	s.signedIDs, s.resultIndexes = s.sortedIDs, slicesx.Map(orders, func(order client.Order) int { return slices.Index(s.sortedIDs, order.ID) })
	if options.OmitsUntargeted {
		s.devices = slices.DeleteFunc(slices.Clone(s.devices), newTargetMatcher(orders).isUntargeted)
	}
	return s
}

// CheckRoster refuses a roster with which no station could be confirmed.
func CheckRoster(fleet *roster.Roster) error {
	if !slices.ContainsFunc(fleet.Devices(), (*roster.Device).HasDeviceKey) {
		return errors.New("the roster pins no device key, so no receipt can be verified; use the roster that 'quorumcast device enroll' keeps")
	}
	return nil
}

// Run returns when the survey has ended. It calls onUpdate after each update.
// If the peer cuts the survey short, Run requests another for the remaining time, whose report then replaces the first.
func (s *Survey) Run(ctx context.Context, onUpdate func(answerCount, stationCount int)) error {
	request := client.SurveyRequest{OrderIDs: s.sortedIDs, DurationSeconds: s.options.Timeout.Seconds()}
	for _, device := range s.devices {
		if device.HasDeviceKey() {
			request.Stations = append(request.Stations, client.SurveyStation{
				Serial: device.Serial, DeviceKey: device.DeviceKey.String(), AwaitsConsumers: s.options.AwaitsConsumers, AwaitsResult: s.options.AwaitsResults,
			})
		}
	}
	err := s.requestSurvey(ctx, request, onUpdate)
	for deadline := s.startedAt.Add(s.options.Timeout); err == nil && s.latest.CutShort; {
		// In a shorter survey, stations that have answered would turn silent.
		request.DurationSeconds = max(time.Until(deadline), survey.DefaultDuration).Seconds()
		err = s.requestSurvey(ctx, request, onUpdate)
	}
	if err != nil {
		return fmt.Errorf("run the survey: %w", err)
	}
	// A concurrent survey may have reached a station that this one has not.
	if len(s.receipts) < len(request.Stations) || s.savedError != nil {
		s.sendSilentTargets(ctx)
		s.loadSavedResults(ctx)
	}
	return s.refreshStatus(ctx)
}

func (s *Survey) requestSurvey(ctx context.Context, request client.SurveyRequest, onUpdate func(answerCount, stationCount int)) error {
	queueDeadline := time.Now().Add(maxQueueDuration)
	err := s.readUpdates(ctx, request, onUpdate)
	for client.HasCode(err, client.CodeRateLimited) && time.Now().Before(queueDeadline) {
		wait.Sleep(ctx, retryDelay)
		err = s.readUpdates(ctx, request, onUpdate)
	}
	return err
}

func (s *Survey) readUpdates(ctx context.Context, request client.SurveyRequest, onUpdate func(answerCount, stationCount int)) error {
	for update, err := range s.peer.Survey(ctx, request) {
		if err != nil {
			return err
		}
		// Only this goroutine writes s.latest and s.status.
		if update.Nonce != s.latest.Nonce {
			s.refreshSavedResults(ctx)
		}
		if slices.ContainsFunc(update.Receipts, func(received client.Receipt) bool { return received.Generation > s.status.Generation }) {
			_ = s.refreshStatus(ctx) // The call at the end reports a lasting failure.
		}
		onUpdate(s.applyUpdate(update))
	}
	return nil
}

func (s *Survey) refreshStatus(ctx context.Context) error {
	status, err := s.peer.GetStatus(ctx)
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.status = status
	}
	return err
}

func (s *Survey) applyUpdate(update client.SurveyUpdate) (answerCount, stationCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.latest.CutShort { // The signatures of the receipts so far cover another nonce.
		s.receipts, s.signedIDs, s.startedAt = map[uint32]*receipt{}, s.sortedIDs, time.Time{}
	}
	update.Finished = update.Finished && !update.CutShort
	for _, serial := range update.RevokedSerials {
		s.isRevoked[serial] = true
	}
	for _, received := range update.Receipts {
		key := client.FormatResultsKey(received.Results)
		if s.distinctResults[key] == nil {
			s.distinctResults[key] = new(received.Results)
		}
		received.Results = nil
		s.receipts[received.Serial] = &receipt{received, s.distinctResults[key]}
	}
	if update.Earlier != nil {
		s.isOwnEarlier[*update.Earlier] = true
	}
	if update.SignedOrderIDs != nil {
		s.signedIDs = update.SignedOrderIDs
	}
	if s.latest, s.updatedAt = update, time.Now(); s.startedAt.IsZero() {
		s.startedAt = s.updatedAt
	}
	return len(s.receipts), len(s.devices) - len(s.isRevoked)
}
