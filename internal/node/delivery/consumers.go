package delivery

import (
	"context"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxConsumerCount bounds the consumers of one peer; Open refuses more.
	maxConsumerCount = 64
	// stateNamePrefix precedes a consumer's name in the name of its state file.
	stateNamePrefix = "consumer."
	// maxConsumerNameLength leaves room for stateNamePrefix in a file name.
	maxConsumerNameLength = 64
)

var consumerNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_.-]*$`)

// Consumers is the set of named durable consumers of a Log. A change is on disk before the call that makes it returns.
//
// The lock order is changeMutex, the core (in Config.Assess), then either mutex or Log.mutex, then the store.
type Consumers struct {
	log *Log

	// changeMutex serializes changes and guards tombstones. It is held during disk writes, never while a client is awaited.
	changeMutex sync.Mutex
	tombstones  tombstones

	// mutex guards the fields below and is never held during I/O.
	mutex sync.Mutex
	// states holds values that are replaced, never modified.
	states     map[string]*consumerState
	activities map[string]activity
	wakeCount  uint64
	// changed is closed to wake the waiting calls of Next. It is nil if none has asked for it.
	changed chan struct{}
}

// Open creates a consumer, or replaces the options of an existing one, and starts a new epoch.
func (c *Consumers) Open(name string, options client.ConsumerOptions) (client.ConsumerStatus, error) {
	if err := c.validateOptions(name, &options); err != nil {
		return client.ConsumerStatus{}, err
	}
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	state, err := c.copyState(name, 0)
	isNew := err != nil
	if isNew {
		if len(c.copyStates()) >= maxConsumerCount {
			return client.ConsumerStatus{}, client.NewError(client.CodeInvalidRequest,
				"this peer has %d consumers, which is the limit; delete one first", maxConsumerCount)
		}
		state = c.createState(name, &options)
	}
	state.Options, state.Epoch, state.EpochGap = options, state.Epoch+state.EpochGap+1, 0
	state = c.log.updateView(state)
	state.handedSinceStart, state.HasImageAttempts = nil, false
	c.log.interruptAttempts(state)
	c.log.reserveEntry(state, state.Position+1, 1)
	if err := c.saveState(name, state); err != nil {
		return client.ConsumerStatus{}, err
	}
	if isNew { // A process that only ever opens its consumer does not serve it.
		c.recordRequest(name, 0)
	}
	c.Wake() // Refuses the waiting calls of the previous epoch.
	return c.describeState(name, state), nil
}

// GetOptions returns the options of a consumer, or the default ones if it does not exist.
func (c *Consumers) GetOptions(name string) (options client.ConsumerOptions) {
	if state := c.copyStates()[name]; state != nil {
		options = state.Options
	}
	return options
}

func (c *Consumers) validateOptions(name string, options *client.ConsumerOptions) error {
	if len(name) > maxConsumerNameLength || !consumerNamePattern.MatchString(name) {
		return client.NewError(client.CodeInvalidRequest,
			"consumer name %.80q must have 1 to %d lowercase letters, digits, '_', '.' or '-'", name, maxConsumerNameLength)
	}
	deviceGroups := slices.DeleteFunc(slices.Clone(c.log.config.Targets), record.IsDeviceTarget)
	for _, group := range options.Groups {
		if !slices.Contains(deviceGroups, group) {
			return client.NewError(client.CodeInvalidRequest, "group %q is not one of this device's groups %q", group, deviceGroups)
		}
	}
	if retry := options.OneShotRetry; retry != "" && retry != client.OneShotRetryNever && retry != client.OneShotRetryAlways {
		return client.NewError(client.CodeInvalidRequest, `one_shot_retry is %.40q, expected "never", "always" or none`, retry)
	}
	if seconds := options.RetryDelaySeconds; seconds < 0 || seconds > maxRetryDelay.Seconds() {
		return client.NewError(client.CodeInvalidRequest, "retry_delay_s is %g, expected 0 to %g", seconds, maxRetryDelay.Seconds())
	}
	return nil
}

// Delete removes a consumer with its position and results.
func (c *Consumers) Delete(name string) error {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	state, err := c.copyState(name, 0)
	if err != nil {
		return err
	}
	if err := c.tombstones.removeState(c.log, name, state); err != nil {
		return err
	}
	c.mutex.Lock()
	delete(c.states, name)
	c.mutex.Unlock()
	c.recordRequest(name, 0)
	c.Wake()
	return nil
}

// Next is TakeNext, but if there is no order, it waits for one until ctx ends.
func (c *Consumers) Next(ctx context.Context, name string, epoch uint64, busySubjects ...string) (client.Delivery, bool, error) {
	c.recordRequest(name, 1)
	defer c.recordRequest(name, -1)
	for {
		consumersChanged, logChanged := c.Changed(), c.log.store.Changed()
		if delivery, isFound, err := c.TakeNext(name, epoch, busySubjects...); isFound || err != nil {
			return delivery, isFound, err
		}
		var timeout <-chan time.Time
		if deadline, exists := c.FindDeadline(name); exists {
			timeout = time.After(deadline - c.log.config.Clock())
		}
		select {
		case <-logChanged:
		case <-consumersChanged:
		case <-timeout:
		case <-ctx.Done():
		}
		if ctx.Err() != nil { // An order must not be handed to a client that has left.
			return client.Delivery{}, false, nil
		}
	}
}

// TakeNext returns the consumer's next order, or false if there is none. One may become available after a change of
// the log, after Wake or Acknowledge, and at the time of FindDeadline. An epoch of 0 is not checked.
// Each of busySubjects counts as having a running order.
func (c *Consumers) TakeNext(name string, epoch uint64, busySubjects ...string) (client.Delivery, bool, error) {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	state, err := c.copyState(name, epoch)
	if err != nil {
		return client.Delivery{}, false, err
	}
	c.recordRequest(name, 0)
	state.isRescanDue, state.busySubjects = state.isRescanDue || state.hasDamagedEntry, busySubjects
	c.log.discardResolvedSuspects(state)
	search := selection{log: c.log, state: state}
	for {
		isFound := search.selectNext()
		switch {
		case search.state.isSaveDue:
			err = c.saveState(name, search.state)
		case search.delivery.Sequence > search.state.markedThrough:
			// Without the marker, the loss of this entry would start no recovery, and its predecessor could follow it.
			err = c.log.store.SyncMarker()
		}
		if err != nil && isFound {
			return client.Delivery{}, false, err
		}
		// A successor may have become known during the sync.
		if isFound && search.decideEntry(search.delivery.Sequence).action != actionDeliver {
			search.withdrawDelivery()
			continue
		}
		c.setState(name, search.state)
		if onHandout := c.log.config.OnHandout; isFound && onHandout != nil {
			onHandout(search.delivery.OneShot)
		}
		return search.delivery, isFound, nil
	}
}

// FindDeadline returns the time of Config.Clock at which to repeat a TakeNext that found nothing, if there is one.
func (c *Consumers) FindDeadline(name string) (deadline time.Duration, exists bool) {
	c.mutex.Lock()
	state := c.states[name]
	c.mutex.Unlock()
	if state == nil {
		return 0, false
	}
	sequence, deadline := state.findNextRetry()
	exists = sequence != 0
	limitDeadline := func(isDue bool, limit time.Duration) {
		if isDue && (!exists || limit < deadline) {
			deadline, exists = limit, true
		}
	}
	now := c.log.config.Clock()
	limitDeadline(state.isRescanDue, state.rescanBudget.ReadyAt(now, 0))
	limitDeadline(state.HasImageAttempts, idleTimeout)
	limitDeadline(len(state.AwaitingCatchUp) > 0, now+catchUpPollInterval)
	return deadline, exists
}

// Acknowledge reports on an order that was handed out. An epoch of 0 is not checked.
func (c *Consumers) Acknowledge(name string, epoch uint64, acknowledgement client.Acknowledgement) error {
	result := acknowledgement.Result
	if !slices.Contains([]client.Result{client.ResultNone, client.ResultApplied, client.ResultFailed, client.ResultRunning, client.ResultDismissed, client.ResultUnstarted}, result) {
		return client.NewError(client.CodeInvalidRequest, `result is %.40q, expected "applied", "failed", "running", "unstarted", "dismissed" or none`, result)
	} else if (acknowledgement.Retry || acknowledgement.Undelivered) && result != client.ResultFailed {
		return client.NewError(client.CodeInvalidRequest, `retry or undelivered requires the result "failed", not %q`, result)
	}
	if acknowledgement.Blocked && !acknowledgement.Undelivered {
		return client.NewError(client.CodeInvalidRequest, "blocked requires undelivered")
	}
	entry, err := c.log.findEntry(acknowledgement.ID)
	if err != nil {
		return err
	}
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	state, err := c.copyState(name, epoch)
	if err != nil {
		return err
	}
	if acknowledgement.Result != client.ResultDismissed && !state.hasPassed(entry.Sequence) { // Others come from operators and subscribers.
		c.recordRequest(name, 0)
	}
	if result == client.ResultDismissed {
		state = c.log.applyUnreadEntries(state, c.log.config.Assess)
	}
	if err := c.log.applyAcknowledgement(state, entry, acknowledgement, epoch != 0); err != nil {
		return err
	}
	c.log.recordMarker(state, entry, acknowledgement)
	c.log.reserveNext(state)
	defer c.signalChange() // A call of Next may wait for the subject, or need a new deadline.
	return c.saveState(name, state)
}

// WithdrawDelivery undoes a handout of which the application has received nothing, unless another has followed it.
func (c *Consumers) WithdrawDelivery(name string, delivery client.Delivery) error {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	state, err := c.copyState(name, 0)
	if err != nil || state.Outstanding != delivery.Sequence || state.Attempt != delivery.Attempt {
		return err
	}
	state.withdrawOutstanding()
	defer c.signalChange()
	return c.saveState(name, state)
}

// Wake makes the consumers assess their held orders again. Call it after peer.Effects.IsEligibilityChanged.
func (c *Consumers) Wake() {
	c.mutex.Lock()
	c.wakeCount++
	c.mutex.Unlock()
	c.signalChange()
}

func (c *Consumers) signalChange() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// Changed returns a channel that is closed at the next Wake or Acknowledge.
func (c *Consumers) Changed() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	return c.changed
}

func (c *Consumers) getActivity(name string) activity {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.activities[name]
}

// recordRequest notes a request of a consumer, and adds waitingCallDelta to the number of its calls of Next.
func (c *Consumers) recordRequest(name string, waitingCallDelta int) {
	now := c.log.config.Clock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if count := c.activities[name].waitingCallCount + waitingCallDelta; count > 0 || c.states[name] != nil {
		c.activities[name] = activity{waitingCallCount: count, lastRequestTime: now, isProcessAlive: c.activities[name].isProcessAlive}
	} else {
		delete(c.activities, name)
	}
}

// copyStates returns the present states, which must not be modified.
func (c *Consumers) copyStates() map[string]*consumerState {
	c.mutex.Lock()
	states := maps.Clone(c.states)
	c.mutex.Unlock()
	for name, state := range states {
		states[name] = c.refreshState(name, state)
	}
	return states
}

// refreshState returns state under the present view, and keeps the result unless state was replaced meanwhile.
func (c *Consumers) refreshState(name string, state *consumerState) *consumerState {
	updated := c.log.updateView(c.log.applyRestoreEpoch(state))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.states[name] == state {
		c.states[name] = updated
	}
	return updated
}

// copyState returns a modifiable copy of a consumer's state.
func (c *Consumers) copyState(name string, epoch uint64) (*consumerState, error) {
	c.mutex.Lock()
	state, wakeCount := c.states[name], c.wakeCount
	c.mutex.Unlock()
	if state == nil {
		return nil, client.NewError(client.CodeNotFound, "consumer %.80q does not exist; open it first", name)
	}
	if epoch != 0 && epoch != state.Epoch {
		return nil, client.NewError(client.CodeConsumerReplaced,
			"consumer %q was opened by another process (epoch %d, now %d); give each process its own name", name, epoch, state.Epoch)
	}
	state = c.refreshState(name, state).clone()
	if state.wakeCount != wakeCount {
		state.wakeCount, state.isRescanDue = wakeCount, true
	}
	return state, nil
}

func (c *Consumers) saveState(name string, state *consumerState) error {
	state.LogEpoch, state.Anchors = c.log.config.LogEpoch, c.log.listAnchors(state.Position)
	state.IsPastReopeningPeriod = state.IsPastReopeningPeriod || c.log.config.Clock() >= reopeningPeriod
	encoded, err := json.Marshal(state)
	if err != nil {
		return err
	}
	lastSequence := c.log.store.LastSequence()
	if err := c.log.store.WriteState(stateNamePrefix+name, encoded); err != nil {
		// The disk may hold either state, so neither's reservation may be used.
		if previous := c.copyStates()[name]; previous != nil {
			c.setState(name, previous.cloneWithoutReservation())
		}
		state.Reservation = nil
		return err
	}
	state.markedThrough, state.isSaveDue = lastSequence, false
	c.setState(name, state)
	return nil
}

func (c *Consumers) setState(name string, state *consumerState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.states[name] = state
}
