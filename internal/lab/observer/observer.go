// Package observer checks unmodified quorumcast daemons, one on each machine, under faults that the operator
// causes from outside: power cuts, slow and full disks, pauses, partitions, replaced machines and stepped clocks.
//
// Run is the application on one machine. It uses only the command line and the public API, and appends what it is
// told to a history. Judge gives the histories of all machines to the lab's checker.
package observer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/lab/procstat"
	"marrowbasin.example/quorumcast/internal/lab/realtime"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// retryInterval separates the attempts to publish an order at a peer that is unavailable.
const retryInterval = 500 * time.Millisecond

// Options configures Run.
type Options struct {
	PeerIndex int
	// Executable is the quorumcast program. Directory is its data directory, which Run enrolls if it is absent.
	Executable, Directory, ListenAddress string
	Bootstrap                            []string
	// StartTime is scenario time 0.
	StartTime time.Time
	// Earlier holds the events of earlier calls on this machine, and History receives the new ones.
	Earlier []Event
	History io.Writer
}

type observer struct {
	options  Options
	workload *workload.Workload
	peer     *localcluster.Peer
	timeZero time.Duration // on the monotonic clock
	// startedAt is the scenario time before the enrollment and the start of the daemon, which can take seconds.
	startedAt time.Duration
	fail      context.CancelCauseFunc
	// mutex orders the writes to the history.
	mutex sync.Mutex
}

// checkScenario refuses what an unmodified peer on a real network cannot do.
func checkScenario(description *scenario.Scenario) error {
	isHostile := func(group scenario.Group) bool { return !group.IsHonest() }
	isFault := func(event scenario.Event) bool { return event.Type != scenario.EventPublish }
	if description.History != nil || slices.ContainsFunc(description.Groups, isHostile) || slices.ContainsFunc(description.Events, isFault) {
		return fmt.Errorf("scenario %s has history, behavior or an event other than publish; run it with 'cluster'", description.Name)
	}
	return nil
}

// Run starts one peer's daemon, publishes the orders that enter there and follows its log, until the plan's end.
// After a fault has killed it, call it again with the earlier events.
func Run(ctx context.Context, plan *scenario.Plan, options Options) error {
	if err := checkScenario(plan.Scenario); err != nil {
		return err
	}
	if options.PeerIndex < 0 || options.PeerIndex >= len(plan.Peers) {
		return fmt.Errorf("peer index is %d, expected 0 to %d", options.PeerIndex, len(plan.Peers)-1)
	}
	o := &observer{options: options, workload: workload.New(plan, credentials.Epoch)}
	runCtx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	o.fail = fail
	if err := o.startDaemon(runCtx); err != nil {
		o.recordEvent(Event{Kind: KindFailed, Error: err.Error()})
		return err
	}
	o.peer.Client.SkipsConfirmation = len(plan.Peers) == 1
	var tasks sync.WaitGroup
	tasks.Go(func() { fail(o.peer.WaitForStatus(runCtx, func(client.Status) bool { return false })) }) // until the daemon ends
	tasks.Go(func() {
		fail(o.followLog(runCtx, func() { // A publish before then could replace an order that the log has lost.
			for _, action := range o.listOpenPublishes() {
				tasks.Go(func() { o.publishOrder(runCtx, action) })
			}
		}))
	})
	realtime.SleepFor(runCtx, plan.End-o.now())
	err := context.Cause(runCtx)
	fail(nil)
	tasks.Wait()
	o.peer.Kill()
	if err == nil {
		o.recordEvent(Event{Kind: KindFinished})
	} else if ctx.Err() == nil {
		o.recordEvent(Event{Kind: KindFailed, Error: err.Error()})
	}
	return err
}

func (o *observer) now() time.Duration { return procstat.ReadMonotonicClock() - o.timeZero }

