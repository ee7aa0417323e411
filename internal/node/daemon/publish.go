package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/wait"
	"marrowbasin.example/quorumcast/record"
)

const (
	// publishTimeout exceeds every wait of the core, so only a disk that hangs, or a long queue of publishers, reaches it.
	publishTimeout = 2 * time.Minute
	// admissionInterval separates the checks for room in the core's queues, which take far longer to drain.
	admissionInterval = 5 * time.Millisecond
	// maxDelayPerRecord limits the wait for other peers to store the earlier publications, so that a slow uplink blocks no publisher.
	maxDelayPerRecord = 5 * time.Millisecond
	// Once maxOvertakingCount records of small requests have passed a large one, the others wait for it, so that it cannot starve.
	maxOvertakingCount = 64
)

// Publish hands a record to the core, and returns once it is on disk. A record
// that fails verification yields an error with client.CodeRefused.
func (d *Daemon) Publish(ctx context.Context, file *record.File) (client.PublishResult, error) {
	return d.PublishRotation(ctx, file, chain.RotationOptions{})
}

// PublishRotation is Publish for a rotation that may omit orders which the peer holds.
func (d *Daemon) PublishRotation(ctx context.Context, file *record.File, options chain.RotationOptions) (client.PublishResult, error) {
	results, errs := d.publishFiles(ctx, []*record.File{file}, options)
	return results[0], errs[0]
}

// PublishOrders is Publish for each of files in sequence. They reach the core together, and so share their syncs.
func (d *Daemon) PublishOrders(ctx context.Context, files []*record.File) ([]client.PublishResult, []error) {
	return d.publishFiles(ctx, files, chain.RotationOptions{})
}

func (d *Daemon) publishFiles(ctx context.Context, files []*record.File, options chain.RotationOptions) ([]client.PublishResult, []error) {
	isDelivered, results := make([]bool, len(files)), make([]client.PublishResult, len(files))
	accepted, errs := d.submit(ctx, files, func(now time.Duration, core *peer.Peer, token uint64, index int) {
		_, isDelivered[index] = d.store.FindEntry(record.OrderID(files[index].ID())) // The core accepts a damaged or pruned order like a new one.
		core.PublishRotation(now, token, files[index], options)
	})
	for index, file := range files {
		if errs[index] != nil {
			d.options.Logger.Warn("record not published", "type", file.Type().String(), "id", file.ID().String(), "error", errs[index])
			continue
		}
		results[index] = client.PublishResult{
			Type: file.Type().String(), ID: file.ID().String(), Duplicate: accepted[index].Duplicate || isDelivered[index], TimeUnknown: accepted[index].IsTimeUnknown,
		}
		results[index].ApplyEffect(client.StatusLocal, d.FindEffect(file.ID()))
	}
	return results, errs
}

// FindEffect returns what keeps consumers from acting on a record now. That is nothing unless it is a stored order.
func (d *Daemon) FindEffect(id record.Hash) (effect client.Effect) {
	if _, isStored := d.store.FindEntry(record.OrderID(id)); isStored {
		d.Call(func(now time.Duration, core *peer.Peer) { effect = findEffect(now, core, record.OrderID(id)) })
	}
	return effect
}

func findEffect(now time.Duration, core *peer.Peer, id record.OrderID) (effect client.Effect) {
	order, isKnown := core.FindOrder(id)
	if !isKnown {
		return client.Effect{Status: client.StatusUnavailable, Reason: "it is of a branch that this peer has left by a pin"}
	}
	successor, isSuperseded := core.FindSuccessor(now, id)
	command, isOutranked := core.FindHigherCommand(id)
	assessment, _ := core.Actuators().AssessOrder(now, id, actuator.Options{})
	switch higher := cmp.Or(successor, command); {
	case isSuperseded:
		effect.Status, effect.SupersededBy = client.StatusSuperseded, successor.String()
	case assessment.IsExpired:
		return client.Effect{Status: client.StatusExpired}
	case order.Validity == orderset.Invalid:
		return client.Effect{Status: client.StatusUnavailable, Reason: "the seal of its generation does not list it"}
	case isOutranked:
		effect.Status, effect.SupersededBy = client.StatusOutranked, command.String()
	case order.IssuedAt < core.OrderSet().WindowStart() && !core.IsHeadKept(id):
		return client.Effect{Status: client.StatusUnavailable,
			Reason: "it is older than the retention window, and only an operator's peer or a witness keeps such an order for other devices"}
	case higher != record.OrderID{}:
		effect.Status, effect.SupersededBy = client.StatusPossiblySuperseded, higher.String()
	}
	// A publisher disregards a higher order of its own batch, so that one must not hide another's.
	if effect.Status == client.StatusOutranked || effect.Status == client.StatusPossiblySuperseded {
		isNamed := func(other record.OrderID) bool { return other.String() == effect.SupersededBy }
		if unexpected := core.ListUnexpectedOrders(id); len(unexpected) > 0 && !slices.ContainsFunc(unexpected, isNamed) {
			effect.Status, effect.SupersededBy = client.StatusPossiblySuperseded, unexpected[0].String()
		}
	}
	if effect.SupersededBy != "" {
		effect.VersionToExceed = core.FindHighestVersion(&order.Entry)
	}
	return effect
}

