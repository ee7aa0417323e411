// Package cell serves stations that share one half-duplex radio channel. A base peer broadcasts each order and
// checkpoint once, and a station verifies everything itself.
//
// The package does no I/O and is not safe for concurrent use. docs/radio.md describes the protocol.
package cell

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"
)

const (
	// DefaultKbit is the channel rate of a base that states none.
	DefaultKbit = 9.6
	// MaxBaseCount limits Settings.Bases.
	MaxBaseCount = 4

	minKbit, maxKbit = 2.4, 10_000
	// typeBroadcast is the first byte of each broadcast. No packet of a session starts with it.
	typeBroadcast = 0x20
)

// Settings make a peer a base or a station. With the zero value it is neither.
type Settings struct {
	// Broadcast makes the peer a base. It is the broadcast or multicast address, with the port on which the stations receive.
	// The driver sends packets for it from the peer's usual socket.
	Broadcast netip.AddrPort
	// Kbit is the rate of a base's channel, or 0 for DefaultKbit. Stations learn it from their base.
	Kbit float64
	// Bases makes the peer a station, and lists the unicast addresses of its bases in the order of preference.
	// The driver reports a broadcast like any other packet, with the base's address as its source.
	Bases []netip.AddrPort
}

// IsBase reports whether the settings are those of a base.
func (s *Settings) IsBase() bool { return s.Broadcast.IsValid() }

// IsStation reports whether the settings are those of a station.
func (s *Settings) IsStation() bool { return len(s.Bases) > 0 }

// Validate checks the settings of a peer with the given bootstrap addresses.
func (s *Settings) Validate(bootstrap []netip.AddrPort) error {
	isIndependent := func(address netip.AddrPort) bool { return !slices.Contains(s.Bases, address) }
	switch {
	case s.IsBase() && s.IsStation():
		return errors.New("a peer cannot be both the base of a cell and a station")
	case s.Kbit != 0 && !(s.Kbit >= minKbit && s.Kbit <= maxKbit):
		return fmt.Errorf("channel rate %g kbit/s is outside %g to %d", s.Kbit, minKbit, maxKbit)
	case len(s.Bases) > MaxBaseCount:
		return fmt.Errorf("a station has %d bases, limit %d", len(s.Bases), MaxBaseCount)
	case s.IsStation() && len(bootstrap) > 0 && !slices.ContainsFunc(bootstrap, isIndependent):
		return errors.New("a station needs a bootstrap peer that is not one of its bases, since a base must not be its only witness")
	}
	return nil
}

// IsBroadcast reports whether datagram has the type of a base's broadcast. It authenticates nothing.
func IsBroadcast(datagram []byte) bool { return len(datagram) > 0 && datagram[0] == typeBroadcast }

// State says what a peer does in its cell.
type State string

// The states. The zero value is that of a peer without a cell.
const (
	// StateBroadcasting and StateStandby are those of a base with and without stations.
	StateBroadcasting State = "broadcasting"
	StateStandby      State = "standby"
	// StateJoining is that of a station that no base has admitted on a link yet, or whose base has become silent.
	// With a key from before a restart, it may get orders already.
	StateJoining State = "joining"
	// StateServed means that the base supplies orders and checkpoints.
	StateServed State = "served"
	// StateUnserved means that the base is heard, but supplies no checkpoint that the station can satisfy.
	StateUnserved State = "unserved"
)

// Status is a snapshot of a base or a station.
type Status struct {
	State State
	// Kbit is the channel rate, and StationCount the number of stations that the base has admitted.
	Kbit         float64
	StationCount int
	// Base and BaseName identify the base with which a station has a link, or to which it listens.
	// Silence is the time since its last broadcast.
	Base     netip.AddrPort
	BaseName string
	Silence  time.Duration
	// BacklogCount counts the orders that a base has yet to broadcast, or the blocks that a station has yet to decode.
	BacklogCount int
	Counters     Counters
}

// Counters are totals since the start: of what a base has sent, or a station has received.
type Counters struct {
	Broadcasts, BroadcastBytes uint64
	// RepairRequests counts those that a base has received, or a station has sent.
	RepairRequests uint64
	// RefusedBroadcasts counts the packets from a station's base that have failed a check.
	RefusedBroadcasts uint64
	// Rekeys counts the replacements of a base's key, and Joins the admissions.
	Rekeys, Joins uint64
}
