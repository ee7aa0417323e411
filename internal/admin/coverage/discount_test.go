package coverage

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
)

func TestCorrectionIsTheSuccessorOfAPostdatedOrder(t *testing.T) {
	postdated := &client.Order{Subject: "intake", IssuedAt: client.NewTimestamp(9000), DiscountMilliseconds: 8000}
	correction := &client.Order{Subject: "intake", IssuedAt: client.NewTimestamp(2000)}
	if !isSuccessor(correction, postdated) || isSuccessor(postdated, correction) {
		t.Error("the postdated order ranks above its correction")
	}
}
