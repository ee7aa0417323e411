package daemon

import (
	"math"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/record"
)

const (
	deliveryDeadline = 30 * time.Second
	// An order needs deliveryRoundTripCount round trips for its offer, its request and one loss, and then
	// its payload and orderOverhead bytes at half of the downlink's rate.
	deliveryRoundTripCount = 3
	orderOverhead          = 300
	maxSmallOrderSize      = 1000
)

func describeLink(core *peer.Status) client.LinkStatus {
	access := core.Access
	if core.Cell.Base.IsValid() { // A station measures nothing, and has the rate of the channel from its base.
		rate := link.ConvertKbit(core.Cell.Kbit)
		access.Uplink, access.Downlink, access.IsUplinkMeasured, access.IsDownlinkMeasured = rate, rate, true, true
	}
	status := client.LinkStatus{NAT: string(core.NAT), NATTimeoutSeconds: math.Floor(access.NATTimeout.Seconds()), Role: "leaf", Metered: access.IsMetered}
	if access.IsHub {
		status.Role = "hub"
	} else if access.IsRelay {
		status.Role = "relay"
	}
	if access.IsUplinkMeasured {
		status.UplinkKbit = math.Round(10*access.Uplink.Kbit()) / 10
	}
	if access.IsDownlinkMeasured {
		status.DownlinkKbit = math.Round(10*access.Downlink.Kbit()) / 10
	}
	if access.IsMTUMeasured {
		status.MTU = access.MTU
	}
	var roundTrip time.Duration
	for _, neighbor := range core.Neighbors {
		if neighbor.Responsive && (roundTrip == 0 || neighbor.RoundTrip < roundTrip) {
			roundTrip = neighbor.RoundTrip
		}
	}
	status.RoundTripMilliseconds, status.Deadline = float64(roundTrip.Microseconds())/1000, client.CapacityUnknown
	if roundTrip == 0 || !access.IsDownlinkMeasured {
		return status
	}
	switch size := access.Downlink.ComputeBytesIn(deliveryDeadline-deliveryRoundTripCount*roundTrip)/2 - orderOverhead; {
	case size >= record.MaxPayloadSize:
		status.Deadline, status.MaxOrderBytes = client.CapacityAnyOrder, record.MaxPayloadSize
	case size >= maxSmallOrderSize:
		status.Deadline, status.MaxOrderBytes = client.CapacitySmallOrders, size
	default:
		status.Deadline = client.CapacityNone
	}
	return status
}
