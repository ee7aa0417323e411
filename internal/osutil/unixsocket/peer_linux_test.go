package unixsocket

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestProcessIsAliveUntilItsExitWithoutPidfdOpen(t *testing.T) {
	failOpen := func(int, int) (int, error) { return -1, unix.ENOSYS }
	command := exec.Command("sleep", "600")
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	wasAlive := isProcessAlive(command.Process.Pid, failOpen)
	_, _ = command.Process.Kill(), command.Wait()
	if isAlive := isProcessAlive(command.Process.Pid, failOpen); !wasAlive || isAlive {
		t.Errorf("alive before the exit: %t, after it: %t, expected true and false", wasAlive, isAlive)
	}
}
