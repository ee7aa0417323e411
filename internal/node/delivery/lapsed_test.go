package delivery

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/record"
)

var expiredByClocks = eligibility.Assessment{Expiry: eligibility.ExpiryReached}

func TestSetpointIsHandedOutOnceEveryClockWithdrawsItsExpiry(t *testing.T) {
	for _, hasFailed := range []bool{false, true} {
		d, order := newDeviceWithConsumer(t), newOrder("close", record.Header{ExpiresAt: 60})
		if d.deliverOrders(order); hasFailed {
			d.expectAttempt("close", 1)
			d.acknowledge(order, client.ResultFailed)
			d.now += maxBackoff
		}
		d.setAssessment(expiredByClocks, order)
		d.expectPayloads("valve")
		d.restart(func() {})
		for _, isCertain := range []bool{false, true} {
			d.expectPayloads("valve")
			d.log.config.IsCertainlyBefore = func(int64) bool { return isCertain }
			d.setAssessment(eligibility.Assessment{Expiry: eligibility.ExpiryNotReached}, order)
		}
		d.expectPayloads("valve", "close")
		d.expectProblems()
		d.restart(func() {})
		d.expectPayloads("valve")
	}
}

func TestWithdrawnExpiryRevivesNoCommandAndNoSettledSetpoint(t *testing.T) {
	d := newDeviceWithConsumer(t)
	command, dismissed := newOrder("flush", record.Header{ExpiresAt: 60, OneShot: true}), newOrder("dismissed", record.Header{ExpiresAt: 60})
	superseded, followed := newOrder("gate", record.Header{ExpiresAt: 60}), newOrder("pump", record.Header{ExpiresAt: 60})
	d.setAssessment(expiredByClocks, command, dismissed, superseded, followed)
	d.deliverOrders(command, dismissed, superseded, followed)
	d.expectPayloads("valve")
	d.acknowledge(dismissed, client.ResultDismissed)
	d.deliverOrders(newOrder("successor", record.Header{Subject: "gate", IssuedAt: 1}), newPumpCommand("stop", 2))
	d.expectPayloads("valve", "successor", "stop")
	d.log.config.IsCertainlyBefore = func(int64) bool { return true }
	d.setAssessment(eligibility.Assessment{Expiry: eligibility.ExpiryNotReached}, command, dismissed, superseded, followed)
	d.expectPayloads("valve")
}
