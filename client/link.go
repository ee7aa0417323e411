package client

import (
	"fmt"
	"math"
)

// LinkStatus holds what a peer has measured about its own access link. A number is 0 until it is measured.
type LinkStatus struct {
	// The rates include IP headers, and never exceed those set in quorumcast.toml. They can exceed the enrolled ones.
	UplinkKbit   float64 `json:"uplink_kbit"`
	DownlinkKbit float64 `json:"downlink_kbit"`
	MTU          int     `json:"mtu"`
	// RoundTripMilliseconds is the shortest among the neighbors that answer.
	RoundTripMilliseconds float64 `json:"round_trip_ms"`
	// NAT is "none", "cone" (which includes a stateful firewall), "symmetric" or "unknown".
	NAT string `json:"nat"`
	// NATTimeoutSeconds is the longest silence that a mapping was seen to survive.
	NATTimeoutSeconds float64 `json:"nat_timeout_s"`
	// Role is "leaf", "relay" or "hub".
	Role    string `json:"role"`
	Metered bool   `json:"metered"`
	// Deadline says which single orders the link can carry in 30 s, and MaxOrderBytes is the largest payload among them.
	Deadline      DeadlineCapacity `json:"deadline"`
	MaxOrderBytes int              `json:"max_order_bytes"`
	// Path is empty in a daemon that has only UDP.
	Path Path `json:"path,omitempty"`
	// TunnelError says why the last tunnel to a contact failed, while the peer has no neighbor.
	TunnelError string `json:"tunnel_error,omitempty"`
}

// Path says how a peer reaches the fleet.
type Path string

// The values of Path.
const (
	PathUDP Path = "udp"
	// PathTCP means WebSocket connections over TLS, which a peer uses while UDP gets no answer.
	PathTCP Path = "tcp"
)

// DescribePath returns one line for people.
func (s LinkStatus) DescribePath() string {
	switch {
	case s.TunnelError != "":
		return "UDP gets no answer, and TCP fails: " + s.TunnelError
	case s.Path == PathTCP:
		return "TCP (WebSocket over TLS), because UDP gets no answer"
	}
	return "UDP"
}

// DeadlineCapacity says which orders a link can carry within the live deadline.
type DeadlineCapacity string

// The values of DeadlineCapacity.
const (
	CapacityUnknown     DeadlineCapacity = "unknown"
	CapacityAnyOrder    DeadlineCapacity = "any_order"
	CapacitySmallOrders DeadlineCapacity = "small_orders"
	CapacityNone        DeadlineCapacity = "none"
)

// DescribeMeasurements returns one line for people.
func (s LinkStatus) DescribeMeasurements() string {
	formatValue := func(value float64, unit string) string {
		if value == 0 {
			return "unknown"
		}
		return fmt.Sprintf("%.10g%s", value, unit)
	}
	text := s.Role
	if s.Metered {
		text = "metered " + text
	}
	text += fmt.Sprintf(", uplink %s, downlink %s, round trip %s, MTU %s, NAT %s", formatValue(s.UplinkKbit, " kbit/s"), formatValue(s.DownlinkKbit, " kbit/s"),
		formatValue(math.Ceil(s.RoundTripMilliseconds), " ms"), formatValue(float64(s.MTU), ""), s.NAT)
	if s.NATTimeoutSeconds > 0 {
		text += fmt.Sprintf(" with a timeout of at least %.0f s", s.NATTimeoutSeconds)
	}
	return text
}

// DescribeCapacity returns Deadline as text for people.
func (s LinkStatus) DescribeCapacity() string {
	switch s.Deadline {
	case CapacityAnyOrder:
		return "the link can carry an order of any size in 30 s"
	case CapacitySmallOrders:
		return fmt.Sprintf("the link cannot carry an order above %d bytes in 30 s", s.MaxOrderBytes)
	case CapacityNone:
		return fmt.Sprintf("the link cannot reliably carry even a small order in 30 s, at a round trip of %.1f s", s.RoundTripMilliseconds/1000)
	}
	return "cannot tell whether the link can carry an order in 30 s: it is not measured"
}
