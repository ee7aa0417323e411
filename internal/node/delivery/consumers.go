package delivery

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// unreadableRetryDelay is how long a request passes over a subject whose payload it could not read. The core learns of
// the damage within that time.
const unreadableRetryDelay = time.Second

// Consumers serves the requests of the named consumers. A change is on disk before the call that makes it returns.
type Consumers struct {
	// ctx ends when the core's callbacks can no longer be expected.
	ctx      context.Context
	log      *Log
	callCore func(use func(now time.Duration, core *peer.Peer))
	// handouts counts the handouts that await the disk.
	handouts sync.WaitGroup

	// The lock of the core guards the remaining fields.
	isClosed   bool
	observers  map[string]*observer
	activities map[string]*activity
	// deletedNames has the consumers that were deleted since the start. It ends their epochs of any disk.
	deletedNames map[string]bool
}

var errClosed = errors.New("the daemon is shutting down")

// NewConsumers returns the consumers of the core that callCore locks. journal is its peer.Config.Journal.
func NewConsumers(ctx context.Context, log *Log, journal map[string][]byte, callCore func(func(time.Duration, *peer.Peer))) *Consumers {
	c := &Consumers{
		ctx: ctx, log: log, callCore: callCore, observers: loadObservers(log, journal),
		activities: map[string]*activity{}, deletedNames: map[string]bool{},
	}
	log.inspectCore(func(_ time.Duration, core Core) { core.Actuators().SetStopCheck(c.isStopped) })
	return c
}

// Close refuses further handouts. The returned channel is closed once those in progress are on disk and released.
func (c *Consumers) Close() <-chan struct{} {
	c.callCore(func(_ time.Duration, core *peer.Peer) {
		c.isClosed = true
		core.Actuators().CancelReservations()
	})
	released := make(chan struct{})
	go func() {
		c.handouts.Wait()
		close(released)
	}()
	return released
}

// Changed is Log.Changed.
func (c *Consumers) Changed() <-chan struct{} { return c.log.Changed() }

// ConvertOptions returns the options of the core's actuator for those of the API. An observer has one that matches no
// subject, which gives it its name and its epochs.
func ConvertOptions(options client.ConsumerOptions) actuator.Options {
	encoded, _ := json.Marshal(options) // The API has decoded every field from JSON.
	return actuator.Options{
		Subjects: options.Subjects, Groups: options.Groups, IncludesExpired: options.IncludeExpired, IncludesFenced: options.IncludeRecovered,
		RetriesCommands: options.OneShotRetry == client.OneShotRetryAlways, StartsAtEnd: options.StartAtEnd,
		RetryDelay:   time.Duration(options.RetryDelaySeconds * float64(time.Second)),
		AwaitsResult: options.AwaitsResult, IsDisplay: options.Display, IsObserver: options.IncludeSuperseded, DriverData: string(encoded),
		Equipment: options.Equipment,
	}
}

// decodeOptions is the inverse of ConvertOptions.
func decodeOptions(stored actuator.Options) (options client.ConsumerOptions) {
	_ = json.Unmarshal([]byte(stored.DriverData), &options) // An actuator that the lab has installed has the default options.
	return options
}

func validateOptions(options *client.ConsumerOptions) error {
	if retry := options.OneShotRetry; retry != "" && retry != client.OneShotRetryNever && retry != client.OneShotRetryAlways {
		return client.NewError(client.CodeInvalidRequest, `one_shot_retry is %.40q, expected "never", "always" or none`, retry)
	}
	if seconds, limit := options.RetryDelaySeconds, actuator.MaxRetryDelay.Seconds(); seconds < 0 || seconds > limit {
		return client.NewError(client.CodeInvalidRequest, "retry_delay_s is %g, expected 0 to %g", seconds, limit)
	}
	if options.Display && options.AwaitsResult {
		return client.NewError(client.CodeInvalidRequest, "display and awaits_result exclude each other")
	}
	if options.AllTargets && (!options.IncludeSuperseded || !options.Display || len(options.Groups) > 0) {
		return client.NewError(client.CodeInvalidRequest, "all_targets requires include_superseded and display, and excludes groups")
	}
	return nil
}

