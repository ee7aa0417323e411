package overlay

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

const (
	// maxRegistrySize limits the entries of one stratum at the fastest peers.
	maxRegistrySize = 32768
	// registrationLifetime lets a relay miss many refreshes, each of which goes to only one of its bootstrap peers.
	registrationLifetime = 7 * 24 * time.Hour
	// drawsPerDescriptor random entries compete by affinity for each descriptor of a sample.
	drawsPerDescriptor = 48
	// maxPeersPerNATRelay limits the mean number of answers of one registry that name one relay behind NAT.
	maxPeersPerNATRelay = 24
)

// sampleSizes is the number of descriptors of each stratum in a bootstrap peer's answer.
var sampleSizes = stratumCounts{10, 24, 7, 8}

type registration struct {
	descriptor
	alternate            *netip.AddrPort // see linkState.alternate
	addedAt, refreshedAt time.Duration
	weight               float32 // inbound limit of a relay, or uplink of a leaf in kbit/s
	sampleCount          float32
}

// registryList is the part of a registry that belongs to one stratum, in about the order of arrival.
type registryList struct {
	entries []registration
	indexes map[uint32]int32 // by serial number
}

// registry holds the peers that have used this peer as a bootstrap peer. Every entry is first-hand:
// a handshake has proven its serial number and address. So each identity counts once, whatever it claims.
type registry struct {
	lists [stratumCount]registryList
	limit int // entries in each list
	// computeRank decides which entries a full list keeps.
	computeRank func(serial uint32) uint32
	random      *rand.Rand
}

// register adds or refreshes a peer, and removes it from the strata that it has left.
func (r *registry) register(now time.Duration, d descriptor, alternate *netip.AddrPort, class link.AccessEstimate) {
	weight := computeInboundLimit(class)
	if !class.IsRelay {
		weight = int(min(class.Uplink.Kbit()+1, maxInboundCount))
	}
	for s := range stratumCount {
		if s.contains(class) {
			d.stratum = s
			r.store(now, registration{d, alternate, now, now, float32(weight), 0})
		} else {
			r.lists[s].remove(d.serial)
		}
	}
}

func (list *registryList) remove(serial uint32) {
	if index, isKnown := list.indexes[serial]; isKnown {
		last := len(list.entries) - 1
		list.entries[index], list.indexes[list.entries[last].serial] = list.entries[last], index
		list.entries = slices.Delete(list.entries, last, last+1)
		delete(list.indexes, serial)
	}
}

func (r *registry) store(now time.Duration, entry registration) {
	list := &r.lists[entry.stratum]
	if index, isKnown := list.indexes[entry.serial]; isKnown {
		known := &list.entries[index]
		known.descriptor, known.alternate, known.weight, known.refreshedAt = entry.descriptor, entry.alternate, entry.weight, now
		return
	}
	if list.indexes == nil {
		list.indexes = make(map[uint32]int32)
	}
	index := len(list.entries)
	if index < r.limit {
		list.entries = append(list.entries, entry)
	} else {
		// The rank also selects the index, so a repeated registration meets the same competitor.
		rank := r.computeRank(entry.serial)
		index = int(rank % uint32(r.limit))
		old := &list.entries[index]
		if now-old.refreshedAt < registrationLifetime && r.computeRank(old.serial) < rank {
			return
		}
		delete(list.indexes, old.serial)
		*old = entry
	}
	list.indexes[entry.serial] = int32(index)
}

// buildAnswer samples the registry for the peer with the given serial number.
func (r *registry) buildAnswer(now time.Duration, serial uint32, families addressFamilies, sizes stratumCounts) answer {
	publicCount, leafCount := len(r.lists[stratumPublic].entries), len(r.lists[stratumLeaf].entries)
	a := answer{
		population:  publicCount + len(r.lists[stratumNAT].entries) + leafCount,
		needsLeaves: publicCount < minLinkCount+leafCount/maxTranslatedInboundCount,
	}
	// Relays behind NAT have few slots. Where they are rare, only some peers are told about them.
	natShare := float64(len(r.lists[stratumNAT].entries)) / float64(max(a.population, 1))
	sizes[stratumNAT] = min(sizes[stratumNAT], int(natShare*maxPeersPerNATRelay+r.random.Float64()))
	if !a.needsLeaves {
		sizes[stratumLeaf] = 0
	}
	for s := range stratumCount {
		entries := r.lists[s].entries
		if len(entries) > 0 {
			a.requeryDelay = max(a.requeryDelay, 2*(now-entries[len(entries)/2].addedAt))
		}
		a.descriptors = r.appendSample(a.descriptors, now, s, serial, families, sizes[s])
	}
	return a
}

// appendSample draws random entries, keeps the 2*size with the best affinity, and appends the half of those
// that was in the fewest samples. The last step spreads links over relays that joined early and late.
func (r *registry) appendSample(sample []descriptor, now time.Duration, s stratum, serial uint32, families addressFamilies, size int) []descriptor {
	type draw struct {
		entry *registration
		score float64
	}
	entries, isWeighted := r.lists[s].entries, s == stratumHub || s == stratumLeaf
	// Drawing no more than half of a list makes a second sample differ from the first.
	drawCount := min(size*drawsPerDescriptor, max(len(entries)/2, 6*size))
	best := make([]draw, 0, 2*size+1)
	for index := range min(drawCount, len(entries)) {
		if len(entries) > drawCount {
			index = r.random.IntN(len(entries))
		}
		entry := &entries[index]
		score := computeAffinity(serial, entry.serial)
		if isWeighted {
			score /= float64(entry.weight)
		}
		if len(best) == 2*size && score >= best[len(best)-1].score ||
			entry.serial == serial || now-entry.refreshedAt >= registrationLifetime {
			continue
		}
		position, isRepeated := slices.BinarySearchFunc(best, score, func(d draw, score float64) int { return cmp.Compare(d.score, score) })
		if _, isUsable := families.adaptDescriptor(entry.descriptor, entry.alternate); isUsable && !isRepeated {
			best = slices.Insert(best, position, draw{entry, score})[:min(len(best)+1, 2*size)]
		}
	}
	for index := range best {
		best[index].score = float64(best[index].entry.sampleCount)
		if isWeighted {
			best[index].score /= float64(best[index].entry.weight)
		}
	}
	slices.SortStableFunc(best, func(a, b draw) int { return cmp.Compare(a.score, b.score) })
	for _, d := range best[:min(size, len(best))] {
		d.entry.sampleCount++
		adapted, _ := families.adaptDescriptor(d.entry.descriptor, d.entry.alternate)
		sample = append(sample, adapted)
	}
	return sample
}
