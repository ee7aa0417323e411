package actuator

import (
	"fmt"
	"testing"
)

const benchmarkSubjectCount = 120_000

// newLargeDevice returns a device whose MaxCount actuators have each applied the setpoints of their share of the subjects.
// All of them also take the subject "common".
func newLargeDevice(b *testing.B) *testDevice {
	d := newTestDevice(b)
	for index := range MaxCount {
		d.open(fmt.Sprint("a", index), Options{Subjects: []string{fmt.Sprintf("zone%d/*", index), "common"}})
	}
	for index := range benchmarkSubjectCount {
		d.publish(fmt.Sprintf("zone%d/%d", index%MaxCount, index), "open")
		d.requireActions(fmt.Sprint("a", index%MaxCount), "open")
	}
	d.written = nil
	return d
}

func BenchmarkLargeDevice(b *testing.B) {
	d := newLargeDevice(b)
	run := func(name string, step func(index int)) {
		b.Run(name, func(b *testing.B) {
			d.t = b
			for index := 0; b.Loop(); index++ {
				step(index)
				d.written = nil
			}
		})
	}
	run("order for one actuator", func(index int) {
		d.publish(fmt.Sprintf("zone0/%d", index*MaxCount%benchmarkSubjectCount), "close")
		d.requireActions("a0", "close")
	})
	run("order for every actuator", func(int) {
		d.publish("common", "close")
		for _, name := range d.ListNames() {
			d.requireActions(name, "close")
		}
	})
	run("change of the evidence", func(int) { d.HandleEvidenceChanged(); d.advance(0) })
	run("status", func(int) { d.getStatus("a0") })
	run("receipt", func(int) { d.GetReceipt(d.now, d.orders["zone1/1"][0].Rank.ID) })
	run("change of all subjects", func(int) { d.HandleAllSubjectsChanged(); d.advance(0) })
	run("start", func(int) { d.restart() })
}

func BenchmarkBacklog(b *testing.B) {
	for b.Loop() {
		d := newOpenDevice(b, Options{})
		for index := range benchmarkSubjectCount {
			d.publish(fmt.Sprint("gate/", index), "open")
		}
		for handout := d.takeNext("a"); handout != nil; handout = d.takeNext("a") {
			d.respond("a", d.byID[handout.Rank.ID], ResponseApplied)
		}
	}
}

// BenchmarkIdleSet shows, as its allocation, the memory of a simulated device with a shared history.
func BenchmarkIdleSet(b *testing.B) {
	d := newTestDevice(b)
	d.applyWrites((&Snapshot{Name: "a"}).Encode())
	b.ReportAllocs()
	for b.Loop() {
		d.restart()
	}
}
