package witness

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// maxClockStepCount limits the remembered steps. The oldest is added to the next, which only makes orders look older.
const maxClockStepCount = 16

// clockStep is a gain of the wall clock on the monotonic clock, which stops while a machine is suspended or paused.
type clockStep struct {
	noticedAt time.Duration
	// The kernel confirms suspendedTime. The rest, unexplainedTime, is a pause or a correction of the wall clock.
	suspendedTime, unexplainedTime time.Duration
}

// sumClockSteps returns the time that the monotonic clock has omitted since a moment, and what it may have omitted besides.
func (s *Service) sumClockSteps(since time.Duration) (suspendedTime, unexplainedTime time.Duration) {
	for _, step := range s.clockSteps {
		if step.noticedAt.Milliseconds() > since.Milliseconds() {
			suspendedTime, unexplainedTime = suspendedTime+step.suspendedTime, unexplainedTime+step.unexplainedTime
		}
	}
	return suspendedTime, unexplainedTime
}

func (s *Service) getSuspendedTime() time.Duration {
	suspendedTime, _ := s.sumClockSteps(s.startedAt - time.Second)
	return suspendedTime
}

// recordClockStep corrects the ages of the orders and of the log after a step of the wall clock.
func (s *Service) recordClockStep(now time.Duration) {
	step, earlierWallTime := clockStep{noticedAt: now}, now.Milliseconds()+s.clock.ownOffset
	if s.config.ReadSuspendedTime != nil {
		step.suspendedTime = max(0, s.config.ReadSuspendedTime()-s.getSuspendedTime())
	}
	correction := s.readWallClock(now) - earlierWallTime - step.suspendedTime.Milliseconds()
	if correction > clockTolerance {
		step.unexplainedTime = time.Duration(min(correction, orderset.Retention.Milliseconds())) * time.Millisecond
	}
	if s.clockSteps = append(s.clockSteps, step); len(s.clockSteps) > maxClockStepCount {
		oldest, next := s.clockSteps[0], &s.clockSteps[1]
		next.suspendedTime += oldest.suspendedTime
		next.unexplainedTime, s.clockSteps = min(next.unexplainedTime+oldest.unexplainedTime, orderset.Retention), s.clockSteps[1:]
	}
	s.config.Chain.HandleSuspension(now, step.suspendedTime+step.unexplainedTime)
	if s.config.HasConsumers && step.suspendedTime+step.unexplainedTime > time.Second {
		s.startComparison(now)
	}
	if s.snapshot == nil {
		return
	}
	age := &s.snapshot.age
	// A correction must not count as downtime after the next boot. One that follows a reset of the clock changes nothing.
	if !age.hasUnprovenDowntime || s.IsRecovering() && earlierWallTime >= age.wallBeganAt {
		age.wallBeganAt += correction
	}
	age.beganAt -= step.suspendedTime
	s.saveSnapshot(now)
}
