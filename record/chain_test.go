package record_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// Known failure: a threshold of 0, above the key count, or absent makes every record valid, or none.
func TestMeaninglessThresholdIsRefused(t *testing.T) {
	first := credentials.New(1)
	second, _ := first.Rotate(credentials.RotationOptions{})
	for _, size := range []struct{ threshold, keyCount int }{{0, 5}, {-1, 5}, {6, 5}, {2, 5}, {2, 4}, {0, 0}, {1, 0}} {
		rotation := copyRotation(second)
		rotation.Threshold, rotation.Administrators = size.threshold, rotation.Administrators[:size.keyCount]
		_, err := record.NewChain("n", rotation.Membership)
		expectError(t, err, record.ErrInvalidThreshold)
		_, err = record.NewRotationFile(first.Chain, record.RotationDraft{Membership: rotation.Membership})
		expectError(t, err, record.ErrInvalidThreshold)
		_, err = first.Chain.Extend(encodeRotation(first, second, rotation.Encode()), nil)
		expectError(t, err, record.ErrInvalidThreshold)
	}
	thresholdAndCount := []byte{credentials.Threshold, credentials.AdministratorCount, byte(len("admin-1"))}
	removeThreshold := func(content []byte) []byte {
		return bytes.Replace(content, thresholdAndCount, thresholdAndCount[1:], 1)
	}
	if _, err := first.Chain.Extend(encodeRotation(first, second, removeThreshold(copyRotation(second).Encode())), nil); err == nil {
		t.Error("accepted a rotation without a threshold")
	}
	if _, err := record.DecodeChain(record.EncodeSigned(removeThreshold(first.Chain.Head().Encode())), nil); err == nil {
		t.Error("accepted a genesis record without a threshold")
	}
}

func TestRenewalRule(t *testing.T) {
	first := credentials.New(1)
	for _, test := range []struct {
		carriedCount, departingCount int
		override                     bool
		expected                     error
	}{
		{0, 0, false, nil}, {2, 0, false, nil}, {1, 1, false, nil}, {0, 2, false, nil},
		{2, 1, false, record.ErrRenewalRequired}, {0, 3, false, record.ErrRenewalRequired},
		{2, 1, true, nil}, {0, 5, true, nil}, {3, 0, true, record.ErrRenewalRequired},
	} {
		second, _ := first.Rotate(credentials.RotationOptions{ReplaceCount: test.departingCount})
		rotation := copyRotation(second)
		rotation.RenewalOverride = test.override
		for i := range test.carriedCount {
			key := first.Administrators[test.departingCount+i]
			second.Administrators[i], rotation.Administrators[i].Key = key, key.Public
		}
		change := record.CompareMemberships(&first.Chain.Head().Membership, &rotation.Membership)
		if len(change.Carried) != test.carriedCount || len(change.Departing) != test.departingCount || len(change.Joining) != test.departingCount {
			t.Fatalf("%+v: change %+v", test, change)
		}
		_, err := record.NewRotationFile(first.Chain, record.RotationDraft{Membership: rotation.Membership, RenewalOverride: test.override})
		expectError(t, err, test.expected)
		_, err = first.Chain.Extend(encodeRotation(first, second, rotation.Encode()), nil)
		expectError(t, err, test.expected)
	}
}

func TestDroppedKeyNeverReturns(t *testing.T) {
	first := credentials.New(1)
	second, _ := first.Rotate(credentials.RotationOptions{RetireEnrollmentKey: true})
	third, _ := second.Rotate(credentials.RotationOptions{})
	dropped := first.Administrators[0].Public
	for name, modify := range map[string]func(*record.Rotation){
		"as an administrator": func(r *record.Rotation) { r.Administrators[4].Key = dropped },
		"as a security key": func(r *record.Rotation) {
			r.Administrators[4].Key = softwareSecurityKey{Key: first.Administrators[0]}.getKey()
		},
		"retired enrollment key": func(r *record.Rotation) { r.Administrators[4].Key = first.EnrollmentKey.Public },
		"as an enrollment key": func(r *record.Rotation) {
			r.EnrollmentKeys[0].LastSerial = 9
			r.EnrollmentKeys = append(r.EnrollmentKeys, record.EnrollmentKey{Key: dropped, FirstSerial: 10, LastSerial: 10})
		},
	} {
		t.Run(name, func(t *testing.T) {
			rotation := copyRotation(third)
			modify(rotation)
			_, err := second.Chain.Extend(encodeRotation(second, third, rotation.Encode()), nil)
			expectError(t, err, record.ErrKeyReuse)
		})
	}
}

func TestIncomingGenerationSignsFirst(t *testing.T) {
	first := credentials.New(1)
	second, signed := first.Rotate(credentials.RotationOptions{ReplaceCount: 1})
	file := signed.WithSignatures()
	expectError(t, file.Sign(first.Chain, first.EnrollmentKey.Signer), record.ErrUnknownSigner)
	for _, key := range second.Administrators[2:] {
		expectError(t, file.Sign(first.Chain, first.Administrators[0].Signer), record.ErrSigningOrder)
		expectError(t, file.Sign(first.Chain, key.Signer), nil)
	}
	for _, key := range first.Administrators[:3] {
		_, err := first.Chain.VerifyFile(file, nil)
		expectError(t, err, record.ErrBelowThreshold)
		expectError(t, file.Sign(first.Chain, key.Signer), nil)
	}
	if quorums := must(first.Chain.ListQuorums(file)); len(quorums) != 2 || !quorums[0].IsMet() || quorums[1].Missing[0].Name != "admin-4" {
		t.Errorf("quorums %+v", quorums)
	}
	if extended := must(first.Chain.Extend(must(first.Chain.VerifyFile(file, nil)), nil)); extended.HeadHash() != second.Chain.HeadHash() {
		t.Error("another signer subset gave another head")
	}
	expectError(t, first.NewOrder("s", epoch, nil).File.Sign(second.Chain, first.Administrators[4].Signer), record.ErrSuperseded)
}

