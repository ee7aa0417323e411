package promises

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	administratorCount = 5
	threshold          = 3
	confirmationCount  = 3
	// With these exit statuses of publish, the record is stored but not confirmed.
	exitStatusLocal       = 3
	exitStatusUnwitnessed = 4
)

// generation is what the administrators hold.
type generation struct {
	number    int
	chainPath string
	keyPaths  []string
}

// generateKeys also returns the --admin flags that name the keys.
func (r *run) generateKeys(number int) (generated generation, flags []string) {
	generated = generation{number: number, chainPath: fmt.Sprintf("chain-%d", number)}
	for index := range administratorCount {
		keyPath := fmt.Sprintf("key-%d-%d", number, index)
		r.runCommand("key", "generate", "--no-passphrase", "--out", keyPath)
		// Each rotation replaces one administrator and renews the keys of the others.
		flags = append(flags, "--admin", fmt.Sprintf("admin%d=%s.pub", index+number, keyPath))
		generated.keyPaths = append(generated.keyPaths, keyPath)
	}
	return generated, flags
}

// createNetwork enrolls the honest peers, then the device that will be revoked, and then the two dishonest ones.
func (r *run) createNetwork() {
	r.requireSuccess(os.Mkdir(filepath.Join(r.directory, "orders"), 0o700))
	genesis, flags := r.generateKeys(1)
	r.authority = genesis
	r.runCommand("key", "generate", "--no-passphrase", "--out", "enroll")
	r.runCommand(append([]string{"genesis", "create", "--name", "Promise check", "--threshold", strconv.Itoa(threshold),
		"--enrollment-key", "enroll.pub", "--out", genesis.chainPath}, flags...)...)
	for index := range r.peerCount + 3 {
		link, isBehindNAT := r.getSlowLink(index), index >= witnessCount && index < r.peerCount && index%2 == 1
		if link != nil {
			isBehindNAT = link.isCellular
		}
		r.addDevice(isBehindNAT, link)
	}
	r.peers, r.stolenDevice = r.devices[:r.peerCount], r.devices[r.peerCount]
	r.attacker, r.forger = r.devices[r.peerCount+1], r.devices[r.peerCount+2]
	for index, device := range r.devices {
		arguments := []string{
			"device", "enroll", "--chain", genesis.chainPath, "--enrollment-key", "enroll", "--roster", "roster.csv", "--data", device.directory,
			"--name", getDeviceName(index), "--serial", strconv.Itoa(index), "--group", getDeviceGroup(index),
			fmt.Sprintf("--nat=%t", device.port.isBehindNAT), fmt.Sprintf("--operator=%t", index == controlRoomIndex || r.deployment != nil && index == secondDeskIndex),
		}
		if device == r.forger { // Drafting refuses a group that the roster lacks.
			arguments = append(arguments, "--group", zoneGroup)
		}
		if link := device.port.link; link != nil {
			arguments = append(arguments, link.getEnrollmentFlags()...)
			device.recordEvent(event{Kind: kindSlowLink, DownlinkKbit: link.downlinkKbit})
		} else {
			arguments = append(arguments, fmt.Sprintf("--metered=%t", device.port.isBehindNAT && index%4 == 1))
		}
		if index == controlRoomIndex && r.slowPeerCount > 0 && r.deployment == nil {
			// Slow peers prefer a source with a fast uplink, and would otherwise end at the one peer that never fails.
			arguments = append(arguments, "--uplink-kbit", "2000")
		}
		for _, seed := range r.peers[:witnessCount] {
			address := seed.port.socket.LocalAddr().String()
			if r.deployment != nil && index >= witnessCount && index%4 < 2 { // The others learn their witnesses' keys at the first contact.
				address = getDeviceName(seed.index) + "@" + address
			}
			if seed != device {
				arguments = append(arguments, "--bootstrap", address)
			}
		}
		r.runCommand(arguments...)
	}
}

func (r *run) addDevice(isBehindNAT bool, link *slowLink) *peer {
	index := len(r.devices)
	port, err := r.relay.addPort(index, isBehindNAT, link)
	r.requireSuccess(err)
	device := &peer{run: r, index: index, executable: r.executable, port: port, isRecorded: index <= r.peerCount}
	r.devices = append(r.devices, device)
	parentPath := r.directory
	if r.deployment != nil && *hasPowerLoss && index < r.peerCount && index != controlRoomIndex && index != secondDeskIndex {
		parentPath = device.createVolume()
	}
	device.directory = filepath.Join(parentPath, getDeviceName(index))
	device.client = newSocketClient(device.directory)
	return device
}

