package scenario

import (
	"fmt"
	"slices"
)

// The names of the groups that ReplaceWitnesses adds.
const (
	witnessGroupName     = "witness"
	lastWitnessGroupName = "last_witness"
)

// ReplaceWitnesses returns a copy whose bootstrap peers are count further peers in groups of their own, which no event
// of s names. They are like the first bootstrap peer of s, except that the last one has lastBehavior.
// A count of 0 keeps the number of bootstrap peers.
func (s *Scenario) ReplaceWitnesses(count int, lastBehavior Behavior) (*Scenario, error) {
	modelIndex := slices.IndexFunc(s.Groups, func(group Group) bool { return group.SeedCount > 0 })
	if modelIndex < 0 || count < 0 {
		return nil, fmt.Errorf("replace the witnesses of %s with %d: expected a group with a seed_count, and no negative count", s.Name, count)
	}
	replaced, oldCount := *s, 0
	replaced.Groups, replaced.Events = slices.Clone(s.Groups), slices.Clone(s.Events)
	for index := range replaced.Groups {
		oldCount += replaced.Groups[index].SeedCount
		replaced.Groups[index].SeedCount = 0
	}
	if count == 0 {
		count = oldCount
	}
	addGroup := func(name string, count int, behavior Behavior) {
		if group := s.Groups[modelIndex]; count > 0 {
			group.Name, group.Count, group.SeedCount, group.Behavior = name, count, count, behavior
			replaced.Groups = append(replaced.Groups, group)
		}
	}
	if lastBehavior == BehaviorHonest {
		addGroup(witnessGroupName, count, BehaviorHonest)
	} else {
		addGroup(witnessGroupName, count-1, BehaviorHonest)
		addGroup(lastWitnessGroupName, 1, lastBehavior)
	}
	return &replaced, nil
}

// AddWitnessEvent adds an event of eventType for all groups that have bootstrap peers. Call ReplaceWitnesses first.
func (s *Scenario) AddWitnessEvent(atSeconds float64, eventType EventType) {
	event := NewEvent(atSeconds, eventType)
	for _, group := range s.Groups {
		if group.SeedCount > 0 {
			event.Groups = append(event.Groups, group.Name)
		}
	}
	s.Events = append(s.Events, event)
}