// awaitCore calls start with the core locked, and waits until it or a later callback of the core has called finish.
func (c *Consumers) awaitCore(start func(now time.Duration, core *peer.Peer, finish func(error))) error {
	result := make(chan error, 1)
	c.callCore(func(now time.Duration, core *peer.Peer) { start(now, core, func(err error) { result <- err }) })
	select {
	case err := <-result:
		return convertError(err)
	case <-c.ctx.Done():
		if len(result) > 0 {
			return convertError(<-result)
		}
		return errClosed
	}
}

func convertError(err error) error {
	switch {
	case errors.Is(err, actuator.ErrNotFound):
		return client.NewError(client.CodeNotFound, "%v", err)
	case errors.Is(err, actuator.ErrReplaced):
		return client.NewError(client.CodeConsumerReplaced, "%v", err)
	case errors.Is(err, actuator.ErrInvalidRequest):
		return client.NewError(client.CodeInvalidRequest, "%v", err)
	}
	return err
}

// awaitConsumer is awaitCore for a request of one consumer. An epoch of 0 is not checked.
func (c *Consumers) awaitConsumer(name string, epoch uint64, start func(time.Duration, *peer.Peer, func(error))) error {
	return c.awaitCore(func(now time.Duration, core *peer.Peer, finish func(error)) {
		_, err := core.Actuators().GetRevision(now, name, epoch)
		if err == nil {
			start(now, core, finish)
			return
		}
		refusal, _ := errors.AsType[*client.Error](convertError(err))
		refusal.Reopen = epoch != 0 && !c.deletedNames[name] && !c.hasEndedEpoch(core, name, epoch)
		finish(refusal)
	})
}

// hasEndedEpoch reports whether another process or a deletion has ended epoch. Otherwise the store has lost it.
func (c *Consumers) hasEndedEpoch(core *peer.Peer, name string, epoch uint64) bool {
	_, _, err := core.Actuators().GetOptions(name)
	return core.Actuators().HasEndedEpoch(name, epoch) || err == nil && c.getActivity(name).isOpenedSinceStart
}

// Open creates a consumer, or replaces the options of an existing one, and starts a new epoch.
func (c *Consumers) Open(name string, options client.ConsumerOptions) (client.ConsumerStatus, error) {
	return c.openConsumer(name, &options)
}

// Resume is Open with the consumer's present options, or with the default ones if it does not exist.
func (c *Consumers) Resume(name string) (client.ConsumerStatus, error) {
	return c.openConsumer(name, nil)
}

func (c *Consumers) openConsumer(name string, options *client.ConsumerOptions) (status client.ConsumerStatus, err error) {
	var epoch uint64
	c.finishScan()
	err = c.awaitCore(func(now time.Duration, core *peer.Peer, finish func(error)) {
		previous, previousEpoch, _ := core.Actuators().GetOptions(name)
		if options == nil {
			options = new(decodeOptions(previous))
		}
		if err := validateOptions(options); err != nil {
			finish(err)
			return
		}
		core.Actuators().Open(now, name, ConvertOptions(*options), func(newEpoch uint64, err error) {
			epoch = newEpoch
			finish(err)
		})
		if _, presentEpoch, _ := core.Actuators().GetOptions(name); presentEpoch != previousEpoch {
			c.recordOpening(now, name, previousEpoch == 0)
			c.openObserver(now, core, name, options, previousEpoch != 0 && !previous.IsObserver)
		}
	})
	if err != nil {
		return status, err
	}
	c.callCore(func(now time.Duration, core *peer.Peer) { status, err = c.describeConsumer(now, core, name) })
	status.Epoch = epoch
	return status, convertError(err)
}

// Delete removes a consumer with its cursors and results.
func (c *Consumers) Delete(name string) error {
	return c.awaitConsumer(name, 0, func(now time.Duration, core *peer.Peer, finish func(error)) {
		c.deletedNames[name] = true
		delete(c.activities, name)
		c.deleteObserver(core, name)
		core.Actuators().Delete(now, name, finish)
	})
}

// Next returns the consumer's next order, or false if there is none before ctx ends. An epoch of 0 is not checked.
// Each of busySubjects counts as having a running order. The caller must Withdraw an order that the consumer cannot get.
func (c *Consumers) Next(ctx context.Context, name string, epoch uint64, busySubjects ...string) (client.Delivery, bool, error) {
	return c.NextAfter(ctx, name, epoch, nil, busySubjects...)
}

