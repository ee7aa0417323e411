package peer

import (
	"net/netip"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

// Effects lists the I/O that the driver performs after Peer.Flush.
type Effects struct {
	// Packets are already paced: send them at once.
	Packets []Packet
	// OrderWrites must be appended to the log and synced before the driver calls Peer.HandleOrdersWritten.
	// That synced append is the delivery. Nothing may show an order to an application before it.
	OrderWrites []orderset.Write
	// OrderReads must each be read from the log, in any order, and reported to Peer.HandleOrderRead.
	OrderReads []record.OrderID
	// StateWrites must each replace the named state atomically, in order, and be synced before
	// the driver calls Peer.HandleStateWritten.
	StateWrites []StateWrite
	// StateReads must each be read, in any order, and reported to Peer.HandleStateRead. See Config.LoadState.
	StateReads []string
	// JournalWrites must be appended to the journal atomically and in order, and be synced before the driver calls
	// Peer.HandleJournalWritten.
	JournalWrites []wire.JournalWrite
	// PublishResults answer Peer.Publish.
	PublishResults []PublishResult
	// IsEligibilityChanged means that Peer.AssessOrder may now release an order that it held. The driver wakes the consumers.
	IsEligibilityChanged bool

	packetData []byte // storage of Packets
}

// Packet is one UDP payload. Data is valid until Effects.Reset.
type Packet struct {
	To   netip.AddrPort
	Data []byte
}

// StateWrite is the new content of one named piece of state, such as the address book.
// Empty Data is equivalent to no state, so the driver may remove it.
type StateWrite struct {
	Name string
	Data []byte
}

// PublishResult reports that a published record is on this peer's disk, or why it was refused.
type PublishResult struct {
	Token uint64
	// ID is set for orders.
	ID record.OrderID
	// Duplicate is true if the peer already held the record.
	Duplicate bool
	// IsTimeUnknown means that the issue time of a new order was not checked against the known time.
	IsTimeUnknown bool
	// Confirmation is set for Peer.Confirm.
	Confirmation witness.Confirmation
	Err          error
}

// Reset empties e and keeps its storage.
func (e *Effects) Reset() {
	clear(e.Packets)
	clear(e.OrderWrites)
	clear(e.StateWrites)
	clear(e.JournalWrites)
	*e = Effects{
		Packets: e.Packets[:0], OrderWrites: e.OrderWrites[:0], StateWrites: e.StateWrites[:0], JournalWrites: e.JournalWrites[:0],
		PublishResults: e.PublishResults[:0], packetData: e.packetData[:0], OrderReads: e.OrderReads[:0], StateReads: e.StateReads[:0],
	}
}

func (e *Effects) addPacket(to netip.AddrPort, datagram []byte) {
	start := len(e.packetData)
	e.packetData = append(e.packetData, datagram...)
	e.Packets = append(e.Packets, Packet{To: to, Data: e.packetData[start:len(e.packetData):len(e.packetData)]})
}

// moveTo appends e to target and releases e's storage, which an idle peer should not hold.
func (e *Effects) moveTo(target *Effects) {
	if len(e.Packets)+len(e.StateWrites)+len(e.StateReads)+len(e.JournalWrites)+len(e.PublishResults) == 0 && !e.IsEligibilityChanged {
		return
	}
	for _, packet := range e.Packets {
		target.addPacket(packet.To, packet.Data)
	}
	target.StateWrites = append(target.StateWrites, e.StateWrites...)
	target.StateReads = append(target.StateReads, e.StateReads...)
	target.JournalWrites = append(target.JournalWrites, e.JournalWrites...)
	target.PublishResults = append(target.PublishResults, e.PublishResults...)
	target.IsEligibilityChanged = target.IsEligibilityChanged || e.IsEligibilityChanged
	*e = Effects{}
}
