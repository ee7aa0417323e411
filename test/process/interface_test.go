package process

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/version"
	"marrowbasin.example/quorumcast/record"
)

func decodeLines(t *testing.T, text string) (objects []map[string]any) {
	t.Helper()
	for line := range strings.Lines(text) {
		var object map[string]any
		requireSuccess(t, json.Unmarshal([]byte(line), &object))
		objects = append(objects, object)
	}
	return objects
}

func TestLogAndStatusCommandsHaveTheFixedFields(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	directory := c.Peers[0].Directory
	first := c.publishText("intake/14", "\x1b[2Jopen")
	c.publishText("intake/14", "")

	output := runProgram(t, executable, "log", "--data", directory, "--json")
	entries := decodeLines(t, output)
	for key, expected := range map[string]any{
		"sequence": 1.0, "id": first.ID.String(), "subject": "intake/14", "payload": "G1sySm9wZW4=", "generation": 1.0, "superseded": true, "expired": false,
	} {
		if entries[0][key] != expected {
			t.Errorf("%s is %v, expected %v", key, entries[0][key], expected)
		}
	}
	if deliveredAt := entries[0]["delivered_at"].(string); !regexp.MustCompile(`^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}Z$`).MatchString(deliveredAt) {
		t.Errorf("delivered_at is %q, expected RFC 3339 with milliseconds", deliveredAt)
	}
	cursor := entries[0]["cursor"].(string)
	for _, arguments := range [][]string{{"log", "--after", cursor}, {"current", "intake/*"}} {
		later := decodeLines(t, runProgram(t, executable, append(arguments, "--data", directory, "--json")...))
		if len(later) != 1 || later[0]["sequence"] != 2.0 || later[0]["payload"] != "" {
			t.Errorf("%q printed %v, expected only the second order", arguments, later)
		}
	}
	if text := runProgram(t, executable, "log", "--data", directory); strings.Contains(text, "\x1b") || !strings.Contains(text, "[superseded]") {
		t.Errorf("text form %q, expected escaped payloads and flags", text)
	}
	var status map[string]any
	requireSuccess(t, json.Unmarshal([]byte(runProgram(t, executable, "status", "--data", directory, "--json")), &status))
	if status["generation"] != 1.0 || status["order_count"] != 2.0 || status["neighbor_count"] != 0.0 || status["synchronized"] != false {
		t.Errorf("status %v", status)
	}

	// The log stays readable without the daemon, and a follower outlasts it.
	follower := startProcess(t, exec.Command(executable, "log", "--data", directory, "--json", "--follow", "--after", cursor))
	follower.waitForOutput(`"sequence":2`)
	requireSuccess(t, c.Peers[0].Stop())
	if offline := runProgram(t, executable, "log", "--data", directory, "--json"); offline != output {
		t.Errorf("log without the daemon %q, expected %q", offline, output)
	}
	requireFailure(t, "is 'quorumcast run --data", "status", "--data", directory)
	requireSuccess(t, c.Peers[0].Start(t.Context()))
	c.publishText("intake/15", "close")
	follower.waitForOutput(`"sequence":3`)
	requireSuccess(t, follower.endWithSignal(syscall.SIGINT))
	if followed := decodeLines(t, follower.output.String()); len(followed) != 2 {
		t.Errorf("the follower printed %d entries, expected 2", len(followed))
	}

	// After a wipe, the same order has the same sequence number but another cursor.
	requireSuccess(t, c.Peers[0].Stop())
	requireSuccess(t, os.RemoveAll(datadir.Directory(directory).StorePath()))
	if empty := runProgram(t, executable, "log", "--data", directory); empty != "" {
		t.Errorf("an empty log printed %q", empty)
	}
	requireSuccess(t, c.Peers[0].Start(t.Context()))
	c.publishOrder(c.Peers[0], first)
	requireFailure(t, "wiped or restored", "log", "--data", directory, "--after", cursor)
	requireFailure(t, "wiped or restored", "log", "--data", directory, "--after", cursor, "--follow")
	requireFailure(t, "check --data", "log", "--data", t.TempDir())
}

