package witness

import (
	"encoding/binary"
	"errors"
	"reflect"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

func TestStatementsOfAWholeFleetAreSavedDespiteAFailedWrite(t *testing.T) {
	s, states := &Service{}, map[string][]byte{}
	s.config.SaveState = func(name string, encoded []byte) { states[name] = encoded }
	s.statements.restore(nil)
	for serial := range uint64(60_000) {
		var device linkKey
		binary.LittleEndian.PutUint64(device[:], serial)
		s.statements.update(device, statement{count: serial + 1})
	}
	s.saveStatements(0)
	clear(states)
	s.HandleSaved(0, s.statements.writingName, errors.New("disk is full"))
	for now := time.Duration(0); now < time.Minute; now += 100 * time.Millisecond {
		if s.saveStatements(now); s.statements.writingName != "" {
			s.HandleSaved(now, s.statements.writingName, nil)
		}
	}
	var restored statementTable
	if restored.restore(states); !reflect.DeepEqual(restored.shards, s.statements.shards) {
		t.Errorf("%d shards are restored, expected %d with the same statements", len(restored.shards), shardCount)
	}
}

func TestFullShardRefusesOnlyNewDevices(t *testing.T) {
	var table statementTable
	table.restore(nil)
	for index := range uint64(maxShardSize + 1) {
		var device linkKey
		binary.BigEndian.PutUint64(device[:], index)
		if _, hasRoom := table.update(device, statement{count: 2}); hasRoom != (index < maxShardSize) {
			t.Fatalf("device %d: hasRoom %t", index, hasRoom)
		}
	}
	for _, count := range []uint64{1, 3} {
		if held, hasRoom := table.update(linkKey{}, statement{count: count}); !hasRoom || held.count != max(2, count) {
			t.Errorf("count %d and hasRoom %t, expected %d and true", held.count, hasRoom, max(2, count))
		}
	}
}

func FuzzCounter(f *testing.F) {
	f.Add((&savedCounter{logEpoch: 1, count: 2, holders: []uint64{3, 4}}).encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if saved := decodeCounter(encoded); !reflect.DeepEqual(decodeCounter(saved.encode()), saved) {
			t.Errorf("counter %+v changes when it is encoded and decoded", saved)
		}
		if stated := readStatement(wire.NewReader(encoded)); readStatement(wire.NewReader(stated.appendTo(nil))) != stated {
			t.Errorf("statement %+v changes when it is encoded and decoded", stated)
		}
	})
}
