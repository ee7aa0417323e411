package simulator

import "time"

// peakWindowSeconds is the period over which peak rates are taken.
const peakWindowSeconds = 10

// peakMeter finds the largest sum of any peakWindowSeconds consecutive seconds, from time 0.
type peakMeter struct {
	seconds                     [peakWindowSeconds]int64
	currentSecond               int64
	windowTotal, maxWindowTotal int64
}

func (m *peakMeter) addAmount(at time.Duration, amount int64) {
	if at < 0 {
		return
	}
	second := int64(at / time.Second)
	for m.currentSecond = max(m.currentSecond, second-peakWindowSeconds); m.currentSecond < second; {
		m.currentSecond++
		expired := &m.seconds[m.currentSecond%peakWindowSeconds]
		m.windowTotal, *expired = m.windowTotal-*expired, 0
	}
	m.seconds[second%peakWindowSeconds] += amount
	m.windowTotal += amount
	m.maxWindowTotal = max(m.maxWindowTotal, m.windowTotal)
}

// getPeakRate returns the amount per second in the busiest window.
func (m *peakMeter) getPeakRate() float64 { return float64(m.maxWindowTotal) / peakWindowSeconds }
