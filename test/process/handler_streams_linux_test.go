package process

import (
	"os"
	"path/filepath"
	"testing"
)

func TestBackgroundProcessOfAHandlerKeepsItsOutputStreams(t *testing.T) {
	t.Parallel()
	c, actionPath := startCluster(t, 2), filepath.Join(t.TempDir(), "action")
	consumer := c.startConsumer("exec", "sh", "-c", `(sleep 2; echo moving; echo moved >&2; touch "$0") &`, actionPath)
	c.publishCurrentCommand("siren", "sound")
	c.waitForResults(1, 0)
	if _, err := os.Stat(actionPath); err != nil {
		t.Fatalf("the order is applied, but the handler's background process did not act: %v", err)
	}
	consumer.waitForOutput("moved")
}