// ListHeads returns the heads of every target whose subjects match subjectPatterns, by subject and then by ascending rank.
// The entries have only the fields of a header.
func (d *Daemon) ListHeads(subjectPatterns []string) (entries []store.Entry) {
	var heads []peer.KnownOrder
	scope := orderset.AllTargets
	if !strings.Contains(strings.Join(subjectPatterns, ""), "*") { // Listing all heads of a large fleet blocks the core for 0.4 s.
		scope.Subjects = subjectPatterns
	}
	if !slices.Equal(subjectPatterns, []string{""}) { // A client probes the endpoint with this pattern, which matches no order.
		d.Call(func(_ time.Duration, core *peer.Peer) { heads = core.ListHeads(scope) })
	}
	for index := range heads {
		if head := &heads[index]; actuator.MatchesPatterns(subjectPatterns, head.Subject.String()) {
			entries = append(entries, store.Entry{
				ID: head.ID, Generation: head.Generation, Version: head.Version, IssuedAt: head.IssuedAt, ExpiresAt: head.ExpiresAt,
				Subject: head.Subject.String(), TargetGroups: head.Targets.List(), OneShot: head.OneShot, Tombstone: head.Tombstone,
				Compressed: head.Compressed,
			})
		}
	}
	slices.SortStableFunc(entries, func(a, b store.Entry) int { return cmp.Compare(a.Subject, b.Subject) })
	return entries
}

// Confirm waits until other peers have the records, or their transfer makes no more progress.
func (d *Daemon) Confirm(ctx context.Context, ids []record.Hash) ([]client.PublishStatus, error) {
	results, err := d.collectResults(ctx, d.startCalls(len(ids), func(now time.Duration, core *peer.Peer, token uint64, index int) {
		core.Confirm(now, token, ids[index])
	}))
	statuses := make([]client.PublishStatus, len(results))
	for index, result := range results {
		switch {
		case result.Err != nil:
			return nil, client.NewError(client.CodeNotFound, "%v", result.Err)
		case result.Confirmation.IsConfirmed:
			statuses[index] = client.StatusConfirmed
		case result.Confirmation.HolderCount > 0:
			statuses[index] = client.StatusUnwitnessed
		default:
			statuses[index] = client.StatusLocal
		}
	}
	return statuses, err
}

// PinChain makes the peer follow chain, and returns once that is on disk.
func (d *Daemon) PinChain(ctx context.Context, chain *record.Chain) error {
	_, errs := d.submit(ctx, []*record.File{nil}, func(now time.Duration, core *peer.Peer, token uint64, _ int) { core.Pin(now, token, chain) })
	if errs[0] != nil {
		return errs[0]
	}
	if err := d.options.Directory.ReplaceAbandonedChain(chain); err != nil {
		return fmt.Errorf("the pin is in force, but the enrolled chain may be of the abandoned branch: %w; correct that and pin again", err)
	}
	return nil
}

// submit calls start for each of files once the core has room for them, and waits for the results or a timeout.
// files is the argument of peer.Peer.MustDelayPublications.
func (d *Daemon) submit(ctx context.Context, files []*record.File, start startFunc) ([]peer.PublishResult, []error) {
	ctx, cancel := context.WithTimeoutCause(ctx, publishTimeout, fmt.Errorf("timeout after %s", publishTimeout))
	defer cancel()
	var results []peer.PublishResult
	calls, err := d.admitPublications(ctx, files, start)
	if err == nil {
		results, err = d.collectResults(ctx, calls)
	}
	errs := make([]error, len(files))
	for index := range errs {
		if err != nil {
			errs[index] = fmt.Errorf("the record is not confirmed on disk: %w; publish it again, here or at another peer", err)
		} else if results[index].Err != nil {
			errs[index] = classifyPublishError(results[index].Err)
		}
	}
	return results, errs
}