// publishRecords publishes signed rotations, revocations or supplements in the control room until they are confirmed.
// Orders are issued throughout, so those that a rotation omits are adopted afterwards.
func (r *run) publishRecords(paths ...string) {
	r.waitUntil(paths[0]+" is confirmed", r.duration+catchUpDeadline, func() bool {
		_, err := r.tryCommand(append([]string{"publish", "--abandon-orders", "--data", r.peers[controlRoomIndex].directory}, paths...)...)
		if status := getExitStatus(err); status != exitStatusLocal && status != exitStatusUnwitnessed {
			r.requireSuccess(err)
		}
		return err == nil
	})
}

// waitForControlRoom waits until the control room is synchronized. That takes a checkpoint, so catchUpDeadline runs
// only while one of its witnesses is online and not recovering.
func (r *run) waitForControlRoom() {
	timeLeft, polledAt := catchUpDeadline, time.Now()
	r.waitUntil("the control room is synchronized", r.duration+catchUpDeadline, func() bool {
		status, _ := r.peers[controlRoomIndex].getStatus(r.ctx)
		if hasServingWitness(r.history.getEvents(), controlRoomIndex) {
			timeLeft -= time.Since(polledAt)
		}
		if polledAt = time.Now(); timeLeft < 0 {
			r.requireSuccess(fmt.Errorf("the control room is not synchronized after %s with a recovered witness", catchUpDeadline))
		}
		return status.Synchronized
	})
}

func hasServingWitness(events []event, askingIndex int) bool {
	isOnline, statuses := map[int]bool{}, map[int]peerStatus{}
	for _, observed := range events {
		switch observed.Kind {
		case kindOnline, kindOffline:
			isOnline[observed.Peer] = observed.Kind == kindOnline
		case kindStatus:
			statuses[observed.Peer] = observed.Status
		}
	}
	return slices.ContainsFunc(statuses[askingIndex].Witnesses, func(witness witnessStatus) bool {
		index := witness.getIndex()
		return index != askingIndex && isOnline[index] && !statuses[index].Recovering
	})
}

// draftRotation waits again, as the error message advises, if an order was announced just after the wait had ended.
func (r *run) draftRotation(arguments ...string) {
	const maxAttemptCount = 5
	for attempt := 1; ; attempt++ {
		r.waitForControlRoom()
		_, err := r.tryCommand(arguments...)
		if err == nil || attempt == maxAttemptCount || !strings.Contains(err.Error(), "the peer still lacks") {
			r.requireSuccess(err)
			return
		}
	}
}

// rotateKeys follows docs/key-ceremony.md while orders keep being issued. Only it changes r.authority.
// It returns an order that the removed keys signed outside the seal.
func (r *run) rotateKeys(random *rand.Rand, overrideLeaked func(*entry)) order {
	outgoing, controlRoom := r.authority, r.peers[controlRoomIndex]
	incoming, flags := r.generateKeys(outgoing.number + 1)
	rotationPath := fmt.Sprintf("rotation-%d", incoming.number)
	r.draftRotation(append([]string{"rotation", "create", "--chain", outgoing.chainPath, "--data", controlRoom.directory, "--out", rotationPath}, flags...)...)
	omitted := r.issueOrder(random) // At least this order misses the seal.
	r.offerOrder(controlRoom, omitted)
	r.signRecord(rotationPath, outgoing.chainPath, slices.Concat(incoming.keyPaths[:threshold], outgoing.keyPaths[:threshold]))
	proofPaths := []string{rotationPath}
	if incoming.number%2 == 1 {
		// This rotation is published together with a supplement, which a further order misses.
		bundledPath := rotationPath + ".bundled"
		r.runCommand("supplement", "create", "--chain", outgoing.chainPath, "--rotation", rotationPath, "--data", controlRoom.directory, "--only", omitted.ID, "--out", bundledPath)
		r.signRecord(bundledPath, bundledPath+".chain", incoming.keyPaths[:threshold])
		proofPaths = append(proofPaths, bundledPath)
		r.offerOrder(controlRoom, r.issueOrder(random))
	}
	r.history.append(event{Kind: kindRotating, Status: peerStatus{Generation: incoming.number}})
	r.publishRecords(proofPaths...)
	r.runCommand("chain", "export", "--data", controlRoom.directory, "--out", incoming.chainPath)
	r.authorityMutex.Lock()
	r.authority = incoming
	r.authorityMutex.Unlock()

	leaked := r.draftOrder(random, outgoing, overrideLeaked)
	r.signRecord(leaked.path, outgoing.chainPath, outgoing.keyPaths[:threshold])
	r.adoptUnsealedOrders(outgoing.number, proofPaths...)
	r.publishOrder(random, r.issueOrder(random))
	r.eraseKeys(outgoing)
	return leaked
}

