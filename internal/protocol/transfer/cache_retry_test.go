package transfer

import (
	"testing"
	"time"
)

// Regression: at maxRetryDelay, each request caused a new read and encoding, during which its response could expire.
func TestCacheKeepsAnOrderUntilTheRetryAfterTheLongestBackoff(t *testing.T) {
	t.Parallel()
	const requestTimeout = 2 * time.Second
	var cache orderCache
	order := cache.add(0, &cachedOrder{})
	retryAt := requestTimeout + maxRetryDelay
	if cache.evict(retryAt); cache.use(retryAt, order.id) == nil {
		t.Errorf("the order was evicted before the retry at %s, expected a cache hit", retryAt)
	}
}