// publisherQueues has one queue for small requests and one for large ones. Each slot is a semaphore of capacity 1.
type publisherQueues struct {
	smallSlot, largeSlot chan struct{}
	// overtakingCount is the number of records in the small requests that have passed the holder of largeSlot.
	overtakingCount atomic.Int64
}

// admitPublications serves the publishers of each queue in the sequence of their arrival. Only one of each competes for the core,
// so that their number does not reduce the share of the packets that spread their orders.
func (d *Daemon) admitPublications(ctx context.Context, files []*record.File, start startFunc) (pendingCalls, error) {
	queues, isSmall := &d.publishers, peer.IsSmallPublication(files)
	slot := queues.largeSlot
	if isSmall {
		slot = queues.smallSlot
	}
	select {
	case slot <- struct{}{}:
		defer func() { <-slot }()
	case <-ctx.Done():
		return pendingCalls{}, context.Cause(ctx)
	}
	if !isSmall {
		queues.overtakingCount.Store(0)
	}
	isOvertaking := func() bool { return isSmall && len(queues.largeSlot) > 0 }
	mustYield := func() bool { return isOvertaking() && queues.overtakingCount.Load() >= maxOvertakingCount }
	for startedAt := time.Now(); mustYield() || d.mustDelayPublications(files, time.Since(startedAt)); {
		if d.ctx.Err() != nil {
			return pendingCalls{}, errShuttingDown
		} else if !wait.Sleep(ctx, admissionInterval) {
			return pendingCalls{}, context.Cause(ctx)
		}
	}
	if isOvertaking() {
		queues.overtakingCount.Add(int64(len(files)))
	}
	return d.startCalls(len(files), start), nil
}

func (d *Daemon) mustDelayPublications(files []*record.File, delay time.Duration) bool {
	d.loop.mutex.Lock()
	defer d.loop.mutex.Unlock()
	return d.loop.core.MustDelayPublications(files) ||
		delay < time.Duration(len(files))*maxDelayPerRecord && d.loop.core.IsPublicationBacklogDraining(time.Since(d.loop.origin))
}

// startFunc makes the call of the core with index, which is answered by a peer.PublishResult with token.
type startFunc func(now time.Duration, core *peer.Peer, token uint64, index int)

// pendingCalls are calls with consecutive tokens. The capacity of arrivals is their number.
type pendingCalls struct {
	firstToken uint64
	arrivals   chan peer.PublishResult
}

// startCalls calls start count times, each with a new token.
func (d *Daemon) startCalls(count int, start startFunc) pendingCalls {
	calls := pendingCalls{arrivals: make(chan peer.PublishResult, count)}
	d.Call(func(now time.Duration, core *peer.Peer) {
		calls.firstToken = d.loop.lastToken + 1
		for index := range count {
			d.loop.lastToken++
			d.loop.publishWaiters[d.loop.lastToken] = calls.arrivals // The core's result removes the entry, also if nobody waits.
			start(now, core, d.loop.lastToken, index)
		}
	})
	return calls
}

// collectResults waits for the core's result of each call.
func (d *Daemon) collectResults(ctx context.Context, calls pendingCalls) ([]peer.PublishResult, error) {
	results := make([]peer.PublishResult, cap(calls.arrivals))
	for range results {
		select {
		case result := <-calls.arrivals:
			results[result.Token-calls.firstToken] = result
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-d.ctx.Done():
			return nil, errShuttingDown
		}
	}
	return results, nil
}

// classifyPublishError separates a bad record from a peer that cannot store or judge it yet. An unknown
// generation is a refusal, since anyone can claim one.
func classifyPublishError(err error) error {
	_, isDiskError := errors.AsType[diskError](err)
	temporaryErrors := []error{peer.ErrNotStored, orderset.ErrWriteBacklog, orderset.ErrSealPending, chain.ErrChainInDoubt, witness.ErrClocksAwaited}
	if isDiskError || slices.ContainsFunc(temporaryErrors, func(target error) bool { return errors.Is(err, target) }) {
		return err
	}
	return client.NewError(client.CodeRefused, "%v", err)
}
