package session

const (
	// replayWindowSize is how far behind the newest packet a reordered one is still accepted.
	replayWindowSize = 128
	// maxPacketLag is how far behind the newest packet a truncated number can lie. All others lie ahead.
	maxPacketLag = 4096
)

// replayWindow remembers which of the most recent packet numbers were received.
type replayWindow struct {
	next     uint64 // highest received number plus one
	received [replayWindowSize / 64]uint64
}

// expandNumber returns the packet number whose low 16 bits are truncated. A wrong result fails decryption.
func (w *replayWindow) expandNumber(truncated uint16) uint64 {
	lowest := w.next - min(w.next, maxPacketLag)
	return lowest + uint64(truncated-uint16(lowest))
}

func (w *replayWindow) isFresh(packetNumber uint64) bool {
	if packetNumber >= w.next {
		return true
	}
	word, mask := w.locateBit(packetNumber)
	return w.next-packetNumber <= replayWindowSize && *word&mask == 0
}

// markReceived records a packet number for which isFresh is true.
func (w *replayWindow) markReceived(packetNumber uint64) {
	if packetNumber >= w.next+replayWindowSize {
		w.received, w.next = [len(w.received)]uint64{}, packetNumber
	}
	for ; w.next <= packetNumber; w.next++ {
		word, mask := w.locateBit(w.next)
		*word &^= mask
	}
	word, mask := w.locateBit(packetNumber)
	*word |= mask
}

func (w *replayWindow) locateBit(packetNumber uint64) (word *uint64, mask uint64) {
	return &w.received[packetNumber%replayWindowSize/64], 1 << (packetNumber % 64)
}
