package process

import (
	"bufio"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"marrowbasin.example/quorumcast/client"
)

func TestStalledLargeUploadLosesItsSlot(t *testing.T) {
	t.Parallel()
	c := startLosslessPair(t)
	stalled := bufio.NewReader(c.openRequest("POST /v1/records HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: 1000000\r\n\r\n"))
	for range 2 { // "100 Continue" shows that the request has the slot.
		_, err := stalled.ReadString('\n')
		requireSuccess(t, err)
	}
	if _, err := c.Peers[0].Client.Publish(t.Context(), make([]byte, 150_000)); !client.HasCode(err, client.CodeRefused) {
		t.Errorf("error %v, expected the refusal of an unreadable record", err)
	}
	if response, err := stalled.ReadString('\n'); err == nil {
		t.Errorf("the stalled request got %q at its timeout, expected an earlier disconnection", response)
	}
}

func TestConfirmationsAcceptShortOrderID(t *testing.T) {
	t.Parallel()
	c := startLosslessPair(t)
	request := client.ConfirmationRequest{IDs: []string{c.publishText("intake", "close").ID.String()[:8]}}
	requireSuccess(t, c.Peers[0].Client.Call(t.Context(), "POST", "/v1/confirmations", request, nil))
}

func TestCurrentSaysThatAnIsolatedPeerMayLackOrders(t *testing.T) {
	t.Parallel()
	c := startLosslessPair(t)
	c.publishText("intake", "open")
	c.waitForConvergence(liveDeadline)
	requireSuccess(t, c.Peers[0].Stop())
	requireSuccess(t, c.Peers[1].Stop())
	requireSuccess(t, c.Peers[1].Start(t.Context()))
	current := startProcess(t, exec.Command(executable, "current", "--data", c.Peers[1].Directory))
	if err := current.waitForExit(); err != nil || !strings.Contains(current.errorOutput.String(), "not synchronized") {
		t.Errorf("error %v, standard error %q, expected a warning", err, &current.errorOutput)
	}
}

func TestCurrentFailsWhileFirstOrderOfMatchingSubjectIsIncomplete(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	station, ctx := c.Peers[3], newContext(t, catchUpDeadline)
	c.waitForConvergence(catchUpDeadline)
	var limit unix.Rlimit
	requireSuccess(t, unix.Prlimit(station.ProcessID(), unix.RLIMIT_FSIZE, nil, &limit))
	requireSuccess(t, unix.Prlimit(station.ProcessID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 10_000, Max: limit.Max}, nil))
	c.publishOrder(c.Peers[0], c.newOrder("pumps/schedule", newRandomPayload(20_000)))
	requireSuccess(t, station.WaitForStatus(ctx, func(status client.Status) bool { return status.Storage.UnwrittenCount > 0 && !status.Recovering }))
	for pattern, isFailureExpected := range map[string]bool{"pumps/*": true, "intake/*": false} {
		if err := station.Client.Call(ctx, "GET", "/v1/current?subject="+pattern, nil, nil); (err != nil) != isFailureExpected {
			t.Errorf("pattern %s: error %v, failure expected: %t", pattern, err, isFailureExpected)
		}
	}
}
