package process

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/dashboard"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// pointRows has a %[1]s for the connection. Only "slow" waits longer than a test.
const pointRows = `subject,connection,unit,write,type,word_order,scale,min,max,values,read_back,tolerance,timeout,settle
gate,%[1]s,1,holding 0,,,0.1,0,100,close=0 open=100,input 0,2,2s,0.3s
pump,%[1]s,1,coil 1,,,,,,,discrete 1,,2s,0
level,%[1]s,1,holding 2,float32,low_first,,-5,5,,,,,
slow,%[1]s,1,holding 4,,,,0,100,,input 4,,1h,0
absent,%[1]s,1,holding 9999,,,,0,100,,,,,
silent,%[1]s,2,holding 0,,,,0,100,,,,,
`

// requirePymodbus returns the interpreter for which Debian installs pymodbus. Only CI insists on it.
func requirePymodbus(t testing.TB) string {
	const interpreter = "/usr/bin/python3"
	err := exec.Command(interpreter, "-c", "import pymodbus.server").Run()
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("python3-pymodbus is not installed")
	}
	requireSuccess(t, err)
	return interpreter
}

// plc is testdata/faulty_plc.py.
type plc struct {
	*process
	t     testing.TB
	input io.Writer
	// terminalPath is empty for TCP.
	port, terminalPath, mapPath string
}

func newPLC(t testing.TB, isSerial bool) *plc {
	p := &plc{t: t, port: reserveTCPPort(t)}
	connection := "tcp://127.0.0.1:" + p.port
	if isSerial {
		p.terminalPath = filepath.Join(t.TempDir(), "tty")
		connection = "rtu://" + p.terminalPath + "?baud=115200"
	}
	p.mapPath = writeTemporaryFile(t, fmt.Sprintf(pointRows, connection))
	return p
}

func (p *plc) start() *plc {
	command := exec.Command(requirePymodbus(p.t), "testdata/faulty_plc.py", p.port)
	if p.terminalPath != "" {
		command.Args = append(command.Args, p.terminalPath)
	}
	var err error
	p.input, err = command.StdinPipe()
	requireSuccess(p.t, err)
	p.process = startProcess(p.t, command)
	p.waitForOutput("ready")
	return p
}

// kill removes the link first, since another test may get the same pseudo-terminal.
func (p *plc) kill() {
	if p.terminalPath != "" {
		requireSuccess(p.t, os.Remove(p.terminalPath))
	}
	_ = p.endWithSignal(syscall.SIGKILL)
}

func (p *plc) runCommand(line string) {
	doneCount := strings.Count(p.output.String(), "done")
	fmt.Fprintln(p.input, line)
	waitUntil(p.t, line, func() bool { return strings.Count(p.output.String(), "done") > doneCount })
}

// requireWrites compares all write requests since the start, such as "holding 0 400".
func (p *plc) requireWrites(expected ...string) {
	p.t.Helper()
	p.runCommand("noop") // Its answer follows every earlier line through the pipe.
	var writes []string
	for _, match := range regexp.MustCompile(`(?m)^write (.*)$`).FindAllStringSubmatch(p.output.String(), -1) {
		writes = append(writes, match[1])
	}
	if !slices.Equal(writes, expected) {
		p.t.Fatalf("writes %q, expected %q", writes, expected)
	}
}

func (c *cluster) startModbusBridge(p *plc) *process {
	bridge := c.startConsumer("modbus", "--map", p.mapPath, "--retry-delay", "50ms", "--reread-interval", "100ms")
	c.t.Cleanup(func() {
		if c.t.Failed() {
			c.t.Logf("log of the bridge:\n%s", &bridge.errorOutput)
		}
	})
	bridge.waitForOutput("consumer started")
	c.waitForStartDate(c.Peers[0])
	return bridge
}

func runWithEachTransport(t *testing.T, test func(*plc, *cluster)) {
	t.Parallel()
	for name, isSerial := range map[string]bool{"TCP": false, "RTU": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newPLC(t, isSerial).start(), startCluster(t, 2))
		})
	}
}

