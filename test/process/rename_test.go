package process

import (
	"crypto/rand"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

func (c *cluster) startCopyingBridge(name, workingDirectory, variable string) *process {
	command := exec.Command(executable, "consumer", "exec", "--data", c.Peers[0].Directory, "--name", name, "cat")
	command.Dir, command.Env = workingDirectory, append(command.Environ(), variable)
	return startProcess(c.t, command)
}

func TestInstancesOfOneHandlerEachGetTheCommandOfTheirOutage(t *testing.T) {
	t.Parallel()
	for name, second := range map[string]struct{ workingDirectory, variable string }{
		"other environment": {"", "VALVE=2"}, "other working directory": {"/", "VALVE=1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 2)
			startSecond := func() *process { return c.startCopyingBridge("second", second.workingDirectory, second.variable) }
			firstBridge := c.startCopyingBridge("first", "", "VALVE=1")
			firstBridge.waitForOutput("consumer started")
			secondBridge := startSecond()
			for _, payload := range []string{"first overlap", "second overlap"} {
				c.publishText("gate", payload)
				firstBridge.waitForOutput(payload)
				secondBridge.waitForOutput(payload)
			}
			requireSuccess(t, secondBridge.endWithSignal(syscall.SIGTERM))
			c.publishCurrentCommand("valve", "flush once")
			firstBridge.waitForOutput("flush once")
			startSecond().waitForOutput("flush once")
		})
	}
}

func TestHandlerThatGetsItsOldNameBackRepeatsNoCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	startBridge := func(name string) *process {
		return c.startCopyingBridge(name, "", "INVOCATION_ID="+rand.Text()) // systemd sets that for each start.
	}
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
