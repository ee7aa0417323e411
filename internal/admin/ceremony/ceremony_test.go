package ceremony

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/attestation"
	"marrowbasin.example/quorumcast/internal/admin/audit"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func expectError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error %v, expected %v", err, expected)
	}
}

func TestKeySignsOneSuccessorUntilItIsAbandoned(t *testing.T) {
	genesis, keyPath := credentials.New(1), filepath.Join(t.TempDir(), "ana")
	second, first := genesis.Rotate(credentials.RotationOptions{})
	_, competing := genesis.Rotate(credentials.RotationOptions{Branch: "competing"})
	_, later := second.Rotate(credentials.RotationOptions{})
	history := LocateHistory(keyPath)
	expectConflict := func(err error, signed *record.File) {
		t.Helper()
		if conflict, isConflict := errors.AsType[*SecondSuccessorError](err); !isConflict || conflict.Signed != signed.ID() {
			t.Fatalf("error %v, expected a conflict with rotation %s", err, signed.ID())
		}
	}
	for _, rotation := range []*record.File{first, first, later} {
		expectError(t, history.Add(rotation), nil)
	}
	expectConflict(history.Add(competing), first)
	expectConflict(LocateHistory(keyPath+".pub").Check(competing), first)
	expectError(t, history.Abandon(first.ID()), nil)
	expectError(t, history.Add(competing), nil)
	expectConflict(history.Check(first), competing)

	expectError(t, os.WriteFile(string(history), []byte("[{"), 0o600), nil)
	if history.Add(first) == nil {
		t.Error("a damaged history was treated as empty")
	}
}

func TestErasureCountsOnlyDistinctDevicesWithAnOrderOfTheNewGeneration(t *testing.T) {
	genesis := credentials.New(1)
	second, _ := genesis.Rotate(credentials.RotationOptions{})
	competing, _ := genesis.Rotate(credentials.RotationOptions{Branch: "competing"})
	for _, key := range []credentials.Key{second.Administrators[0], competing.Administrators[0]} {
		if _, err := NewErasure(second.Chain, key.Public); err == nil {
			t.Errorf("the current or unknown key %s may be erased", key.Public.Fingerprint())
		}
	}
	erasure, err := NewErasure(second.Chain, genesis.Administrators[0].Public)
	expectError(t, err, nil)
	for _, test := range []struct {
		name          string
		serial        uint32
		head, signers *credentials.Network
		isValid       bool
		expectedCount int
	}{
		{"old head", 1, genesis, genesis, false, 0},
		{"old order", 1, second, genesis, false, 0},
		{"other branch", 1, competing, competing, false, 0},
		{"order of the other branch", 1, second, competing, false, 0},
		{"first device", 1, second, second, true, 1},
		{"same serial number", 1, second, second, true, 1},
		{"second device", 2, second, second, true, 2},
	} {
		device := genesis.Enroll(record.Certificate{Serial: test.serial, Name: test.name})
		content, err := attestation.Sign(datadir.Identity{DeviceKey: device.Key, Certificate: device.Certificate, Chain: genesis.Chain}, confirmationNamespace,
			confirmation{Generation: test.head.Chain.Generation(), Head: test.head.Chain.HeadHash(), Envelope: test.signers.NewOrder("drill", credentials.Epoch, nil).Envelope})
		expectError(t, err, nil)
		if err := erasure.AddConfirmation(content); (err == nil) != test.isValid || len(erasure.Devices) != test.expectedCount {
			t.Errorf("%s: error %v and %d devices, expected validity %t and %d", test.name, err, len(erasure.Devices), test.isValid, test.expectedCount)
		}
	}
}

func TestEnrollmentChangeExcludesNoDeviceInService(t *testing.T) {
	network := credentials.New(1)
	sample, other := network.Enroll(record.Certificate{Serial: 1}).Certificate, network.Enroll(record.Certificate{Serial: 9}).Certificate
	narrowed := []record.EnrollmentKey{{Key: network.EnrollmentKey.Public, LastSerial: 5}}
	for _, test := range []struct {
		name    string
		keys    []record.EnrollmentKey
		issued  []*record.Certificate
		isValid bool
	}{
		{"unchanged", network.Chain.Head().EnrollmentKeys, nil, true},
		{"retired without a roster", nil, nil, false},
		{"retired with an outdated roster", nil, []*record.Certificate{other}, false},
		{"retired", nil, []*record.Certificate{sample, other}, true},
		{"narrowed past a device", narrowed, []*record.Certificate{sample, other}, false},
		{"narrowed", narrowed, []*record.Certificate{sample}, true},
	} {
		draft := record.RotationDraft{Membership: record.Membership{EnrollmentKeys: test.keys}, IssuedCertificates: test.issued}
		if err := CheckEnrollmentChange(network.Chain, &draft, sample, false); (err == nil) != test.isValid {
			t.Errorf("%s: error %v, expected validity %t", test.name, err, test.isValid)
		}
	}
}

