package process

import (
	"strings"
	"syscall"
	"testing"
)

func TestHandlerThatGetsItsOldNameBackRepeatsNoCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	startBridge := func(name string) *process { return c.startConsumer("exec", "--name", name, "cat") }
	oldBridge := startBridge("old")
	oldBridge.waitForOutput("consumer started")
	newBridge := startBridge("new")
	newBridge.waitForOutput("consumer started")
	for _, payload := range []string{"first overlap", "second overlap"} {
		c.publishText("gate", payload)
		oldBridge.waitForOutput(payload)
		newBridge.waitForOutput(payload)
	}
	requireSuccess(t, oldBridge.endWithSignal(syscall.SIGTERM))
	command := c.publishCurrentCommand("siren", "sound once")
	newBridge.waitForOutput("sound once")
	requireSuccess(t, newBridge.endWithSignal(syscall.SIGTERM))
	oldBridge = startBridge("old")
	oldBridge.waitForOutput("consumer started")
	c.publishCurrentCommand("pump", "prime once")
	if oldBridge.waitForOutput("prime once"); strings.Contains(oldBridge.output.String(), "sound once") {
		t.Error("the old name has repeated the command of the new one")
	}
	requireTexts(t, runProgram(t, executable, "consumer", "list", "--data", c.Peers[0].Directory), "old fenced order "+command.ID.String())
}
