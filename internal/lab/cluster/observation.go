package cluster

import (
	"bytes"
	"hash/maphash"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/audit"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// coreObserver collects what an honest core verifies and sends until the process's next event, which keeps system calls
// off the forwarding path. As an audit.Reference, it leaves whole envelopes to the runner, and checks neither their parts nor bodies.
type coreObserver struct {
	clock clock
	seed  maphash.Seed

	// mutex guards the fields below.
	mutex   sync.Mutex
	pending observations
	// sentEnvelopes has the hash of each envelope and report that the process has sent.
	sentEnvelopes map[uint64]bool
}

type observations struct {
	Headers []verifiedHeader
	// Envelopes and Reports hold those that the process has sent for the first time.
	Envelopes, Reports [][]byte
}

type verifiedHeader struct {
	At time.Duration
	ID record.OrderID
}

func newCoreObserver(clock clock) *coreObserver {
	return &coreObserver{clock: clock, seed: maphash.MakeSeed(), sentEnvelopes: map[uint64]bool{}}
}

func (o *coreObserver) addHeader(id record.OrderID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.pending.Headers = append(o.pending.Headers, verifiedHeader{o.clock.now(), id})
}

func (o *coreObserver) addMessage(kind wire.Kind, body, tail []byte) {
	audit.CheckMessage(o, kind, body, tail)
}

func (o *coreObserver) takeObservations() (taken observations) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	taken, o.pending = o.pending, observations{}
	return taken
}

func (o *coreObserver) IsGenuineEnvelope(encoded []byte) bool {
	o.appendOnce(&o.pending.Envelopes, encoded)
	return true
}

func (o *coreObserver) IsValidReport(encoded []byte) bool {
	o.appendOnce(&o.pending.Reports, encoded)
	return true
}

func (o *coreObserver) appendOnce(list *[][]byte, encoded []byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if hash := maphash.Bytes(o.seed, encoded); !o.sentEnvelopes[hash] {
		o.sentEnvelopes[hash], *list = true, append(*list, bytes.Clone(encoded))
	}
}

func (*coreObserver) IsGenuinePiece(uint64, int, []byte) bool        { return true }
func (*coreObserver) IsGenuineEnvelopePart(uint64, int, []byte) bool { return true }
