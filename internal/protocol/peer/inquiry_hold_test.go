package peer

import (
	"testing"
	"time"
)

func TestHoldOfAnInquiryHasATimeout(t *testing.T) {
	t.Parallel()
	f := newLateAdoptionFleet(t, 1, true, false)
	f.holder.filterIncoming = dropInquiries
	f.adoptCommand()
	f.Run(time.Second)
	if assessment := f.station.assessOrder(f.command.ID); !assessment.HasHoldTimeout() {
		t.Errorf("assessment %+v during the inquiry, expected a hold with a timeout", assessment)
	}
	f.Run(liveDeadline)
	if assessment := f.station.assessOrder(f.command.ID); assessment.HasHoldTimeout() {
		t.Errorf("assessment %+v after %v, expected the timeout to have passed", assessment, liveDeadline)
	}
}
