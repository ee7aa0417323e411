package promises

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// publishTimeout exceeds the 10 s after which a peer gives up waiting for a confirmation.
	publishTimeout = 15 * time.Second
	// publishRetryDelay is the pause before the same file goes to another peer.
	publishRetryDelay = 500 * time.Millisecond
	subjectCount      = 6
	maxPayloadSize    = 65536
	armorChecksumSize = 4
	// A command waits for its issue time, so fastClockOffset is below liveDeadline. publish refuses refusedClockOffset.
	fastClockOffset, refusedClockOffset = 20 * time.Second, 290 * time.Second
)

// order is a record file, and what its author put into it.
type order struct {
	entry
	path string
	// number is the payload in a deployment.
	number    int64
	payload   []byte
	unsigned  []byte
	draftedAt time.Duration
	// deskDisk is the disk of the desk's peer during the drafting.
	deskDisk int
}

// makeNewSetpoint and makeNewCommand override the random choices of draftOrder, so that every station must act.
func makeNewSetpoint(drafted *entry) {
	drafted.OneShot, drafted.TargetGroups = false, nil
	drafted.IssuedAt, drafted.ExpiresAt = time.Now().UTC().Truncate(time.Millisecond), time.Time{}
	drafted.Subject, drafted.IsInformed = "intake/0", false
}

func makeNewCommand(drafted *entry) {
	makeNewSetpoint(drafted)
	drafted.OneShot = true
}

// draftOrder creates an unsigned order at one of two desks, of which only one knows earlier versions. Issue times imitate
// clocks that are weeks behind, or nearly as far ahead as publish allows.
func (r *run) draftOrder(random *rand.Rand, authority generation, overrides ...func(*entry)) order {
	drafted := order{number: r.fileCount.Add(1)}
	drafted.path = fmt.Sprintf("orders/%d", drafted.number)
	sizes := []int{16, 256, 256, 256, 1024, 1025, 1025 + random.IntN(maxPayloadSize-1025), maxPayloadSize}
	if r.slowPeerCount > 0 && r.deployment == nil || r.deployment != nil && r.deployment.hasCell {
		sizes = slowPayloadSizes
	}
	now := time.Now().UTC().Truncate(time.Millisecond)
	offsets := []time.Duration{0, 0, 0, 0, 0, -time.Minute, -time.Duration(random.IntN(29*24)) * time.Hour, fastClockOffset}
	drafted.entry = entry{
		Subject: r.chooseSubject(random), Generation: authority.number, OneShot: random.IntN(4) == 0,
		IssuedAt: now.Add(offsets[random.IntN(len(offsets))]), PayloadSize: sizes[random.IntN(len(sizes))], IsInformed: random.IntN(2) == 0,
	}
	if random.IntN(4) == 0 {
		drafted.TargetGroups = []string{getDeviceGroup(random.IntN(2))}
	}
	if random.IntN(6) == 0 && !drafted.IssuedAt.After(now) {
		drafted.ExpiresAt = now.Add([]time.Duration{10 * time.Second, time.Minute}[random.IntN(2)])
	}
	if r.deployment != nil {
		r.deployment.adaptOrder(random, &drafted.entry, now)
	}
	for _, override := range overrides {
		override(&drafted.entry)
	}
	drafted.payload = make([]byte, drafted.PayloadSize)
	for index := range drafted.payload {
		drafted.payload[index] = byte(random.Uint32())
	}
	if r.deployment != nil {
		encodeNumber(drafted.payload, drafted.number)
	}
	drafted.PayloadHash = hashPayload(drafted.payload)
	r.writeFile(drafted.path+".payload", drafted.payload)
	arguments := []string{
		"order", "create", "--chain", authority.chainPath, "--subject", drafted.Subject, "--payload", drafted.path + ".payload",
		"--issued-at", drafted.IssuedAt.Format(time.RFC3339Nano), "--out", drafted.path, fmt.Sprintf("--one-shot=%t", drafted.OneShot),
	}
	for _, target := range drafted.TargetGroups {
		if name, isDevice := strings.CutPrefix(target, deviceTargetPrefix); isDevice {
			arguments = append(arguments, "--device", name)
		} else {
			arguments = append(arguments, "--group", target)
		}
	}
	if !drafted.ExpiresAt.IsZero() {
		arguments = append(arguments, "--expires-at", drafted.ExpiresAt.Format(time.RFC3339Nano))
	} else {
		arguments = append(arguments, "--no-expiry")
	}
	if r.deployment != nil && r.deployment.isMigrating && random.IntN(3) > 0 {
		arguments = append(arguments, "--compress")
	}
	if drafted.IsInformed && r.console != nil && drafted.DeskIndex == controlRoomIndex {
		_, drafted.IsInformed = r.createRecord(&drafted, slices.Concat(arguments, r.console.listFlags())...)
	} else if drafted.IsInformed {
		_, drafted.IsInformed = r.createRecord(&drafted, append(arguments, "--data", r.peers[drafted.DeskIndex].directory)...)
	}
	if !drafted.IsInformed {
		r.createRecord(&drafted, arguments...)
	}
	return drafted
}

