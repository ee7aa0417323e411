package process

import (
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
)

func TestPythonConsumerExampleAppliesOnlyAReturningSetpointAgain(t *testing.T) {
	t.Parallel()
	deliveries := make(chan client.Delivery, 10)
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
	close(deliveries)

	directory, err := os.MkdirTemp("", "example") // Keeps the socket address short.
	requireSuccess(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	listener, err := net.Listen("unix", filepath.Join(directory, "api.sock"))
	requireSuccess(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/next") {
			_, _ = writer.Write([]byte(`{"epoch": 1, "state": "valid"}`))
		} else if delivery, isOpen := <-deliveries; isOpen {
			_ = json.NewEncoder(writer).Encode(delivery)
		} else {
			http.Error(writer, `{"code": "not_found"}`, http.StatusNotFound) // ends the example
		}
	})}}
	server.Start()
	defer server.Close()

	example := exec.Command(requireProgram(t, "python3"), filepath.Join(examplesDirectory, "consumer.py"), directory, filepath.Join(directory, "state.db"))
	output, err := example.Output()
	if expected := "set 'intake/14' to 0%\nset 'intake/14' to 100%\nset 'intake/14' to 0%\nset 'intake/14' to 50%\n" +
		"set 'intake/14' to 0%\nset 'intake/14' to 10%\n"; string(output) != expected {
		t.Errorf("output %q, error %v, expected %q", output, err, expected)
	}
}
