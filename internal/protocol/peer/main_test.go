package peer

import (
	"runtime/debug"
	"testing"
)

// TestMain collects garbage less often. That saves a quarter of the CPU time, which on two cores is close to the timeout of go test.
func TestMain(m *testing.M) {
	debug.SetGCPercent(600)
	m.Run()
}
