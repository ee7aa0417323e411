package cell

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// StationStateName names the saved key of a station.
	StationStateName = "cell-station"
	// A station with a saved key waits for a beacon before it dials. A base without stations sends those rarely, until one dials.
	savedKeyDialDelay = beaconInterval + time.Second
)

// savedStation is the content of StationStateName. An outdated one does no harm, since the base must confirm the key.
type savedStation struct {
	logEpoch uint64
	// certificateTag is that of the certificate with which the station has joined.
	certificateTag uint64
	key            cellKey
	stationCount   int
	address        netip.AddrPort
	signer         *record.Certificate
}

func (s *savedStation) encode() []byte {
	encoded := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{savedStateVersion}, s.logEpoch), s.certificateTag)
	encoded = wire.AppendAddrPort(append(append(encoded, s.key[:]...), byte(s.stationCount)), s.address)
	return append(encoded, s.signer.Encode()...)
}

// decodeSavedStation returns nil unless encoded is a whole state.
func decodeSavedStation(encoded []byte) *savedStation {
	reader := wire.NewReader(encoded)
	version := reader.Byte()
	s := &savedStation{logEpoch: reader.Uint64(), certificateTag: reader.Uint64()}
	copy(s.key[:], reader.Bytes(len(s.key)))
	s.stationCount, s.address = int(reader.Byte()), reader.AddrPort()
	var err error
	if s.signer, err = record.DecodeCertificate(reader.Rest()); err != nil || version != savedStateVersion {
		return nil
	}
	return s
}

// loadKey takes the key of an earlier run, unless the disk was restored or its base is no longer listed.
func (s *Station) loadKey(now time.Duration, encoded []byte) {
	saved := decodeSavedStation(encoded)
	s.listening.savedState = encoded
	if saved == nil || saved.logEpoch != s.config.LogEpoch {
		return
	}
	index := slices.IndexFunc(s.dialer.bases, func(base *baseEntry) bool { return base.address == saved.address })
	if index < 0 {
		return
	}
	s.base, s.signer, s.key, s.cipher = s.dialer.bases[index], saved.signer, saved.key, saved.key.newCipher()
	s.peakStationCount, s.listening.savedStationCount = saved.stationCount, saved.stationCount
	s.listening.isSupported, s.listening.isKeyUntested, s.listening.certificateTag = true, true, saved.certificateTag
	s.dialer.dialAt = now + savedKeyDialDelay + drawDelay(s.config.Random, standbyInterval)
}

// saveKey removes the state unless the station has a key with which it can listen. A failed write only costs a join.
func (s *Station) saveKey() {
	var encoded []byte
	l := &s.listening
	if l.savedStationCount = s.estimateStationCount(); l.isSupported {
		encoded = (&savedStation{s.config.LogEpoch, l.certificateTag, s.key, l.savedStationCount, s.base.address, s.signer}).encode()
	}
	if !slices.Equal(encoded, l.savedState) {
		l.savedState = encoded
		s.config.SaveState(StationStateName, encoded)
	}
}

// forgetKey leaves a station without a link nothing but a join.
func (s *Station) forgetKey(now time.Duration) {
	s.signer, s.key, s.cipher, s.receiver, s.held = nil, cellKey{}, nil, receiver{}, heldItems{}
	s.listening = listening{savedState: s.listening.savedState, contactAt: s.listening.contactAt, failsAt: wire.Never}
	s.saveKey()
	s.wakeAt(now)
}
