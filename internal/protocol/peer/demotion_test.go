package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

func (f *systemFleet) orderOperatorFlag(isOperator bool) {
	template := *f.station.GetCertificate()
	template.Operator = isOperator
	template.SetRevision(template.GetRevision() + 1)
	certificate, err := f.keys.Chain.IssueCertificate(template, f.keys.EnrollmentKey.Signer)
	if err != nil {
		f.t.Fatal(err)
	}
	f.waitForReceipt(f.spread(f.signCertificate(certificate)), survey.StateApplied, "", f.station)
}

func TestLossOfTheOperatorFlagEndsRunningSurveys(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		f.orderOperatorFlag(true)
		setOffline(true, f.newWitnesses[0])
		request := f.buildSurveyRequest(f.newOrder(8))
		request.Duration = survey.MaxDuration
		collection, err := f.station.StartSurvey(f.Now(), request)
		if f.Run(5 * time.Second); err != nil || collection.IsFinished() {
			f.t.Fatalf("error %v, expected a running survey", err)
		}
		if f.orderOperatorFlag(false); !collection.IsFinished() {
			f.t.Error("the survey outlasts the operator flag")
		}
	})
}

func TestPeerClaimsAllHeadsOnlyWhileItsCopyIsCurrent(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		requireClaim := func(situation string, expected bool) {
			f.t.Helper()
			if f.Run(2 * time.Minute); HasAllHeads(f.station.journal) != expected {
				f.t.Fatalf("%s: HasAllHeads is %t, expected %t", situation, !expected, expected)
			}
		}
		f.orderOperatorFlag(true)
		requireClaim("promoted", true)
		setOffline(true, f.oldWitnesses...)
		f.restartAsEnrolled()
		requireClaim("restarted without a witness", false)
		setOffline(false, f.oldWitnesses...)
		requireClaim("compared again", true)
		f.orderOperatorFlag(false)
		requireClaim("demoted", false)
		f.orderOperatorFlag(true)
		requireClaim("promoted again", true)
	})
}

func TestResumedPeerClaimsAllHeadsOnlyAfterAnotherComparison(t *testing.T) {
	runSystemTest(t, func(f *systemFleet) {
		f.orderOperatorFlag(true)
		if f.Run(2 * time.Minute); !HasAllHeads(f.station.journal) {
			f.t.Fatal("HasAllHeads is false before the suspension")
		}
		resume := f.suspend(f.station)
		setOffline(true, f.oldWitnesses...)
		f.Run(5 * time.Minute)
		resume()
		if f.Run(time.Minute); HasAllHeads(f.station.journal) {
			f.t.Fatal("HasAllHeads is true after a suspension, although no witness is in reach")
		}
		setOffline(false, f.oldWitnesses...)
		if f.Run(2 * time.Minute); !HasAllHeads(f.station.journal) {
			f.t.Fatal("HasAllHeads is false 2 minutes after the witnesses have returned")
		}
	})
}
