package peer

import (
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// IsRecovering reports whether Config.IsRecovering still holds. When it ends, the driver takes the last live orders
// and then records the end durably.
func (p *Peer) IsRecovering() bool { return p.reconciler.IsRecovering() }

// TakeLiveOrders returns orders on disk whose Write had IsBacklog set, and that have since proved to be published
// after the start. The driver calls it periodically during recovery, and clears their flag.
func (p *Peer) TakeLiveOrders() []record.OrderID { return p.reconciler.TakeLiveOrders() }

func (p *Peer) isChainCurrent(now time.Duration) bool {
	return !p.chain.IsDeliveryHeld() && !p.chain.IsAwaitingAmendments(now)
}

// contacts is the Peer in its role as reconcile.Contacts.
type contacts Peer

func (p *contacts) IsConfigured(address netip.AddrPort) bool { return p.overlay.IsConfigured(address) }
func (p *contacts) VisitBootstrap(now time.Duration)         { p.overlay.VisitBootstrap(now) }

func (p *contacts) CountOthers() int {
	count := max(p.config.ContactCount, len(p.config.Bootstrap), len(p.config.Pinned))
	if p.overlay.IsOwnAddressConfigured() {
		count--
	}
	return count
}
