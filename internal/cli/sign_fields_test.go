package cli

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// reviewRecord returns what 'sign' shows of file without --full, or its refusal. evidence is the content of a rotation's file of evidence.
func reviewRecord(t *testing.T, chain *record.Chain, file *record.File, evidence string) (string, error) {
	t.Helper()
	item := recordItem{filepath.Join(t.TempDir(), "record"), file}
	if err := os.WriteFile(item.path+evidenceSuffix, []byte(evidence), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := drafting.CheckSystemOrder(chain, file); err != nil {
		return "", err
	}
	var output bytes.Buffer
	err := reviewDocuments(&output, chain, []documentFile{item.asDocument()}, &signOptions{chainPath: item.path})
	return output.String(), err
}

// listFieldNames returns the exported fields of structure, with those of embedded and nested structures of its package.
func listFieldNames(structure reflect.Type) (names []string) {
	for field := range structure.Fields() {
		element := field.Type
		if element.Kind() == reflect.Slice {
			element = element.Elem()
		}
		isNested := slices.Contains([]string{"Membership", "Administrator", "EnrollmentKey", "Retirement", "LinkClass"}, element.Name())
		if isNested {
			names = append(names, listFieldNames(element)...)
		} else if field.IsExported() {
			names = append(names, structure.Name()+"."+field.Name)
		}
	}
	return names
}

// A new signed field fails this test until the review of a record below shows its value, or refuses a value without evidence.
func TestSignShowsOrChecksEverySignedField(t *testing.T) {
	network, now := credentials.New(1), time.Now().UnixMilli()
	chain, extensions := network.Chain, []record.Extension{{Tag: 61, Value: []byte{7, 7}}}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	// extend returns file with an unknown extension. The content of file ends with an empty list of extensions.
	extend := func(file *record.File) *record.File {
		content, encoded := file.Content(), file.WithSignatures().Encode()
		extended := append(slices.Clone(content[:len(content)-1]), 1, 2*61, 2, 7, 7)
		prefixed := func(field []byte) []byte { return append(binary.AppendUvarint(nil, uint64(len(field))), field...) }
		changed, err := record.DecodeFile(bytes.Replace(encoded, prefixed(content), prefixed(extended), 1))
		check(err)
		return changed
	}
	isCovered := map[string]bool{
		// These select no behavior: the first only makes the ID unique, and decoding checks the second against the payload.
		"Header.Nonce": true, "Header.PayloadSize": true,
	}
	expectShown := func(file *record.File, texts map[string]string) {
		t.Helper()
		review, err := reviewRecord(t, chain, file, "")
		if err != nil {
			review += "REFUSED: " + err.Error()
		}
		for field, text := range texts {
			if isCovered[field] = true; !strings.Contains(review, text) {
				t.Errorf("the review lacks %q for %s:\n%s", text, field, review)
			}
		}
	}
	newOrder := func(header record.Header, payload []byte) *record.File {
		header.IssuedAt = now
		file, err := record.NewOrderFile(chain, header, payload)
		check(err)
		return file
	}

	expectShown(newOrder(record.Header{Subject: "gate", TargetGroups: []string{"north"}, ExpiresAt: now + 9e6, Version: now + 5, Predecessor: 0xabcdef,
		OneShot: true, Extensions: extensions}, []byte("open wide")), map[string]string{
		"Header.Generation": "Generation", "Header.Subject": `"gate"`, "Header.IssuedAt": formatTime(now)[:19], "Header.ExpiresAt": formatTime(now + 9e6)[:19],
		"Header.TargetGroups": `"north"`, "Header.Version": fmt.Sprint(now + 5), "Header.Predecessor": "0000000000abcdef", "Header.OneShot": "One-shot",
		"Header.InlinePayload": "open wide", "Header.Extensions": "NOT UNDERSTOOD",
	})
	expectShown(newOrder(record.Header{Subject: "gate", Tombstone: true}, nil), map[string]string{"Header.Tombstone": "TOMBSTONE"})
	table := []byte(strings.Repeat("a", record.MaxInlinePayloadSize) + "\nlast row")
	expectShown(newOrder(record.Header{Subject: "table"}, table), map[string]string{"Header.Body": "last row"})
	compressed, err := record.NewCompressedOrderFile(chain, record.Header{Subject: "table", IssuedAt: now}, table)
	check(err)
	expectShown(compressed, map[string]string{"Header.ExpandedSize": fmt.Sprintf("from %d to", len(table))})

	certificate := network.Enroll(record.Certificate{Name: "pump", Serial: 77, Region: "delta", Groups: []string{"south"}, Operator: true, Extensions: extensions,
		Link: record.LinkClass{UplinkKbit: 11, DownlinkKbit: 22, MTU: 777, NAT: true, Metered: true}}).Certificate
	certificateOrder := record.Header{Subject: record.CertificateSubject, System: true}
	expectShown(newOrder(certificateOrder, certificate.Encode()), map[string]string{
		"Header.System": "SYSTEM", "Certificate.DeviceKey": certificate.ComputeFingerprint().String(), "Certificate.LinkKey": certificate.ComputeFingerprint().String(),
		"Certificate.Serial": "serial 77", "Certificate.Name": `"pump"`, "Certificate.Region": `"delta"`, "Certificate.Groups": `"south"`,
		"Certificate.Operator": "operator: true", "Certificate.Extensions": "NOT UNDERSTOOD", "LinkClass.UplinkKbit": "11/", "LinkClass.DownlinkKbit": "/22",
		"LinkClass.MTU": "MTU 777", "LinkClass.NAT": "NAT true", "LinkClass.Metered": "metered true",
	})
	foreign := credentials.New(2).Enroll(record.Certificate{Name: "pump", Serial: 77}).Certificate
	expectShown(newOrder(certificateOrder, foreign.Encode()), map[string]string{"Certificate.Issuer": "REFUSED", "Certificate.Signature": "REFUSED"})

	expectShown(extend(network.Revoke(certificate.DeviceKey)), map[string]string{
		"Amendment.Generation": "Generation", "Amendment.IssuedAt": formatTime(credentials.Epoch)[:19], "Amendment.Reason": `"test"`,
		"Amendment.RevokedDevices": certificate.DeviceKey.String(), "Amendment.Extensions": "NOT UNDERSTOOD",
	})
	expectShown(network.Adopt(record.OrderID{1}), map[string]string{"Amendment.AdoptedOrders": "REFUSED"})

	next, rotation := network.Rotate(credentials.RotationOptions{ReplaceCount: credentials.Threshold, RetireEnrollmentKey: true,
		Draft: record.RotationDraft{IssuedAt: now, RevokedDevices: []record.DeviceKey{certificate.DeviceKey}}})
	enrollmentKey := rotation.Rotation().EnrollmentKeys[0]
	expectShown(extend(rotation), map[string]string{
		"Rotation.Number": "generation 2, after", "Rotation.Parent": chain.HeadHash().String(), "Rotation.IssuedAt": formatTime(now)[:19],
		"Rotation.RenewalOverride": "renewal override", "Rotation.RevokedDevices": "REVOKES device " + certificate.DeviceKey.String(),
		"Rotation.Extensions": "NOT UNDERSTOOD", "Membership.Threshold": "3 of 5", "Administrator.Name": next.Administrators[4].Name,
		"Administrator.Key": next.Administrators[4].Public.Fingerprint(), "EnrollmentKey.Key": enrollmentKey.Key.Fingerprint(),
		"EnrollmentKey.FirstSerial": fmt.Sprintf("serials %d to", enrollmentKey.FirstSerial), "EnrollmentKey.LastSerial": fmt.Sprint(enrollmentKey.LastSerial),
		"Retirement.Key": "enrollment key " + network.EnrollmentKey.Public.Fingerprint(), "Retirement.Issued": "only 0 of its certificates",
	})
	_, rotation = network.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{SealedOrders: []record.SetEntry{{Position: now}}}})
	expectShown(rotation, map[string]string{"Rotation.Seal": "REFUSED"})
	_, rotation = network.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{AdoptedOrders: []record.OrderID{{1}}}})
	expectShown(rotation, map[string]string{"Rotation.AdoptedOrders": "REFUSED"})

	for _, content := range []any{record.Header{}, record.Certificate{}, record.Amendment{}, record.Rotation{}} {
		for _, field := range listFieldNames(reflect.TypeOf(content)) {
			if !isCovered[field] {
				t.Errorf("nothing tests that 'sign' shows or checks %s", field)
			}
		}
	}
}

