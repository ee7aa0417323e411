package link

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Packets of 300 ms have up to 1.5 s of jitter. The first find the queue empty, and the others wait for 2 s.
func TestQueueWaitExcludesTheJitter(t *testing.T) {
	const transmitTime, wait, packetCount = 300 * time.Millisecond, 2 * time.Second, 100
	random, m := rand.New(rand.NewPCG(1, 1)), downlinkMeter{transmitTime: transmitTime}
	var sum time.Duration
	for index := range 2 * packetCount {
		delay := transmitTime + time.Duration(random.Int64N(int64(1500*time.Millisecond)))
		if m.arrivedAt += transmitTime; index < packetCount {
			m.idleAt = m.arrivedAt - transmitTime
		} else {
			delay += wait
		}
		m.recordQueueWait(delay)
		sum += m.filter.wait
	}
	if mean := sum / packetCount; (mean - wait).Abs() > transmitTime {
		t.Errorf("mean wait %v, expected %v within %v", mean, wait, transmitTime)
	}
}

func TestFalseTimestampShowsNoWaitOnAnIdleDownlink(t *testing.T) {
	m := downlinkMeter{transmitTime: time.Second, arrivedAt: 10 * time.Second, idleAt: 8 * time.Second}
	if m.recordQueueWait(30 * time.Second); m.filter.wait > time.Second {
		t.Errorf("wait %v, expected at most the 1s since the downlink was idle", m.filter.wait)
	}
}

func TestLossBurstFactorFollowsTheLengthOfRuns(t *testing.T) {
	for runLength, expected := range map[uint64]float64{1: 1, 4: 3.2} {
		e := new(Endpoint)
		for range 100 {
			e.downlink.recordLossRun(runLength)
		}
		if factor := e.GetLossBurstFactor(); factor < 0.9*expected || factor > 1.1*expected {
			t.Errorf("runs of %d losses give the factor %.2f, expected %.1f", runLength, factor, expected)
		}
	}
}
