// Package modbus writes the orders of a consumer to PLCs over Modbus TCP or RTU, and reports their read-backs.
//
// An attempt sends one write at most, and only the peer repeats an attempt. docs/modbus.md has the rules.
package modbus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/pointmap"
	"marrowbasin.example/quorumcast/internal/bridge"
)

const (
	// overlapDelay lets an order whose read-back matches at once share its sync with the next order.
	overlapDelay = 20 * time.Millisecond
	// readBackInterval separates the reads of an attempt.
	readBackInterval = 200 * time.Millisecond
)

// Options describes the equipment.
type Options struct {
	// Points is a result of pointmap.Map.SelectPoints.
	Points []*pointmap.Point
	// RereadInterval, which is positive, separates the reads of the setpoints that are in force.
	RereadInterval time.Duration
	Logger         *slog.Logger
}

// equipment is the point of one subject.
type equipment struct {
	*pointmap.Point
	connection *connection
	// attemptMutex is held during an attempt, and attemptCount counts them. A reread that overlaps one is discarded.
	attemptMutex sync.Mutex
	attemptCount int
	// Only the monitor of the connection uses observation.
	observation observation
}

type writer struct {
	bridge.Reporter
	bySubject map[string]*equipment
}

// Run handles orders until ctx ends. Running attempts are allowed to finish. The consumer must not retry commands.
func Run(ctx context.Context, consumer *client.Consumer, options Options) error {
	w := &writer{Reporter: bridge.Reporter{Consumer: consumer, Logger: options.Logger}, bySubject: map[string]*equipment{}}
	connections, byConnection := map[string]*connection{}, map[*connection][]*equipment{}
	for _, point := range options.Points {
		if url := point.Connection.URL; connections[url] == nil {
			connections[url] = newConnection(point.Connection)
			defer connections[url].transport.close()
		}
		e := &equipment{Point: point, connection: connections[point.Connection.URL]}
		w.bySubject[point.Subject], byConnection[e.connection] = e, append(byConnection[e.connection], e)
	}
	var monitors sync.WaitGroup
	defer monitors.Wait()
	monitorContext, stopMonitors := context.WithCancel(ctx)
	defer stopMonitors()
	for line, monitored := range byConnection {
		monitors.Go(func() { line.pollWhileIdle(monitorContext) })
		monitors.Go(func() { w.monitorEquipment(monitorContext, monitored, options.RereadInterval) })
	}
	loop := bridge.Loop{Reporter: w.Reporter, RunAttempt: w.runAttempt, Concurrency: client.MaxRunningCount, OverlapDelay: overlapDelay, IsPreempting: true}
	return loop.Run(ctx)
}

// attempt is one try of one order.
type attempt struct {
	*equipment
	reporter *bridge.Reporter
	delivery client.Delivery
	setting  pointmap.Setting
	// mayHaveWritten is false while the unit has certainly executed no write.
	mayHaveWritten bool
	// value is the latest read-back, or "".
	value string
}

func (w *writer) runAttempt(ctx, waitContext context.Context, delivery client.Delivery) bridge.Outcome {
	a := &attempt{equipment: w.bySubject[delivery.Subject], reporter: &w.Reporter, delivery: delivery}
	err := pointmap.ErrUnmapped
	if a.equipment != nil {
		a.setting, err = a.ParsePayload(delivery.Payload)
	}
	if err != nil { // A setpoint is retried, so that it runs once the bridge has a corrected map.
		return bridge.Outcome{Failure: fmt.Errorf("nothing was written: %w", err), IsUndelivered: true, IsFinal: delivery.OneShot}
	}
	a.attemptMutex.Lock()
	defer a.attemptMutex.Unlock()
	a.attemptCount++
	wasElsewhere, err := a.writeSetting(ctx)
	switch {
	case !a.mayHaveWritten:
		isFinal := delivery.OneShot && isPermanentRefusal(err)
		return bridge.Outcome{Failure: fmt.Errorf("nothing was written: %w", err), Value: a.value, IsUndelivered: true, IsFinal: isFinal}
	case err == nil || errors.Is(err, exceptionAcknowledge): // That exception announces a slow execution.
		err = a.waitForReadBack(ctx, waitContext)
	case !isUnitException(err):
		err = a.verifyUnansweredWrite(ctx, waitContext, wasElsewhere, err)
	}
	return bridge.Outcome{Failure: err, Value: a.value}
}

// writeSetting reads first, since a write into a dead connection would have an unknown effect.
// wasElsewhere means that this read-back did not match.
func (a *attempt) writeSetting(ctx context.Context) (wasElsewhere bool, err error) {
	err = a.connection.runAfterRead(ctx, a.Point, a.ReadBack, time.Now(), nil, func(before []uint16, err error) error {
		// Any other exception shows that the unit answers, and a broken sensor must not keep a valve from closing.
		if errors.Is(err, exceptionBusy) {
			return err
		}
		wasElsewhere = err == nil && !a.recordReadBack(a.DecodeValue(a.ReadBack, before))
		a.mayHaveWritten, err = a.connection.writeWords(a.Point, a.setting.Words, func() error { return a.reporter.ConfirmOrder(ctx, &a.delivery) })
		return err
	})
	return wasElsewhere, err
}

// verifyUnansweredWrite returns nil if the equipment proves that the write has taken effect despite writeErr.
func (a *attempt) verifyUnansweredWrite(ctx, waitContext context.Context, wasElsewhere bool, writeErr error) error {
	unknownErr := fmt.Errorf("%w; its effect is unknown", writeErr)
	if a.delivery.OneShot && !wasElsewhere {
		return unknownErr
	}
	words, err := a.connection.readWords(ctx, a.Point, a.Write, time.Now())
	isStored := err == nil && slices.Equal(words, a.setting.Words)
	if !isStored && !a.delivery.OneShot {
		return cmp.Or(context.Cause(ctx), unknownErr)
	}
	// The address of a command may clear itself. Then only the change of a bit tells, since a measurement may be passing
	// through the value under an earlier order.
	if err := a.waitForReadBack(ctx, waitContext); err != nil || isStored || a.ReadBack.Table.HasBits() {
		return err
	}
	return unknownErr
}

func (a *attempt) recordReadBack(value float64) (isMatch bool) {
	a.value = a.FormatValue(value)
	return a.IsWithinTolerance(value, a.setting.Expected)
}

// waitForReadBack returns nil once every read has matched for the settling time. A match that has begun before the timeout may complete.
// The end of waitContext leaves it one read.
func (a *attempt) waitForReadBack(ctx, waitContext context.Context) error {
	var matchedAt time.Time
	for deadline := time.Now().Add(a.Timeout); ; {
		value, err := a.connection.readValue(ctx, a.Point, time.Now())
		if a.value = ""; err != nil || !a.recordReadBack(value) {
			matchedAt = time.Time{}
		} else if matchedAt = cmp.Or(matchedAt, time.Now()); time.Since(matchedAt) >= a.SettlingTime {
			return nil
		}
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case matchedAt.IsZero() && time.Now().After(deadline) && err != nil:
			return fmt.Errorf("no read-back after %s: %w", a.Timeout, err)
		case matchedAt.IsZero() && time.Now().After(deadline):
			return fmt.Errorf("the read-back has not settled after %s: it is %s, expected %s", a.Timeout, a.value, a.FormatValue(a.setting.Expected))
		}
		select {
		case <-waitContext.Done():
			return context.Cause(waitContext)
		case <-time.After(readBackInterval):
		}
	}
}
