package daemon

import (
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// gatewaySocket exchanges every datagram with one gateway, behind a prefix that states its remote address.
// So the lab can put its link model in front of the system calls, the buffer and the timestamps of a real socket.
type gatewaySocket struct {
	batchSocket
	gateway  netip.AddrPort
	frames   []byte
	outgoing []datagram
}

// receiveBatch keeps the length of the batch, from which the event loop infers a backlog. A malformed frame yields an empty datagram.
func (s *gatewaySocket) receiveBatch(batchDelay time.Duration) ([]datagram, error) {
	batch, err := s.batchSocket.receiveBatch(batchDelay)
	for index := range batch {
		reader := wire.NewReader(batch[index].data)
		batch[index].address, batch[index].data = reader.AddrPort(), reader.Rest()
	}
	return batch, err
}

func (s *gatewaySocket) sendBatch(batch []datagram) (failedCount int) {
	s.frames, s.outgoing = s.frames[:0], s.outgoing[:0]
	for _, outgoing := range batch {
		offset := len(s.frames)
		s.frames = append(wire.AppendAddrPort(s.frames, outgoing.address), outgoing.data...)
		s.outgoing = append(s.outgoing, datagram{address: s.gateway, data: s.frames[offset:]})
	}
	return s.batchSocket.sendBatch(s.outgoing)
}