// NextAfter is Next with the results of client.NextRequest.
func (c *Consumers) NextAfter(ctx context.Context, name string, epoch uint64, results []client.Acknowledgement, busySubjects ...string) (client.Delivery, bool, error) {
	defer c.recordWaitingCall(name)()
	applied, err := c.prepareResults(name, epoch, results)
	if err != nil {
		return client.Delivery{}, false, err
	}
	var unreadableSubjects []string
	for {
		changed := c.log.Changed()
		handout, retryDelay, err := c.takeNext(name, epoch, applied, slices.Concat(busySubjects, unreadableSubjects))
		if err != nil {
			return client.Delivery{}, false, err
		}
		if applied = nil; handout != nil { // Any further turn follows a sync.
			delivery, isCurrent := c.buildDelivery(name, handout)
			if delivery.Unavailable == client.PayloadMalformed { // No retry can succeed.
				failure := client.Acknowledgement{
					ID: delivery.ID, Attempt: delivery.Attempt, Result: client.ResultFailed, Undelivered: true, Reason: record.ErrInvalidCompression.Error(),
				}
				if err := c.Acknowledge(name, 0, failure); err != nil {
					return client.Delivery{}, false, err
				}
				continue
			}
			if delivery.Unavailable != "" {
				unreadableSubjects = append(unreadableSubjects, delivery.Subject)
			} else if isCurrent {
				return delivery, true, nil
			}
			if err := c.Withdraw(name, delivery); err != nil {
				return client.Delivery{}, false, err
			}
			continue
		}
		if retryDelay <= 0 { // An observer has further entries to examine.
			continue
		} else if len(unreadableSubjects) > 0 {
			retryDelay = min(retryDelay, unreadableRetryDelay)
		}
		select {
		case <-changed:
		case <-time.After(retryDelay):
			unreadableSubjects = nil
		case <-ctx.Done():
		}
		if ctx.Err() != nil { // An order must not be handed to a client that has left.
			return client.Delivery{}, false, nil
		}
	}
}

// prepareResults returns results as acknowledgements for the core. It records those of an observer itself.
func (c *Consumers) prepareResults(name string, epoch uint64, results []client.Acknowledgement) (applied []actuator.Acknowledgement, err error) {
	var options actuator.Options
	c.log.inspectCore(func(_ time.Duration, core Core) { options, _, _ = core.Actuators().GetOptions(name) })
	for _, result := range results {
		id, err := c.log.ResolveOrderID(result.ID)
		if err != nil {
			return nil, err
		}
		if options.IsObserver {
			err = c.Acknowledge(name, epoch, result)
			if _, isRefusal := errors.AsType[*client.Error](err); err != nil && !isRefusal { // takeNext repeats a refusal of the epoch.
				return nil, err
			}
		}
		applied = append(applied, convertAcknowledgement(id, &result))
	}
	return applied, nil
}

// takeNext returns a handout that is on disk. Without one, Log.Wake or the end of retryDelay may change that.
func (c *Consumers) takeNext(name string, epoch uint64, applied []actuator.Acknowledgement, busySubjects []string) (*actuator.Handout, time.Duration, error) {
	var handout *actuator.Handout
	retryDelay, isCounted := wire.Never, false
	err := c.awaitConsumer(name, epoch, func(now time.Duration, core *peer.Peer, finish func(error)) {
		if c.isClosed {
			finish(errClosed)
			return
		}
		c.handouts.Add(1)
		isCounted = true
		onDone := func(taken *actuator.Handout, err error) {
			handout = taken
			finish(err)
		}
		if reader := c.findObserver(now, core, name); reader != nil {
			retryDelay = reader.takeNext(busySubjects, onDone) - now
		} else {
			core.Actuators().TakeNextAfter(now, name, epoch, applied, busySubjects, onDone)
		}
	})
	if isCounted {
		c.handouts.Done()
	}
	if err != nil {
		return nil, 0, err
	}
	return handout, retryDelay, nil
}