func (o *observer) recordEvent(observed Event) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	observed.PeerIndex, observed.At = o.options.PeerIndex, cmp.Or(observed.At, o.now())
	if err := json.NewEncoder(o.options.History).Encode(observed); err != nil {
		o.fail(fmt.Errorf("write the history: %w", err))
	}
}

func (o *observer) startDaemon(ctx context.Context) error {
	// Only the first start of a boot reads the wall clock, so that a later step of it moves no observation.
	started := Event{Kind: KindStarted, BootID: procstat.ReadBootID(), TimeZero: procstat.ReadMonotonicClock() + time.Until(o.options.StartTime)}
	if index := slices.IndexFunc(o.options.Earlier, func(e Event) bool { return e.Kind == KindStarted && e.BootID == started.BootID }); index >= 0 {
		started.TimeZero = o.options.Earlier[index].TimeZero
	}
	o.timeZero = started.TimeZero
	o.startedAt = o.now()
	started.At = o.startedAt
	directory, device := o.options.Directory, o.workload.Enroll(o.options.PeerIndex)
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		if started.IsNewDisk = true; len(o.options.Earlier) > 0 {
			return fmt.Errorf("data directory %s is gone; for a replaced disk, begin a new history file", directory)
		}
		identity := datadir.Identity{DeviceKey: device.Key, Certificate: device.Certificate, Chain: o.workload.Generations[0].Chain, IsNeverRun: true}
		if err := datadir.Directory(directory).Install(identity, o.options.Bootstrap); err != nil {
			return err
		}
	}
	o.recordEvent(started)
	o.peer = localcluster.NewPeer(device.Certificate, directory, o.options.ListenAddress, o.options.Executable, "run", "--data", directory)
	return o.peer.Start(ctx)
}

// followLog records the whole log, calls onLoaded, and then records each new entry. It returns only with an error.
func (o *observer) followLog(ctx context.Context, onLoaded func()) error {
	cursor := ""
	recordEntry := func(order client.Order) {
		cursor = order.Cursor
		o.recordEvent(Event{Kind: KindRead, Sequence: order.Sequence, ID: order.ID, PayloadHash: sha256.Sum256(order.Payload)})
	}
	for order, err := range o.peer.Client.ReadOrders(ctx, "") {
		if err != nil {
			return fmt.Errorf("read the log: %w", err)
		}
		recordEntry(order)
	}
	o.recordEvent(Event{Kind: KindLoaded})
	onLoaded()
	for order, err := range o.peer.Client.FollowOrders(ctx, cursor) {
		if err != nil {
			return fmt.Errorf("follow the log: %w", err)
		}
		recordEntry(order)
	}
	return ctx.Err()
}

// listOpenPublishes returns the peer's orders that have no answer and were not due before this history began.
func (o *observer) listOpenPublishes() []scenario.Action {
	firstAt, isAnswered := o.startedAt, map[string]bool{}
	for _, earlier := range o.options.Earlier {
		if firstAt = min(firstAt, earlier.At); earlier.Kind == KindConfirmed || earlier.Kind == KindRefused {
			isAnswered[earlier.ID] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(o.workload.Plan.Actions), func(action scenario.Action) bool {
		return action.Type != scenario.ActionPublish || action.Peer != o.options.PeerIndex || action.At < firstAt ||
			isAnswered[o.workload.Orders[action.Index].ID.String()]
	})
}

// publishOrder offers an order from its time until the peer confirms or refuses it.
func (o *observer) publishOrder(ctx context.Context, action scenario.Action) {
	order := o.workload.Orders[action.Index]
	for delay := action.At - o.now(); realtime.SleepFor(ctx, delay); delay = retryInterval {
		switch _, err := o.peer.Client.Publish(ctx, order.File.Armor()); {
		case err == nil:
			o.recordEvent(Event{Kind: KindConfirmed, ID: order.ID.String()})
			return
		case client.HasCode(err, client.CodeRefused):
			o.recordEvent(Event{Kind: KindRefused, ID: order.ID.String(), Error: err.Error()})
			return
		}
	}
}
