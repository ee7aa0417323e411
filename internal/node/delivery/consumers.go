package delivery

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxConsumerCount bounds the consumers of one peer; Open refuses more.
	maxConsumerCount = 64
	// stateNamePrefix precedes a consumer's name in the name of its state file.
	stateNamePrefix = "consumer."
)

var consumerNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_.-]*$`)

// maxConsumerNameLength leaves room for stateNamePrefix in a file name.
const maxConsumerNameLength = 64

// Consumers is the set of named durable consumers of a Log. A change is on disk
// before the call that makes it returns.
type Consumers struct {
	log *Log

	// changeMutex serializes changes, and is held during disk writes.
	changeMutex sync.Mutex

	// mutex guards the fields below and is never held during I/O.
	mutex sync.Mutex
	// states holds values that are replaced, never modified.
	states  map[string]*consumerState
	changed chan struct{}
}

// LoadConsumers takes the consumers' files out of states, the result of
// store.ReadStates. It must be called before anything is appended to the log.
func LoadConsumers(log *Log, states map[string][]byte) (*Consumers, error) {
	c := &Consumers{log: log, states: map[string]*consumerState{}, changed: make(chan struct{})}
	for stateName, encoded := range states {
		name, isConsumer := strings.CutPrefix(stateName, stateNamePrefix)
		if !isConsumer {
			continue
		}
		delete(states, stateName)
		state := new(consumerState)
		if err := json.Unmarshal(encoded, state); err != nil {
			return nil, fmt.Errorf("decode state %q: %w", stateName, err)
		}
		c.states[name] = state
		lastSequence := log.store.LastSequence()
		if isAhead := state.Position > lastSequence; isAhead || log.store.IsRecovering() {
			state.adaptToRestoredLog(lastSequence)
			// A position beyond the log must not survive a crash, or it would skip new
			// orders. Otherwise a full disk is no reason to refuse to start.
			if err := c.saveState(name, state); err != nil && isAhead {
				return nil, err
			}
		}
	}
	return c, nil
}

// Open creates a consumer, or replaces the options of an existing one, and
// starts a new epoch.
func (c *Consumers) Open(name string, options client.ConsumerOptions) (client.ConsumerStatus, error) {
	if len(name) > maxConsumerNameLength || !consumerNamePattern.MatchString(name) {
		return client.ConsumerStatus{}, client.NewError(client.CodeInvalidRequest,
			"consumer name %.80q must have 1 to %d lowercase letters, digits, '_', '.' or '-'", name, maxConsumerNameLength)
	}
	for _, group := range options.Groups {
		if !slices.Contains(c.log.deviceGroups, group) {
			return client.ConsumerStatus{}, client.NewError(client.CodeInvalidRequest,
				"group %q is not one of this device's groups %q", group, c.log.deviceGroups)
		}
	}
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	state, err := c.copyState(name, 0)
	if err != nil {
		if len(c.List()) >= maxConsumerCount {
			return client.ConsumerStatus{}, client.NewError(client.CodeInvalidRequest,
				"this peer has %d consumers, which is the limit; delete one first", maxConsumerCount)
		}
		if state = new(consumerState); options.StartAtEnd {
			state.Position = c.log.store.LastSequence()
		}
	}
	state.Options = options
	state.Epoch++
	if err := c.saveState(name, state); err != nil {
		return client.ConsumerStatus{}, err
	}
	c.Wake() // Refuses the waiting calls of the previous epoch.
	return c.describeState(name, state), nil
}

// Delete removes a consumer with its position and results.
func (c *Consumers) Delete(name string) error {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	if _, err := c.copyState(name, 0); err != nil {
		return err
	}
	if err := c.log.store.RemoveState(stateNamePrefix + name); err != nil {
		return err
	}
	c.mutex.Lock()
	delete(c.states, name)
	c.mutex.Unlock()
	c.Wake()
	return nil
}

// List returns every consumer, sorted by name.
func (c *Consumers) List() []client.ConsumerStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	statuses := make([]client.ConsumerStatus, 0, len(c.states))
	for _, name := range slices.Sorted(maps.Keys(c.states)) {
		statuses = append(statuses, c.describeState(name, c.states[name]))
	}
	return statuses
}

// Next returns the consumer's next order. If there is none, it waits until ctx
// ends and then returns false. An epoch of 0 is not checked.
func (c *Consumers) Next(ctx context.Context, name string, epoch uint64) (client.Delivery, bool, error) {
	for {
		c.mutex.Lock()
		consumersChanged := c.changed
		c.mutex.Unlock()
		logChanged := c.log.store.Changed()
		if delivery, isFound, err := c.takeNext(name, epoch); isFound || err != nil {
			return delivery, isFound, err
		}
		select {
		case <-logChanged:
		case <-consumersChanged:
		case <-ctx.Done():
			return client.Delivery{}, false, nil
		}
	}
}

func (c *Consumers) takeNext(name string, epoch uint64) (client.Delivery, bool, error) {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	state, err := c.copyState(name, epoch)
	if err != nil {
		return client.Delivery{}, false, err
	}
	delivery, isFound := c.log.selectNext(state)
	if !isFound {
		// Skips are not worth a disk write: after a restart they are decided again.
		c.setState(name, state)
		return client.Delivery{}, false, nil
	}
	if err := c.saveState(name, state); err != nil {
		return client.Delivery{}, false, err
	}
	return delivery, true, nil
}

// Acknowledge completes the outstanding order, or updates the result of an
// earlier one. An epoch of 0 is not checked.
func (c *Consumers) Acknowledge(name string, epoch uint64, acknowledgement client.Acknowledgement) error {
	result := acknowledgement.Result
	if result != client.ResultNone && result != client.ResultApplied && result != client.ResultFailed {
		return client.NewError(client.CodeInvalidRequest, `result is %.40q, expected "applied", "failed" or none`, result)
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
	if entry.Sequence > state.Position || state.Deferred.contains(entry.Sequence) {
		return client.NewError(client.CodeInvalidRequest, "order %s has not been handed to consumer %q yet", entry.ID, name)
	}
	if state.Outstanding == entry.Sequence {
		state.Outstanding, state.Attempt = 0, 0
	}
	state.setResult(entry.Sequence, result, acknowledgement.Reason)
	return c.saveState(name, state)
}

// FindResult combines what the consumers reported for an order: ResultFailed,
// with the consumer's name and reason, if any failed; otherwise ResultApplied if
// any applied it. It never waits for the disk, so the event loop may call it.
func (c *Consumers) FindResult(id record.OrderID) (combined client.Result, reason string) {
	entry, isFound := c.log.store.FindEntry(id)
	if !isFound {
		return client.ResultNone, ""
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(c.states)) {
		switch result, reason := c.states[name].getResult(entry.Sequence); result {
		case client.ResultFailed:
			return result, name + ": " + reason
		case client.ResultApplied:
			combined = result
		}
	}
	return combined, ""
}

// Wake makes waiting calls of Next look again. Call it after Store.MarkLive and Store.FinishRecovery.
func (c *Consumers) Wake() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.changed)
	c.changed = make(chan struct{})
}

// copyState returns a modifiable copy of a consumer's state.
func (c *Consumers) copyState(name string, epoch uint64) (*consumerState, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state, exists := c.states[name]
	if !exists {
		return nil, client.NewError(client.CodeNotFound, "consumer %.80q does not exist; open it first", name)
	}
	if epoch != 0 && epoch != state.Epoch {
		return nil, client.NewError(client.CodeConsumerReplaced,
			"consumer %q was opened by another process (epoch %d, now %d); give each process its own name", name, epoch, state.Epoch)
	}
	return state.clone(), nil
}

func (c *Consumers) saveState(name string, state *consumerState) error {
	encoded, err := json.Marshal(state)
	if err != nil {
		return err
	}
	if err := c.log.store.WriteState(stateNamePrefix+name, encoded); err != nil {
		return err
	}
	c.setState(name, state)
	return nil
}

func (c *Consumers) setState(name string, state *consumerState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.states[name] = state
}

func (c *Consumers) describeState(name string, state *consumerState) client.ConsumerStatus {
	return client.ConsumerStatus{
		Name: name, Options: state.Options, Epoch: state.Epoch,
		UnreadCount:  c.log.store.LastSequence() - state.Position + state.Deferred.countElements() + min(state.Outstanding, 1),
		AppliedCount: state.AppliedCount, FailedCount: state.FailedCount,
	}
}
