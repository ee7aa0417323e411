package netmodel

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// tcpPath connects two ends, of which the first writes, in steps of 1 ms.
type tcpPath struct {
	ends     [2]*TCP
	now      time.Duration
	delay    time.Duration
	isLost   func(senderIndex int, segment Segment) bool
	arrivals map[time.Duration][]func()
	// receivedAt holds the arrival time of each message, and sizes their sizes.
	receivedAt []time.Duration
	sizes      []int
	hasFailed  bool
}

func newTCPPath(delay, stallTimeout time.Duration) *tcpPath {
	p := &tcpPath{delay: delay, arrivals: map[time.Duration][]func(){}, ends: [2]*TCP{NewTCP(1500, stallTimeout), NewTCP(1500, stallTimeout)}}
	p.isLost = func(int, Segment) bool { return false }
	p.runFor(time.Second)
	return p
}

func (p *tcpPath) pollEnd(index int) {
	p.hasFailed = !p.ends[index].Poll(p.now, func(segment Segment) {
		if p.isLost(index, segment) {
			return
		}
		p.arrivals[p.now+p.delay] = append(p.arrivals[p.now+p.delay], func() {
			for _, message := range p.ends[1-index].Receive(p.now, segment) {
				p.receivedAt, p.sizes = append(p.receivedAt, p.now), append(p.sizes, message.Size)
			}
			p.pollEnd(1 - index)
		})
	}) || p.hasFailed
}

func (p *tcpPath) runFor(duration time.Duration) {
	for end := p.now + duration; p.now < end; p.now += time.Millisecond {
		for _, arrive := range p.arrivals[p.now] {
			arrive()
		}
		delete(p.arrivals, p.now)
		p.pollEnd(0)
		p.pollEnd(1)
	}
}

func TestTCPDeliversEveryMessageOnceAndInOrder(t *testing.T) {
	for seed := range uint64(10) {
		p, random := newTCPPath(10*time.Millisecond, time.Hour), rand.New(rand.NewPCG(seed, 0))
		p.isLost = func(int, Segment) bool { return random.Float64() < 0.2 }
		var expected []int
		for range 100 {
			expected = append(expected, 1+random.IntN(3000))
			p.ends[0].Write(Message{Size: expected[len(expected)-1]})
			p.runFor(time.Duration(random.IntN(100)) * time.Millisecond)
		}
		for len(p.sizes) < len(expected) && p.now < time.Hour {
			p.runFor(time.Second)
		}
		if !slices.Equal(p.sizes, expected) {
			t.Errorf("seed %d: received sizes %v, expected %v", seed, p.sizes, expected)
		}
	}
}

func TestTCPLossDelaysLaterMessages(t *testing.T) {
	p := newTCPPath(10*time.Millisecond, time.Hour)
	writtenAt := p.now
	p.isLost = func(int, Segment) bool { return p.now == writtenAt }
	for range 2 {
		p.ends[0].Write(Message{Size: 100})
		p.runFor(time.Millisecond)
	}
	if p.runFor(time.Second); len(p.receivedAt) != 2 || p.receivedAt[1] != p.receivedAt[0] || p.receivedAt[1] < writtenAt+3*p.delay {
		t.Errorf("messages written at %v arrived at %v, expected both with the retransmission of the first", writtenAt, p.receivedAt)
	}
}

func TestTCPTimeoutDoublesUntilTheConnectionFails(t *testing.T) {
	p := newTCPPath(10*time.Millisecond, 10*time.Second)
	var sentAt []time.Duration
	p.isLost = func(int, Segment) bool {
		sentAt = append(sentAt, p.now-time.Second)
		return true
	}
	p.ends[0].Write(Message{Size: 100})
	p.runFor(11 * time.Second)
	// The segment, a tail loss probe, and timeouts from the round trip plus 200 ms.
	expected := []time.Duration{0, 220, 440, 880, 1760, 3520, 7040}
	if !slices.EqualFunc(sentAt, expected, func(a, b time.Duration) bool { return a == b*time.Millisecond }) || !p.hasFailed {
		t.Errorf("transmissions at %v, failed %t, expected %d ms and a failure", sentAt, p.hasFailed, expected)
	}
}