func TestBranchesShareNoState(t *testing.T) {
	first := credentials.New(1)
	left, _ := first.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{AdoptedOrders: []record.OrderID{{1}}}})
	right, _ := first.Rotate(credentials.RotationOptions{Branch: "right"})
	if !left.Chain.IsAdopted(record.OrderID{1}) || right.Chain.IsAdopted(record.OrderID{1}) || left.Chain.Truncate(1).IsAdopted(record.OrderID{1}) {
		t.Error("an adopted order is not confined to its branch")
	}
	// The left branch's keys were never used on the right one.
	_, err := record.NewRotationFile(right.Chain, record.RotationDraft{Membership: left.Chain.Head().Membership})
	expectError(t, err, nil)
}

func TestLongChainRoundTrip(t *testing.T) {
	network := credentials.New(1)
	hashes := []record.Hash{network.Chain.HeadHash()}
	for range 70 {
		network, _ = network.Rotate(credentials.RotationOptions{ReplaceCount: 1})
		hashes = append(hashes, network.Chain.HeadHash())
	}
	chain := must(record.ParseChain(network.Chain.Armor()))
	for index, hash := range hashes {
		if number := uint32(index + 1); !chain.Contains(number, hash) || chain.Truncate(number).HeadHash() != hash {
			t.Errorf("generation %d is not %s", number, hash)
		}
	}
	if chain.At(0) != nil || chain.At(72) != nil {
		t.Error("At returned a generation outside the chain")
	}
}

func TestPagedSetFindsExactlyItsEntries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.NewChaCha8([32]byte{rapid.Byte().Draw(t, "seed")})
		positionCount := rapid.Uint64Range(1, 1000).Draw(t, "position count")
		entries := make([]record.SetEntry, 2*rapid.IntRange(0, 600).Draw(t, "entry count"))
		for i := range entries {
			entries[i].Position = int64(random.Uint64() % positionCount)
			_, _ = random.Read(entries[i].Value[:])
		}
		split := record.NewPagedSet
		if rapid.Bool().Draw(t, "is seal") {
			split = record.NewSeal
		}
		set, pages := split(entries[:len(entries)/2])
		for i, entry := range entries {
			index := set.FindPage(entry)
			if found := index >= 0 && set[index].Verify(pages[index]) == nil && pages[index].Contains(entry.Value); found != (i < set.Count()) {
				t.Fatalf("entry %d of a set of %d: found %t", i, set.Count(), found)
			}
		}
	})
}

func TestCertificateFollowsItsEnrollmentKey(t *testing.T) {
	first := credentials.New(1)
	template := record.Certificate{
		Serial: 7, Name: "pump-7", Region: "north", Groups: []string{"pumps", "intakes"}, Operator: true,
		Link: record.LinkClass{UplinkKbit: 9.6, DownlinkKbit: 20.25, MTU: 576, NAT: true, Metered: true},
	}
	issued := must(record.ParseCertificate(first.Enroll(template).Certificate.Armor()))
	if issued.Link != template.Link || !issued.Operator || issued.Groups[0] != "intakes" {
		t.Errorf("decoded %+v", issued)
	}
	minted := first.NewDevice(7, record.LinkClass{}).Certificate
	second, file := first.Rotate(credentials.RotationOptions{
		RetireEnrollmentKey: true, Draft: record.RotationDraft{IssuedCertificates: []*record.Certificate{issued}},
	})
	expectError(t, second.Chain.VerifyCertificate(issued, nil), nil)
	page, network := file.Pages()[record.SetFirstRetirement][0], first.Chain.NetworkID()
	if second.Chain.FindRetirement(issued.Issuer) == nil || !page.Contains(issued.SetEntry(network).Value) || page.Contains(minted.SetEntry(network).Value) {
		t.Error("the retirement does not list exactly the issued certificate")
	}
	expectError(t, first.Chain.VerifyCertificate(second.NewDevice(8, record.LinkClass{}).Certificate, nil), record.ErrUnknownIssuer)
	_, err := second.Chain.IssueCertificate(*issued, first.EnrollmentKey.Signer)
	expectError(t, err, record.ErrUnknownIssuer)

	membership := first.Chain.Head().Membership
	membership.EnrollmentKeys = []record.EnrollmentKey{{Key: first.EnrollmentKey.Public, FirstSerial: 8, LastSerial: 9}}
	narrow := must(record.NewChain("narrow", membership))
	_, err = narrow.IssueCertificate(*issued, first.EnrollmentKey.Signer)
	expectError(t, err, record.ErrSerialOutOfRange)
	expectError(t, narrow.VerifyCertificate(issued, nil), record.ErrSerialOutOfRange)
}

func BenchmarkDecodeChainOf1000Generations(b *testing.B) {
	network := credentials.New(1)
	for range 1000 {
		network, _ = network.Rotate(credentials.RotationOptions{ReplaceCount: 1})
	}
	encoded := network.Chain.Encode()
	b.SetBytes(int64(len(encoded)))
	for b.Loop() {
		must(record.DecodeChain(encoded, nil))
	}
}
