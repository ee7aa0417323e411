package transfer

import (
	"slices"
)

const (
	// A source that is still receiving has at most a quarter of all shards, so a request names several indexes for each
	// piece. Those of a relay cover all shards more than once: a rare duplicate costs less than a neighbor's idle uplink.
	leafIndexChoice  = 3
	relayIndexChoice = 7
	// A source with fasterUplinkFactor times the uplink of this peer completes a body long before it.
	fasterUplinkFactor = 2
	// A neighbor with fasterDownlinkFactor times the downlink of this peer completes a body before this peer can help.
	fasterDownlinkFactor = 4
)

// hasFasterNeighbors reports whether so few neighbors would gain from this peer's pieces that proofs only delay it.
func (t *Transfer) hasFasterNeighbors() bool {
	fasterCount, minRate := 0, fasterDownlinkFactor*t.getAccess().Downlink
	for _, n := range t.neighbors {
		if remote := n.link.GetRemoteAccess(); remote.Downlink > minRate || kOut >= 2 && !t.getAccess().IsPublic && remote.IsPublic && remote.IsRelay {
			fasterCount++
		}
	}
	if kOut > 0 && t.getAccess().IsPublic { return 2*fasterCount >= len(t.neighbors) }
	if kOut >= 2 && t.getAccess().Downlink > 200000 { return fasterCount == len(t.neighbors) }
	return 4*fasterCount >= 3*len(t.neighbors)
}

// computeRangeStart returns the index from which the relay with the given serial number requests the body of it from
// complete sources. So its neighbors know which shards it gets first, without a message, and each relay gets others.
func (it *item) computeRangeStart(serial uint32) int {
	const goldenRatio = 0x9e3779b97f4a7c15 // Fibonacci hashing; nothing relies on it being one-way
	return int((uint64(serial)^it.prefix)*goldenRatio>>40) % it.body.totalCount
}

// assignIndexes sets r.indexes, and lowers r.count if too few shards are missing.
func (t *Transfer) assignIndexes(r *request) {
	it, remote := r.item, r.source.link
	start, choice := 0, 1 // Data shards spare both ends the coding.
	switch isRelay := t.forwardsBodies(); {
	case it.body.form == FormCompactShards, !it.isLive && !r.isCutThrough:
	case r.isCutThrough && !isRelay:
		start, choice = it.computeRangeStart(remote.Certificate().Serial), int(kChoice)
	case r.isCutThrough && remote.GetRemoteAccess().Uplink <= fasterUplinkFactor*t.getAccess().Uplink:
		start, choice = it.computeRangeStart(remote.Certificate().Serial), int(kRelayChoice)
	case isRelay:
		start = it.computeRangeStart(t.config.Serial)
	}
	if it.isLive {
		it.recycleIndexes()
	}
	indexes, indexCount := it.selectIndexes(r.source, start, choice*r.count)
	r.indexes, r.count, r.hasChoice = indexes, min(r.count, indexCount), indexCount > r.count
	it.body.requested.addAll(&indexes)
}

// recycleIndexes starts a new round through the indexes of the body of it once all have been requested. A request that
// has timed out may still be answered, so the indexes that were requested first are the least likely to arrive twice.
func (it *item) recycleIndexes() {
	body := it.body
	for index := range body.totalCount {
		if !body.requested.contains(index) && !body.held.contains(index) {
			return
		}
	}
	body.requested = IndexSet{}
	for _, r := range it.requests {
		body.requested.addAll(&r.indexes)
	}
}

// selectIndexes returns up to count indexes from start on that are not held, and their number. It prefers those
// that are least likely to arrive twice.
func (it *item) selectIndexes(source *neighbor, start, count int) (selected IndexSet, selectedCount int) {
	body := it.body
	certain, due, open, requested := body.held, body.held, body.held, body.held
	requested.addAll(&body.requested)
	for _, r := range it.requests {
		open.addAll(&r.indexes)
		if !r.isOverdue || r.source == source {
			due.addAll(&r.indexes)
		}
		if !r.isOverdue && !r.hasChoice || r.source == source {
			certain.addAll(&r.indexes)
		}
	}
	exclusions := []*IndexSet{&requested, &open, &due, &certain, &body.held}
	if !it.isLive { // Catch-up repeats a lost data shard.
		exclusions = exclusions[2:]
	}
	for _, excluded := range exclusions {
		for offset := 0; offset < body.totalCount && selectedCount < count; offset++ {
			if index := (start + offset) % body.totalCount; !excluded.contains(index) && !selected.contains(index) {
				selected.Add(index)
				selectedCount++
			}
		}
	}
	return selected, selectedCount
}

// listIndexes returns the indexes of j in the order of sending. That is random if j leaves a choice,
// because its client may have named the same ones to other sources.
func (t *Transfer) listIndexes(j *job) []int {
	indexes := slices.Collect(j.Indexes.all())
	if len(indexes) > j.Count-j.sentCount {
		t.config.Random.Shuffle(len(indexes), func(x, y int) { indexes[x], indexes[y] = indexes[y], indexes[x] })
	}
	return indexes
}
