package system

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

var sampleList = WitnessList{
	{"192.0.2.1:7450", record.Hash{1}, "witness 1"}, {"[2001:db8::1]:7450", record.Hash{1}, "witness 1"},
	{"witnesses.example:7450", record.Hash{2}, "w2"}, {"witnesses.example:7450", record.Hash{3}, "w3"},
}

func TestWitnessListHasOneEncoding(t *testing.T) {
	valid := string(sampleList.Encode())
	if list, err := DecodeWitnessList([]byte(valid)); err != nil || !slices.Equal(list, sampleList) {
		t.Fatalf("list %v with error %v, expected %v", list, err, sampleList)
	}
	for name, payload := range map[string]string{
		"empty":                   "",
		"no final line break":     strings.TrimSuffix(valid, "\n"),
		"CRLF":                    strings.ReplaceAll(valid, "\n", "\r\n"),
		"repeated entry":          valid + string(sampleList[2:3].Encode()),
		"two devices at one IP":   valid + string(WitnessList{{"192.0.2.1:7450", record.Hash{4}, "w4"}}.Encode()),
		"upper case":              strings.Replace(valid, "witnesses", "Witnesses", 1),
		"port 0":                  strings.Replace(valid, "7450", "0", 1),
		"unspecified address":     strings.Replace(valid, "192.0.2.1", "0.0.0.0", 1),
		"incomplete IPv4 address": strings.Replace(valid, "192.0.2.1", "192.0.2", 1),
		"short fingerprint":       strings.Replace(valid, " 0100", " 01", 1),
		"no name":                 strings.Replace(valid, " w2", " ", 1),
		"too many":                strings.Repeat(valid, MaxAddressCount),
	} {
		if list, err := DecodeWitnessList([]byte(payload)); err == nil {
			t.Errorf("%s: list %v, expected an error", name, list)
		}
	}
}

func FuzzDecodeWitnessList(f *testing.F) {
	f.Add(sampleList.Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if list, err := DecodeWitnessList(payload); err == nil && (!bytes.Equal(list.Encode(), payload) || len(list) > MaxAddressCount) {
			t.Fatalf("payload %q decodes to %v, which has another encoding or too many elements", payload, list)
		}
		SummarizePayload(record.WitnessesSubject, payload)
	})
}

func FuzzSavedCertificate(f *testing.F) {
	network := credentials.New(1)
	installed := network.NewDevice(1, record.LinkClass{}).Certificate
	f.Add(network.Enroll(record.Certificate{Serial: 1, Groups: []string{"north"}}).Certificate.Encode(), uint(3))
	f.Fuzz(func(t *testing.T, payload []byte, damagedIndex uint) {
		order := saved{rank: record.Rank{Generation: 2, Version: 7, ID: record.OrderID{9}}, installedHash: hashCertificate(installed), payload: payload}
		state := order.encode()
		if decoded, err := decodeSaved(state); err != nil || len(payload) > 0 && !reflect.DeepEqual(decoded, order) {
			t.Fatalf("state decodes to %+v with error %v, expected %+v", decoded, err, order)
		}
		_, err := record.DecodeCertificate(payload)
		if selected := SelectCertificate(installed, state); (selected == installed) != (err != nil) {
			t.Fatalf("selected certificate %+v for a payload with decoding error %v", selected, err)
		}
		if state[damagedIndex%uint(len(state))]++; SelectCertificate(installed, state) != installed {
			t.Fatal("a damaged state has replaced the installed certificate")
		}
		SelectCertificate(installed, payload)
		SummarizePayload(record.CertificateSubject, payload)
	})
}
