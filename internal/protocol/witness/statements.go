package witness

import (
	"bytes"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	statementKeyLabel = "quorumcast counter 1"
	// A witness saves the statements in shardCount states. For 60,000 devices each has 64 kB.
	shardCount       = 64
	shardStatePrefix = "counters-"
	// A shard with maxShardSize statements refuses further devices, which is logged.
	maxShardSize = 8192
	// After shardWriteBurst writes, a witness starts shardWriteRate a second, so that they delay no order.
	shardWriteBurst = 16
	shardWriteRate  = 2
)

// statement is a value of a device's counter. Only that device can check it, and only it needs to: a witness takes it
// from an authenticated link.
type statement struct {
	count, epoch uint64
	runID        uint32
	tag          [16]byte
}

func (s statement) appendTo(encoded []byte) []byte {
	encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, s.count), s.epoch)
	return append(binary.BigEndian.AppendUint32(encoded, s.runID), s.tag[:]...)
}

func readStatement(reader *wire.Reader) statement {
	s := statement{count: reader.Uint64(), epoch: reader.Uint64(), runID: reader.Uint32()}
	copy(s.tag[:], reader.Bytes(len(s.tag)))
	return s
}

// authenticateStatement returns stated with the tag of this device.
func (s *Service) authenticateStatement(stated statement) statement {
	network := s.config.OrderSet.Chain().NetworkID()
	key, _ := hkdf.Key(sha256.New, s.config.DeviceKey.Seed(), network[:], statementKeyLabel, sha256.Size) // Only an excessive length fails.
	mac := hmac.New(sha256.New, key)
	clear(stated.tag[:])
	mac.Write(stated.appendTo(nil))
	copy(stated.tag[:], mac.Sum(nil))
	return stated
}

func (s *Service) isAuthentic(stated statement) bool {
	expected := s.authenticateStatement(stated)
	return hmac.Equal(stated.tag[:], expected.tag[:])
}

// statementTable holds the highest statement of each device that has this peer as a witness.
type statementTable struct {
	shards map[string]map[linkKey]statement
	// unsavedNames are the changed shards, oldest first, and writingName is the one whose write is in progress.
	unsavedNames   []string
	writingName    string
	hasWriteFailed bool
	writeBudget    wire.Budget
}

func getShardName(index int) string { return shardStatePrefix + strconv.Itoa(index) }

func (t *statementTable) restore(states map[string][]byte) {
	t.shards, t.writeBudget = map[string]map[linkKey]statement{}, wire.NewBudget(shardWriteRate, shardWriteBurst)
	for index := range shardCount {
		for reader := wire.NewReader(states[getShardName(index)]); reader.Len() > 0; {
			var device linkKey
			copy(device[:], reader.Bytes(len(device)))
			if stated := readStatement(reader); reader.Err() == nil {
				t.update(device, stated)
			}
		}
	}
	t.unsavedNames = nil
}

// update keeps the higher of stated and the device's earlier statement, and returns it.
func (t *statementTable) update(device linkKey, stated statement) (held statement, hasRoom bool) {
	name := getShardName(int(device[0]) % shardCount)
	held, isKnown := t.shards[name][device]
	if !isKnown && len(t.shards[name]) >= maxShardSize {
		return held, false
	} else if stated.count <= held.count {
		return held, true
	}
	if t.shards[name] == nil {
		t.shards[name] = map[linkKey]statement{}
	}
	t.shards[name][device] = stated
	t.markUnsaved(name)
	return stated, true
}

func (t *statementTable) markUnsaved(name string) {
	if !slices.Contains(t.unsavedNames, name) {
		t.unsavedNames = append(t.unsavedNames, name)
	}
}

// handleCounter answers before the write, which in a burst would keep thousands of visits open.
func (s *Service) handleCounter(now time.Duration, l *link.Link, body []byte) error {
	reader, t := wire.NewReader(body), &s.statements
	stated := readStatement(reader)
	if err := reader.Finish(); err != nil {
		return err
	}
	held, hasRoom := t.update(l.Certificate().LinkKey, stated)
	if !hasRoom && t.writeBudget.Take(now, shardWriteBurst) {
		s.config.Logger.Warn("no room for the counter of a device", "device", l.Certificate().Name, "shard_limit", maxShardSize)
	}
	answer := held.appendTo([]byte{wire.EncodeFlags(hasRoom && !t.hasWriteFailed)})
	l.Send(link.Message{Kind: KindCounterAnswer, Body: answer, Unacknowledged: true})
	s.saveStatements(now)
	return nil
}

func (s *Service) saveStatements(now time.Duration) {
	t := &s.statements
	if t.writingName != "" || len(t.unsavedNames) == 0 {
		return
	} else if !t.writeBudget.Take(now, 1) {
		s.wakeAt(t.writeBudget.ReadyAt(now, 1))
		return
	}
	t.writingName, t.unsavedNames = t.unsavedNames[0], t.unsavedNames[1:]
	var encoded []byte
	shard := t.shards[t.writingName]
	for _, device := range slices.SortedFunc(maps.Keys(shard), func(a, b linkKey) int { return bytes.Compare(a[:], b[:]) }) {
		encoded = shard[device].appendTo(append(encoded, device[:]...))
	}
	s.config.SaveState(t.writingName, encoded)
}

func (s *Service) handleShardSaved(now time.Duration, err error) {
	t, name := &s.statements, s.statements.writingName
	if t.writingName, t.hasWriteFailed = "", err != nil; t.hasWriteFailed {
		t.markUnsaved(name)
		t.writeBudget.Charge(now, t.writeBudget.Available(now)+shardWriteRate*saveRetryDelay.Seconds())
	}
	s.saveStatements(now)
}
