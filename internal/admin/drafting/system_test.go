package drafting

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/protocol/system"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// A resolved list must be one that stations accept, and the description of any payload must not fail.
func FuzzSystemPayload(f *testing.F) {
	network, fleet := credentials.New(1), new(roster.Roster)
	certificate := network.Enroll(record.Certificate{Serial: 1, Name: "w 1, east"}).Certificate
	if err := fleet.Put(roster.Device{Certificate: *certificate, Issued: certificate}); err != nil {
		f.Fatal(err)
	}
	f.Add([]byte("\ufeffW 1, east@192.0.2.1:7450; w 1, east@Host.example:1\r\n"))
	f.Add(certificate.Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if drafts, err := ResolveSystemDrafts(network.Chain, []Draft{{Subject: record.WitnessesSubject, Payload: payload}}, fleet); err == nil {
			if _, err := system.DecodeWitnessList(drafts[0].Payload); err != nil {
				t.Fatalf("text %q resolves to %q, which stations refuse: %v", payload, drafts[0].Payload, err)
			}
		}
		for _, subject := range []string{record.WitnessesSubject, record.CertificateSubject} {
			if change := DescribeSystemOrder(network.Chain, &record.Header{Subject: subject, System: true}, payload, fleet); len(change.Lines)+len(change.Warnings) == 0 {
				t.Fatalf("payload %q of subject %q has no description", payload, subject)
			}
		}
	})
}