// createRecord runs the command that writes drafted.path, and completes drafted with what that command has chosen.
// It returns false if the command rightly refuses a chain file that lacks the peer's latest rotation, or a fault makes it fail.
func (r *run) createRecord(drafted *order, arguments ...string) (issuedAt time.Time, isCreated bool) {
	drafted.draftedAt = time.Since(r.history.origin)
	desk := r.peers[drafted.DeskIndex]
	drafted.deskDisk = int(desk.disk.Load())
	_, err := r.tryCommand(arguments...)
	if drafted.deskDisk != int(desk.disk.Load()) {
		drafted.deskDisk = unknownDisk
	}
	if err != nil && (slices.Contains(arguments, "--console") || drafted.IsInformed && drafted.DeskIndex != controlRoomIndex && !r.isSecondDeskSpared()) {
		r.history.append(event{Kind: kindDraftRefused, Peer: desk.index, Disk: drafted.deskDisk, Detail: err.Error()})
		return time.Time{}, false
	}
	if err != nil && strings.Contains(err.Error(), fmt.Sprintf("the peer has generation %d, and the chain file %d", drafted.Generation+1, drafted.Generation)) {
		return time.Time{}, false
	}
	r.requireSuccess(err)
	var inspected entry
	r.requireSuccess(json.Unmarshal(r.runCommand("inspect", "--json", drafted.path), &inspected))
	drafted.ID, drafted.Version, drafted.Compressed, drafted.unsigned = inspected.ID, inspected.Version, inspected.Compressed, r.readFile(drafted.path)
	return inspected.IssuedAt, true
}

// publishRivalOrders has both desks draft an order of one subject, and publishes them at the same time or staggered.
func (r *run) publishRivalOrders(random *rand.Rand) {
	subject := r.chooseSubject(random)
	var rivals []order
	var publishers sync.WaitGroup
	defer publishers.Wait()
	publishRivals := func() {
		for _, rival := range rivals {
			publisherRandom := forkRandom(random)
			publishers.Go(func() { r.publishOrder(publisherRandom, rival) })
		}
		rivals = nil
	}
	for _, isFirst := range []bool{true, false} {
		rivals = append(rivals, r.issueOrder(random, func(drafted *entry) {
			if drafted.Subject = subject; r.deployment == nil {
				drafted.IsInformed = isFirst
			} else if drafted.DeskIndex = controlRoomIndex; !isFirst {
				drafted.DeskIndex = secondDeskIndex
			}
		}))
		if isFirst && r.deployment != nil && r.deployment.isStaggered {
			publishRivals()
			sleepFor(r.ctx, time.Duration(random.Int64N(int64(maxStaggerDelay))))
		}
	}
	publishRivals()
}

// publishDeviceOrder targets one station, in a subject that also has many orders for its group and for every device.
func (r *run) publishDeviceOrder(random *rand.Rand) {
	subject, target := fmt.Sprintf("intake/%d", random.IntN(busySubjectCount)), deviceTargetPrefix+getDeviceName(r.choosePeer(random).index)
	r.publishOrder(random, r.issueOrder(random, func(drafted *entry) { drafted.Subject, drafted.TargetGroups = subject, []string{target} }))
}

// cancelOrder signs an order and a tombstone for it. It publishes the tombstone first in half of the cases.
func (r *run) cancelOrder(random *rand.Rand) {
	cancelled := r.issueOrder(random)
	isPublishedFirst := random.IntN(2) == 0
	if isPublishedFirst {
		r.publishOrder(random, cancelled)
	}
	var tombstone order
	r.waitUntil("the chain file has the latest rotation", r.duration+catchUpDeadline, func() (isIssued bool) {
		tombstone, isIssued = r.issueTombstone(cancelled)
		return isIssued
	})
	r.publishOrder(random, tombstone)
	if !isPublishedFirst {
		r.publishOrder(random, cancelled)
	}
}

