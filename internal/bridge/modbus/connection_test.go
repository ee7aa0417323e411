package modbus

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/pointmap"
)

// partialUnit is a transport whose unit answers only for some registers.
type partialUnit struct {
	isSilent     func(index int) bool
	timeoutCount int
}

func (u *partialUnit) exchange(r *request) ([]byte, error) {
	if u.isSilent(int(r.pdu[2])) {
		u.timeoutCount++
		time.Sleep(time.Second)
		return nil, errNoReply
	}
	return answerRequest(r.pdu), nil
}

func (*partialUnit) prepareWrite(*request) error { return nil }
func (*partialUnit) pollIdle()                   {}
func (*partialUnit) close()                      {}

const partialUnitRowCount = 20

func connectPartialUnit(t *testing.T, unit *partialUnit) (*connection, []*pointmap.Point) {
	var rows []string
	for index := range partialUnitRowCount {
		rows = append(rows, fmt.Sprintf("1,holding %d,input %d", index, index))
	}
	points := parsePoints(t, "rtu:///dev/simulated", rows...)
	c := newConnection(points[0].Connection)
	c.transport = unit
	return c, points
}

// countFailedReads reads one round, as the monitor does.
func countFailedReads(t *testing.T, c *connection, points []*pointmap.Point) (count int) {
	time.Sleep(time.Second)
	startedAt := time.Now()
	for _, point := range points {
		if _, err := c.readValue(t.Context(), point, startedAt); err != nil {
			count++
		}
	}
	return count
}

func TestSilentRegisterFailsNoReadOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, points := connectPartialUnit(t, &partialUnit{isSilent: func(index int) bool { return index == 0 }})
		for round := range 3 {
			if count := countFailedReads(t, c, points); count != 1 {
				t.Errorf("%d failed reads in round %d, expected 1", count, round)
			}
		}
	})
}

func TestDeadUnitCostsFewTimeoutsAndReturnsDespiteSilentRegisters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount, silentCount = 3 * partialUnitRowCount, 3
		unit := &partialUnit{isSilent: func(int) bool { return true }}
		c, points := connectPartialUnit(t, unit)
		for range roundCount {
			countFailedReads(t, c, points)
		}
		if unit.timeoutCount > 3*roundCount {
			t.Errorf("%d timeouts in %d rounds, expected at most 3 in each", unit.timeoutCount, roundCount)
		}
		unit.isSilent = func(index int) bool { return index < silentCount }
		for range partialUnitRowCount {
			countFailedReads(t, c, points)
		}
		for range roundCount {
			if count := countFailedReads(t, c, points); count != silentCount {
				t.Fatalf("%d failed reads, expected %d", count, silentCount)
			}
		}
	})
}
