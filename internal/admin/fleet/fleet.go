// Package fleet joins the orders of an operator's peer, the roster and the stations' receipts. For each station and subject it
// tells which order is in force, what the station did with it, and how old that knowledge is. It uses only the local API.
package fleet

import (
	"context"
	"encoding/hex"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/admin/roster"
)

// Fleet is safe for concurrent use.
type Fleet struct {
	peer      *client.Client
	createdAt time.Time
	// readMutex keeps the receipts in sequence. It precedes mutex.
	readMutex sync.Mutex

	// mutex guards the fields below, and all orders and stations.
	mutex  sync.Mutex
	roster *roster.Roster
	// stations is indexed like the roster's devices.
	stations []*station
	bySerial map[uint32]*station
	log      orderLog
	profiles map[string]*profile
	// status is that of the operator's peer, whose generation was first seen at generationSeenAt.
	status           client.Status
	generationSeenAt time.Time
	stateCursor      uint64
	indexes          indexTable
	// hasUnsentTargets means that the peer may lack the targets of a station.
	hasUnsentTargets bool
	// absence is that of needsDetail.
	absence         time.Duration
	revokedPrefixes []string
	// saveError is the peer's reason for not saving receipts, and lostUntil the time up to which it has lost some.
	saveError string
	lostUntil time.Time
	// The remaining fields are zero until RestoreReports or Run.
	reports    *reportTable
	isPeerDown bool
	watch      Watch
	watchedAt  time.Time
}

// New returns a Fleet without orders and receipts. Load or Survey must follow.
func New(ctx context.Context, peer *client.Client, devices *roster.Roster) (*Fleet, error) {
	if err := coverage.CheckRoster(devices); err != nil {
		return nil, err
	}
	f := &Fleet{peer: peer, log: newOrderLog(), absence: minAbsence, createdAt: time.Now().Truncate(time.Millisecond)}
	f.setRoster(devices)
	_, err := f.readStatus(ctx)
	return f, err
}

// Load reads the peer's log and its saved receipts. It asks no station.
func (f *Fleet) Load(ctx context.Context) error {
	if err := f.readLog(ctx); err != nil {
		return err
	}
	return f.readStates(ctx)
}

// GetRoster returns the current roster.
func (f *Fleet) GetRoster() *roster.Roster {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.roster
}

// setRoster keeps what is known of the devices whose keys stay. Each other one is due for a survey, as is one with other groups.
func (f *Fleet) setRoster(devices *roster.Roster) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous := f.bySerial
	f.hasUnsentTargets = true
	f.roster, f.stations, f.bySerial, f.stateCursor, f.revokedPrefixes = devices, nil, map[uint32]*station{}, 0, nil
	for _, device := range devices.Devices() {
		s := previous[device.Serial]
		if s == nil || s.DeviceKey != device.DeviceKey {
			s = &station{keyPrefix: hex.EncodeToString(device.DeviceKey[:client.KeyPrefixSize]), schedule: newSchedule()}
		}
		s.Device, s.region = device, devices.GetRegionName(device.Region)
		if targets := device.GetEffectiveCertificate().ListTargets(); !slices.Equal(targets, s.targets) {
			s.targets, s.own = targets, ownOrders{}
			s.repeatRequest()
		}
		f.stations, f.bySerial[device.Serial] = append(f.stations, s), s
	}
	f.recount()
}

// readStatus reports whether the chain's head has changed, which a pin may have done that abandons orders.
func (f *Fleet) readStatus(ctx context.Context) (isChainNew bool, err error) {
	status, err := f.peer.GetStatus(ctx)
	if err != nil {
		return false, err
	}
	return f.setStatus(status), nil
}

func (f *Fleet) setStatus(status client.Status) (isChainNew bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous := f.status
	if f.status = status; status.Generation != previous.Generation {
		f.generationSeenAt = time.Now()
	}
	if !status.StartedAt.Equal(previous.StartedAt.Time) {
		f.repeatOpenRequests()
	}
	if !slices.Equal(status.UnsealedOrders, previous.UnsealedOrders) {
		f.recount()
	}
	return status.ChainHead != previous.ChainHead
}

// readLog replaces the orders. The stations of those that are new become due for a survey.
func (f *Fleet) readLog(ctx context.Context) error {
	log := newOrderLog()
	for delivered, err := range f.peer.ReadOrders(ctx, "") {
		if err != nil {
			return err
		}
		log.loadOrder(delivered)
	}
	f.setLog(log)
	return nil
}

func (f *Fleet) setLog(log orderLog) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for prefix, o := range log.byPrefix {
		if f.reports != nil && !f.log.wasListed[prefix] {
			f.scheduleTargeted(o)
		}
	}
	f.log = log
	f.recount()
}

// readNewOrders adds the orders that have followed readLog, and then the results that have waited for them.
func (f *Fleet) readNewOrders(ctx context.Context) error {
	for delivered, err := range f.peer.ReadOrders(ctx, f.log.cursor) {
		if err != nil {
			return err
		}
		f.addOrder(delivered)
	}
	return f.readStates(ctx)
}