func (r *run) issueTombstone(cancelled order) (tombstone order, isIssued bool) {
	r.authorityMutex.RLock()
	defer r.authorityMutex.RUnlock()
	tombstone = order{path: fmt.Sprintf("orders/%d", r.fileCount.Add(1)), entry: entry{
		Subject: cancelled.Subject, Generation: r.authority.number, TargetGroups: cancelled.TargetGroups, Tombstone: true,
		PayloadHash: hashPayload(nil), IsInformed: true,
	}}
	tombstone.IssuedAt, isIssued = r.createRecord(&tombstone, "order", "cancel", "--tombstone", "--chain", r.authority.chainPath,
		"--data", r.peers[controlRoomIndex].directory, "--out", tombstone.path, cancelled.path)
	if !isIssued {
		return order{}, false
	}
	if !isHigherOfSubject(tombstone.entry, cancelled.entry) {
		r.requireSuccess(fmt.Errorf("tombstone %+v does not outrank the cancelled order %+v", tombstone.entry, cancelled.entry))
	}
	r.signRecord(tombstone.path, r.authority.chainPath, r.authority.keyPaths[:threshold])
	r.registerOrder(tombstone, tombstone.path)
	return tombstone, true
}

func (r *run) registerOrder(issued order, replayPath string) {
	r.history.append(event{Kind: kindSigned, Peer: issued.DeskIndex, Disk: issued.deskDisk, Entry: issued.entry, RequestedAt: issued.draftedAt})
	r.orders.Store(issued.ID, issued)
	r.replayPaths.Store(issued.ID, replayPath)
}

