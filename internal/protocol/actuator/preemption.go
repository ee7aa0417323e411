package actuator

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/record"
)

// batchIssueSpan covers the issue times of one subject's rows in a batch, which are 1 ms apart and must run in sequence.
const batchIssueSpan = time.Second

// IsCommandWaiting reports whether only the attempt at the order id keeps a higher command from running, which is not
// of that order's batch. Config.OnChanged is called when that becomes true.
func (s *Set) IsCommandWaiting(now time.Duration, name string, id record.OrderID) bool {
	s.refresh(now)
	a, err := s.findActuator(name, 0)
	order, isKnown := s.config.Device.FindOrder(id)
	if err != nil || !isKnown || s.getCursor(a, order.Subject).AttemptID != id {
		return false
	}
	e := s.evaluateSubject(a, order.Subject, scope{})
	return e.hasLaterCommand(id)
}

func (e *evaluation) hasLaterCommand(id record.OrderID) bool {
	runningIndex := e.findIndex(id)
	for index := runningIndex + 1; runningIndex >= 0 && index < len(e.Orders); index++ {
		higher := &e.Orders[index]
		// The difference is negative if the running order was dated ahead.
		difference := higher.IssuedAt - e.Orders[runningIndex].IssuedAt
		isOfAnotherBatch := max(difference, -difference) >= batchIssueSpan.Milliseconds()
		if higher.Kind == decision.KindCommand && e.Statuses[index] == decision.StatusPending && isOfAnotherBatch {
			return true
		}
	}
	return false
}
