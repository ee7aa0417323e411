package daemon

import (
	"iter"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/delivery"
	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// ReadOrdersOffline is client.Client.ReadOrders without a daemon. It changes no
// file and does not read the device key.
func ReadOrdersOffline(directory datadir.Directory, afterCursor string) iter.Seq2[client.Order, error] {
	return func(yield func(client.Order, error) bool) {
		if err := scanOrdersOffline(directory, afterCursor, yield); err != nil {
			yield(client.Order{}, err)
		}
	}
}

func scanOrdersOffline(directory datadir.Directory, afterCursor string, yield func(client.Order, error) bool) error {
	snapshot, err := OpenSnapshot(directory)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	config, err := directory.LoadConfig()
	if err != nil {
		return err
	}
	core, err := newOfflineCore(snapshot, config.Clock.Trusted)
	if err != nil {
		return err
	}
	log := delivery.NewLog(snapshot.Store, func(inspect func(time.Duration, delivery.Core)) { inspect(0, core) })
	afterSequence, err := log.ResolveCursor(afterCursor)
	if err != nil {
		return err
	}
	for order := range log.ReadOrders(afterSequence) {
		if !slices.Contains([]string{client.HeldUnsealed, client.HeldRepair, client.HeldRecovery}, order.Held) {
			order.Held = "" // The other holds are those of a running peer.
		}
		if !yield(order, nil) {
			break
		}
	}
	return nil
}

// offlineCore is the delivery.Core and the actuator.Device of a Snapshot. It knows only the orders in the log.
type offlineCore struct {
	snapshot  *Snapshot
	evidence  decision.Evidence
	actuators *actuator.Set
}

func newOfflineCore(snapshot *Snapshot, isClockTrusted bool) (core *offlineCore, err error) {
	core = &offlineCore{snapshot: snapshot, evidence: decision.Evidence{PassedRank: record.MaxRank}}
	if saved, err := fence.DecodeState(snapshot.journal[fence.JournalKey]); err == nil && saved.LogEpoch == snapshot.Store.GetEpoch() {
		core.evidence.Fence = saved.Fence
	} else if snapshot.IsRecovering() {
		core.evidence.Fence.Time = decision.Undated
	}
	core.evidence.IsFenceOpen = snapshot.IsRecovering() && !core.evidence.Fence.IsFirst
	if now := time.Now().UnixMilli(); isClockTrusted {
		core.evidence.Time = decision.Time{IsKnown: true, Earliest: now, Latest: now, PassedThrough: now}
	}
	core.actuators, err = actuator.New(0, actuator.Config{Device: core, Targets: snapshot.Certificate.ListTargets()})
	return core, err
}

func (c *offlineCore) Actuators() *actuator.Set                    { return c.actuators }
func (c *offlineCore) GetEvidence(time.Duration) decision.Evidence { return c.evidence }
func (c *offlineCore) DateStart(time.Duration) (int64, bool)       { return 0, false }

// Only a consumer needs the next five methods.
func (c *offlineCore) ListSubjects(bool) []string                            { return nil }
func (c *offlineCore) ListCommands(string, []string, int64) []actuator.Order { return nil }
func (c *offlineCore) IsAbandoned(record.OrderID) bool                       { return false }
func (c *offlineCore) IsCursorInvalid(record.Rank) bool                      { return false }

func (c *offlineCore) ListUnsealedOrders(string, []string, record.Rank) []actuator.Order { return nil }

func (c *offlineCore) ListOrders(subject string, targets []string, floor record.Rank) []actuator.Order {
	return slicesx.Map(c.snapshot.index.ListCurrent(orderset.NewSubject(subject), targets, floor, c.snapshot.Authority.GetValidity), c.describeEntry)
}

func (c *offlineCore) ListLowerOrders(subject string, targets []string, ceiling record.Rank) []actuator.Order {
	return slicesx.Map(c.snapshot.index.ListBelow(orderset.NewSubject(subject), targets, ceiling, c.snapshot.Authority.GetValidity), c.describeEntry)
}

func (c *offlineCore) FindOrder(id record.OrderID) (actuator.Order, bool) {
	if entry, isKnown := c.snapshot.index.Find(id); isKnown {
		return c.describeEntry(&entry), true
	}
	return actuator.Order{}, false
}

func (c *offlineCore) describeEntry(entry *orderset.Entry) actuator.Order {
	order := peer.KnownOrder{Entry: *entry, Validity: c.snapshot.Authority.GetValidity(entry), IsComplete: !entry.Damaged && !entry.Pruned}
	return actuator.Order{Order: order.ToDecisionOrder(), Subject: entry.Subject.String(), Targets: entry.Targets, IsInvalid: order.Validity == orderset.Invalid}
}