func (r *run) trySignRecord(path, chainPath string, keyPaths []string) error {
	for _, keyPath := range keyPaths {
		if _, err := r.tryCommand("sign", "--yes", "--chain", chainPath, "--key", keyPath, path); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) signRecord(path, chainPath string, keyPaths []string) {
	r.requireSuccess(r.trySignRecord(path, chainPath, keyPaths))
}

// signNewOrder drafts an order and passes it to sign. It drafts again if the sign command rightly refuses an order
// that has expired meanwhile, as on a busy host. The caller holds authorityMutex.
func (r *run) signNewOrder(random *rand.Rand, sign func(order) error, overrides ...func(*entry)) order {
	const maxAttemptCount = 5
	for attempt := 1; ; attempt++ {
		drafted := r.draftOrder(random, r.authority, overrides...)
		err := sign(drafted)
		isRefusedAsExpired := getExitStatus(err) > 0 && strings.Contains(err.Error(), "the order expired at ")
		if !isRefusedAsExpired || attempt == maxAttemptCount || drafted.ExpiresAt.IsZero() || time.Now().Before(drafted.ExpiresAt) {
			r.requireSuccess(err)
			return drafted
		}
	}
}

// issueOrder has the current generation sign a new order. Some orders get a second file with other signers, for replays.
func (r *run) issueOrder(random *rand.Rand, overrides ...func(*entry)) order {
	r.authorityMutex.RLock()
	defer r.authorityMutex.RUnlock()
	var replayPath string
	issued := r.signNewOrder(random, func(drafted order) error {
		replayPath = drafted.path
		if err := r.trySignRecord(drafted.path, r.authority.chainPath, r.authority.keyPaths[:threshold]); err != nil || random.IntN(4) != 0 {
			return err
		}
		replayPath += ".replay"
		r.writeFile(replayPath, drafted.unsigned)
		return r.trySignRecord(replayPath, r.authority.chainPath, r.authority.keyPaths[administratorCount-threshold:])
	}, overrides...)
	r.registerOrder(issued, replayPath)
	return issued
}

func (r *run) offerOrder(target *peer, issued order) bool {
	return target.offerRecord(kindPublished, target.disk.Load(), issued.ID, "signed", r.readFile(issued.path))
}

// publishOrder offers the same file to random peers until one confirms it, as docs/api.md instructs.
// A deployment tries the desk's own peer first.
func (r *run) publishOrder(random *rand.Rand, issued order) {
	if r.deployment != nil && r.offerOrder(r.peers[issued.DeskIndex], issued) {
		return
	}
	for !r.offerOrder(r.choosePeer(random), issued) {
		if !sleepFor(r.ctx, publishRetryDelay) {
			return
		}
	}
}

// replayOrder offers a peer an order that it has delivered. Any other peer could get a missed order this way.
func (r *run) replayOrder(random *rand.Rand) {
	target := r.choosePeer(random)
	if !target.busyMutex.TryLock() {
		return
	}
	disk, ids := target.disk.Load(), target.getFollowedIDs()
	target.busyMutex.Unlock()
	if len(ids) > 0 {
		id := ids[random.IntN(len(ids))]
		if path, isSigned := r.replayPaths.Load(id); isSigned {
			target.offerRecord(kindReplayed, disk, id, "replay", r.readFile(path.(string)))
		}
	}
}

// decodeArmor and encodeArmor follow docs/record-format.md.
func (r *run) decodeArmor(text []byte) []byte {
	lines := strings.Split(string(text), "-----")
	data, err := base64.RawStdEncoding.DecodeString(lines[2])
	r.requireSuccess(err)
	return data[:len(data)-armorChecksumSize]
}

func encodeArmor(data []byte) []byte {
	checksum := sha256.Sum256(data)
	body := base64.RawStdEncoding.EncodeToString(slices.Concat(data, checksum[:armorChecksumSize]))
	return []byte("-----BEGIN QUORUMCAST ORDER-----\n" + body + "\n-----END QUORUMCAST ORDER-----\n")
}

// offerForgeries offers well-formed files that lack a quorum's signatures over their content, and a postdated order
// to the control room, which knows the time.
func (r *run) offerForgeries(random *rand.Rand) {
	r.authorityMutex.RLock()
	createOrder := func(signerCount int, overrides ...func(*entry)) order {
		return r.signNewOrder(random, func(drafted order) error {
			return r.trySignRecord(drafted.path, r.authority.chainPath, r.authority.keyPaths[:signerCount])
		}, overrides...)
	}
	forged, donor := createOrder(threshold-1), createOrder(threshold)
	postdated := createOrder(threshold, makeNewSetpoint, func(drafted *entry) { drafted.IssuedAt = drafted.IssuedAt.Add(refusedClockOffset) })
	r.authorityMutex.RUnlock()
	r.peers[controlRoomIndex].offerRecord(kindForged, 0, postdated.ID, "postdated", r.readFile(postdated.path))
	// A file ends with a one-byte count and the signatures.
	splitFile := func(drafted order) (content, signatures []byte) {
		data, contentSize := r.decodeArmor(r.readFile(drafted.path)), len(r.decodeArmor(drafted.unsigned))-1
		return data[:contentSize], data[contentSize+1:]
	}
	content, signatures := splitFile(forged)
	donorContent, donorSignatures := splitFile(donor)
	signatureSize := len(donorSignatures) / threshold
	tamperedContent := bytes.Clone(donorContent)
	tamperedContent[bytes.Index(donorContent, donor.payload)+random.IntN(len(donor.payload))] ^= 1
	tamperedSubject := bytes.Replace(donorContent, []byte("intake/"), []byte("outlet/"), 1)
	quorum := []byte{threshold}
	for _, forgery := range []struct {
		description string
		data        []byte
	}{
		{"unsigned", slices.Concat(content, []byte{0})},
		{"under-signed", slices.Concat(content, []byte{threshold - 1}, signatures)},
		{"repeated signer", slices.Concat(content, quorum, signatures, signatures[:signatureSize])},
		{"signatures of another order", slices.Concat(content, quorum, donorSignatures)},
		{"last signature of another order", slices.Concat(content, quorum, signatures, donorSignatures[len(signatures):])},
		{"tampered payload", slices.Concat(tamperedContent, quorum, donorSignatures)},
		{"tampered subject", slices.Concat(tamperedSubject, quorum, donorSignatures)},
	} {
		target := r.choosePeer(random)
		target.offerRecord(kindForged, target.disk.Load(), forged.ID, forgery.description, encodeArmor(forgery.data))
	}
}

func (r *run) readFile(path string) []byte {
	content, err := os.ReadFile(r.directory + "/" + path)
	r.requireSuccess(err)
	return content
}

func (r *run) writeFile(path string, content []byte) {
	r.requireSuccess(os.WriteFile(r.directory+"/"+path, content, 0o600))
}