func TestDraftCarriesAdoptedOrdersOver(t *testing.T) {
	genesis := credentials.New(1)
	second, _ := genesis.Rotate(credentials.RotationOptions{})
	sample := genesis.NewOrder("intake/14", credentials.Epoch, nil)
	for _, test := range []struct {
		adoptedCount, heldCount int
		expected                [3]int // sealed, listed and omitted orders
	}{{1024, 1024, [3]int{1, 1024, 0}}, {9000, 8990, [3]int{8991, 10, 0}}, {9000, 7000, [3]int{7001, 1024, 976}}} {
		entries := []store.Entry{
			{ID: record.OrderID{31: 1}, Generation: 2, IssuedAt: credentials.Epoch},
			{ID: record.OrderID{31: 2}, Generation: 2, IssuedAt: credentials.Epoch - 1}, // before the window
			{ID: record.OrderID{31: 3}, Generation: 1, IssuedAt: credentials.Epoch},     // not adopted
		}
		draft := record.RotationDraft{AdoptedOrders: []record.OrderID{sample.ID}}
		for index := 1; index < test.adoptedCount; index++ {
			draft.AdoptedOrders = append(draft.AdoptedOrders, record.OrderID{byte(index), byte(index >> 8)})
		}
		for _, id := range draft.AdoptedOrders[:test.heldCount] {
			entries = append(entries, store.Entry{ID: id, Generation: 1, IssuedAt: credentials.Epoch})
		}
		omittedCount := sealEntries(&draft, slices.Values(entries), map[record.OrderID]bool{entries[0].ID: true})
		if actual := [3]int{len(draft.SealedOrders), len(draft.AdoptedOrders), omittedCount}; actual != test.expected {
			t.Fatalf("sealed, listed and omitted orders: %v, expected %v", actual, test.expected)
		}
		third, rotation := second.Rotate(credentials.RotationOptions{Draft: draft})
		evidence := audit.NewEvidence(third.Chain)
		expectError(t, evidence.AddRecord(rotation), nil)
		_, err := evidence.Verify(sample.File)
		expectError(t, err, nil)
	}
}

func TestAdoptionVerifiesItsRotationAndOrders(t *testing.T) {
	genesis := credentials.New(1)
	second, rotation := genesis.Rotate(credentials.RotationOptions{})
	_, err := NewAdoption(genesis.Chain, second.Sign(rotation))
	expectError(t, err, record.ErrBelowThreshold)
	_, err = NewAdoption(second.Chain, rotation)
	expectError(t, err, record.ErrSuperseded)
	adoption, err := NewAdoption(genesis.Chain, rotation)
	expectError(t, err, nil)

	given, reported := genesis.NewOrder("given", credentials.Epoch, nil), genesis.NewOrder("reported", credentials.Epoch, nil)
	expectError(t, adoption.AddFile(genesis.Sign(given.File, 0, 1)), record.ErrBelowThreshold)
	expectError(t, adoption.AddReports([]client.UnsealedReport{{Envelope: genesis.EncodeEnvelope(reported.File, 0, 1)}}), record.ErrBelowThreshold)
	if adoption.AddFile(second.NewOrder("current", credentials.Epoch, nil).File) == nil || len(adoption.Candidates) > 0 {
		t.Fatalf("candidates %v, expected none", adoption.Candidates)
	}
	expectError(t, adoption.AddFile(given.File), nil)
	expectError(t, adoption.AddReports([]client.UnsealedReport{{Envelope: given.Envelope}, {Envelope: reported.Envelope}}), nil)
	if adoption.Candidates[given.ID].File == nil || adoption.Candidates[reported.ID].Reported == nil {
		t.Errorf("candidates %v, expected one whole order and one report", adoption.Candidates)
	}
}
