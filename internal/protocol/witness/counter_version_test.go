package witness

import (
	"encoding/binary"
	"reflect"
	"testing"
)

func TestCounterStateWithoutRunFlagsIsDecoded(t *testing.T) {
	encoded := binary.BigEndian.AppendUint32([]byte{flaglessCounterStateVersion, 0, 1}, 7)
	for _, field := range []uint64{5, 1, 6, 0, 4, 9} {
		encoded = binary.BigEndian.AppendUint64(encoded, field)
	}
	expected := savedCounter{runs: []counterRun{{id: 7, maxCount: 5, recipients: []uint64{0}}}, logEpoch: 1, count: 6, baseCount: 4, holders: []uint64{9}}
	if decoded := decodeCounter(encoded); !reflect.DeepEqual(decoded, expected) {
		t.Errorf("decoded %+v, expected %+v", decoded, expected)
	}
}

func TestCounterStateWithRunFlagsIsDecodedAndSavedAgain(t *testing.T) {
	encoded := []byte{flaggedCounterStateVersion, 0, 2}
	for isSilent := range byte(2) {
		encoded = append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(encoded, 7), 5), isSilent)
	}
	for _, field := range []uint64{2<<32 | 3, 1, 6, 0, 4, 9} {
		encoded = binary.BigEndian.AppendUint64(encoded, field)
	}
	expected := savedCounter{runs: []counterRun{{id: 7, maxCount: 5, recipients: []uint64{0}}, {id: 7, maxCount: 5}},
		baseRunID: 2, restoredBaseRunID: 3, logEpoch: 1, count: 6, baseCount: 4, holders: []uint64{9}}
	for _, content := range [][]byte{encoded, expected.encode()} {
		if decoded := decodeCounter(content); !reflect.DeepEqual(decoded, expected) {
			t.Errorf("version %d: decoded %+v, expected %+v", content[0], decoded, expected)
		}
	}
}
