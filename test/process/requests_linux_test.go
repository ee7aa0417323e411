package process

import (
	"bufio"
	"os/exec"
	"strings"
	"testing"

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
