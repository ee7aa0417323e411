package actuator

import (
	"fmt"
	"testing"
)

func TestScanProceedsInBatchesAndDelaysNoNewOrder(t *testing.T) {
	const subjectCount = 5 * scanBatchSize
	d := newOpenDevice(t, Options{})
	for index := range subjectCount {
		d.publish(fmt.Sprint("gate/", index), "open")
		d.requireActions("a", "open")
	}
	last := d.orders[d.subjects[subjectCount-1]][0]
	d.evidence.Fence.Time, d.readCount = d.getWallTime()+1, 0
	if d.HandleTimer(d.now); d.readCount > 2*scanBatchSize || d.NextDeadline() != d.now {
		t.Fatalf("one step has read %d orders with the deadline %v, expected at most %d and %v",
			d.readCount, d.NextDeadline(), 2*scanBatchSize, d.now)
	}
	command := d.receive(d.draft("pump", "prime", asCommand))
	d.requireNext("a", "prime")
	d.respond("a", command, ResponseApplied)
	if !d.IsOrderNeeded(d.now, last.Rank.ID) || d.getStatus("a").WaitingCount != subjectCount {
		t.Fatalf("status %+v, expected that all %d setpoints are needed again", d.getStatus("a"), subjectCount)
	}
}
