package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/netip"
	"testing"
	"time"
)

func TestReaderDecodesFieldsAndRejectsEveryTruncation(t *testing.T) {
	address := netip.MustParseAddrPort("[2001:db8::1]:7400")
	encoded := binary.BigEndian.AppendUint32(nil, 0x01020304)
	encoded = AppendAddrPort(AppendLengthPrefixed(encoded, []byte("intake")), address)
	for size := range len(encoded) + 1 {
		reader := NewReader(encoded[:size])
		number, text, decoded := reader.Uint32(), reader.LengthPrefixed(), reader.AddrPort()
		err := reader.Finish()
		if size < len(encoded) && !errors.Is(err, ErrMalformed) {
			t.Errorf("size %d: error %v, expected ErrMalformed", size, err)
		}
		if size == len(encoded) && (err != nil || number != 0x01020304 || string(text) != "intake" || decoded != address) {
			t.Errorf("decoded %x, %q, %v, error %v", number, text, decoded, err)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add([]byte{2, 'a', 'b', 4, 127, 0, 0, 1, 0, 80})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reader := NewReader(encoded)
		field, address := reader.LengthPrefixed(), reader.AddrPort()
		if reader.Err() == nil && (!address.IsValid() || !bytes.Contains(encoded, field)) {
			t.Fatalf("accepted field %x and address %v", field, address)
		}
	})
}

func TestBudgetRefillsAtItsRateUpToItsBurst(t *testing.T) {
	budget := NewBudget(10, 5)
	if !budget.Take(0, 5) || budget.Take(0, 1) {
		t.Fatal("a new budget must hold exactly its burst")
	}
	budget.Charge(0, 9)
	ready := budget.ReadyAt(0, 1)
	if ready.Round(time.Millisecond) != time.Second || !budget.Take(ready, 1) {
		t.Fatalf("ready at %v, expected 1s", ready)
	}
	if available := budget.Available(time.Hour); available != 5 {
		t.Fatalf("available %v after an hour, expected 5", available)
	}
}