// waitForFailure waits until the first peer lists order as failed with a reason that contains expectedReason.
func (c *cluster) waitForFailure(order credentials.Order, expectedReason string) {
	c.t.Helper()
	waitUntil(c.t, "the failure "+expectedReason, func() bool {
		return slices.ContainsFunc(c.getConsumerStatus().Unresolved, func(other client.UnresolvedOrder) bool {
			return other.ID == order.ID.String() && other.Outcome == client.OutcomeFailed && strings.Contains(other.Reason, expectedReason)
		})
	})
}

func TestModbusWritesOnlyWhatTheMapAllows(t *testing.T) {
	runWithEachTransport(t, func(p *plc, c *cluster) {
		c.startModbusBridge(p)
		for index, order := range [][2]string{{"gate", "40.3\n"}, {"pump", "On"}, {"level", "-2.1"}} {
			c.publishCurrentSetpoint(order[0], order[1])
			c.waitForResults(uint64(index+1), 0)
		}
		c.publishCurrentSetpoint("notice", "boil water")
		c.waitForFailure(c.publishCurrentSetpoint("gate", "clsoe"), `nothing was written: the payload is "clsoe"`)
		c.waitForFailure(c.publishCurrentCommand("level", "5.5"), "expected a number from -5 to 5")
		c.waitForFailure(c.publishCurrentCommand("absent", "1"), "write holding 9999 of unit 1: exception: illegal data address")
		p.requireWrites("holding 0 403", "coil 1 1", "holding 2 26214 49158")
	})
}

func TestModbusWritesACommandOnce(t *testing.T) {
	runWithEachTransport(t, func(p *plc, c *cluster) {
		bridge := c.startModbusBridge(p)
		var expectedWrites []string
		var appliedCount, failedCount uint64
		for _, step := range []struct {
			fault, payload, expectedFailure string
		}{
			{"refuse", "10", "exception: server device failure"},
			{"lose-reply", "20", ""},
			{"lose-reply", "20", "its effect is unknown"}, // The read-back matched before the write.
			{"lose-write", "30", "it is 20, expected 30"},
			{"delay", "40", ""},
			{"jam", "50", "it is 40, expected 50"},
			{"oscillate", "60", "has not settled"},
		} {
			p.runCommand(step.fault + " 0")
			if command := c.publishCurrentCommand("gate", step.payload); step.expectedFailure == "" {
				appliedCount++
			} else {
				failedCount++
				c.waitForFailure(command, step.expectedFailure)
			}
			c.waitForResults(appliedCount, failedCount)
			expectedWrites = append(expectedWrites, "holding 0 "+step.payload+"0")
		}

		p.runCommand("jam 4")
		interrupted := c.publishCurrentCommand("slow", "70")
		p.waitForOutput("holding 4 70")
		_ = bridge.endWithSignal(syscall.SIGKILL)
		c.startModbusBridge(p)
		c.waitForFailure(interrupted, "may have run")
		c.publishCurrentSetpoint("pump", "on")
		c.waitForResults(appliedCount+1, failedCount+1)
		p.requireWrites(append(expectedWrites, "holding 4 70", "coil 1 1")...)
	})
}

func TestModbusRepeatsASetpointOnlyIfItWasNotStored(t *testing.T) {
	runWithEachTransport(t, func(p *plc, c *cluster) {
		c.startModbusBridge(p)
		for index, fault := range []string{"lose-reply", "lose-write", "refuse"} {
			p.runCommand(fault + " 4")
			c.publishCurrentSetpoint("slow", fmt.Sprint(index+1))
			c.waitForResults(uint64(index+1), 0)
		}
		p.requireWrites("holding 4 1", "holding 4 2", "holding 4 2", "holding 4 3", "holding 4 3")
	})
}

