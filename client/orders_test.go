package client

import (
	"encoding/json"
	"reflect"
	"testing"
)

func FuzzDecodeOrderMatchesUnmarshal(f *testing.F) {
	f.Add("intake/14", []byte("close"), false)
	f.Add(`x","payload":"b3Blbg==`, []byte("close"), false)
	f.Add(`,"payload":"b3Blbg=="`, []byte{}, true)
	f.Add(`\`, []byte{}, false)
	f.Fuzz(func(t *testing.T, subject string, payload []byte, isPruned bool) {
		original := Order{Sequence: 1, Subject: subject, Payload: payload, TargetGroups: []string{"a", "payload", subject}, IssuedAt: NewTimestamp(1)}
		if isPruned {
			original.Payload, original.Unavailable = nil, PayloadPruned
		}
		line, err := json.Marshal(original)
		var expected Order
		if err != nil || json.Unmarshal(line, &expected) != nil {
			t.Fatalf("order %+v does not round-trip: %v", original, err)
		}
		if decoded, err := decodeOrder(line); err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Fatalf("decoded %+v, error %v, expected %+v", decoded, err, expected)
		}
	})
}
