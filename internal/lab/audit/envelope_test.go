package audit

import (
	"bytes"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

func loadWorkload(t *testing.T) (*workload.Workload, *checker.Checker) {
	t.Helper()
	description, err := scenario.Load("../../../scenarios/smoke.json")
	if err != nil {
		t.Fatal(err)
	}
	plan, err := scenario.Expand(description)
	if err != nil {
		t.Fatal(err)
	}
	return workload.New(plan, credentials.Epoch), checker.New(plan)
}

func TestOnlyAThresholdOfValidSignaturesOnAPublishedHeaderIsGenuine(t *testing.T) {
	signed, published := loadWorkload(t)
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

func TestUnpublishedOrderIsValidOnlyInASignedReport(t *testing.T) {
	signed, published := loadWorkload(t)
	keys, reporter := signed.Generations[0], signed.Enroll(3)
	order := keys.NewOrder("unpublished", credentials.Epoch, nil)
	encodeReport := func(device credentials.Device, envelope []byte) []byte {
		return chain.EncodeReport(keys.Chain.NetworkID(), device.Certificate, device.Key, order.ID, envelope)
	}
	report := encodeReport(reporter, order.Envelope)
	if isValid, isGenuine := VerifyReport(signed, report), VerifyEnvelope(signed, published, order.Envelope); !isValid || isGenuine {
		t.Errorf("valid as a report: %t, genuine as an order: %t; expected true and false", isValid, isGenuine)
	}
	if VerifyReport(signed, encodeReport(reporter, keys.EncodeEnvelope(order.File, 0, 1))) {
		t.Error("the report of an under-signed order is valid")
	}
	stranger := credentials.New(99).NewDevice(reporter.Certificate.Serial, reporter.Certificate.Link)
	if VerifyReport(signed, encodeReport(stranger, order.Envelope)) {
		t.Error("the report of a device that is not enrolled is valid")
	}
	for position := range report {
		changed := bytes.Clone(report)
		changed[position] ^= 0x10
		if VerifyReport(signed, changed) || VerifyReport(signed, report[:position]) {
			t.Errorf("a report that is changed or truncated at byte %d is valid", position)
		}
	}
}
