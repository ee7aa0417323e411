package scenario

import "fmt"

// TargetKind says which peers an order addresses.
type TargetKind string

// The target kinds of the file format.
const (
	TargetAll    TargetKind = "all"
	TargetZone   TargetKind = "zone"
	TargetDevice TargetKind = "device"
)

// TargetWeight is one target kind of a stream, with its relative frequency.
type TargetWeight struct {
	Kind   TargetKind `json:"kind" scenario:"required"`
	Weight float64    `json:"weight" scenario:"required"`
}

// Target is the addressee of an order. The zero value addresses all peers.
type Target struct {
	Kind TargetKind
	// Index is that of the zone or the peer.
	Index int
}

// FindZone returns the index of the zone in which a peer is enrolled.
func (p *Plan) FindZone(peerIndex int) (zoneIndex int, found bool) {
	zoneCount := p.GetGroup(peerIndex).ZoneCount
	if zoneCount == 0 {
		return 0, false
	}
	return (peerIndex - p.groupOffsets[p.Peers[peerIndex].GroupIndex]) % zoneCount, true
}

// IsOwn reports whether Orders[orderIndex] targets a peer.
func (p *Plan) IsOwn(orderIndex, peerIndex int) bool {
	switch target := p.Orders[orderIndex].Target; target.Kind {
	case TargetZone:
		zoneIndex, found := p.FindZone(peerIndex)
		return found && zoneIndex == target.Index
	case TargetDevice:
		return peerIndex == target.Index
	}
	return true
}

// countZones returns the number of zones of the fleet.
func (s *Scenario) countZones() (zoneCount int) {
	for _, group := range s.Groups {
		zoneCount = max(zoneCount, group.ZoneCount)
	}
	return zoneCount
}

// assignTargets gives each order the target of its subject. The first stream that uses a subject draws its target.
// The draws have their own random stream, so that targets change nothing else in a plan.
func (e *expander) assignTargets(orders []Order, weights []TargetWeight) {
	if len(weights) == 0 {
		weights = []TargetWeight{{TargetAll, 1}}
	}
	drawKind := newWeightedDraw(len(weights), func(index int) float64 { return weights[index].Weight })
	random := e.NewRandom("targets", len(e.Orders))
	for index := range orders {
		target, found := e.targetsBySubject[orders[index].Subject]
		if !found {
			switch kind := weights[drawKind(random)].Kind; kind {
			case TargetZone:
				target = Target{kind, random.IntN(e.Scenario.countZones())}
			case TargetDevice:
				target = Target{kind, random.IntN(len(e.Peers))}
				for !e.GetGroup(target.Index).IsHonest() {
					target.Index = random.IntN(len(e.Peers))
				}
			}
			e.targetsBySubject[orders[index].Subject] = target
		}
		orders[index].Target = target
	}
}

func (v *validator) checkTargets(path string, weights []TargetWeight) {
	hasHonestGroup := false
	for _, group := range v.scenario.Groups {
		hasHonestGroup = hasHonestGroup || group.IsHonest()
	}
	var totalWeight float64
	for index, weight := range weights {
		elementPath := fmt.Sprintf("%s[%d]", path, index)
		v.keep(checkChoice(elementPath+".kind", weight.Kind, TargetAll, TargetZone, TargetDevice))
		v.require(weight.Kind != TargetZone || v.scenario.countZones() > 0, elementPath+".kind", "zone requires a group with zones")
		v.require(weight.Kind != TargetDevice || hasHonestGroup, elementPath+".kind", "device requires an honest group")
		v.checkRange(elementPath+".weight", weight.Weight, 0, maxRate)
		totalWeight += weight.Weight
	}
	v.require(len(weights) == 0 || totalWeight > 0, path, "expected at least one kind with a positive weight")
}