func TestChainExportFollowsRotationAndNeverRollsBack(t *testing.T) {
	t.Parallel()
	c := enrollCluster(t, 2)
	for _, peer := range c.Peers { // Without bootstrap addresses, so the second stays stale.
		requireSuccess(t, peer.Start(t.Context()))
	}
	next, rotation := c.Network.Rotate(credentials.RotationOptions{})
	if output := c.publishFile(rotation, "--local"); !strings.Contains(output, "published rotation") {
		t.Errorf("publish printed %q", output)
	}
	c.restartFirstPeer()
	path := filepath.Join(t.TempDir(), "chain")
	runProgram(t, executable, "chain", "export", "--data", c.Peers[0].Directory, "--out", path)
	requireFailure(t, "holds generation 2", "chain", "export", "--data", c.Peers[1].Directory, "--out", path)
	if content, err := os.ReadFile(path); err != nil || !slices.Equal(content, next.Chain.Armor()) {
		t.Errorf("exported chain %q, error %v, expected generation 2", content, err)
	}
}

func TestCurlCanUseTheAPI(t *testing.T) {
	t.Parallel()
	curl, c := requireProgram(t, "curl"), startCluster(t, 1)
	startCurl := func(path string, arguments ...string) *process {
		command := exec.Command(curl, append(arguments, "-sSN", "-w", "status=%{http_code}", "--unix-socket", "api.sock", "http://localhost"+path)...)
		command.Dir = c.Peers[0].Directory
		return startProcess(t, command)
	}
	order, large := c.newOrder("intake/14", []byte("close")), c.newOrder("pumps", newRandomPayload(record.MaxPayloadSize))
	oversizedPath := writeTemporaryFile(t, "")
	requireSuccess(t, os.Truncate(oversizedPath, record.MaxFileSize+1))
	events := startCurl("/v1/events")
	for _, step := range []struct {
		path                   string
		arguments              []string
		expectedText, expected string
	}{
		{"/v1/records?wait=local", []string{"--data-binary", "@" + c.writeRecordFile(order.File)}, `"duplicate":false`, "200"},
		{"/v1/records?wait=local", []string{"--data-binary", "@" + c.writeRecordFile(large.File)}, large.ID.String(), "200"},
		{"/v1/records?wait=local", []string{"--data-binary", "@" + oversizedPath}, `"too_large"`, "413"},
		{"/v1/records?wait=local", []string{"-d", "close"}, `"refused"`, "422"},
		{"/v1/orders?limit=1", nil, "\"recovered\":false}\nstatus", "200"},
		{"/v1/orders?cursor=1", nil, "unknown parameter", "400"},
		{"/v1/orders?limit=-1", nil, "non-negative integer", "400"},
		{"/v1/orders?after=7", nil, "invalid cursor", "400"},
		{"/v1/events", []string{"-H", "Last-Event-ID: 1-0000000000000000"}, `"cursor_mismatch"`, "409"},
		{"/v1/orders/" + order.ID.String(), nil, `"payload":"Y2xvc2U="`, "200"},
		{"/v1/orders/" + large.ID.String() + "/record", nil, string(large.File.Armor()), "200"},
		{"/v1/orders/" + strings.Repeat("0", 64), nil, `"not_found"`, "404"},
		{"/v1/consumers/valve", []string{"-X", "PUT", "-d", `{"subject": "x"}`}, "unknown field", "400"},
		{"/v1/consumers/valve", []string{"-X", "PUT", "-d", `{"subjects": ["intake/*"]}`}, `"epoch":1`, "200"},
		{"/v1/consumers/valve/next", []string{"-X", "POST"}, `"attempt":1`, "200"},
		{"/v1/consumers/valve/ack", []string{"-d", `{"id": "` + order.ID.String() + `", "result": "applied"}`}, "", "204"},
		{"/v1/consumers/valve/next?wait_s=0", []string{"-X", "POST"}, "", "204"},
		{"/v1/consumers/valve/next?epoch=9", []string{"-X", "POST"}, `"consumer_replaced"`, "409"},
		{"/v2/status", nil, "no endpoint", "404"},
	} {
		request := startCurl(step.path, step.arguments...)
		err := request.waitForExit()
		if output := request.output.String(); err != nil || !strings.Contains(output, step.expectedText) || !strings.HasSuffix(output, "status="+step.expected) {
			t.Errorf("%s %q: error %v, output %.300q, expected %.100q and status %s", step.path, step.arguments, err, output, step.expectedText, step.expected)
		}
	}
	if armored, err := c.Peers[0].Client.GetOrderRecord(t.Context(), large.ID.String()); err != nil || string(armored) != string(large.File.Armor()) {
		t.Errorf("the Go client read a record of %d bytes with error %v, expected the published one", len(armored), err)
	}
	log := readLog(t, c.Peers[0])
	events.waitForOutput("id: " + log[0].Cursor + "\ndata: {\"sequence\":1,")
	events.waitForOutput("}\n\nid: " + log[1].Cursor + "\n")
	resumed := startCurl("/v1/events?after=", "-H", "Last-Event-ID: "+log[0].Cursor)
	resumed.waitForOutput(large.ID.String())
	if strings.Contains(resumed.output.String(), order.ID.String()) {
		t.Error("Last-Event-ID did not skip the first order")
	}
}

