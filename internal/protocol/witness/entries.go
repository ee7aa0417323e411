package witness

import (
	"net/netip"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
)

// Entries holds the addresses of each entry of the bootstrap and pinned lists. A host name has none until it resolves.
// A nil list stands for one entry for each address.
type Entries struct {
	Bootstrap, Pinned [][]netip.AddrPort
	// HostNames holds the configured HOST:PORT of each address that a lookup has returned.
	HostNames map[netip.AddrPort]string
	// Lookups holds the addresses of each HOST:PORT, also for the lists of system orders.
	Lookups map[string][]netip.AddrPort
}

// SetEntries follows a lookup of a host name.
func (s *Service) SetEntries(entries Entries) { s.config.Entries = entries }

// listRemoteEntries omits the entries that have led to this peer itself.
func listRemoteEntries(entries [][]netip.AddrPort, configured []overlay.Contact) (remote [][]netip.AddrPort) {
	if entries == nil {
		for _, c := range configured {
			entries = append(entries, []netip.AddrPort{c.Address})
		}
	}
	for _, entry := range entries {
		if !slices.ContainsFunc(configured, func(c overlay.Contact) bool { return c.IsOwn && slices.Contains(entry, c.Address) }) {
			remote = append(remote, entry)
		}
	}
	return remote
}

// countDevices returns the number of witnesses behind entries, given the devices that are known at some addresses.
// Two entries count as one only on evidence: one includes the other's addresses, or both have led to the same device.
// A host name counts once, resolved or not, unless it has led to several devices.
func countDevices(entries [][]netip.AddrPort, devices map[netip.AddrPort]linkKey) int {
	keys := map[linkKey]bool{}
	for _, key := range devices {
		keys[key] = true
	}
	var silent [][]netip.AddrPort
	for _, entry := range slices.SortedStableFunc(slices.Values(entries), func(a, b []netip.AddrPort) int { return len(a) - len(b) }) {
		isKnown := func(address netip.AddrPort) bool { _, found := devices[address]; return found }
		isOutside := func(address netip.AddrPort) bool { return !slices.Contains(entry, address) }
		isIncluded := func(other []netip.AddrPort) bool { return len(other) > 0 && !slices.ContainsFunc(other, isOutside) }
		if !slices.ContainsFunc(entry, isKnown) && !slices.ContainsFunc(silent, isIncluded) {
			silent = append(silent, entry)
		}
	}
	return len(keys) + len(silent)
}

// countWitnesses returns the number of devices that can answer as witnesses.
func (s *Service) countWitnesses() int {
	devices := map[netip.AddrPort]linkKey{}
	for _, w := range s.contacts.list {
		certificate := w.certificate
		if certificate == nil && !s.HasPins() { // With pins, another witness may have taken the address.
			certificate = s.FindWitness(w.Address)
		}
		if certificate != nil {
			devices[w.Address] = certificate.LinkKey
		}
	}
	count := countDevices(s.contacts.entries, devices)
	if s.HasPins() {
		count = min(count, max(1, s.countRemotePins()))
	}
	return count
}

// needsPins reports whether the majority would be too large at a spare that lacks the directory, because a
// witness has several entries.
func (s *Service) needsPins() bool {
	return !s.HasPins() && !s.contacts.usesNeighbors() &&
		fence.CountMajority(countDevices(s.contacts.entries, nil)) > fence.CountMajority(s.countWitnesses())
}