func TestModbusCommandWaitsForARestartingPLC(t *testing.T) {
	runWithEachTransport(t, func(p *plc, c *cluster) {
		bridge := c.startModbusBridge(p)
		c.publishCurrentSetpoint("gate", "open")
		c.waitForResults(1, 0)
		p.kill()
		c.waitForFailure(c.publishCurrentCommand("pump", "on"), "nothing was written")
		bridge.waitForOutput("the equipment cannot be read")
		p.start()
		c.waitForResults(2, 0)
		bridge.waitForOutput("the equipment is not at its setpoint")
		p.requireWrites("coil 1 1")
	})
}

func TestModbusSupersedingOrderEndsTheWait(t *testing.T) {
	runWithEachTransport(t, func(p *plc, c *cluster) {
		bridge := c.startModbusBridge(p)
		p.runCommand("jam 4")
		silent := c.publishCurrentSetpoint("silent", "1")
		c.publishCurrentSetpoint("slow", "100")
		p.waitForOutput("holding 4 100")
		c.publishCurrentSetpoint("slow", "0")
		bridge.waitForOutput("order applied")
		c.waitForFailure(silent, "nothing was written: read holding 0 of unit 2")
		if status := c.getConsumerStatus(); status.FailedCount != 0 || status.SkippedCount != 1 {
			c.t.Errorf("status %+v, expected the preempted setpoint to count as skipped", status)
		}
		p.requireWrites("holding 4 100", "holding 4 0")
	})
}

func TestModbusSerialLineKeepsRepliesWithTheirRequests(t *testing.T) {
	t.Parallel()
	p, c := newPLC(t, true).start(), startCluster(t, 2)
	bridge := c.startModbusBridge(p)
	c.publishCurrentSetpoint("gate", "40")
	c.publishCurrentSetpoint("slow", "70")
	c.waitForResults(2, 0)
	for index, fault := range []string{"stray 70", "delay-read 4"} {
		p.runCommand(fault)
		waitUntil(t, "20 reads after "+fault, func() bool { return strings.Count(p.output.String(), "recovered") > index })
		if log := bridge.errorOutput.String(); strings.Contains(log, "not at its setpoint") {
			t.Fatalf("after %s, a reply was taken for that of another address", fault)
		}
	}
	second := startProcess(t, exec.Command(executable, "consumer", "modbus", "--data", c.Peers[1].Directory, "--name", "second", "--map", p.mapPath))
	second.waitForOutput("another process uses the serial line")
}

func TestValveMovedByHandShowsAsDrifted(t *testing.T) {
	t.Parallel()
	var notifications lockedBuffer
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(&notifications, request.Body) }))
	defer webhook.Close()
	p, c := newPLC(t, false).start(), startConsoleCluster(t)
	bridge, server := c.startModbusBridge(p), c.startConsole(1, "--webhook", webhook.URL, "--map", p.mapPath)
	rosterPath := c.writeRoster(3, nil)
	waitForState := func(expectedPattern string) {
		t.Helper()
		waitUntil(t, "the state "+expectedPattern, func() bool {
			return regexp.MustCompile(expectedPattern).MatchString(c.requireState(rosterPath, "", "--survey", "--device", "station-1", "--data", c.Peers[1].Directory))
		})
	}
	c.publishCurrentSetpoint("gate", "40")
	c.waitForResults(1, 0)
	waitForState(`"40" +applied .* reports 40\n`)

	// A new process watches the setpoints of its predecessor.
	requireSuccess(t, bridge.endWithSignal(syscall.SIGTERM))
	p.runCommand("set input 0 1000")
	c.startModbusBridge(p).waitForOutput("the equipment is not at its setpoint")
	waitForState(`"40" +applied .* reports 100; drifted\n`)
	err := server.operator.FollowEvents(newContext(t, liveDeadline), "", "value.drifted", func(event console.Event) error { return fmt.Errorf("event: %s", event.Summary) })
	if !regexp.MustCompile(`for gate: the equipment is drifted at station-1$`).MatchString(err.Error()) {
		t.Errorf("%v, expected the event value.drifted", err)
	}
	waitUntil(t, "the notification", func() bool { return strings.Contains(notifications.String(), "value.drifted") })
	metrics := runProgram(t, requireProgram(t, "curl"), "-sSf", "--noproxy", "*", "-H", "Authorization: Bearer "+server.operator.Token, server.url+"/metrics")
	if !strings.Contains(metrics, "\nquorumcast_fleet_drifted_stations 1\n") {
		t.Errorf("the metrics lack the drifted station:\n%s", metrics)
	}
	openPage(t, dashboard.FormatLoginURL(server.url, server.operator.Token)).waitForText(formatRowSelector("stations", "station-1"), "reports 100; drifted")

	p.runCommand("set input 0 410")
	waitForState(`"40" +applied .* reports 41\n`)
	p.requireWrites("holding 0 400")

	p.kill()
	waitForState(`station-1 .*"40" +applied .* unreadable\n`)
	waitUntil(t, "the notification", func() bool { return strings.Contains(notifications.String(), "value.unreadable") })
}

