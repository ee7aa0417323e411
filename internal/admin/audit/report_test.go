package audit

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

func TestEarliestDeliveryOfAStationIsReported(t *testing.T) {
	var listing orderListing
	for _, deliveredAt := range []int64{2000, 1000, 3000} {
		listing.addDelivery("gate", delivery{DeliveredAt: client.NewTimestamp(deliveredAt)}, nil, true)
	}
	if deliveredAt := listing.deliveredAt["gate"].UnixMilli(); deliveredAt != 1000 {
		t.Errorf("delivery time %d, expected 1000", deliveredAt)
	}
}

func TestUntargetedStationIsNotCountedAsStored(t *testing.T) {
	var report SurveyReport
	if report.addDevice(survey.StateUntargeted, "gate", false); len(report.Stored) != 0 || len(report.Untargeted) != 1 {
		t.Errorf("report %+v, expected only one untargeted device", report)
	}
}
