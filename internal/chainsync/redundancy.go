package chainsync

import "marrowbasin.example/quorumcast/internal/link"

const (
	// Messages up to these sizes get the given number of extra copies on a slow link.
	maxRequestSize, requestCopies             = 64, 3
	maxShortResponseSize, shortResponseCopies = 1024, 1
)

// sendExchange sends a request for rotations or pages, or its response. Orders in flight wait for both exchanges,
// and one lost packet costs a slow link 4 to 7 s of their deadline, so short messages do not wait for a loss there.
func (s *Synchronizer) sendExchange(l *link.Link, message link.Message) {
	if link.IsSlow(s.config.Link) || link.IsSlow(l.Certificate().Link) {
		switch size := len(message.Body) + len(message.Tail); {
		case size <= maxRequestSize:
			message.Copies = requestCopies
		case size <= maxShortResponseSize:
			message.Copies = shortResponseCopies
		}
	}
	l.Send(message)
}
