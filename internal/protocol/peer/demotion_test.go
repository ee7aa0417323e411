package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

func TestLossOfTheOperatorFlagEndsRunningSurveys(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		orderOperatorFlag := func(isOperator bool) {
			template := *f.station.GetCertificate()
			template.Operator = isOperator
			template.SetRevision(template.GetRevision() + 1)
			certificate, err := f.keys.Chain.IssueCertificate(template, f.keys.EnrollmentKey.Signer)
			if err != nil {
				f.t.Fatal(err)
			}
			f.waitForReceipt(f.spread(f.signCertificate(certificate)), survey.StateApplied, "", f.station)
		}
		orderOperatorFlag(true)
		setOffline(true, f.newWitnesses[0])
		request := f.buildSurveyRequest(f.newOrder(8))
		request.Duration = survey.MaxDuration
		collection, err := f.station.StartSurvey(f.Now(), request)
		if f.Run(5 * time.Second); err != nil || collection.IsFinished() {
			f.t.Fatalf("error %v, expected a running survey", err)
		}
		if orderOperatorFlag(false); !collection.IsFinished() {
			f.t.Error("the survey outlasts the operator flag")
		}
	})
}
