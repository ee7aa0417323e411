package daemon

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
)

// maxDeliveryTimeError is the distance from the known time up to which the device's clock dates a delivery.
const maxDeliveryTimeError = time.Second

// knownTime is the interval that the core knew at the monotonic time of readAt.
type knownTime struct {
	earliest, latest, readAt time.Time
}

// newKnownTime returns nil unless known.IsKnown.
func newKnownTime(known decision.Time, readAt time.Time) *knownTime {
	if !known.IsKnown {
		return nil
	}
	return &knownTime{time.UnixMilli(known.Earliest), time.UnixMilli(known.Latest), readAt}
}

// correctTime returns clockTime, or the middle of the interval if k refutes it. An audit compares delivery times with the
// time of a rotation, so a wrong clock would otherwise refute a genuine order, or attest a forged one. k may be nil.
func (k *knownTime) correctTime(clockTime time.Time) time.Time {
	if k == nil {
		return clockTime
	}
	elapsed := time.Since(k.readAt)
	if clockTime.Before(k.earliest.Add(elapsed-maxDeliveryTimeError)) || clockTime.After(k.latest.Add(elapsed+maxDeliveryTimeError)) {
		return k.earliest.Add(elapsed + k.latest.Sub(k.earliest)/2)
	}
	return clockTime
}
