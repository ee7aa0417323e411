package process

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/dashboard"
	"marrowbasin.example/quorumcast/record"
)

func (p *consoleProcess) openPage(t *testing.T) *browser {
	return openPage(t, dashboard.FormatLoginURL(p.url, p.operator.Token))
}

// applyAtStation publishes an order for the third peer, which applies it.
func (c *cluster) applyAtStation(t *testing.T, header record.Header) string {
	id := c.publishToStation(2, header).ID.String()
	reportResult(t, c.Peers[2], client.ResultApplied, "")
	return id
}

// Regression: the page called each replaced setpoint superseded, which means skipped, unless it was among the last 8 named heads.
func TestPageShowsReplacedSetpointsAsApplied(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	ids := []string{c.applyAtStation(t, record.Header{Subject: "gate/0"})}
	for index := range 6 {
		ids = append(ids, c.applyAtStation(t, record.Header{Subject: fmt.Sprint("gate/", index)}))
	}
	page := c.startConsole(0).openPage(t)
	requireApplied := func() {
		for _, id := range ids {
			page.waitForText(formatRowSelector("orders", id), "1 applied")
		}
	}
	requireApplied()
	var last string
	for index := range 6 {
		last = c.publishToStation(2, record.Header{Subject: fmt.Sprint("gate/", index), Tombstone: true}).ID.String()
	}
	page.waitForText(formatRowSelector("orders", last), "1 cancelled")
	requireApplied()
}

// Regression: only the last 8 named heads of a station were saved.
func TestPageAndCoverageKeepACommandAfterManyOrdersAndARestart(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	c.writeRoster(3, nil)
	p := c.startConsole(0)
	page := p.openPage(t)
	var ids []string
	for index := range 10 {
		header := record.Header{Subject: fmt.Sprint("gate/", index)}
		if index < 2 {
			header = record.Header{Subject: "dose", OneShot: true}
		}
		ids = append(ids, c.applyAtStation(t, header))
		page.waitForText(formatRowSelector("orders", ids[index]), "1 applied")
	}
	requireSuccess(t, c.Peers[2].Stop())
	p.kill()
	c.restartFirstPeer()
	p.start()
	p.openPage(t).waitForText(formatRowSelector("orders", ids[0]), "1 applied")
	c.requireCoverage(3, "reported applied at 20.*not answering now", append([]string{"--applied", "--targeted", "--timeout", "1s"}, ids...)...)
}

// Regression: a restart made a silent station up to date until the next timeout, and the page hid that it waits between requests.
func TestPageKeepsASilentStationOverARestartAndSaysWhenItAsks(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	requireSuccess(t, c.Peers[2].Stop())
	p, row := c.startConsole(0), formatRowSelector("stations", "station-3")
	if err := p.operator.FollowEvents(newContext(t, catchUpDeadline), "", "station.dark", func(console.Event) error { return io.EOF }); !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
	page := p.openPage(t)
	page.waitForPattern(row, `not answering now, (next request in \d+ s|and asked again)`)
	page.waitForCondition(`describeSilence({silent_at: new Date(getTime() - 420e3).toISOString(), next_ask_at: new Date(getTime() + 150e3).toISOString()}) ===
		"no answer 7 min ago, next request in 2 min"`)
	p.kill()
	p.start()
	var overview dashboard.Overview
	if requireSuccess(t, p.operator.Call(t.Context(), http.MethodGet, "/v1/fleet", nil, &overview)); overview.SilentCount != 1 {
		t.Errorf("%d stations are silent after the restart, expected 1", overview.SilentCount)
	}
	p.openPage(t).waitForText("#tiles", "Not answering1")
	requireSuccess(t, c.Peers[2].Start(newContext(t, liveDeadline)))
	if events := p.readEvents("", "station.", func(event console.Event) bool { return event.Type == "station.returned" }); len(events) != 2 {
		t.Errorf("the events are %+v, expected one for the silence and one for its end", events)
	}
}

// Regression: the survey compared the receipts with the log as of its start.
func TestStateSurveyKnowsAnOrderThatIsPublishedMeanwhile(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	requireSuccess(t, c.Peers[2].Stop())
	state := startProcess(t, exec.Command(executable, "state", "--data", c.Peers[0].Directory, "--roster", c.writeRoster(3, nil), "--survey", "--json"))
	waitUntil(t, "the first receipts", func() bool {
		listed, err := c.Peers[0].Client.ListStationStates(t.Context(), 0)
		return err == nil && len(listed.States) == 2
	})
	time.Sleep(time.Second) // The command reads the log at its start. If that is later, the test passes for another reason.
	order := c.Network.NewOrder("gate", time.Now().UnixMilli(), []byte("close"))
	c.publishOrder(c.Peers[0], order)
	waitForPayloads(t, c.Peers[1], "close")
	c.requireState(c.writeRoster(3, nil), "gate", "--survey", "--device", "station-2")
	requireSuccess(t, c.Peers[2].Start(newContext(t, liveDeadline)))
	state.waitForOutput(`"name":"station-3"`)
	if output := state.output.String(); strings.Contains(output, "unexpected_order") || !strings.Contains(output, order.ID.String()) {
		t.Errorf("the output is %s, expected the order and no alarm", output)
	}
}

// Regression: nginx buffered the stream, and a client that had got no event had no ID to resume from.
func TestEventStreamStartsWithItsCursorAndForbidsBuffering(t *testing.T) {
	t.Parallel()
	p := startConsoleCluster(t).startConsole(0)
	request, err := http.NewRequestWithContext(newContext(t, liveDeadline), http.MethodGet, p.url+"/v1/events?after=now", nil)
	requireSuccess(t, err)
	request.Header.Set("Authorization", "Bearer "+p.operator.Token)
	response, err := http.DefaultClient.Do(request)
	requireSuccess(t, err)
	line, _ := bufio.NewReader(response.Body).ReadString('\n')
	requireSuccess(t, response.Body.Close())
	cursor, hasID := strings.CutPrefix(strings.TrimSpace(line), "id: ")
	if buffering := response.Header.Get("X-Accel-Buffering"); !hasID || buffering != "no" {
		t.Fatalf("the stream starts with %q, and X-Accel-Buffering is %q; expected an ID and no", line, buffering)
	}
	p.proposeText("gate", "close")
	p.readEvents(cursor, "proposal.", func(console.Event) bool { return true })
}