func TestEveryInterfaceStatesTheVersion(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	peer, order := c.Peers[0], c.publishText("intake/14", "close")
	var metrics []byte
	requireSuccess(t, peer.Client.Call(t.Context(), http.MethodGet, "/metrics", nil, &metrics))
	for format, output := range map[string]string{
		"quorumcast version %s":                 runProgram(t, executable, "--version"),
		"Version: %s":                           runProgram(t, executable, "status", "--data", peer.Directory),
		`quorumcast_build_info{version="%s"} 1`: string(metrics),
		"Versions: %s (1)":                      runProgram(t, executable, "coverage", "--data", peer.Directory, "--roster", c.writeRoster(1, nil), order.ID.String()[:8]),
	} {
		if expected := fmt.Sprintf(format, version.Get()); !strings.Contains(strings.Join(strings.Fields(output), " "), expected) {
			t.Errorf("output lacks %q:\n%s", expected, output)
		}
	}
}

func TestMetricsAndAlertRulesPassPromtool(t *testing.T) {
	t.Parallel()
	promtool, c := requireProgram(t, "promtool"), startCluster(t, 1)
	c.publishText("intake/14", "close")
	_, err := c.Peers[0].Client.OpenConsumer(t.Context(), "valve", client.ConsumerOptions{})
	requireSuccess(t, err)
	var page []byte
	requireSuccess(t, c.Peers[0].Client.Call(t.Context(), http.MethodGet, "/metrics", nil, &page))
	check := exec.Command(promtool, "check", "metrics")
	check.Stdin = strings.NewReader(string(page))
	if output, err := check.CombinedOutput(); err != nil {
		t.Errorf("promtool check metrics: %v\n%s", err, output)
	}
	for _, sample := range []string{
		"quorumcast_delivered_orders_total 1", `quorumcast_problem{code="no_neighbors"} 1`, `quorumcast_consumer_unread_orders{consumer="valve"} 1`,
		`quorumcast_problem{code="cloned_identity"} 0`, `quorumcast_problem{code="fence_open"} 0`,
		`quorumcast_consumer_held_orders{consumer="valve",reason="confirmation"} 0`, `quorumcast_problem{code="successor_overdue"} 0`,
	} {
		if !strings.Contains(string(page), "\n"+sample+"\n") {
			t.Errorf("the metrics lack %s", sample)
		}
	}

	rulesPath := filepath.Join(examplesDirectory, "alerts.yml")
	runProgram(t, promtool, "check", "rules", rulesPath)
	rules, err := os.ReadFile(rulesPath)
	requireSuccess(t, err)
	for _, name := range regexp.MustCompile(`quorumcast_\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(string(page), "# TYPE "+name+" ") {
			t.Errorf("the alert rules use %s, which the peer does not export", name)
		}
	}
}

func TestRunObeysConfigurationFile(t *testing.T) {
	t.Parallel()
	c := enrollCluster(t, 1)
	directory := datadir.Directory(c.Peers[0].Directory)
	writeConfig := func(content string) { requireSuccess(t, os.WriteFile(directory.ConfigPath(), []byte(content), 0o600)) }
	writeConfig("[logging]\nformt = 'json'\n")
	requireFailure(t, `line 2: unknown key "logging.formt"`, "run", "--data", string(directory))

	writeConfig("listen = '127.0.0.1:0'\n[logging]\nformat = 'json'\n[metrics]\nlisten = '127.0.0.1:0'\n")
	writeConfig(runProgram(t, executable, "run", "--data", string(directory), "--check"))
	daemon := startProcess(t, exec.Command(executable, "run", "--data", string(directory)))
	daemon.waitForOutput("peer started")
	order := c.publishText("intake/14", "close")
	daemon.waitForOutput(`"order_id":"` + order.ID.String())
	address := decodeLines(t, daemon.errorOutput.String())[0]["address"].(string)
	for path, expected := range map[string]int{"/metrics": http.StatusOK, "/v1/orders": http.StatusNotFound} {
		response, err := http.Get("http://" + address + path)
		requireSuccess(t, err)
		requireSuccess(t, response.Body.Close())
		if response.StatusCode != expected {
			t.Errorf("%s over TCP: status %d, expected %d", path, response.StatusCode, expected)
		}
	}
	requireSuccess(t, daemon.endWithSignal(syscall.SIGTERM))
}
