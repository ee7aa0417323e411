package daemon

import (
	"context"
	"errors"
	"fmt"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/record"
)

const (
	// surveyUpdateInterval is the time between two updates of a survey, unless the first was full.
	surveyUpdateInterval = 250 * time.Millisecond
	// maxUpdateReceiptCount bounds the memory of one update, and the time for which it locks the core.
	maxUpdateReceiptCount = 500
)

var receiptStates = [...]client.ReceiptState{
	survey.StateMissing: client.ReceiptMissing, survey.StateStored: client.ReceiptStored,
	survey.StateApplied: client.ReceiptApplied, survey.StateFailed: client.ReceiptFailed,
	survey.StateSkipped: client.ReceiptSkipped, survey.StateHeld: client.ReceiptHeld,
	survey.StatePending: client.ReceiptPending, survey.StateUntargeted: client.ReceiptUntargeted,
}

// RunSurvey reports updates until the survey ends, ctx ends or report returns
// false. It returns an error only before the first update.
func (d *Daemon) RunSurvey(ctx context.Context, request survey.Request, report func(client.SurveyUpdate) bool) error {
	request.IssuedAt = d.options.Now().UnixMilli()
	var collection *survey.Collection
	var err error
	d.Call(func(now time.Duration, core *peer.Peer) { collection, err = core.StartSurvey(now, request) })
	switch {
	case errors.Is(err, survey.ErrRateLimited):
		return client.NewError(client.CodeRateLimited, "%v", err)
	case errors.Is(err, survey.ErrNotOperator):
		return client.NewError(client.CodeRefused, "%v", err)
	case err != nil:
		return client.NewError(client.CodeInvalidRequest, "%v", err)
	}
	defer d.Call(func(now time.Duration, core *peer.Peer) { core.StopSurvey(now, collection) })
	d.options.Logger.Info("survey started", "order_id", request.OrderIDs[0], "order_count", len(request.OrderIDs), "station_count", len(request.Stations))
	request.Stations = nil // The collection has a copy.

	ticks := time.Tick(surveyUpdateInterval)
	for revokedSerials := collection.ListRevokedSerials(); ; revokedSerials = nil {
		update := d.buildSurveyUpdate(collection, request.OrderIDs)
		if update.RevokedSerials = revokedSerials; !report(update) || update.Finished {
			return nil
		}
		if len(update.Receipts) == maxUpdateReceiptCount {
			continue
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
}

// buildSurveyUpdate lists receipts that no earlier update has listed.
func (d *Daemon) buildSurveyUpdate(collection *survey.Collection, orderIDs []record.OrderID) client.SurveyUpdate {
	update := client.SurveyUpdate{Nonce: fmt.Sprintf("%016x", collection.Nonce()), Receipts: []client.Receipt{}}
	d.Call(func(_ time.Duration, core *peer.Peer) {
		for _, serial := range collection.TakeChangedSerials(maxUpdateReceiptCount) {
			update.Receipts = append(update.Receipts, describeReceipt(serial, collection.FindReceipt(serial), core.Chain()))
		}
		update.Finished = collection.IsFinished() && len(update.Receipts) < maxUpdateReceiptCount
		if earlier, isHeld := survey.SummarizeEarlier(core.OrderSet(), orderIDs); isHeld {
			update.Earlier = new(client.EarlierOrders(earlier))
		}
	})
	return update
}

func describeReceipt(serial uint32, receipt *survey.Receipt, chain *record.Chain) client.Receipt {
	isRaised := func(alarm survey.Alarms) bool { return receipt.Alarms&alarm != 0 }
	described := client.Receipt{
		Serial: serial, Generation: receipt.Generation, Version: receipt.Version, Earlier: client.EarlierOrders(receipt.Earlier), Signed: receipt.Encoded,
		ForkAlarm: isRaised(survey.AlarmFork), OtherBranch: receipt.ContradictsChain(chain), UnsealedAlarm: isRaised(survey.AlarmUnsealed),
		DiskAlarm: isRaised(survey.AlarmDisk), RecoveringAlarm: isRaised(survey.AlarmRecovering), SuccessorOverdueAlarm: isRaised(survey.AlarmSuccessorOverdue),
		ClonedAlarm: isRaised(survey.AlarmCloned), NotCurrentAlarm: isRaised(survey.AlarmNotCurrent),
	}
	for _, result := range receipt.Results {
		described.Results = append(described.Results, client.OrderResult{Count: result.Count, State: receiptStates[result.State], Reason: result.Reason})
	}
	if first := described.Results[0]; len(described.Results) == 1 && first.Count == 1 {
		described.State, described.Reason = first.State, first.Reason
		if first.State == client.ReceiptStored || first.State == client.ReceiptPending || first.State == client.ReceiptUntargeted {
			described.State, described.Reason = client.ReceiptStored, ""
		}
	}
	return described
}
