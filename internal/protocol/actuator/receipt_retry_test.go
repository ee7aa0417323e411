package actuator

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

func TestReceiptTellsAFailureThatIsRetriedFromAFinalOne(t *testing.T) {
	d := newOpenDevice(t, Options{})
	order := d.publish("gate", "close")
	d.requireNext("a", "close")
	d.requestRetry("a", order)
	d.requireReceipt(order, survey.StateFailed, "a: jammed; will be retried")
	d.advance(defaultRetryDelay)
	d.requireNext("a", "close#2")
	d.requireReceipt(order, survey.StateFailed, "a: jammed; will be retried")
	d.requestRetry("a", order)
	d.publish("gate", "open")
	d.requireReceipt(order, survey.StateFailed, "a: jammed")
}
