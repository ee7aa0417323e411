package orderset

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestWritesOfASubjectAscendByRankAndKeepItsIndexes(t *testing.T) {
	for seed := range uint64(100) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		var subjects []string
		for _, offset := range random.Perm(10) {
			header := record.Header{
				Subject: fmt.Sprint(random.IntN(3)), IssuedAt: credentials.Epoch + int64(offset/2), Version: credentials.Epoch + random.Int64N(8), OneShot: random.IntN(3) > 0,
			}
			subjects = append(subjects, header.Subject)
			f.expectError(f.offer(network.SignOrder(header, []byte{byte(offset)})), nil)
		}
		lastRanks := map[string]record.Rank{}
		for index, write := range f.TakeWrites() {
			entry := NewEntry(write.Order)
			if subject := entry.Subject.String(); subject != subjects[index] || !entry.Rank().IsAbove(lastRanks[subject]) {
				t.Fatalf("seed %d: write %d is %+v, expected subject %s and a rank above %s", seed, index, entry, subjects[index], lastRanks[subject])
			}
			lastRanks[subjects[index]] = entry.Rank()
		}
	}
}