// buildDelivery reads the payload of handout. The result has Unavailable set if that fails.
// A slow disk can delay that read, so isCurrent is false if an actuator's order is superseded or may have expired by its end.
func (c *Consumers) buildDelivery(name string, handout *actuator.Handout) (delivery client.Delivery, isCurrent bool) {
	var options actuator.Options
	startedAt := time.Now()
	c.log.inspectCore(func(_ time.Duration, core Core) { options, _, _ = core.Actuators().GetOptions(name) })
	entry, _ := c.log.store.FindEntry(handout.Rank.ID)
	entry.ID, entry.Subject = handout.Rank.ID, handout.Subject
	delivery = client.Delivery{
		Order: c.log.readOrder(entry, options), Attempt: handout.Attempt, Handout: handout.Number, BlockedCount: handout.BlockedCount, Fence: handout.FenceTime,
		Unsynced: handout.IsUnsynced, WasUndelivered: handout.WasUndelivered,
	}
	delivery.Held = "" // The flags are those for a reader without a cursor, which may wait for orders that this consumer has passed.
	if handout.ExpiresIn > 0 {
		delivery.ExpiresInSeconds = new(max(0, handout.ExpiresIn-time.Since(startedAt)).Seconds())
	}
	mayHaveExpired := (delivery.Expired || delivery.ExpiryUnknown) && !options.IncludesExpired
	return delivery, options.IsObserver || !delivery.Superseded && !mayHaveExpired
}

// Withdraw undoes a handout of which the application has received nothing, unless another has followed it.
func (c *Consumers) Withdraw(name string, delivery client.Delivery) error {
	return c.Acknowledge(name, 0, delivery.BuildAcknowledgement(client.ResultUnstarted))
}

// Acknowledge reports on an order that was handed out. An epoch of 0 is not checked.
func (c *Consumers) Acknowledge(name string, epoch uint64, body client.Acknowledgement) error {
	id, err := c.log.ResolveOrderID(body.ID)
	if err != nil {
		return err
	}
	acknowledgement := convertAcknowledgement(id, &body)
	err = c.awaitConsumer(name, epoch, func(now time.Duration, core *peer.Peer, finish func(error)) {
		if epoch != 0 || body.Result == client.ResultRunning { // Others may come from operators and subscribers.
			c.getActivity(name).lastRequestAt = now
		}
		if reader := c.findObserver(now, core, name); reader != nil {
			reader.acknowledge(&acknowledgement, finish)
		} else {
			core.Actuators().Acknowledge(now, name, epoch, acknowledgement, finish)
		}
	})
	return c.classifyAcknowledgementError(id, err)
}

func convertAcknowledgement(id record.OrderID, body *client.Acknowledgement) actuator.Acknowledgement {
	return actuator.Acknowledgement{
		ID: id, Attempt: body.Attempt, Number: body.Handout, Response: actuator.Response(body.Result), Reason: body.Reason,
		Reading:          actuator.Reading{Value: body.Value, IsDrifted: body.Drifted, IsUnreadable: body.Unreadable},
		IsRetryRequested: body.Retry, IsUndelivered: body.Undelivered, IsBlocked: body.Blocked,
	}
}

// WaitForSupersession returns once the order is superseded for the consumer, a command waits for it and includesCommands is set, or ctx ends.
// An epoch of 0 is not checked.
func (c *Consumers) WaitForSupersession(ctx context.Context, name string, epoch uint64, orderID string, includesCommands bool) (state client.Supersession, err error) {
	entry, err := c.log.findEntry(orderID)
	for err == nil {
		changed := c.log.Changed()
		err = c.awaitConsumer(name, epoch, func(now time.Duration, core *peer.Peer, finish func(error)) {
			options, _, _ := core.Actuators().GetOptions(name) // The name exists.
			order, _ := describeOrder(now, core, &entry, options)
			state = client.Supersession{Superseded: order.Superseded, CommandWaiting: includesCommands && core.Actuators().IsCommandWaiting(now, name, entry.ID)}
			finish(nil)
		})
		if state.Superseded || state.CommandWaiting || err != nil || ctx.Err() != nil {
			break
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return state, err
}

// classifyAcknowledgementError gives the refusal of an order that the log lacks the code of a missing order.
func (c *Consumers) classifyAcknowledgementError(id record.OrderID, err error) error {
	if _, isStored := c.log.store.FindEntry(id); !isStored && client.HasCode(err, client.CodeInvalidRequest) {
		return client.NewError(client.CodeNotFound, "order %s is not in this peer's log", id)
	}
	return err
}
