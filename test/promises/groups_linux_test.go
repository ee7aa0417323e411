package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
)

const (
	zoneSubjectCount = 4
	// These are multiples of the intervals of faults and orders.
	groupChangeIntervalFactor, zoneOrderIntervalFactor = 3, 3
)

func (r *run) publishZoneOrder(random *rand.Rand) {
	subject, isCommand := fmt.Sprintf("zone/%d", random.IntN(zoneSubjectCount)), random.IntN(3) == 0
	r.publishOrder(random, r.issueOrder(random, makeNewSetpoint, func(drafted *entry) {
		drafted.Subject, drafted.OneShot, drafted.TargetGroups = subject, isCommand, []string{zoneGroup}
	}))
}

// changeGroups makes a station join or leave zoneGroup by a system order, whatever fault affects it.
func (r *run) changeGroups(random *rand.Rand) {
	station := r.peers[secondDeskIndex+1+random.IntN(r.peerCount-secondDeskIndex-1)]
	if !station.groupMutex.TryLock() {
		return
	}
	defer station.groupMutex.Unlock()
	station.isInZone = !station.isInZone
	var issued order
	r.waitUntil("the chain file has the latest rotation", r.duration+catchUpDeadline, func() (isIssued bool) {
		issued, isIssued = r.issueCertificate(station)
		return isIssued
	})
	r.publishOrder(random, issued)
	r.waitUntil(getDeviceName(station.index)+" has its new groups", r.duration+catchUpDeadline, func() bool {
		status, ok := station.getStatus(r.ctx)
		return ok && slices.Contains(status.Groups, zoneGroup) == station.isInZone
	})
}

// issueCertificate follows docs/system-orders.md.
func (r *run) issueCertificate(station *peer) (issued order, isIssued bool) {
	r.rosterMutex.Lock()
	defer r.rosterMutex.Unlock()
	r.authorityMutex.RLock()
	defer r.authorityMutex.RUnlock()
	name, chainPath := getDeviceName(station.index), r.authority.chainPath
	path := fmt.Sprintf("orders/%d", r.fileCount.Add(1))
	enrollment := []string{"device", "enroll", "--chain", chainPath, "--enrollment-key", "enroll", "--roster", "roster.csv", "--name", name,
		"--serial", strconv.Itoa(station.index), "--out", path + ".enrollment", "--group", getDeviceGroup(station.index)}
	if station.isInZone {
		enrollment = append(enrollment, "--group", zoneGroup)
	}
	r.runCommand(enrollment...)
	if issued, isIssued = r.issueSystemOrder(path, certificateSubject, "roster", "--device", name); isIssued {
		r.history.append(event{Kind: kindRegrouping, Peer: station.index, Disk: unknownDisk, Entry: entry{ID: issued.ID}})
	}
	return issued, isIssued
}

// issueSystemOrder drafts an order in the control room, and signs it. The caller holds rosterMutex and authorityMutex.
func (r *run) issueSystemOrder(path, subject, payload string, flags ...string) (issued order, isIssued bool) {
	issued = order{path: path, entry: entry{Generation: r.authority.number, IsInformed: true}}
	r.writeFile(path+".payload", []byte(payload))
	if _, isIssued = r.createRecord(&issued, append([]string{"order", "create", "--chain", r.authority.chainPath, "--data", r.peers[controlRoomIndex].directory,
		"--roster", "roster.csv", "--subject", subject, "--payload", path + ".payload", "--out", path}, flags...)...); !isIssued {
		return order{}, false
	}
	r.signRecord(path, r.authority.chainPath, r.authority.keyPaths[:threshold])
	inspected, err := parseEntry(r.runCommand("inspect", "--json", path))
	r.requireSuccess(err)
	issued.entry = inspected
	issued.IsInformed = true
	r.registerOrder(issued, path)
	return issued, true
}
