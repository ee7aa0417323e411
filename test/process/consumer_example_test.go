package process

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
)

func TestPythonConsumerExampleAppliesOnlyAReturningSetpointAgain(t *testing.T) {
	t.Parallel()
	deliveries := make(chan client.Delivery, 11)
	ranks := map[string]string{"0": "1", "100": "2", "50": "3", "10": "4"}
	addDelivery := func(percent string, isOneShot bool, attempt uint32, fence int64) {
		order := client.Order{ID: percent, Subject: "intake/14", OneShot: isOneShot, Payload: []byte(percent), Rank: ranks[percent]}
		deliveries <- client.Delivery{Order: order, Attempt: attempt, Handout: attempt, Fence: fence}
	}
	addDelivery("0", false, 1, 0)
	addDelivery("100", false, 1, 0)
	addDelivery("0", false, 2, 1) // current again
	addDelivery("0", false, 3, 1)
	addDelivery("50", true, 1, 1)
	addDelivery("50", true, 2, 1)
	addDelivery("0", false, 2, 1) // repeated after a command, as from an old disk image
	addDelivery("0", false, 2, 2) // current again, since a pin has abandoned the command
	addDelivery("10", false, 1, 2)
	addDelivery("10", false, 2, 3)
	addDelivery("100", false, 2, 1) // current again, after the correction of a fast clock has lowered the fence
	close(deliveries)
	output, err := runPythonConsumer(t, deliveries, func(string) string { return "valid" })
	if expected := "set 'intake/14' to 0%\nset 'intake/14' to 100%\nset 'intake/14' to 0%\nset 'intake/14' to 50%\n" +
		"set 'intake/14' to 0%\nset 'intake/14' to 10%\nset 'intake/14' to 100%\n"; string(output) != expected {
		t.Errorf("output %q, error %v, expected %q", output, err, expected)
	}
}

// The example cannot tell a slow answer from one that has waited while it was paused.
func TestPythonConsumerExampleAsksAgainAfterALateAnswer(t *testing.T) {
	t.Parallel()
	deliveries := make(chan client.Delivery, 2)
	for _, percent := range []string{"40", "50"} {
		order := client.Order{ID: percent, Subject: "intake/14", OneShot: true, Payload: []byte(percent), Rank: percent}
		deliveries <- client.Delivery{Order: order, Attempt: 1, Handout: 1}
	}
	close(deliveries)
	var isCancelled atomic.Bool
	output, err := runPythonConsumer(t, deliveries, func(id string) string {
		if id == "40" && isCancelled.Swap(true) {
			return "invalid"
		} else if id == "40" {
			time.Sleep(1100 * time.Millisecond)
		}
		return "valid"
	})
	if expected := "set 'intake/14' to 50%\n"; string(output) != expected {
		t.Errorf("output %q, error %v, expected %q", output, err, expected)
	}
}

// runPythonConsumer hands deliveries to the example, and answers each check of an order with getState.
func runPythonConsumer(t *testing.T, deliveries <-chan client.Delivery, getState func(id string) string) ([]byte, error) {
	directory, err := os.MkdirTemp("", "example") // Keeps the socket address short.
	requireSuccess(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	listener, err := net.Listen("unix", filepath.Join(directory, "api.sock"))
	requireSuccess(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/next") {
			_, _ = fmt.Fprintf(writer, `{"epoch": 1, "state": %q}`, getState(request.URL.Query().Get("id")))
		} else if delivery, isOpen := <-deliveries; isOpen {
			_ = json.NewEncoder(writer).Encode(delivery)
		} else {
			http.Error(writer, `{"code": "not_found"}`, http.StatusNotFound) // ends the example
		}
	})}}
	server.Start()
	defer server.Close()

	example := exec.Command(requireProgram(t, "python3"), filepath.Join(examplesDirectory, "consumer.py"), directory, filepath.Join(directory, "state.db"))
	return example.Output()
}

func TestExampleHandlerRunsACommandForWhichItCouldNotBeStarted(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, 2), t.TempDir()
	linkPath := filepath.Join(directory, "handler.sh")
	handlerPath, err := filepath.Abs(filepath.Join(examplesDirectory, "handler.sh"))
	requireSuccess(t, err)
	requireSuccess(t, os.Symlink(handlerPath, linkPath))
	bridge := c.startConsumer("exec", linkPath, directory)
	bridge.waitForOutput("consumer started")
	requireSuccess(t, os.Remove(linkPath))
	c.publishCurrentCommand("dose", "5")
	bridge.waitForOutput("start the handler")
	requireSuccess(t, os.Symlink(handlerPath, linkPath))
	c.waitForResults(1, 0)
}
