package drafting

import (
	"maps"
	"slices"
	"strings"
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

// TransferEstimate is the time that the worst-off station needs for the orders that target it. A station fetches those
// before all others.
type TransferEstimate struct {
	Size         int
	DownlinkKbit float64
	// DeviceName has that link. It is empty if the rate is assumed.
	DeviceName string
	Duration   time.Duration
}

func newTransferEstimate(size int, downlinkKbit float64, deviceName string) TransferEstimate {
	duration := time.Duration(float64(size) * 8 / (downlinkKbit * usableRateShare) * float64(time.Millisecond))
	return TransferEstimate{Size: size, DownlinkKbit: downlinkKbit, DeviceName: deviceName, Duration: duration}
}

// EstimateTransfer uses the downlink rates that fleet states. If fleet is nil or has only the
// default rate, which is no evidence of a fast link, it assumes the slowest supported link.
func EstimateTransfer(orders []*record.File, fleet *roster.Roster) (worst TransferEstimate) {
	if fleet == nil {
		return newTransferEstimate(computeLargestTargetSize(orders), slowestSupportedKbit, "")
	}
	defaultKbit := record.LinkClass{}.WithDefaults().DownlinkKbit
	hasRate := func(device *roster.Device) bool {
		return device.Link.DownlinkKbit != 0 && device.Link.DownlinkKbit != defaultKbit
	}
	devices, sizes := fleet.Devices(), computeDeviceSizes(orders, fleet)
	if !slices.ContainsFunc(devices, hasRate) {
		return newTransferEstimate(slices.Max(append(sizes, 0)), slowestSupportedKbit, "")
	}
	for index, device := range devices {
		if !hasRate(device) {
			continue
		}
		if estimate := newTransferEstimate(sizes[index], device.Link.DownlinkKbit, device.Name); estimate.Duration > worst.Duration {
			worst = estimate
		}
	}
	return worst
}

// computeDeviceSizes returns the size of the orders that target each device of fleet.
func computeDeviceSizes(orders []*record.File, fleet *roster.Roster) []int {
	const separator = "\x00" // No target contains a control character.
	sizesByTargets, sizes := map[string]int{}, make([]int, len(fleet.Devices()))
	for _, order := range orders {
		sizesByTargets[strings.Join(order.Header().TargetGroups, separator)] += len(order.StoredPayload()) + orderOverheadSize
	}
	for targets, size := range sizesByTargets {
		for _, index := range fleet.ListTargeted(slices.DeleteFunc(strings.Split(targets, separator), isEmpty)) {
			sizes[index] += size
		}
	}
	return sizes
}

func isEmpty(target string) bool { return target == "" }

// computeLargestTargetSize returns the most that orders add up to at a station that is in only one of their groups.
func computeLargestTargetSize(orders []*record.File) int {
	sizesByTarget, untargetedSize := map[string]int{}, 0
	for _, order := range orders {
		size := len(order.StoredPayload()) + orderOverheadSize
		if len(order.Header().TargetGroups) == 0 {
			untargetedSize += size
		}
		for _, target := range order.Header().TargetGroups {
			sizesByTarget[target] += size
		}
	}
	return untargetedSize + slices.Max(append(slices.Collect(maps.Values(sizesByTarget)), 0))
}
