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

	"github.com/simonvetter/modbus"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/pointmap"
	"marrowbasin.example/quorumcast/internal/bridge"
)

const (
	// overlapDelay lets an order whose read-back matches at once share its sync with the next order.
	overlapDelay = 20 * time.Millisecond
	// readBackInterval separates the reads of an attempt.
	readBackInterval = 200 * time.Millisecond
	// recheckTimeout bounds the wait for the peer while a write holds its connection.
	recheckTimeout = 2 * time.Second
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
func Run(ctx context.Context, consumer *client.Consumer, options Options) (err error) {
	w := &writer{Reporter: bridge.Reporter{Consumer: consumer, Logger: options.Logger}, bySubject: map[string]*equipment{}}
	connections, byConnection := map[string]*connection{}, map[*connection][]*equipment{}
	for _, point := range options.Points {
		if url := point.Connection.URL; connections[url] == nil {
			if connections[url], err = newConnection(point.Connection); err != nil {
				return fmt.Errorf("line %d of the map: %w", point.Line, err)
			}
			defer connections[url].close()
		}
		e := &equipment{Point: point, connection: connections[point.Connection.URL]}
		w.bySubject[point.Subject], byConnection[e.connection] = e, append(byConnection[e.connection], e)
	}
	var monitors sync.WaitGroup
	defer monitors.Wait()
	monitorContext, stopMonitors := context.WithCancel(ctx)
	defer stopMonitors()
	for _, monitored := range byConnection {
		monitors.Go(func() { w.monitorEquipment(monitorContext, monitored, options.RereadInterval) })
	}
	loop := bridge.Loop{Reporter: w.Reporter, RunAttempt: w.runAttempt, Concurrency: client.MaxRunningCount, OverlapDelay: overlapDelay, IsPreempting: true}
	return loop.Run(ctx)
}

// attempt is one try of one order.
type attempt struct {
	*equipment
	consumer   *client.Consumer
	delivery   client.Delivery
	setting    pointmap.Setting
	receivedAt time.Time
	// isSent means that the unit may have received the write.
	isSent bool
	// value is the latest read-back, or "".
	value string
}

func (w *writer) runAttempt(ctx, waitContext context.Context, delivery client.Delivery) bridge.Outcome {
	a := &attempt{equipment: w.bySubject[delivery.Subject], consumer: w.Consumer, delivery: delivery, receivedAt: time.Now()}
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
	if err = runLocked(ctx, a.connection.lock, func() error { return a.writeSetting(ctx) }); err == nil {
		err = a.waitForReadBack(ctx, waitContext)
	} else if !a.isSent {
		err = fmt.Errorf("nothing was written: %w", err)
	}
	return bridge.Outcome{Failure: err, Value: a.value, IsUndelivered: err != nil && !a.isSent}
}

// writeSetting returns nil if a matching read-back will prove that the write has taken effect. It requires the connection's lock.
func (a *attempt) writeSetting(ctx context.Context) error {
	// A write into a dead connection would have an unknown effect. An exception shows that the unit answers,
	// and a broken sensor must not keep a valve from closing. A busy unit would refuse the write too, which ends a command.
	before, err := a.connection.readWords(a.Point, a.ReadBack, a.receivedAt)
	if err != nil && (!isException(err) || errors.Is(err, modbus.ErrServerDeviceBusy)) {
		return err
	}
	wasElsewhere := err == nil && !a.recordReadBack(a.DecodeValue(a.ReadBack, before))
	if err := a.recheckOrder(ctx); err != nil {
		return err
	}
	a.isSent = true
	writeErr := a.connection.writeWords(a.Point, a.setting.Words)
	switch {
	case writeErr == nil || isException(writeErr):
		return writeErr
	case a.delivery.OneShot && wasElsewhere: // The address of a command may clear itself, so only the change of the read-back tells.
		return nil
	case !a.delivery.OneShot:
		if words, err := a.connection.readWords(a.Point, a.Write, time.Now()); err == nil && slices.Equal(words, a.setting.Words) {
			return nil
		}
	}
	return fmt.Errorf("%w; its effect is unknown", writeErr)
}

// recheckOrder fails if the order has expired, or was superseded or passed to another process, while it waited for the unit.
func (a *attempt) recheckOrder(ctx context.Context) error {
	if time.Since(a.receivedAt) > bridge.MaxDeliveryAge {
		ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
		defer cancel()
		state, err := a.consumer.PollSupersession(ctx, a.delivery.ID, 0, false)
		if state.Superseded || errors.Is(context.Cause(ctx), bridge.ErrPreempted) {
			return bridge.ErrPreempted
		} else if err != nil {
			return fmt.Errorf("ask the peer whether the order still holds: %w", err)
		}
	}
	if lifetime := a.delivery.ExpiresInSeconds; lifetime != nil && time.Since(a.receivedAt).Seconds() >= *lifetime {
		return errors.New("the order has expired")
	}
	return context.Cause(ctx)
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
