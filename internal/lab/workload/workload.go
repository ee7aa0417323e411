// Package workload signs what a plan needs: the chain, device certificates, orders and rotations.
// Its keys derive from the scenario's seed, so every process of a run derives the same records.
package workload

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// Workload holds the signed records of a run. Rotate needs exclusive access; all other use may be concurrent.
type Workload struct {
	Plan *scenario.Plan
	// Generations holds the administrators of each generation that has started, genesis first.
	Generations []*credentials.Network
	// Rotations holds the rotations that have been signed, indexed like Plan.Rotations.
	Rotations []*record.File
	// Orders is indexed like Plan.Orders. The orders of a generation are signed when it starts, so those
	// of later generations are zero, and those whose time has not come are not public yet.
	Orders []Order

	timeZero        int64
	firstOrderIndex int
	// versions is indexed like Plan.Orders.
	versions []int64
}

// Order is a signed order with the SHA-256 of its payload.
type Order struct {
	credentials.Order
	PayloadHash [32]byte
}

// New signs the orders of generation 1. timeZero is the Unix time of the scenario's time 0 in
// milliseconds, such as credentials.Epoch.
func New(plan *scenario.Plan, timeZero int64) *Workload { return NewPartial(plan, timeZero, 0) }

// NewPartial is New without the orders before firstOrderIndex, which stay zero. It saves the time and memory of
// a long history. Its keys and orders are the true ones, but its rotations do not seal the omitted orders.
func NewPartial(plan *scenario.Plan, timeZero int64, firstOrderIndex int) *Workload {
	w := &Workload{Plan: plan, Orders: make([]Order, len(plan.Orders)), timeZero: timeZero, firstOrderIndex: firstOrderIndex}
	w.draftVersions()
	w.startGeneration(credentials.New(uint64(plan.Scenario.Seed)))
	return w
}

// draftVersions gives each order the version that a desk drafts which knows all earlier orders. The ranks of one
// subject therefore ascend with the indexes of Plan.Orders.
func (w *Workload) draftVersions() {
	w.versions = make([]int64, len(w.Plan.Orders))
	highestVersions := map[string]int64{}
	for index, order := range w.Plan.Orders {
		w.versions[index] = record.ComputeVersion(w.GetIssuedAt(order.At), highestVersions[order.Subject])
		highestVersions[order.Subject] = w.versions[index]
	}
}

// GetIssuedAt converts a scenario time to the Unix time in milliseconds that records carry.
func (w *Workload) GetIssuedAt(at time.Duration) int64 { return w.timeZero + at.Milliseconds() }

// Enroll returns the credentials of a peer. They state only what an operator knows about its link.
func (w *Workload) Enroll(peerIndex int) credentials.Device {
	group := w.Plan.GetGroup(peerIndex)
	link := record.LinkClass{Metered: group.Metered}
	if !group.Undeclared {
		link.UplinkKbit, link.DownlinkKbit = group.Link.UpKbit*group.DeclaredRateFactor, group.Link.DownKbit*group.DeclaredRateFactor
		link.MTU, link.NAT = group.Link.MTU, group.NAT
	}
	var groups []string
	if zoneIndex, found := w.Plan.FindZone(peerIndex); found {
		groups = []string{formatZoneName(zoneIndex)}
	}
	return w.Generations[0].Enroll(record.Certificate{
		Serial: GetSerial(peerIndex), Name: formatPeerName(peerIndex), Operator: slices.Contains(w.Plan.Operators, peerIndex),
		Groups: groups, Link: link,
	})
}

func formatPeerName(peerIndex int) string { return fmt.Sprintf("peer-%d", peerIndex) }

func formatZoneName(zoneIndex int) string { return fmt.Sprintf("zone-%d", zoneIndex) }

// GetSerial returns the serial number of a peer's certificate.
func GetSerial(peerIndex int) uint32 { return uint32(peerIndex) + 1 }

// FindPeer returns the peer whose certificate has a serial number.
func (w *Workload) FindPeer(serial uint32) (peerIndex int, found bool) {
	return int(serial) - 1, serial >= 1 && serial <= uint32(len(w.Plan.Peers))
}

// Rotate signs the next rotation of the plan and the orders of the generation that it starts. The rotation
// seals the outgoing generation's orders for which isHeld is true: those in the entry peer's log.
func (w *Workload) Rotate(isHeld func(orderIndex int) bool) *record.File {
	rotation, outgoing := w.Plan.Rotations[len(w.Rotations)], w.Generations[len(w.Rotations)]
	var sealed []credentials.Order
	for index, order := range w.Plan.Orders {
		if order.Generation == outgoing.Chain.Generation() && index >= w.firstOrderIndex && isHeld(index) {
			sealed = append(sealed, w.Orders[index].Order)
		}
	}
	incoming, file := outgoing.Rotate(credentials.RotationOptions{
		ReplaceCount: rotation.Replace,
		Draft:        record.RotationDraft{IssuedAt: w.GetIssuedAt(rotation.At), SealedOrders: credentials.ListSealEntries(sealed...)},
	})
	w.Rotations = append(w.Rotations, file)
	w.startGeneration(incoming)
	return file
}

// IsTrueChain reports whether chain is a prefix of the chain that the administrators have signed.
func (w *Workload) IsTrueChain(chain *record.Chain) bool {
	return w.Generations[len(w.Generations)-1].Chain.Contains(chain.Generation(), chain.HeadHash())
}

// startGeneration signs the orders of a new generation, on all cores.
func (w *Workload) startGeneration(network *credentials.Network) {
	w.Generations = append(w.Generations, network)
	var signers sync.WaitGroup
	signerCount := runtime.GOMAXPROCS(0)
	for first := range signerCount {
		signers.Go(func() {
			for index := w.firstOrderIndex + first; index < len(w.Orders); index += signerCount {
				if w.Plan.Orders[index].Generation == network.Chain.Generation() {
					w.Orders[index] = w.signOrder(network, index)
				}
			}
		})
	}
	signers.Wait()
}

func (w *Workload) signOrder(network *credentials.Network, orderIndex int) Order {
	order, payload := w.Plan.Orders[orderIndex], w.Plan.GeneratePayload(orderIndex)
	header := record.Header{Subject: order.Subject, IssuedAt: w.GetIssuedAt(order.At), OneShot: order.IsOneShot}
	switch order.Target.Kind {
	case scenario.TargetZone:
		header.TargetGroups = []string{formatZoneName(order.Target.Index)}
	case scenario.TargetDevice:
		header.TargetGroups = []string{record.FormatDeviceTarget(formatPeerName(order.Target.Index))}
	}
	if w.versions[orderIndex] > header.IssuedAt {
		header.Version = w.versions[orderIndex]
	}
	if expiry := order.GetExpiry(); expiry != scenario.Forever {
		header.ExpiresAt = w.GetIssuedAt(expiry)
	}
	binary.BigEndian.PutUint64(header.Nonce[:], uint64(orderIndex)+1)
	return Order{network.SignOrder(header, payload), sha256.Sum256(payload)}
}