func (r *run) adoptUnsealedOrders(outgoingNumber int, proofPaths ...string) {
	verification := []string{"verify", "--chain", r.authority.chainPath}
	for _, path := range proofPaths {
		verification = append(verification, "--proof", path)
	}
	var unsealed []order
	supplementPath := proofPaths[0] + ".supplement"
	arguments := []string{"supplement", "create", "--chain", r.authority.chainPath, "--out", supplementPath}
	for _, value := range r.orders.Range {
		if issued := value.(order); issued.Generation == outgoingNumber {
			if _, err := r.tryCommand(append(verification, issued.path)...); err != nil {
				r.history.append(event{Kind: kindUnsealed, Entry: entry{ID: issued.ID}})
				unsealed, arguments = append(unsealed, issued), append(arguments, issued.path)
			}
		}
	}
	r.runCommand(arguments...)
	r.signRecord(supplementPath, r.authority.chainPath, r.authority.keyPaths[:threshold])
	r.publishRecords(supplementPath)
	for _, adopted := range unsealed {
		r.history.append(event{Kind: kindAdopted, Entry: entry{ID: adopted.ID}})
	}
}

func (r *run) eraseKeys(outgoing generation) {
	confirmations := map[string]bool{}
	var paths []string
	r.waitUntil("enough peers confirm the rotation", catchUpDeadline, func() bool {
		for _, confirmer := range r.peers {
			path := fmt.Sprintf("confirmation-%d-%d", outgoing.number, confirmer.index)
			if len(paths) < confirmationCount && !confirmations[path] && confirmer.busyMutex.TryLock() {
				if status, _ := confirmer.getStatus(r.ctx); status.Generation == r.authority.number {
					if _, err := r.tryCommand("rotation", "confirm", "--data", confirmer.directory, "--out", path); err == nil {
						confirmations[path], paths = true, append(paths, path)
					}
				}
				confirmer.busyMutex.Unlock()
			}
		}
		return len(paths) == confirmationCount
	})
	for _, keyPath := range outgoing.keyPaths {
		r.runCommand(append([]string{"rotation", "erase", "--yes", "--chain", r.authority.chainPath, "--key", keyPath}, paths...)...)
	}
}

// useOwnSubject keeps an order of removed keys from superseding others. No peer can tell it from one of another partition.
func useOwnSubject(drafted *entry) { drafted.Subject, drafted.ExpiresAt = "leaked", time.Time{} }

func (r *run) storeAtAttacker(file []byte) {
	r.waitUntil("the attacker's device accepts the order of removed keys", catchUpDeadline, func() bool {
		code, _ := r.attacker.sendRequest(r.ctx, http.MethodPost, "records?wait=local", file)
		return code == http.StatusOK
	})
}

// runCeremonies makes two rotations and a revocation during the faults. The attacker's device is cut off
// during each rotation, so it accepts the order of the removed keys. It then offers that order to the peers
// that know the rotation: the threat model promises nothing for a stale peer that hears the attacker first.
func (r *run) runCeremonies(random *rand.Rand) {
	start := time.Now()
	for rotationIndex := range 2 {
		sleepFor(r.ctx, r.duration*time.Duration(1+2*rotationIndex)/5-time.Since(start))
		r.waitUntil("the attacker's device has the current chain", catchUpDeadline, func() bool {
			status, _ := r.attacker.getStatus(r.ctx)
			return status.Generation == r.authority.number
		})
		r.relay.updatePorts(func() { r.attacker.port.minRemoteGeneration = math.MaxInt })
		leaked := r.rotateKeys(random, useOwnSubject)
		file := r.readFile(leaked.path)
		r.storeAtAttacker(file)
		r.relay.updatePorts(func() { r.attacker.port.minRemoteGeneration = r.authority.number })
		for _, target := range r.peers {
			if target.busyMutex.TryLock() {
				if status, _ := target.getStatus(r.ctx); status.Generation == r.authority.number {
					target.offerRecord(kindForged, target.disk.Load(), leaked.ID, "removed keys", file)
				}
				target.busyMutex.Unlock()
			}
		}
		if rotationIndex == 0 {
			r.runCommand("revocation", "create", "--chain", r.authority.chainPath, "--roster", "roster.csv", "--reason", "stolen",
				"--out", "revocation", getDeviceName(r.stolenDevice.index))
			r.signRecord("revocation", r.authority.chainPath, r.authority.keyPaths[:threshold])
			r.stolenDevice.recordEvent(event{Kind: kindRevoking})
			r.publishRecords("revocation")
		}
	}
}
