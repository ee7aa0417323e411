package courier

import (
	"bytes"
	"compress/gzip"
	"os"
	"slices"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// encodeSample returns a bundle whose subjects are the positions at which its orders must be applied.
func encodeSample(t testing.TB) []byte {
	network, bundle := credentials.New(1), Bundle{PackedAt: client.NewTimestamp(credentials.Epoch)}
	for index, subject := range []string{"3", "2", "4", "1"} {
		header := record.Header{Subject: subject, IssuedAt: credentials.Epoch + int64(index), OneShot: subject > "2"}
		bundle.Orders = append(bundle.Orders, network.SignOrder(header, nil).File.Encode())
	}
	content, err := bundle.Encode()
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func TestSetpointsDescendAndThenCommandsAscend(t *testing.T) {
	_, files, err := ParseBundle(bytes.NewReader(encodeSample(t)))
	subjects := ""
	for _, file := range SortOrders(files) {
		subjects += file.Header().Subject
	}
	if subjects != "1234" {
		t.Errorf("the sequence is %q with error %v, expected 1234", subjects, err)
	}
}

func TestBundleOfManyLargeOrdersIsParsed(t *testing.T) {
	order := credentials.New(1).NewOrder("table", credentials.Epoch, make([]byte, record.MaxPayloadSize)).File.Encode()
	bundle := Bundle{PackedAt: client.NewTimestamp(credentials.Epoch), Orders: slices.Repeat([][]byte{order}, 250)} // 21 MiB of JSON
	content, err := bundle.Encode()
	if err != nil {
		t.Fatal(err)
	}
	if _, files, err := ParseBundle(bytes.NewReader(content)); len(files) != len(bundle.Orders) {
		t.Errorf("%d orders with error %v, expected %d", len(files), err, len(bundle.Orders))
	}
}

func TestDamageIsRefusedOrChangesNothing(t *testing.T) {
	content := encodeSample(t)
	for index := range content {
		if _, _, err := ParseBundle(bytes.NewReader(content[:index])); err == nil {
			t.Fatalf("the first %d of %d bytes are accepted", index, len(content))
		}
		damaged := slices.Clone(content)
		damaged[index] ^= 0x10
		if bundle, _, err := ParseBundle(bytes.NewReader(damaged)); err == nil {
			if encoded, _ := bundle.Encode(); !bytes.Equal(encoded, content) {
				t.Fatalf("a flipped bit in byte %d yields another bundle", index)
			}
		}
	}
}

// FuzzParseBundle compresses its input, which the checksum would otherwise stop.
func FuzzParseBundle(f *testing.F) {
	var sample bytes.Buffer
	reader, _ := gzip.NewReader(bytes.NewReader(encodeSample(f)))
	_, _ = sample.ReadFrom(reader)
	f.Add(sample.Bytes())
	f.Fuzz(func(t *testing.T, text []byte) {
		var content bytes.Buffer
		writer, _ := gzip.NewWriterLevel(&content, gzip.NoCompression)
		_, _ = writer.Write(text)
		_ = writer.Close()
		if bundle, files, err := ParseBundle(&content); err == nil && len(files) != len(bundle.Orders) {
			t.Errorf("%d orders yield %d files", len(bundle.Orders), len(files))
		}
	})
}

func TestPossibleTargetsIncludeThoseOfACarriedCertificate(t *testing.T) {
	network := credentials.New(1)
	template := *network.NewDevice(1, record.LinkClass{UplinkKbit: 1000, DownlinkKbit: 1000, MTU: 1500}).Certificate
	template.Groups = []string{"former", "kept"}
	targets := template.ListTargets()
	template.Groups = []string{"gained", "kept"}
	header := record.Header{Subject: record.CertificateSubject, System: true, IssuedAt: credentials.Epoch, TargetGroups: []string{record.FormatDeviceTarget(template.Name)}}
	files := []*record.File{network.SignOrder(header, network.Enroll(template).Certificate.Encode()).File}
	expected := slices.Sorted(slices.Values(append([]string{"gained"}, targets...)))
	if possible := ListPossibleTargets(files, targets); !slices.Equal(possible, expected) {
		t.Errorf("the targets are %q, expected %q", possible, expected)
	}
}

func TestPossibleTargetsIncludeThoseOfEachOwnCertificateAndOfNoOther(t *testing.T) {
	network := credentials.New(1)
	class := record.LinkClass{UplinkKbit: 1000, DownlinkKbit: 1000, MTU: 1500}
	own, other := *network.NewDevice(1, class).Certificate, *network.NewDevice(2, class).Certificate
	own.Groups = []string{"former"}
	targets := own.ListTargets()
	signCertificateOrder := func(template record.Certificate, group string) *record.File {
		template.Groups = []string{group}
		header := record.Header{Subject: record.CertificateSubject, System: true, IssuedAt: credentials.Epoch, TargetGroups: []string{record.FormatDeviceTarget(template.Name)}}
		return network.SignOrder(header, network.Enroll(template).Certificate.Encode()).File
	}
	first, second, foreign := signCertificateOrder(own, "first"), signCertificateOrder(own, "second"), signCertificateOrder(other, "foreign")
	for name, test := range map[string]struct {
		files        []*record.File
		gainedGroups []string
	}{
		"another station's certificate": {[]*record.File{foreign}, nil},
		"two certificates":              {[]*record.File{first, foreign, second}, []string{"first", "second"}},
	} {
		expected := slices.Sorted(slices.Values(slices.Concat(targets, test.gainedGroups)))
		if possible := ListPossibleTargets(test.files, targets); !slices.Equal(possible, expected) {
			t.Errorf("%s: the targets are %q, expected %q", name, possible, expected)
		}
	}
}

func TestBundleCoversOnlyTheGroupsOfWhichItHasAllHeads(t *testing.T) {
	for name, test := range map[string]struct {
		bundle   Bundle
		expected bool
	}{
		"any station":         {Bundle{HasAllHeads: true}, true},
		"of an ordinary peer": {Bundle{}, false},
		"that station":        {Bundle{HasAllHeads: true, Device: "gate", Targets: []string{"north", "south"}}, true},
		"outdated roster":     {Bundle{HasAllHeads: true, Device: "gate", Targets: []string{"north"}}, false},
	} {
		if actual := test.bundle.CoversGroups([]string{"south"}); actual != test.expected {
			t.Errorf("%s: CoversGroups is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestSmallFileWithManyElementsIsRefusedEarly(t *testing.T) {
	const header = `{"format": "quorumcast bundle 1", "packed_at": "2027-01-01T00:00:00Z", `
	elements := strings.Repeat(`"",`, 1<<20) + `""`
	for _, rest := range []string{`"authority": {"pages": [` + elements + `]}}`, `"orders": [` + elements + `]}`, strings.Repeat(" ", 2*maxValueSize) + `"orders": []}`} {
		var content bytes.Buffer
		writer, _ := gzip.NewWriterLevel(&content, gzip.NoCompression)
		_, _ = writer.Write([]byte(header + rest))
		_ = writer.Close()
		if _, _, err := ParseBundle(&content); err == nil || !strings.Contains(rest, "authority") && content.Len() == 0 {
			t.Errorf("%.20q: error %v with %d bytes unread, expected a refusal before the end", rest, err, content.Len())
		}
	}
}

func TestBundleOfRelease29166018IsParsed(t *testing.T) {
	content, err := os.ReadFile("testdata/29166018.bundle")
	if err != nil {
		t.Fatal(err)
	}
	bundle, files, err := ParseBundle(bytes.NewReader(content))
	if err != nil || len(files) != 1 || len(bundle.Authority.Amendments) != 1 {
		t.Fatalf("%d orders and error %v, expected one order and one revocation", len(files), err)
	}
	if encoded, err := bundle.Encode(); err != nil || !bytes.Equal(expandBundle(t, encoded), expandBundle(t, content)) {
		t.Errorf("error %v, expected the same bundle after encoding", err)
	}
}

func expandBundle(t *testing.T, content []byte) []byte {
	var text bytes.Buffer
	reader, err := gzip.NewReader(bytes.NewReader(content))
	if err == nil {
		_, err = text.ReadFrom(reader)
	}
	if err != nil {
		t.Fatal(err)
	}
	return text.Bytes()
}

func TestParsedBundleKeepsItsCoverageOfGroups(t *testing.T) {
	bundle := Bundle{PackedAt: client.NewTimestamp(1), Device: "gate", Targets: []string{"south"}, HasAllHeads: true}
	content, err := bundle.Encode()
	if err != nil {
		t.Fatal(err)
	}
	parsed, _, err := ParseBundle(bytes.NewReader(content))
	if err != nil || !parsed.CoversGroups([]string{"south"}) || parsed.CoversGroups([]string{"north"}) {
		t.Errorf("parsed %+v with error %v, expected a bundle that covers only south", parsed, err)
	}
}
