package actuator

import "time"

// SetTargets replaces Config.Targets, with the same fences as a start with other groups.
func (s *Set) SetTargets(now time.Duration, targets []string) {
	s.now, s.config.Targets = now, targets
	for _, a := range s.actuators {
		s.updateView(a)
	}
	s.HandleAllSubjectsChanged()
	s.refreshAll(now)
	s.config.OnChanged()
}
