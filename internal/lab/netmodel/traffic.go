package netmodel

import (
	"sort"
	"time"
)

// After a peer's return, its received bytes are sampled at intervals of minSampleInterval or of
// 1/sampleResolution of the time since the return, whichever is longer.
const (
	minSampleInterval = 50 * time.Millisecond
	sampleResolution  = 50
)

// Traffic counts what crossed one peer's link from time 0, with IP and UDP headers.
type Traffic struct {
	SentBytes, ReceivedBytes             int64
	SentPacketCount, ReceivedPacketCount int64
	UplinkDropCount, DownlinkDropCount   int64
	NATDropCount, OversizeDropCount      int64
	// UplinkTime and DownlinkTime are the transmission times of the packets, lost ones included, and DroppedTime is that
	// of the packets that a full queue dropped. The first station of a cell counts its broadcasts.
	UplinkTime, DownlinkTime, DroppedTime time.Duration
	// Samples is ReceivedBytes over time, from the peer's first return.
	Samples []Sample
}

// Sample is the number of bytes that a peer had received before a time.
type Sample struct {
	At            time.Duration
	ReceivedBytes int64
}

// CountReceivedBytes returns the bytes received between a return of the peer and a later time.
// It rounds the end up to the next sample.
func (t *Traffic) CountReceivedBytes(returnTime, end time.Duration) int64 {
	return t.findReceivedBytes(end) - t.findReceivedBytes(returnTime)
}

func (t *Traffic) findReceivedBytes(at time.Duration) int64 {
	index := sort.Search(len(t.Samples), func(index int) bool { return t.Samples[index].At >= at })
	if index == len(t.Samples) {
		return t.ReceivedBytes
	}
	return t.Samples[index].ReceivedBytes
}

// meter maintains a Traffic.
type meter struct {
	Traffic
	returnTimes            []time.Duration // those still to come
	lastReturn, nextSample time.Duration
}

func (m *meter) countSent(now time.Duration, wireSize int) {
	if now >= 0 {
		m.SentBytes += int64(wireSize)
		m.SentPacketCount++
	}
}

func (m *meter) countReceived(now time.Duration, wireSize int) {
	if now < 0 {
		return
	}
	isSampleDue := len(m.Samples) > 0 && now >= m.nextSample
	for len(m.returnTimes) > 0 && m.returnTimes[0] <= now {
		m.lastReturn, m.returnTimes, isSampleDue = m.returnTimes[0], m.returnTimes[1:], true
	}
	if isSampleDue {
		m.Samples = append(m.Samples, Sample{now, m.ReceivedBytes})
		m.nextSample = now + max(minSampleInterval, (now-m.lastReturn)/sampleResolution)
	}
	m.ReceivedBytes += int64(wireSize)
	m.ReceivedPacketCount++
}

func countTime(total *time.Duration, now, duration time.Duration) {
	if now >= 0 {
		*total += duration
	}
}

func countEvent(counter *int64, now time.Duration) {
	if now >= 0 {
		*counter++
	}
}
