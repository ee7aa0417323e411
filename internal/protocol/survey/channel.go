package survey

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// A station of a radio cell is polled again after channelRetryInterval, once the others have had their turn.
	channelRetryInterval = 2 * time.Second
	// typicalAnswerSize is assumed until a station has answered.
	typicalAnswerSize = 120
)

// Channel is the shared radio channel of a base or a station. Only the base knows when it is free, so the base
// polls one station at a time, and a station sends one packet for each poll and nothing unasked.
type Channel struct {
	// IsCellLink reports whether a link joins a base and a station. It is nil without a cell.
	IsCellLink func(*link.Link) bool
	// ComputeExchangeTime returns the interval at which a base may start exchanges with these sizes of datagrams.
	// It is nil at a station.
	ComputeExchangeTime func(requestSize, replySize int) time.Duration
}

func (c *Channel) contains(l *link.Link) bool { return c.IsCellLink != nil && c.IsCellLink(l) }

func (c *Channel) isAtStation() bool { return c.IsCellLink != nil && c.ComputeExchangeTime == nil }

func (c *Channel) leadsToStation(l *link.Link) bool { return c.contains(l) && !c.isAtStation() }

func (c *Channel) leadsToBase(l *link.Link) bool { return c.contains(l) && c.isAtStation() }

// pollNextStation polls the station that has been due for longest, in any survey. It returns the time of the next call.
func (s *Surveyor) pollNextStation(now time.Duration) time.Duration {
	var current *session
	var station *link.Link
	dueAt := wire.Never
	for _, candidate := range s.sessions {
		for l, state := range candidate.neighbors.All() {
			isPending := state.pollAt != 0 && state.answer == nil && candidate.pending.contains(l.Certificate().Serial)
			if isPending && state.pollAt < dueAt && s.config.Channel.leadsToStation(l) {
				current, station, dueAt = candidate, l, state.pollAt
			}
		}
	}
	if dueAt > now {
		return dueAt
	}
	state := current.neighbors.Get(station)
	body := current.startPoll(now, station, len(current.orders.prefixes) == 1 || state.needsList)
	s.sendOnChannel(station, KindPoll, body)
	s.reserveChannel(now, station.ComputeWireSize(len(body)), station.ComputeWireSize(max(current.answerSize, typicalAnswerSize)))
	state.pollAt = s.channelFreeAt + channelRetryInterval
	return s.channelFreeAt
}

// reserveChannel keeps further exchanges from the air time of one.
func (s *Surveyor) reserveChannel(now time.Duration, requestSize, replySize int) {
	s.channelFreeAt = max(s.channelFreeAt, now) + s.config.Channel.ComputeExchangeTime(requestSize, replySize)
}

// takeProbeTurn reports whether l may carry an announcement now.
func (s *Surveyor) takeProbeTurn(now time.Duration, l *link.Link) bool {
	if !s.config.Channel.leadsToStation(l) {
		return true
	} else if s.channelFreeAt > now+time.Second {
		return false
	}
	s.reserveChannel(now, l.ComputeWireSize(0), l.ComputeWireSize(0))
	return true
}

// sendOnChannel sends one copy without an acknowledgement, since the base's next poll makes up for a loss.
func (s *Surveyor) sendOnChannel(l *link.Link, kind wire.Kind, body []byte) {
	s.sendMessage(l, link.Message{Kind: kind, Body: body, Unacknowledged: true})
}
