package coverage

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

func TestStationIsTargetedByItsReplacedCertificateUntilTheSpareAnswers(t *testing.T) {
	for _, isInstalled := range []bool{false, true} {
		fleet := newTestRoster(t, 2)
		device := fleet.FindBySerial(2)
		device.ReplacedCertificates = []*record.Certificate{{Name: device.Name, Groups: []string{"group-1"}}}
		s := newSurvey(fleet, []client.Order{newTestOrder("a", "group-1")}, client.Status{}, Options{OmitsUntargeted: true})
		if s.addReceipt(1, "1.0", client.ReceiptApplied); isInstalled {
			s.addReceipt(2, "1.0", client.ReceiptUntargeted)
		}
		if err := s.BuildReport().CheckGoal(true); (err == nil) != isInstalled {
			t.Errorf("spare installed: %t, error %v, expected success only with the spare's receipt", isInstalled, err)
		}
	}
}

func TestOneNormalizationFormOfAGroupSatisfiesTheGoal(t *testing.T) {
	for _, test := range []struct {
		targets        []string
		expectsSuccess bool
	}{
		{[]string{"su\u0308d", "s\u00fcd"}, true},
		{[]string{"group-1", "su\u0308d"}, false},
	} {
		fleet := newTestRoster(t, 1)
		fleet.FindBySerial(1).Groups = []string{"group-1", "s\u00fcd"}
		s := newSurvey(fleet, []client.Order{newTestOrder("a", test.targets...)}, client.Status{}, Options{})
		s.addReceipt(1, "1.0", client.ReceiptApplied)
		if err := s.BuildReport().CheckGoal(true); (err == nil) != test.expectsSuccess {
			t.Errorf("targets %+q: error %v, expected success: %t", test.targets, err, test.expectsSuccess)
		}
	}
}
