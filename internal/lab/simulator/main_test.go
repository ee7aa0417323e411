package simulator

import (
	"runtime/debug"
	"testing"
)

// TestMain collects garbage less often, since a small fleet's heap is a few megabytes.
func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	m.Run()
}
