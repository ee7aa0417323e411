package transfer

import (
	"slices"
	"time"
)

// uploadTurnFactor times the transmission of a body covers its losses and the requests for it.
const uploadTurnFactor = 2

// upload limits the relays that fetch one new body from a leaf. They would each get a share of its uplink, and none
// would finish before all do, although one that has the body serves the others far sooner. Their number doubles in each
// turn, in case the first ones are hostile or fail.
type upload struct {
	serials   []uint32
	startedAt time.Duration
}

// admitUpload reports whether the client of j may be sent pieces of a body of payloadSize bytes now.
func (t *Transfer) admitUpload(now time.Duration, j *job, payloadSize int) bool {
	l := j.neighbor.link
	if t.getAccess().IsRelay || !j.Form.IsBody() || !l.GetRemoteAccess().IsRelay {
		return true
	}
	index, serial := t.recent.findIndex(j.Prefix), l.Certificate().Serial
	if index < 0 {
		return true
	}
	u := &t.recent.orders[index].upload
	if slices.Contains(u.serials, serial) {
		return true
	}
	if u.serials == nil {
		u.startedAt = now
	}
	turnCount := (now - u.startedAt) / (t.getAccess().Uplink.ComputeTransmitTime(uploadTurnFactor*payloadSize) + t.GetTimeout())
	if len(u.serials)>>turnCount > 0 {
		return false
	}
	if len(u.serials) < entryPushCount {
		u.serials = append(u.serials, serial)
	}
	return true
}
