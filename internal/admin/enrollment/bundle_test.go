package enrollment

import (
	"bytes"
	"testing"

	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func FuzzBundleYieldsOnlyIssuedCertificate(f *testing.F) {
	network := credentials.New(1)
	issued := network.Enroll(record.Certificate{Name: "pump", Serial: 1}).Certificate
	foreign := credentials.New(2).Enroll(record.Certificate{Name: "other", Serial: 1}).Certificate
	for _, certificate := range []*record.Certificate{issued, foreign} {
		content, err := Bundle{
			Chain: network.Chain, Certificate: certificate, Bootstrap: []string{"192.0.2.1:7450"}, Witnesses: []record.DeviceFingerprint{{1}},
			EnrolledWitnesses: []witness.Enrolled{{Address: "192.0.2.1:7450", Certificate: issued}}, IsFirstEnrollment: true,
		}.Encode()
		if err != nil {
			f.Fatal(err)
		}
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		if bundle, err := ParseBundle(content); err == nil && !bytes.Equal(bundle.Certificate.Encode(), issued.Encode()) {
			t.Fatalf("accepted certificate %+v, expected %+v", bundle.Certificate, issued)
		}
	})
}
