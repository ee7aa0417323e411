package overlay

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// StateName names the saved address book. The driver should keep it when it loses the log.
	StateName = "addresses"

	stateVersion = 1
	// saveDelay lets the changes of a join share one write.
	saveDelay = 2 * time.Second
	// saveInterval is the least time between writes after the first few, to spare flash memory.
	saveInterval = 10 * time.Minute
	// replacementSaveDelay follows the replacement of a link, so that a power cut does not bring back a silent one.
	replacementSaveDelay = 5 * time.Second
	// maxSaveBytesPerSecond makes that time longer for a large registry: about an hour for 60,000 peers.
	maxSaveBytesPerSecond = 300

	// alternateWeight marks a saved descriptor as the alternate address of the next registry entry.
	alternateWeight = 0

	savedTrusted  = 1
	savedNeighbor = 2
)

// saver schedules the writes of the address book.
type saver struct {
	saveAt time.Duration
	delay  time.Duration // doubles with each write, up to a limit
}

func newSaver() saver { return saver{saveAt: wire.Never, delay: saveDelay} }

func (o *Overlay) markStateChanged(now time.Duration) {
	o.saver.saveAt = min(o.saver.saveAt, now+o.saver.delay)
	o.wakeAt(o.saver.saveAt)
}

// markLinkReplaced saves early. The budgets for replacements bound these writes. A registry is too large for them.
func (o *Overlay) markLinkReplaced(now time.Duration) {
	if o.discovery.registry == nil {
		o.saver.saveAt = min(o.saver.saveAt, now+replacementSaveDelay)
	}
	o.markStateChanged(now)
}

func (o *Overlay) saveState(now time.Duration) {
	if o.isDue(now, o.saver.saveAt) {
		encoded := o.encodeState(now)
		maxDelay := max(saveInterval, time.Duration(len(encoded)/maxSaveBytesPerSecond)*time.Second)
		o.saver = saver{saveAt: wire.Never, delay: min(2*o.saver.delay, maxDelay)}
		o.config.SaveState(encoded)
	}
}

func (o *Overlay) encodeState(now time.Duration) []byte {
	awaitsFormer := o.awaitsFormerNeighbors(now)
	encoded := append([]byte{stateVersion, byte(o.nat.score)}, o.book.rankKey[:]...)
	encoded = binary.AppendUvarint(encoded, uint64(len(o.book.candidates)))
	for _, c := range o.book.candidates {
		isSubstitute := func(state *linkState) bool {
			return state.candidate == c && (state.isSubstitute && awaitsFormer || state.isOnTrial)
		}
		isNeighbor := c.isFormer && c.failureCount < maxFailureCount && (awaitsFormer || o.isUrgent()) ||
			c.inUse && o.hasNeighbor(c.serial) && !slices.ContainsFunc(o.chosen, isSubstitute)
		encoded = append(c.appendTo(encoded), encodeBool(c.isTrusted)*savedTrusted|encodeBool(isNeighbor)*savedNeighbor)
		encoded = binary.BigEndian.AppendUint32(encoded, c.source)
	}
	// Without its registry, a restarted bootstrap peer would recommend those who register again first: attackers.
	if registry := o.discovery.registry; registry != nil {
		for _, list := range registry.lists {
			for _, entry := range list.entries {
				if entry.alternate != nil {
					encoded = append((&descriptor{address: *entry.alternate, serial: entry.serial, stratum: entry.stratum}).appendTo(encoded), alternateWeight)
				}
				encoded = binary.AppendUvarint(entry.appendTo(encoded), uint64(max(entry.weight, 1)))
			}
		}
	}
	return encoded
}

// restoreState fills the address book and the registry. The neighbors of the last run are dialed first, so a restart
// gives an attacker no new chance to be chosen. After an error, the entries before it remain.
func (o *Overlay) restoreState(now time.Duration, encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	reader := wire.NewReader(encoded)
	version, score, rankKey := reader.Byte(), int8(reader.Byte()), reader.Bytes(len(o.book.rankKey))
	if version != stateVersion {
		return fmt.Errorf("state version %d, expected %d", version, stateVersion)
	}
	o.nat.score = min(max(score, -maxNATScore), maxNATScore)
	copy(o.book.rankKey[:], rankKey)
	for range reader.Count(reader.Len()) {
		d, flags, source := readDescriptor(reader), reader.Byte(), reader.Uint32()
		if reader.Err() != nil {
			break
		}
		if c := o.book.addDescriptor(d, source, flags&savedTrusted != 0, o.book.limits[d.stratum]); c != nil {
			c.isFormer = flags&savedNeighbor != 0
		}
	}
	var alternate *netip.AddrPort
	for reader.Len() > 0 {
		if d, weight := readDescriptor(reader), reader.Count(maxInboundCount); weight == alternateWeight {
			alternate = new(d.address)
		} else if reader.Err() == nil {
			o.getRegistry().store(now, registration{d, alternate, now, now, float32(weight), 0})
			alternate = nil
		}
	}
	return reader.Err()
}
