package datadir

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/cell"
)

// CellConfig makes the peer the base of a radio cell, with Broadcast, or a station, with Bases.
type CellConfig struct {
	Broadcast      string   `toml:"broadcast"`
	Kbit           float64  `toml:"kbit"`
	Bases          []string `toml:"bases"`
	MulticastGroup string   `toml:"multicast_group"`
}

// GetSettings returns the core's part of a validated configuration.
func (c *CellConfig) GetSettings() cell.Settings {
	settings := cell.Settings{Kbit: c.Kbit}
	settings.Broadcast, _ = netip.ParseAddrPort(c.Broadcast) // It is empty except at a base.
	for _, base := range c.Bases {
		if address := netip.MustParseAddrPort(base); !slices.Contains(settings.Bases, address) {
			settings.Bases = append(settings.Bases, address)
		}
	}
	return settings
}

// validateCell requires the other addresses to be valid.
func (c *Config) validateCell() error {
	if text := c.Cell.Broadcast; text != "" && !isIPv4Destination(text) {
		return fmt.Errorf("cell.broadcast is %q, expected an IPv4 broadcast or multicast address with the stations' port, such as 10.20.0.255:7450", text)
	}
	for _, text := range c.Cell.Bases {
		if !isIPv4Destination(text) || netip.MustParseAddrPort(text).Addr().IsMulticast() {
			return fmt.Errorf("cell.bases has %q, expected the IPv4 address and port of a base, such as 10.20.0.1:7450", text)
		} else if slices.Contains(c.Pinned, text) {
			return fmt.Errorf("%s is in both cell.bases and pinned; remove it from pinned", text)
		}
	}
	settings := c.Cell.GetSettings()
	if text := c.Cell.MulticastGroup; text != "" {
		if group, _ := netip.ParseAddr(text); !group.Is4() || !group.IsMulticast() {
			return fmt.Errorf("cell.multicast_group is %q, expected an IPv4 multicast address without a port, such as 239.192.0.1", text)
		} else if !settings.IsStation() {
			return errors.New("cell.multicast_group is for a station, and cell.bases is empty; a base states its group in cell.broadcast")
		}
	}
	if settings.Kbit != 0 && !settings.IsBase() {
		return errors.New("cell.kbit is for a base, and cell.broadcast is empty; a station learns the rate from its base")
	}
	host, port, _ := net.SplitHostPort(c.Listen)
	listenHost, _ := netip.ParseAddr(host)
	switch {
	case settings.IsStation() && (host != "" && !listenHost.IsUnspecified() || port == "0"):
		return fmt.Errorf("listen is %q, which receives no broadcast of a base; with cell.bases, give only the port of the base's cell.broadcast, such as %q", c.Listen, DefaultListenAddress)
	case settings.IsBase() && (listenHost.Is6() && !listenHost.IsUnspecified() || port == "0"):
		return fmt.Errorf("listen is %q, but with cell.broadcast it must include the IPv4 address and port in the stations' cell.bases", c.Listen)
	}
	bootstrap := make([]netip.AddrPort, len(c.Bootstrap))
	for index, text := range c.Bootstrap {
		bootstrap[index], _ = netip.ParseAddrPort(text) // A host name counts as another peer than a base.
	}
	if err := settings.Validate(bootstrap); err != nil {
		return fmt.Errorf("[cell]: %w", err)
	}
	if settings.IsStation() && len(bootstrap) == 0 {
		return errors.New("cell.bases is set and bootstrap is empty; a station needs bootstrap peers, since a base must not be its only witness")
	}
	return nil
}

func isIPv4Destination(text string) bool {
	address, _ := netip.ParseAddrPort(text)
	return address.Addr().Is4() && !address.Addr().IsUnspecified() && address.Port() != 0
}
