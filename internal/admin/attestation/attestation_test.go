package attestation

import (
	"bytes"
	"testing"

	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const (
	testNamespace = "quorumcast-test"
	testText      = "generation <2> & drill"
)

func signTestDocument(t testing.TB) (*record.Chain, []byte) {
	network := credentials.New(1)
	device := network.Enroll(record.Certificate{Name: "pump", Serial: 1})
	content, err := Sign(datadir.Identity{DeviceKey: device.Key, Certificate: device.Certificate}, testNamespace, []string{testText})
	if err != nil {
		t.Fatal(err)
	}
	return network.Chain, content
}

func TestDocumentSurvivesWindowsEditor(t *testing.T) {
	chain, content := signTestDocument(t)
	content = append([]byte("\ufeff"), bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n\t"))...)
	var statement []string
	if device, err := Verify(chain, testNamespace, content, &statement); err != nil || device.Name != "pump" || statement[0] != testText {
		t.Fatalf("device %v, statement %q, error %v", device, statement, err)
	}
}

func TestChangedOrForeignDocumentIsRefused(t *testing.T) {
	chain, content := signTestDocument(t)
	var statement []string
	if _, err := Verify(chain, testNamespace, bytes.Replace(content, []byte("drill"), []byte("order"), 1), &statement); err == nil {
		t.Error("a changed statement was accepted")
	}
	if _, err := Verify(chain, "quorumcast-other", content, &statement); err == nil {
		t.Error("a document of another namespace was accepted")
	}
	if _, err := Verify(credentials.New(2).Chain, testNamespace, content, &statement); err == nil {
		t.Error("a document of another network was accepted")
	}
}

func FuzzOnlySignedStatementIsAccepted(f *testing.F) {
	chain, content := signTestDocument(f)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		var statement []string
		if _, err := Verify(chain, testNamespace, content, &statement); err == nil && (len(statement) != 1 || statement[0] != testText) {
			t.Fatalf("accepted statement %q, expected %q", statement, testText)
		}
	})
}
