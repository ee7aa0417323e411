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
	expected := savedCounter{runs: []counterRun{{id: 7, maxCount: 5}}, logEpoch: 1, count: 6, baseCount: 4, holders: []uint64{9}}
	if decoded := decodeCounter(encoded); !reflect.DeepEqual(decoded, expected) {
		t.Errorf("decoded %+v, expected %+v", decoded, expected)
	}
}
