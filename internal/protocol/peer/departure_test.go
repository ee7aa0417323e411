package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/actuator"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/record"
)

// The station gets both certificates at once. Only the first tells whether it was in north when "open" was issued.
func TestSkippedCertificateDecidesWhetherASuccessorEndsACommand(t *testing.T) {
	for name, firstGroups := range map[string][]string{"first leaves north": {"south"}, "first keeps north": {"north", "south"}} {
		t.Run(name, func(t *testing.T) {
			runSystemTest(t, func(f *systemFleet) {
				first := f.signCertificate(f.issueCertificate(firstGroups...))
				flush := f.signPlantOrder("flush", 0, record.Header{OneShot: true})
				open := f.signPlantOrder("open", 0, record.Header{TargetGroups: []string{"north"}})
				second := f.signCertificate(f.issueCertificate("south", "east"))
				f.storeBundleSlowly(f.station, second, open, flush, first)
				f.waitForReceipt(second, survey.StateApplied, "", f.station)
				if f.Run(2 * time.Minute); len(firstGroups) == 1 {
					f.requireActions(f.station, "flush")
				} else {
					f.requireActions(f.station)
				}
			})
		})
	}
}

func TestFinalSkipIsReportedAfterItsSuccessorStopsCounting(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		flush := f.signPlantOrder("flush", 0, record.Header{OneShot: true})
		open := f.signPlantOrder("open", 0, record.Header{TargetGroups: []string{"north"}})
		f.storeBundleSlowly(f.station, flush, open, f.signCertificate(f.issueCertificate("south")))
		f.Run(2 * time.Minute)
		f.requireActions(f.station)
		f.requireReceipt(flush, survey.StateSkipped, actuator.ReasonSuperseded)
	})
}
