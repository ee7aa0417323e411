package modbus

import (
	"cmp"
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"marrowbasin.example/quorumcast/client"
)

const (
	// confirmationCount consecutive rereads must agree before a drift, its end or a failure is reported.
	confirmationCount = 2
	// maxReportCount reports of one connection are in progress at once, so that they share a sync when a whole PLC fails.
	maxReportCount = 16
)

type condition int

const (
	conditionMatching condition = iota
	conditionDrifted
	conditionUnreadable
)

// observation is what the monitor knows since one attempt of one setpoint.
type observation struct {
	orderID      string
	attemptCount int
	expected     float64
	// The latest rereadCount rereads had condition.
	condition   condition
	rereadCount int
	// report is the last that the peer has recorded, for reportedValue. It is zero if there was none.
	report        client.Acknowledgement
	reportedValue float64
}

// monitorEquipment rereads the setpoints of one connection until ctx ends. It never writes to a unit.
func (w *writer) monitorEquipment(ctx context.Context, monitored []*equipment, interval time.Duration) {
	var subjects client.SubjectList
	setpointIDs := map[string]string{}
	for ticker := time.NewTicker(interval); ; {
		select {
		case <-ctx.Done():
			ticker.Stop()
			return
		case <-ticker.C:
		}
		list, err := w.Consumer.ListSubjects(ctx, subjects.Revision)
		if err == nil && list.Revision != subjects.Revision {
			if err = w.reportUnmappedSetpoints(ctx, list, setpointIDs); err == nil {
				subjects, setpointIDs = list, listSetpointIDs(list, setpointIDs)
			}
		}
		startedAt, reports := time.Now(), new(errgroup.Group)
		reports.SetLimit(maxReportCount)
		for _, e := range monitored {
			if id := setpointIDs[e.Subject]; err == nil && id != "" {
				err = w.rereadSetpoint(ctx, e, id, startedAt, reports)
			}
		}
		if err = cmp.Or(reports.Wait(), err); err != nil && ctx.Err() == nil { // An error that lasts ends the loop of the orders.
			w.Logger.Warn("a reread was not reported", "error", err)
		}
	}
}

// listSetpointIDs returns the setpoint of each subject. One that the peer cannot judge at present stays that of previousIDs.
func listSetpointIDs(list client.SubjectList, previousIDs map[string]string) map[string]string {
	ids := map[string]string{}
	for _, status := range list.Subjects {
		if ids[status.Subject] = status.ID; status.State == client.SubjectPending {
			ids[status.Subject] = previousIDs[status.Subject]
		}
	}
	return ids
}

// reportUnmappedSetpoints withdraws the values that an earlier map has left, for the setpoints of list that knownIDs lacks.
func (w *writer) reportUnmappedSetpoints(ctx context.Context, list client.SubjectList, knownIDs map[string]string) error {
	for _, status := range list.Subjects {
		if status.ID == "" || status.ID == knownIDs[status.Subject] || w.bySubject[status.Subject] != nil {
			continue
		} else if err := w.Consumer.Acknowledge(ctx, client.Acknowledgement{ID: status.ID, Result: client.ResultObserved, Unreadable: true}); err != nil {
			return err
		}
		w.Logger.Warn("the map has no row for a setpoint in force", "order_id", status.ID, "subject", status.Subject)
	}
	return nil
}

// getAttemptCount returns false during an attempt.
func (e *equipment) getAttemptCount() (count int, isIdle bool) {
	if !e.attemptMutex.TryLock() {
		return 0, false
	}
	defer e.attemptMutex.Unlock()
	return e.attemptCount, true
}

// rereadSetpoint reports a change of the condition, or of the value by more than the tolerance. It adds that request to reports.
func (w *writer) rereadSetpoint(ctx context.Context, e *equipment, orderID string, startedAt time.Time, reports *errgroup.Group) error {
	o := &e.observation
	attemptCount, isIdle := e.getAttemptCount()
	if !isIdle {
		return nil
	} else if o.orderID != orderID || o.attemptCount != attemptCount {
		status, err := w.Consumer.GetSubject(ctx, e.Subject)
		if err != nil || status.Delivery == nil || status.ID != orderID {
			return err
		}
		setting, err := e.ParsePayload(status.Delivery.Payload)
		if err != nil { // The order has failed, or was applied under another map and matches no value of this one.
			setting.Expected = math.NaN()
		}
		*o = observation{orderID: orderID, attemptCount: attemptCount, expected: setting.Expected}
	}
	value, readErr := e.connection.readValue(ctx, e.Point, startedAt)
	if laterCount, isIdle := e.getAttemptCount(); !isIdle || laterCount != attemptCount || ctx.Err() != nil {
		return ctx.Err()
	}
	report, present := client.Acknowledgement{ID: orderID, Result: client.ResultObserved, Value: e.FormatValue(value)}, conditionMatching
	if readErr != nil {
		present, report.Value, report.Unreadable, value = conditionUnreadable, "", true, math.NaN()
	} else if report.Drifted = !e.IsWithinTolerance(value, o.expected); report.Drifted {
		present = conditionDrifted
	}
	if present != o.condition {
		o.condition, o.rereadCount = present, 0
	}
	o.rereadCount = min(o.rereadCount+1, confirmationCount)
	if o.rereadCount < confirmationCount || report == o.report || report.Drifted == o.report.Drifted && o.report.ID != "" && e.IsWithinTolerance(value, o.reportedValue) {
		return nil
	}
	reports.Go(func() error {
		if err := w.Consumer.Acknowledge(ctx, report); err != nil {
			return err
		}
		if logger := w.Logger.With("order_id", orderID, "subject", e.Subject); readErr != nil {
			logger.Warn("the equipment cannot be read", "error", readErr)
		} else if report.Drifted && !o.report.Drifted {
			logger.Warn("the equipment is not at its setpoint", "value", report.Value)
		}
		o.report, o.reportedValue = report, value
		return nil
	})
	return nil
}