func TestCoverageShowsFaultsOfAppliedSetpoints(t *testing.T) {
	t.Parallel()
	p, c := newPLC(t, false).start(), startCluster(t, 2)
	bridge := c.startModbusBridge(p)
	c.writeRoster(2, nil)
	gate, pump := c.publishCurrentSetpoint("gate", "40").ID.String(), c.publishCurrentSetpoint("pump", "on").ID.String()
	c.waitForResults(2, 0)
	p.runCommand("set input 0 1000")
	bridge.waitForOutput("the equipment is not at its setpoint")
	c.requireCoverage(0, `station-1 .* applied .*ALARM drifted; gate applied \(drifted\) `, gate, pump)
	p.kill()
	bridge.waitForOutput(`"the equipment cannot be read" consumer=test order_id=` + gate)
	c.requireCoverage(0, `station-1 .* applied .*ALARM unreadable`, gate)
}

func TestModbusCommandWaitsForABusyPLC(t *testing.T) {
	t.Parallel()
	p, c := newPLC(t, false).start(), startCluster(t, 2)
	c.startModbusBridge(p)
	p.runCommand("busy 1")
	c.waitForFailure(c.publishCurrentCommand("pump", "on"), "nothing was written")
	p.runCommand("busy 0")
	c.waitForResults(1, 0)
	p.requireWrites("coil 1 1")
}

func TestModbusLaterCommandEndsTheWait(t *testing.T) {
	runWithEachTransport(t, func(p *plc, c *cluster) {
		c.startModbusBridge(p)
		p.runCommand("jam 4")
		jammed := c.publishCurrentSetpoint("slow", "100")
		p.waitForOutput("holding 4 100")
		time.Sleep(time.Second) // A command with an earlier issue time may be of the same batch.
		c.publishCurrentCommand("slow", "0")
		c.waitForFailure(jammed, "preempted by a later command")
		waitUntil(c.t, "the command", func() bool { return c.getConsumerStatus().AppliedCount == 1 })
		p.requireWrites("holding 4 100", "holding 4 0")
	})
}

