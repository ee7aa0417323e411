package cell

import "time"

// Polls and their answers may use idleExchangeShare of the air time, and busyExchangeShare while orders wait.
const idleExchangeShare, busyExchangeShare = 0.75, 0.15

// ComputeExchangeTime returns the interval at which the base may start exchanges with its stations. The sizes include the IP and UDP headers.
func (b *Base) ComputeExchangeTime(requestSize, replySize int) time.Duration {
	share := idleExchangeShare
	if b.hasBacklog() {
		share = busyExchangeShare
	}
	airTime := computeAirTime(b.rate, requestSize-ipOverhead).Seconds() + (1-initialLossRate)*computeAirTime(b.rate, replySize-ipOverhead).Seconds()
	return time.Duration(airTime / share * float64(time.Second))
}
