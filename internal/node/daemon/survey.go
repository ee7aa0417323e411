package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/record"
)

// surveyUpdateInterval is the time between two updates of a survey.
const surveyUpdateInterval = 250 * time.Millisecond

var receiptStates = [...]client.ReceiptState{
	survey.StateMissing: client.ReceiptMissing, survey.StateStored: client.ReceiptStored,
	survey.StateApplied: client.ReceiptApplied, survey.StateFailed: client.ReceiptFailed,
}

// RunSurvey reports updates until the survey ends, ctx ends or report returns
// false. It returns an error only before the first update.
func (d *Daemon) RunSurvey(ctx context.Context, request client.SurveyRequest, report func(client.SurveyUpdate) bool) error {
	parsed, err := parseSurveyRequest(request)
	if err != nil {
		return client.NewError(client.CodeInvalidRequest, "%v", err)
	}
	parsed.IssuedAt = d.options.Now().UnixMilli()
	var collection *survey.Collection
	d.Call(func(now time.Duration, core *peer.Peer) { collection, err = core.StartSurvey(now, parsed) })
	switch {
	case errors.Is(err, survey.ErrRateLimited):
		return client.NewError(client.CodeRateLimited, "%v", err)
	case errors.Is(err, survey.ErrNotOperator):
		return client.NewError(client.CodeRefused, "%v", err)
	case err != nil:
		return client.NewError(client.CodeInvalidRequest, "%v", err)
	}
	defer d.Call(func(now time.Duration, core *peer.Peer) { core.StopSurvey(now, collection) })
	d.options.Logger.Info("survey started", "order_id", parsed.OrderID, "station_count", len(parsed.Stations))

	reported := make([]*survey.Receipt, len(parsed.Stations))
	for ticks := time.Tick(surveyUpdateInterval); ; {
		if update := d.buildSurveyUpdate(collection, parsed.Stations, reported); !report(update) || update.Finished {
			return nil
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
}

func parseSurveyRequest(request client.SurveyRequest) (parsed survey.Request, err error) {
	if parsed.OrderID, err = record.ParseOrderID(request.OrderID); err != nil {
		return parsed, err
	}
	if seconds := request.DurationSeconds; seconds < 0 || seconds > survey.MaxDuration.Seconds() {
		return parsed, fmt.Errorf("the survey's duration is %g s, expected at most %g s", seconds, survey.MaxDuration.Seconds())
	}
	parsed.Duration = cmp.Or(time.Duration(request.DurationSeconds*float64(time.Second)), survey.DefaultDuration)
	parsed.Stations = make([]survey.Station, len(request.Stations))
	for index, station := range request.Stations {
		parsed.Stations[index] = survey.Station{Serial: station.Serial, AwaitsResult: station.AwaitsResult}
		if err := parsed.Stations[index].Key.UnmarshalText([]byte(station.DeviceKey)); err != nil {
			return parsed, fmt.Errorf("device_key of serial %d: %w", station.Serial, err)
		}
	}
	return parsed, nil
}

// buildSurveyUpdate lists the receipts that are not in reported, and adds them to it.
func (d *Daemon) buildSurveyUpdate(collection *survey.Collection, stations []survey.Station, reported []*survey.Receipt) client.SurveyUpdate {
	challenge := collection.Challenge()
	update := client.SurveyUpdate{Nonce: fmt.Sprintf("%016x", challenge.Nonce), Receipts: []client.Receipt{}}
	var receipts []*survey.Receipt
	var chain *record.Chain
	d.Call(func(_ time.Duration, core *peer.Peer) {
		receipts, update.Finished, chain = collection.ListReceipts(), collection.IsFinished(), core.Chain()
		if core.OrderSet().Contains(challenge.OrderID) {
			update.Earlier = new(client.EarlierOrders(survey.SummarizeEarlier(core.OrderSet(), challenge.OrderID)))
		}
	})
	for index, receipt := range receipts {
		if receipt == reported[index] {
			continue
		}
		reported[index] = receipt
		update.Receipts = append(update.Receipts, client.Receipt{
			Serial: stations[index].Serial, State: receiptStates[receipt.State], Reason: receipt.Reason, Generation: receipt.Generation,
			ForkAlarm: receipt.Alarms&survey.AlarmFork != 0, OtherBranch: receipt.ContradictsChain(chain),
			UnsealedAlarm: receipt.Alarms&survey.AlarmUnsealed != 0, DiskAlarm: receipt.Alarms&survey.AlarmDisk != 0,
			Earlier: client.EarlierOrders(receipt.Earlier), Signed: receipt.Encoded,
		})
	}
	return update
}

// findResult is the core's peer.Config.FindResult.
func (d *Daemon) findResult(id record.OrderID) (survey.State, string) {
	assess := func(id record.OrderID, targets []string) eligibility.Assessment {
		return d.loop.core.AssessOrder(time.Since(d.loop.origin), id, targets)
	}
	switch result, reason := d.consumers.FindResult(id, assess); result {
	case eligibility.OutcomeApplied:
		return survey.StateApplied, ""
	case eligibility.OutcomeFailed:
		return survey.StateFailed, reason
	default:
		return survey.StateStored, ""
	}
}
