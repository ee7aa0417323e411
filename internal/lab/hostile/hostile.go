// Package hostile builds the misbehaving peers of the scenario format, for the simulator and the cluster runner.
//
// An enrolled hostile peer is the real core with a peer.Interceptor, so it speaks the real protocol.
// Hostile peers collude through what the plan and the workload reveal: every peer's address and behavior,
// and each order from the moment of its publication. Their only shared mutable state is a Census.
// Only the lab imports this package. Package scenario describes each behavior.
package hostile

import (
	"fmt"
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// Config describes one process of a hostile peer.
type Config struct {
	Workload  *workload.Workload
	PeerIndex int
	// TimeZero is the scenario's time 0 on the process's clock.
	TimeZero time.Duration
	// Census is nil if the runner keeps none. Attackers then divide each traffic cap by their expected number.
	Census *Census
	// Core is what an honest peer of the same group would get.
	Core peer.Config
}

// Peer has the methods of peer.Peer that a driver needs.
type Peer interface {
	HandlePacket(now time.Duration, from netip.AddrPort, datagram []byte)
	HandleTimer(now time.Duration)
	HandleOrdersWritten(now time.Duration, ids []record.OrderID, err error)
	HandleOrderRead(now time.Duration, result orderset.ReadResult)
	HandleStateWritten(now time.Duration, name string, err error)
	HandleJournalWritten(now time.Duration, writeCount int, err error)
	Flush(now time.Duration, effects *peer.Effects)
	NextDeadline() time.Duration
}

// New returns a peer with the behavior of its group.
func New(now time.Duration, config Config) (Peer, error) {
	view := newFleetView(config)
	a := &attacker{fleetView: view, census: config.Census}
	switch behavior := view.group.Behavior; behavior {
	case scenario.BehaviorOutsider:
		return newOutsider(now, view, config.Core), nil
	case scenario.BehaviorForge:
		a.behavior = newForge(a)
	case scenario.BehaviorDrop:
		a.behavior = &drop{a}
	case scenario.BehaviorRemovedKeys:
		a.behavior = newRemovedKeys(a, credentials.Device{Certificate: config.Core.Certificate, Key: config.Core.DeviceKey})
	case scenario.BehaviorStall:
		a.behavior = &stall{attacker: a}
	case scenario.BehaviorEclipse:
		a.behavior = newEclipse(a)
	case scenario.BehaviorDelay:
		a.behavior = newDelay(a)
	case scenario.BehaviorCensor:
		c := &censor{attacker: a}
		a.behavior, config.Core.IsBroadcastSuppressed = c, c.isSuppressed
	case scenario.BehaviorLie:
		a.behavior = newLie(a)
	case scenario.BehaviorReplay:
		a.behavior = newReplay(a)
	case scenario.BehaviorLeech:
		a.behavior = newLeech(a)
	default:
		return nil, fmt.Errorf("create hostile peer %d: behavior %q is not supported", config.PeerIndex, behavior)
	}
	config.Core.Interceptor = a
	core, err := peer.New(now, config.Core)
	if err != nil {
		return nil, fmt.Errorf("create hostile peer %d: %w", config.PeerIndex, err)
	}
	if config.Census != nil {
		config.Census.attackers[config.PeerIndex] = a
	}
	return core, nil
}
