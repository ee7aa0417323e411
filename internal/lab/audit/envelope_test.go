package audit

import (
	"bytes"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

func TestOnlyAThresholdOfValidSignaturesOnAPublishedHeaderIsGenuine(t *testing.T) {
	description, err := scenario.Load("../../../scenarios/smoke.json")
	if err != nil {
		t.Fatal(err)
	}
	plan, err := scenario.Expand(description)
	if err != nil {
		t.Fatal(err)
	}
	signed, published := workload.New(plan, credentials.Epoch), checker.New(plan)
	order := signed.Orders[0]
	published.RecordOrder(0, order.ID, order.PayloadHash)
	for index, signers := range [][]int{{0, 1, 2}, {1, 3, 4}, {0, 1}, {0, 1, 1}, {2, 1, 0}, {0, 1, 2, 3}} {
		if isGenuine := VerifyEnvelope(signed, published, signed.Generations[0].EncodeEnvelope(order.File, signers...)); isGenuine != (index < 2) {
			t.Errorf("signers %v: genuine is %v, expected the opposite", signers, isGenuine)
		}
	}
	for position := range order.Envelope {
		changed := bytes.Clone(order.Envelope)
		changed[position] ^= 0x10
		if VerifyEnvelope(signed, published, changed) || VerifyEnvelope(signed, published, order.Envelope[:position]) {
			t.Errorf("an envelope that is changed or truncated at byte %d is genuine", position)
		}
	}
	if VerifyEnvelope(signed, published, signed.Orders[1].Envelope) {
		t.Error("an order that was not published is genuine")
	}
}
