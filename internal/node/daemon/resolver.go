package daemon

import (
	"cmp"
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/slicesx"
)

const (
	lookupTimeout = 20 * time.Second
	// While a name has no address that answers, the pause between its lookups is a quarter of that time, within these
	// limits. The higher one, for a peer that has neighbors and an old result, spares a metered link.
	minLookupInterval       = time.Second
	maxUrgentLookupInterval = 30 * time.Second
	maxLookupInterval       = 10 * time.Minute
	// refreshInterval is the pause otherwise.
	refreshInterval = time.Hour
)

// parseLiteralAddresses returns the addresses that need no lookup.
func parseLiteralAddresses(addresses []string) (literals []netip.AddrPort) {
	for _, text := range addresses {
		if address, err := netip.ParseAddrPort(text); err == nil {
			literals = append(literals, unmapAddress(address))
		}
	}
	return literals
}

// hostName is the state of a bootstrap or pinned address that needs a lookup.
type hostName struct {
	addresses []netip.AddrPort // A failed lookup keeps the last result.
	// workedAt is the last time at which one of addresses was not failing.
	workedAt, lookedUpAt time.Time
}

// isLookupDue also updates h.workedAt.
func (h *hostName) isLookupDue(now time.Time, failing []netip.AddrPort, hasNeighbors bool) bool {
	if slices.ContainsFunc(h.addresses, func(address netip.AddrPort) bool { return !slices.Contains(failing, address) }) {
		h.workedAt = now
		if hasNeighbors {
			return now.Sub(h.lookedUpAt) >= refreshInterval
		}
		return now.Sub(h.lookedUpAt) >= maxUrgentLookupInterval
	}
	maxInterval := maxUrgentLookupInterval
	if hasNeighbors && len(h.addresses) > 0 {
		maxInterval = maxLookupInterval
	}
	return now.Sub(h.lookedUpAt) >= min(now.Sub(h.workedAt)/4, maxInterval)
}

// listContactEntries returns the addresses of each configured entry. An unresolved host name has none.
func (d *Daemon) listContactEntries() witness.Entries {
	hostNames, lookups := map[netip.AddrPort]string{}, map[string][]netip.AddrPort{}
	for text, name := range d.hostNames {
		lookups[text] = name.addresses
	}
	listEntries := func(texts []string) (entries [][]netip.AddrPort) {
		for index, text := range texts {
			addresses := parseLiteralAddresses([]string{text})
			if name := d.hostNames[text]; name != nil {
				addresses = name.addresses
				for _, address := range addresses {
					hostNames[address] = cmp.Or(hostNames[address], text)
				}
			}
			if !slices.Contains(texts[:index], text) {
				entries = append(entries, addresses)
			}
		}
		return entries
	}
	return witness.Entries{
		Bootstrap: listEntries(d.options.Config.Bootstrap), Pinned: listEntries(d.options.Config.Pinned), HostNames: hostNames, Lookups: lookups,
	}
}

// watchContacts gives the router the core's contacts, and starts a watcher for each new host name among them. The lookups
// run in the background because a device often boots before its link is up. It requires the lock of the core.
func (d *Daemon) watchContacts(core *peer.Peer) {
	d.loop.paths.setContacts(core.GetContactEntries())
	current, next := d.listWitnessAddresses(core)
	texts := slices.Concat(current, next, core.GetHandoverRecipients().ListAddresses(), d.options.Config.Pinned)
	maps.DeleteFunc(d.hostNames, func(text string, _ *hostName) bool { return !slices.Contains(texts, text) })
	for _, text := range texts {
		if _, err := netip.ParseAddrPort(text); err != nil && d.hostNames[text] == nil && !d.loop.isStopped {
			name := &hostName{workedAt: time.Now()}
			d.hostNames[text] = name
			d.goroutines.Go(func() { d.watchHostName(text, name) })
		}
	}
}

// watchHostName gives the core each change of name.addresses, until name leaves d.hostNames or the daemon shuts down.
func (d *Daemon) watchHostName(text string, name *hostName) {
	hasLoggedFailure := false
	for isListed := true; isListed; isListed = isListed && d.sleep(minLookupInterval) {
		isDue := false
		d.Call(func(_ time.Duration, core *peer.Peer) {
			isListed = d.hostNames[text] == name
			isDue = isListed && name.isLookupDue(time.Now(), core.ListFailingContacts(), core.HasNeighbors())
		})
		if !isDue {
			continue
		}
		name.lookedUpAt = time.Now()
		addresses, err := LookUpAddress(d.ctx, text)
		if err != nil && !hasLoggedFailure && d.ctx.Err() == nil {
			d.options.Logger.Warn("host name lookup failed and will be repeated", "address", text, "error", err)
		}
		if err != nil && len(name.addresses) == 0 {
			addresses = d.loop.paths.listProxiedAddresses(text)
		}
		if hasLoggedFailure = err != nil; len(addresses) > 0 && !slices.Equal(addresses, name.addresses) {
			d.Call(func(now time.Duration, core *peer.Peer) {
				name.addresses = addresses
				core.SetContactEntries(now, d.listContactEntries())
				d.watchContacts(core)
			})
		}
	}
}

// LookUpAddress returns the sorted addresses of HOST:PORT.
func LookUpAddress(ctx context.Context, name string) ([]netip.AddrPort, error) {
	host, portText, err := net.SplitHostPort(name)
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	hosts, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	addresses := slicesx.Map(hosts, func(host netip.Addr) netip.AddrPort { return netip.AddrPortFrom(host.Unmap(), uint16(port)) })
	slices.SortFunc(addresses, netip.AddrPort.Compare)
	return addresses, err
}
