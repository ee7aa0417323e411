package drafting

import (
	"time"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

// DeliveryDeadline is the time in which a live order must reach every peer.
const DeliveryDeadline = 30 * time.Second

// The model is that of the scenarios' deadlines: one copy of each order, at half of the downlink rate.
const (
	orderOverheadSize    = 300
	usableRateShare      = 0.5
	slowestSupportedKbit = 9.6
)

// TransferEstimate is the time that orders take on the slowest link. Every peer receives every order, whatever it targets.
type TransferEstimate struct {
	Size         int
	DownlinkKbit float64
	// DeviceName has that link. It is empty if the rate is assumed.
	DeviceName string
	Duration   time.Duration
}

// EstimateTransfer uses the lowest downlink rate that fleet states. If fleet is nil or has only the
// default rate, which is no evidence of a fast link, it assumes the slowest supported link.
func EstimateTransfer(orders []*record.File, fleet *roster.Roster) TransferEstimate {
	estimate := TransferEstimate{DownlinkKbit: slowestSupportedKbit}
	if fleet != nil {
		defaultKbit := record.LinkClass{}.WithDefaults().DownlinkKbit
		for _, device := range fleet.Devices() {
			if rate := device.Link.DownlinkKbit; rate != 0 && rate != defaultKbit && (estimate.DeviceName == "" || rate < estimate.DownlinkKbit) {
				estimate.DownlinkKbit, estimate.DeviceName = rate, device.Name
			}
		}
	}
	for _, order := range orders {
		estimate.Size += len(order.Payload()) + orderOverheadSize
	}
	estimate.Duration = time.Duration(float64(estimate.Size) * 8 / (estimate.DownlinkKbit * usableRateShare) * float64(time.Millisecond))
	return estimate
}
