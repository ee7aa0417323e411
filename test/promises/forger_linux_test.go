package promises

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
)

// The layout of a data file, from internal/node/store/FORMAT.md.
const (
	fileHeaderSize     = 52
	labelSizeOffset    = 2
	bodyChecksumOffset = 96
	labelOffset        = 101
)

// offerForgeryOverNetwork has an enrolled device offer its neighbors an order whose last signature is invalid.
// The unmodified daemon does that, because it trusts the checksums of its own log.
func (r *run) offerForgeryOverNetwork(random *rand.Rand) {
	forged := r.draftOrder(random, r.authority, makeNewCommand)
	r.signRecord(forged.path, r.authority.chainPath, r.authority.keyPaths[:threshold])
	r.relay.updatePorts(func() { r.forger.port.minRemoteGeneration = math.MaxInt })
	r.forger.startProcess()
	r.forger.waitForFollower()
	r.runCommand("publish", "--local", "--data", r.forger.directory, forged.path)
	r.forger.restartProcess(syscall.SIGKILL, 0, func() {
		file := r.decodeArmor(r.readFile(forged.path))
		r.forger.corruptOnlyRecord(file[len(file)-32:])
		// The relay may not have read all packets with the valid envelope yet.
		r.relay.drainSockets(r.ctx)
		r.relay.updatePorts(func() { r.forger.port.minRemoteGeneration = 0 })
	})
	r.waitUntil("a peer has judged the forged envelope", catchUpDeadline, func() bool {
		return slices.ContainsFunc(r.peers, func(p *peer) bool {
			var status struct{ Counters struct{ Bans int } }
			return slices.Contains(p.getFollowedIDs(), forged.ID) || p.getJSON(r.ctx, "status", &status) && status.Counters.Bans > 0
		})
	})
	r.forger.retireDevice()
}

// corruptOnlyRecord inverts one bit of target in a log of one record, and updates the checksums.
func (p *peer) corruptOnlyRecord(target []byte) {
	path := p.listDataFiles()[0]
	content, err := os.ReadFile(path)
	p.run.requireSuccess(err)
	stored := content[fileHeaderSize:]
	headerSize := labelOffset + int(binary.BigEndian.Uint16(stored[labelSizeOffset:]))
	body, table := stored[headerSize+crc32.Size:], crc32.MakeTable(crc32.Castagnoli)
	if count := bytes.Count(body, target); count != 1 {
		p.run.requireSuccess(fmt.Errorf("%s contains the signature %d times, expected 1", path, count))
	}
	body[bytes.Index(body, target)] ^= 1
	binary.BigEndian.PutUint32(stored[bodyChecksumOffset:], crc32.Checksum(body, table))
	binary.BigEndian.PutUint32(stored[headerSize:], crc32.Checksum(stored[:headerSize], table))
	p.run.requireSuccess(os.WriteFile(path, content, 0o600))
	p.run.requireSuccess(os.WriteFile(strings.TrimSuffix(path, "data")+"index", content[:len(content)-len(body)], 0o600))
}

// retireDevice stops a dishonest device. Its log is recorded only because it can hold copies of confirmed orders.
func (p *peer) retireDevice() {
	p.stopProcess(syscall.SIGKILL)
	p.run.history.append(event{Kind: kindDishonestLog, Peer: p.index, Log: p.readLog()})
}
