package daemon

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sort"
	"strconv"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

const (
	lookupTimeout = 20 * time.Second
	// While the peer has no neighbor or a pinned name is unresolved, the pause
	// between lookups doubles between these limits.
	minLookupInterval = time.Second
	maxLookupInterval = 30 * time.Second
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

// resolveHostNames keeps the core's bootstrap and pinned addresses current. It
// runs in the background because a device often boots before its link is up.
func (d *Daemon) resolveHostNames() {
	config := &d.options.Config
	names := slices.DeleteFunc(slices.Concat(config.Bootstrap, config.Pinned), func(text string) bool {
		return len(parseLiteralAddresses([]string{text})) > 0
	})
	if len(names) == 0 {
		return
	}
	resolved := map[string][]netip.AddrPort{} // A failed lookup keeps the last result.
	listAddresses := func(texts []string) []netip.AddrPort {
		addresses := parseLiteralAddresses(texts)
		for _, text := range texts {
			addresses = append(addresses, resolved[text]...)
		}
		return addresses
	}
	var lookupTime time.Time
	for interval := minLookupInterval; ; interval = min(2*interval, maxLookupInterval) {
		hasUnresolvedPin := slices.ContainsFunc(config.Pinned, func(text string) bool { return len(listAddresses([]string{text})) == 0 })
		if hasUnresolvedPin || time.Since(lookupTime) >= refreshInterval || d.GetStatus().NeighborCount == 0 {
			lookupTime = time.Now()
			if d.lookUpNames(names, resolved, interval < maxLookupInterval) {
				bootstrap, pinned := listAddresses(config.Bootstrap), listAddresses(config.Pinned)
				d.Call(func(now time.Duration, core *peer.Peer) { core.SetBootstrap(now, bootstrap, pinned) })
			}
		}
		if !d.sleep(interval) {
			return
		}
	}
}

// lookUpNames updates resolved, and reports whether it changed.
func (d *Daemon) lookUpNames(names []string, resolved map[string][]netip.AddrPort, logsFailures bool) (isChanged bool) {
	results := make([][]netip.AddrPort, len(names))
	var lookups sync.WaitGroup
	for index, name := range names {
		lookups.Go(func() {
			var err error
			if results[index], err = lookUpAddress(d.ctx, name); err != nil && logsFailures && d.ctx.Err() == nil {
				d.options.Logger.Warn("host name lookup failed and will be repeated", "address", name, "error", err)
			}
		})
	}
	lookups.Wait()
	for index, name := range names {
		if len(results[index]) > 0 && !slices.Equal(results[index], resolved[name]) {
			resolved[name], isChanged = results[index], true
		}
	}
	return isChanged
}

// lookUpAddress returns the sorted addresses of HOST:PORT.
func lookUpAddress(ctx context.Context, name string) ([]netip.AddrPort, error) {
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
	addresses := make([]netip.AddrPort, len(hosts))
	for index, host := range hosts {
		addresses[index] = netip.AddrPortFrom(host.Unmap(), uint16(port))
	}
	sort.Slice(addresses, func(a, b int) bool { return addresses[a].Compare(addresses[b]) < 0 })
	return addresses, err
}
