package surveys

import (
	"context"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

// caller is one request. It sees only its own orders and stations, and ends by its own goals and duration.
type caller struct {
	survey.Request
	// started is closed once run or err is set.
	started chan struct{}
	run     *run
	err     error
	// The caller joined run at startedAt, when offset elements of progress.changedSerials had arrived.
	startedAt      time.Time
	offset         int
	revokedSerials []uint32

	orders projection
	// hasReachedGoal is indexed like Stations, and openCount stations are short of their goals.
	hasReachedGoal []bool
	openCount      int
}

// projection selects some orders of a survey. Its element i is the number of selected orders among the first i.
type projection []int

func newProjection(surveyed, selected []record.OrderID) projection {
	p := make(projection, len(surveyed)+1)
	for index, id := range surveyed {
		if p[index+1] = p[index]; p[index] < len(selected) && selected[p[index]] == id {
			p[index+1]++
		}
	}
	return p
}

func (p projection) selectResults(results survey.Results) (selected survey.Results) {
	start := 0
	for _, result := range results {
		end := start + result.Count
		if result.Count, start = p[end]-p[start], end; result.Count > 0 {
			selected = append(selected, result)
		}
	}
	return selected
}

// joinRun requires the scheduler's mutex.
func (c *caller) joinRun(r *run, offset int) {
	c.run, c.startedAt, c.offset, c.revokedSerials = r, time.Now(), offset, r.collection.ListRevokedSerials()
}

func (c *caller) reportUpdates(ctx context.Context, report func(client.SurveyUpdate) bool) {
	c.orders, c.hasReachedGoal = newProjection(c.run.request.OrderIDs, c.OrderIDs), make([]bool, len(c.Stations))
	var update client.SurveyUpdate
	for _, serial := range c.revokedSerials {
		if _, isFound := findStation(c.Stations, serial); isFound {
			update.RevokedSerials = append(update.RevokedSerials, serial)
		}
	}
	if c.openCount = len(c.Stations) - len(update.RevokedSerials); len(c.run.request.OrderIDs) > len(c.OrderIDs) {
		update.SignedOrderIDs = slicesx.Map(c.run.request.OrderIDs, record.OrderID.String)
	}
	for ; ; update = (client.SurveyUpdate{}) {
		current := c.run.getProgress()
		serials := current.changedSerials[min(c.offset, len(current.changedSerials)):]
		serials = serials[:min(len(serials), maxUpdateReceiptCount)]
		c.offset += len(serials)
		c.addReceipts(&update, serials)
		if current.saveError != nil {
			update.SaveError = current.saveError.Error()
		}
		isCurrent := c.offset >= len(current.changedSerials)
		update.Finished = isCurrent && (current.isFinished || c.openCount == 0 || time.Since(c.startedAt) >= c.Duration)
		update.CutShort = update.Finished && c.openCount > 0 && c.run.request.Duration < c.Duration && !c.IsShared
		if ctx.Err() != nil || !report(update) || update.Finished {
			return
		}
		if isCurrent {
			select {
			case <-ctx.Done():
				return
			case <-current.replaced:
			}
		}
	}
}

func (c *caller) addReceipts(update *client.SurveyUpdate, serials []uint32) {
	update.Nonce, update.Receipts = formatPrefix(c.run.collection.Nonce()), []client.Receipt{}
	c.run.scheduler.Call(func(_ time.Duration, core *peer.Peer) {
		for _, serial := range serials {
			index, isFound := findStation(c.Stations, serial)
			if !isFound || c.run.collection.FindKey(serial) != c.Stations[index].Key {
				continue
			}
			var results survey.Results // It stays empty in a state survey, which reaches every goal.
			receipt := c.run.collection.FindReceipt(serial)
			if receipt == nil { // Another caller has replaced the key in between.
				continue
			} else if !survey.IsStateSurvey(c.OrderIDs) {
				results = c.orders.selectResults(receipt.Results)
			}
			update.Receipts = append(update.Receipts, describeReceipt(serial, receipt, results, receipt.ContradictsChain(core.Chain())))
			if c.hasReachedGoal[index] {
				c.openCount++
			}
			if c.hasReachedGoal[index] = c.Stations[index].Goal.IsReachedBy(results); c.hasReachedGoal[index] {
				c.openCount--
			}
		}
		if earlier, isHeld := survey.SummarizeEarlier(core.OrderSet(), c.run.request.OrderIDs); isHeld {
			update.Earlier = new(client.EarlierOrders(earlier))
		}
	})
}
