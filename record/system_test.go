package record_test

import (
	"errors"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestOnlyASetpointWithAReservedSubjectIsASystemOrder(t *testing.T) {
	chain := credentials.New(1).Chain
	for _, test := range []struct {
		header   record.Header
		expected error
	}{
		{record.Header{Subject: record.WitnessesSubject}, nil},
		{record.Header{Subject: record.CertificateSubject, Tombstone: true, Version: 5, Predecessor: 1}, nil},
		{record.Header{Subject: record.WitnessesSubject, OneShot: true}, record.ErrMalformed},
		{record.Header{Subject: record.WitnessesSubject, ExpiresAt: 5}, record.ErrMalformed},
		{record.Header{Subject: "quorumcast/firmware"}, record.ErrUnsupported},
	} {
		test.header.System = true
		file, err := record.NewOrderFile(chain, test.header, nil)
		if !errors.Is(err, test.expected) || err == nil && (!file.Header().System || file.Header().Extensions != nil) {
			t.Errorf("header %+v: error %v, expected %v and a system order", test.header, err, test.expected)
		}
	}
	for _, subject := range []string{record.WitnessesSubject, "quorumcast/witness", "Quorumcast/Certificate"} {
		if _, err := record.NewOrderFile(chain, record.Header{Subject: subject}, nil); err == nil {
			t.Errorf("an ordinary order got the reserved subject %q", subject)
		}
	}
}
