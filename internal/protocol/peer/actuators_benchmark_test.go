package peer

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// BenchmarkActuatorsOfALargeStation has 120,000 applied setpoints, each with its own subject, among 64 actuators.
func BenchmarkActuatorsOfALargeStation(b *testing.B) {
	f := newTestFleet(b, 1)
	station := f.addPeer(wiredClass)
	snapshots := make([]actuator.Snapshot, actuator.MaxCount)
	for index := range snapshots {
		options := actuator.Options{Subjects: []string{fmt.Sprintf("zone%d/*", index)}}
		snapshots[index] = actuator.Snapshot{Name: fmt.Sprint("a", index), Options: options, Cursors: map[string]actuator.Cursor{}}
	}
	entries := make([]orderset.Entry, 120_000)
	for index := range entries {
		subject := fmt.Sprintf("zone%d/%d", index%len(snapshots), index)
		entries[index] = orderset.Entry{
			ID: sha256.Sum256([]byte(subject)), Subject: orderset.NewSubject(subject), Generation: 1, IssuedAt: credentials.Epoch - int64(index),
		}
		cursor := decision.Cursor{Rank: entries[index].Rank(), Attempt: 1, Result: decision.ResultFinal}
		snapshots[index%len(snapshots)].Cursors[subject] = actuator.Cursor{Cursor: cursor}
	}
	config := station.config
	config.Index, config.Journal = orderset.NewIndex(entries), map[string][]byte{}
	for _, snapshot := range snapshots {
		for _, write := range snapshot.Encode() {
			config.Journal[write.Key] = write.Value
		}
	}
	f.startCore(station, config, nil)
	f.settle()
	for name, change := range map[string]func(){
		"one subject":  func() { station.handleSubjectChanged(entries[0].Subject.String(), entries[0].ID) },
		"all subjects": station.handleAllSubjectsChanged,
	} {
		b.Run(name, func(b *testing.B) {
			var longestStep time.Duration
			for b.Loop() {
				for change(); station.actuators.NextDeadline() <= f.Now(); {
					startedAt := time.Now()
					station.actuators.HandleTimer(f.Now())
					longestStep = max(longestStep, time.Since(startedAt))
				}
			}
			b.ReportMetric(longestStep.Seconds()*1000, "longest-step-ms")
		})
	}
}
