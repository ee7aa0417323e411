package enrollment

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"strings"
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
		}.Encode(network.EnrollmentKey.Signer)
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

func TestEveryMemberOfAnEnrollmentFileIsSigned(t *testing.T) {
	outgoing := credentials.New(1)
	network, _ := outgoing.Rotate(credentials.RotationOptions{})
	issued := network.Enroll(record.Certificate{Name: "pump", Serial: 1}).Certificate
	content, err := Bundle{
		Chain: network.Chain, Certificate: issued, Bootstrap: []string{"192.0.2.1:7450"}, Witnesses: []record.DeviceFingerprint{{1}},
		EnrolledWitnesses: []witness.Enrolled{{Address: "192.0.2.1:7450", Certificate: issued}}, CellBases: []string{"192.0.2.2:7450"},
	}.Encode(network.EnrollmentKey.Signer)
	if err != nil {
		t.Fatal(err)
	}
	for name, value := range map[string]any{
		"": nil, "signature": nil, "witnesses": nil, "witness_fingerprints": nil, "cell_bases": nil, "bootstrap": []string{"192.0.2.9:7450"},
		"chain": string(outgoing.Chain.Armor()), "first_enrollment": true, "Restored_Key": true, "restoration_id": "other",
	} {
		var members map[string]any
		if err := json.Unmarshal(content, &members); err != nil {
			t.Fatal(err)
		}
		if members[name] = value; value == nil {
			delete(members, name)
		}
		changed, _ := json.Marshal(members)
		if _, err := ParseBundle(changed); (err == nil) != (name == "") {
			t.Errorf("member %q changed: error %v, expected one unless the file is only reformatted", name, err)
		}
	}
}

func TestUnsignedFileOfRelease29166018IsNeitherInstalledNorInherited(t *testing.T) {
	const path = "testdata/29166018.enrollment"
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := ParseBundle(content); !errors.Is(err, ErrUnsigned) {
		t.Errorf("error %v, expected ErrUnsigned", err)
	}
	file, _ := decodeFile(content)
	chain, chainErr := record.ParseChain([]byte(file.Chain))
	certificate, err := record.ParseCertificate([]byte(file.Certificate))
	if err := errors.Join(chainErr, err); err != nil || !file.IsFirstEnrollment {
		t.Fatalf("error %v, expected the file of a first enrollment", err)
	}
	reissued := Bundle{Chain: chain, Certificate: certificate}
	if err := reissued.inheritFromFile(path); err == nil || !strings.Contains(err.Error(), "give --bootstrap again") {
		t.Errorf("error %v, expected a request for --bootstrap", err)
	}
	reissued = Bundle{Chain: chain, Certificate: certificate, Bootstrap: file.Bootstrap}
	if err := reissued.inheritFromFile(path); err != nil || reissued.IsFirstEnrollment {
		t.Errorf("error %v and IsFirstEnrollment %t, expected neither", err, reissued.IsFirstEnrollment)
	}
}
