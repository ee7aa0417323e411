package transfer

import (
	"slices"
	"time"
)

// A client keeps its turn while it fetches at 1/uploadTurnFactor of the uplink's rate.
const uploadTurnFactor = 4

// upload limits the relays that fetch one new body from a leaf. They would each get a share of its uplink, and none
// would finish before all do, although one that has the body serves the others far sooner. Their number doubles in each
// turn, in case the first ones are hostile or fail.
type upload struct {
	serials   []uint32
	startedAt time.Duration
	// requestedBytes is at most the size of the body.
	requestedBytes int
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
	if u.serials == nil {
		u.startedAt = now
	}
	if !slices.Contains(u.serials, serial) && len(u.serials) < entryPushCount {
		turnTime := t.getAccess().Uplink.ComputeTransmitTime(uploadTurnFactor*u.requestedBytes) + t.GetTimeout()
		if len(u.serials)>>((now-u.startedAt)/turnTime) > 0 {
			return false
		}
		u.serials = append(u.serials, serial)
	}
	u.requestedBytes = min(u.requestedBytes+j.Count*l.MaxUnfragmentedSize(), payloadSize)
	return true
}
