package simulator

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
)

func TestCachedCompactDecodingEqualsTheRealOne(t *testing.T) {
	const size = 4096
	description := scenario.New("test", 1)
	description.Groups = []scenario.Group{scenario.NewGroup("wired", 1, scenario.NewLink(1000, 1000, 5))}
	description.Groups[0].SeedCount = 1
	description.Events = []scenario.Event{scenario.NewPublishEvent(0, "wired", 1, scenario.NewStream(1, size))}
	plan, err := scenario.Expand(description)
	if err != nil {
		t.Fatal(err)
	}
	s := New(plan, Options{})
	body := s.cache.bodiesByPrefix[s.workload.Orders[0].ID.Prefix()]
	trueShards, err := body.getCompactShards()
	if err != nil {
		t.Fatal(err)
	}
	random, hitCount := rand.New(rand.NewPCG(1, 1)), 0
	for trial := range 400 {
		shards, indexes := make([][]byte, len(trueShards)), random.Perm(len(trueShards))[:random.IntN(len(trueShards))]
		for _, index := range indexes {
			shards[index] = bytes.Clone(trueShards[index])
		}
		if trial%2 == 0 && len(indexes) > 0 {
			shards[indexes[0]][internKeyLength]++
		}
		expected, expectedErr := transfer.DecodeCompactShards(shards, size)
		payload, err := s.cache.decodeCompactShards(shards, size)
		if !bytes.Equal(payload, expected) || (err == nil) != (expectedErr == nil) {
			t.Fatalf("trial %d, shards %v: the payloads differ, or error %v, expected %v", trial, indexes, err, expectedErr)
		}
		if err == nil && &payload[0] == &body.payload[0] {
			hitCount++
		}
	}
	if hitCount == 0 {
		t.Error("the cache never returned the shared payload")
	}
}