func TestConsoleAndSignerCheckPayloadsAgainstTheMap(t *testing.T) {
	t.Parallel()
	c, mapPath := startConsoleCluster(t), newPLC(t, false).mapPath
	server := c.startConsole(0, "--map", mapPath)
	requestDraft := func(payload string) (draft console.Draft, err error) {
		request := console.DraftRequest{Order: &console.OrderRequest{Subject: "gate", Payload: payload, Groups: []string{"*"}}}
		err = server.operator.Call(t.Context(), http.MethodPost, "/v1/drafts", request, &draft)
		return draft, err
	}
	_, draftErr := requestDraft("clsoe")
	unchecked := c.Network.NewOrder("gate", time.Now().UnixMilli(), []byte("clsoe")).File
	proposalErr := server.operator.Call(t.Context(), http.MethodPost, "/v1/proposals", console.ProposalRequest{Record: string(unchecked.Armor())}, new(any))
	for _, err := range []error{draftErr, proposalErr} {
		if !strings.Contains(fmt.Sprint(err), `the payload is "clsoe"`) {
			t.Errorf("error %v, expected a refusal of the payload", err)
		}
	}

	signerMapPath := writeTemporaryFile(t, "subject,connection,write,min,max\ngate,tcp://127.0.0.1,holding 0,0,50\n")
	server.proposeText("gate", "80")
	startSigner(t, c.Network.Chain, c.Network.Administrators[0], "--follow", "--console", server.url, "--map", signerMapPath).waitForOutput("expected a number from 0 to 50")

	requireSuccess(t, os.WriteFile(mapPath, []byte("subject,connection,write,values\ngate,tcp://127.0.0.1,holding 0,clsoe=0\n"), 0o600))
	_, err := requestDraft("clsoe")
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(mapPath, []byte("subject"), 0o600))
	if draft, err := requestDraft("clsoe"); err != nil || !strings.Contains(fmt.Sprint(draft.Warnings), "earlier map") {
		t.Errorf("warnings %q and error %v, expected the last valid map to apply", draft.Warnings, err)
	}
}

// TestModbusPageWorks runs the setup of getting-started.md and the shell blocks of the page as one script, on unused ports.
func TestModbusPageWorks(t *testing.T) {
	t.Parallel()
	requirePymodbus(t)
	page, err := os.ReadFile("../../docs/modbus.md")
	requireSuccess(t, err)
	firstPage, err := os.ReadFile("../../docs/getting-started.md")
	requireSuccess(t, err)
	setup, _, _ := strings.Cut(string(firstPage), "## Issue an order")
	clone, err := filepath.Abs("../..")
	requireSuccess(t, err)
	const waitForDaemons = "for serial in 1 14; do until quorumcast status --data fleet/$serial &> /dev/null; do sleep 0.1; done; done"
	port := reserveTCPPort(t)
	script := strings.NewReplacer("CLONE", clone, "127.0.0.1:5020", "127.0.0.1:"+port, "sleep 2", waitForDaemons,
		"sleep 3", "until (: > /dev/tcp/127.0.0.1/"+port+") 2> /dev/null; do sleep 0.1; done",
		"sleep 5", "until grep -q 'not at its setpoint' bridge.log; do sleep 0.1; done",
	).Replace(strings.Join(listCodeBlocks(setup+string(page), "sh"), ""))
	output := runManualScript(t, script)
	for _, pattern := range []string{`intake-14 +14 +north +applied`, `"40" +applied .* reports 40\n`, `"40" +applied .* reports [\d.]+; drifted`} {
		if !regexp.MustCompile(pattern).MatchString(output) {
			t.Errorf("output does not match %q:\n%s", pattern, output)
		}
	}
}

func TestSetpointWhoseRowLeftTheMapIsUnreadable(t *testing.T) {
	t.Parallel()
	p, c := newPLC(t, false).start(), startCluster(t, 2)
	flags := []string{"--map", p.mapPath, "--subject", "*", "--reread-interval", "100ms"}
	bridge := c.startConsumer("modbus", flags...)
	c.publishCurrentSetpoint("gate", "40")
	c.waitForResults(1, 0)
	requireSuccess(t, bridge.endWithSignal(syscall.SIGTERM))
	requireSuccess(t, os.WriteFile(p.mapPath, []byte("subject,connection,write\npump,tcp://127.0.0.1:"+p.port+",coil 1\n"), 0o600))
	c.startConsumer("modbus", flags...).waitForOutput("the map has no row")
	c.requireState(c.writeRoster(2, nil), `"40" applied .* ALARM unreadable; unreadable\n`, "--survey", "--device", "station-1")
}
