package successor

import (
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// batchSpan exceeds the range of the issue times in one batch.
const batchSpan = 5 * time.Second

// progressLog tells whether the batch of a missing order is still arriving, which can take longer than GapTimeout on a slow link.
// It has the commands that were stored within GapTimeout and after every older one, so both fields ascend.
type progressLog []arrival

type arrival struct {
	issuedAt int64
	storedAt time.Duration
}

func (log *progressLog) recordArrival(now time.Duration, issuedAt int64) {
	*log = append((*log)[:log.countIssuedBefore(issuedAt)], arrival{issuedAt, now})
	for now >= (*log)[0].storedAt+GapTimeout {
		*log = (*log)[1:]
	}
}

// findLastArrival returns the last time at which a command was stored that is not newer than a batch with issuedAt, or wire.Past.
func (log *progressLog) findLastArrival(issuedAt int64) time.Duration {
	if count := log.countIssuedBefore(issuedAt + batchSpan.Milliseconds()); count > 0 {
		return (*log)[count-1].storedAt
	}
	return wire.Past
}

func (log *progressLog) countIssuedBefore(issuedAt int64) int {
	return sort.Search(len(*log), func(index int) bool { return (*log)[index].issuedAt >= issuedAt })
}
