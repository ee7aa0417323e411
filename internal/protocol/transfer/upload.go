package transfer

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

// A client keeps its turn while it fetches at 1/uploadTurnFactor of the uplink's rate.
const uploadTurnFactor = 4

// upload limits the relays that fetch one new body from a leaf. They would each get a share of its uplink,
// and none would finish before all do, although one that has it serves the others far sooner. Their number doubles in
// each turn, in case the first ones are hostile or fail.
type upload struct {
	serials   []uint32
	startedAt time.Duration
	// requestedBytes is at most the size of the data.
	requestedBytes int
	// spareClient is nil, or the one further relay that is served while the relays of serials leave the uplink idle.
	spareClient *link.Link
	// envelopeClient is nil, or the relay whose request for the envelope was last answered.
	envelopeClient *link.Link
}

// admitUpload reports whether the client of j may now be sent data of an order with payloadSize bytes.
func (t *Transfer) admitUpload(now time.Duration, j *job, payloadSize int) bool {
	l := j.neighbor.link
	if t.getAccess().IsRelay || !l.GetRemoteAccess().IsRelay {
		return true
	}
	index, serial := t.recent.findIndex(j.Prefix), l.Certificate().Serial
	if index < 0 {
		return true
	}
	if !j.Form.IsBody() {
		return t.recent.orders[index].upload.admitEnvelopeJob(j)
	}
	if !t.recent.orders[index].isForwarded && t.IsDependent(l) { // No other relay will serve it.
		return true
	}
	u := &t.recent.orders[index].upload
	if u.serials == nil {
		u.startedAt = now
	}
	if !slices.Contains(u.serials, serial) && len(u.serials) < entryPushCount {
		turnTime := t.getAccess().Uplink.ComputeTransmitTime(uploadTurnFactor*u.requestedBytes) + t.GetTimeout()
		if t.countActiveClients(u)>>((now-u.startedAt)/turnTime) > 0 {
			return u.admitSpareJob(j)
		}
		u.serials = append(u.serials, serial)
	}
	u.requestedBytes = min(u.requestedBytes+j.Count*l.MaxUnfragmentedSize(), payloadSize)
	return true
}

func isActive(l *link.Link) bool { return l != nil && l.IsOpen() && l.IsResponsive() }

// countActiveClients returns the number of relays that have a turn and can still use it.
func (t *Transfer) countActiveClients(u *upload) (count int) {
	for _, serial := range u.serials {
		if isActive(t.config.Endpoint.FindLink(serial)) {
			count++
		}
	}
	return count
}

// admitEnvelopeJob queues one response at a time, since a relay's timeout is shorter than the queue of a slow uplink.
// A pending push is no substitute: it yields to all other orders, and may expire unsent.
func (u *upload) admitEnvelopeJob(j *job) bool {
	l, last := j.neighbor.link, u.envelopeClient
	if last != nil && last.IsOpen() && (last == l || last.IsResponsive()) &&
		last.IsPendingAtPriority(KindEnvelope, j.Prefix, j.priority) {
		return false
	}
	u.envelopeClient = l
	l.Cancel(KindEnvelope, j.Prefix)
	return true
}

// admitSpareJob lets one further relay fetch a live body at a lower priority. A relay that fetches slowly, or discards
// what it fetches, would otherwise leave the uplink idle for most of its turn.
func (u *upload) admitSpareJob(j *job) bool {
	l := j.neighbor.link
	if j.priority != link.PriorityBody || u.spareClient != l && isActive(u.spareClient) {
		return false
	}
	u.spareClient, j.priority = l, link.PriorityCatchUp
	return true
}