func formatEvidenceLine(label string, encoded []byte) string {
	return label + " " + base64.StdEncoding.EncodeToString(encoded) + "\r\n"
}

func TestSignChecksTheListsOfARotationAgainstItsEvidence(t *testing.T) {
	removed, stolen, revoked, hidden := credentials.New(1), record.DeviceKey{1}, record.DeviceKey{2}, record.DeviceKey{0xff}
	network, previous := removed.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{RevokedDevices: []record.DeviceKey{stolen}}})
	order, forged, adopted := network.NewOrder("gate", credentials.Epoch, nil), removed.NewOrder("gate", credentials.Epoch, nil), record.OrderID{3}
	evidence := formatEvidenceLine("page", previous.Pages()[record.SetRevokedDevices][0])
	for _, sealed := range []credentials.Order{order, forged} {
		evidence += formatEvidenceLine("envelope", sealed.Verified.Envelope().Encode())
	}
	for _, amendment := range []*record.File{network.Revoke(revoked), network.Adopt(adopted)} {
		encoded, err := network.Chain.VerifyFile(amendment, nil)
		if err != nil {
			t.Fatal(err)
		}
		evidence += formatEvidenceLine("amendment", encoded)
	}
	for name, testCase := range map[string]struct {
		sealed                        credentials.Order
		keys                          []record.DeviceKey
		expectedError, expectedReview string
	}{
		"genuine":               {sealed: order, keys: []record.DeviceKey{stolen, revoked}},
		"added key":             {sealed: order, keys: []record.DeviceKey{stolen, revoked, hidden}, expectedReview: "REVOKES device " + hidden.String()},
		"readmitted key":        {sealed: order, keys: []record.DeviceKey{revoked}, expectedError: "omits device key " + stolen.String()},
		"order of removed keys": {sealed: forged, keys: []record.DeviceKey{stolen, revoked}, expectedError: forged.ID.String()},
	} {
		_, rotation := network.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{
			SealedOrders: credentials.ListSealEntries(testCase.sealed), AdoptedOrders: []record.OrderID{adopted}, RevokedDevices: testCase.keys,
		}})
		review, err := reviewRecord(t, network.Chain, rotation, evidence)
		if (err == nil) != (testCase.expectedError == "") || !strings.Contains(fmt.Sprint(err), testCase.expectedError) {
			t.Errorf("%s: error %v, expected %q", name, err, testCase.expectedError)
		}
		if strings.Count(review, "REVOKES") != strings.Count(testCase.expectedReview, "REVOKES") || !strings.Contains(review, testCase.expectedReview) {
			t.Errorf("%s: expected the warning %q and no other in:\n%s", name, testCase.expectedReview, review)
		}
	}
}

func TestSignRefusesAReservedSubjectWithoutTheSystemExtension(t *testing.T) {
	network := credentials.New(1)
	ordinary := network.NewOrder(strings.Replace(record.CertificateSubject, "q", "x", 1), time.Now().UnixMilli(), []byte("roster")).File
	file, err := record.DecodeFile(bytes.Replace(ordinary.WithSignatures().Encode(), []byte("xuorumcast"), []byte("quorumcast"), 1))
	if err != nil {
		t.Fatal(err)
	}
	item := recordItem{"order", file}
	if err := checkSignable(network.Chain, item, network.Administrators[0].Public); err == nil || !strings.Contains(err.Error(), "would cancel the lower orders") {
		t.Errorf("error %v, expected a refusal", err)
	}
	var review bytes.Buffer
	if err := printDocument(&review, network.Chain, item.asDocument(), nil, time.Now(), false); err != nil || !strings.Contains(review.String(), "| roster") {
		t.Errorf("error %v, expected the payload in:\n%s", err, &review)
	}
}
