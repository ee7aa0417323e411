package process

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/dashboard"
	"marrowbasin.example/quorumcast/internal/admin/fleet"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/record"
)

// requireState runs "state" at the first peer, and matches its output with each run of spaces as one.
func (c *cluster) requireState(rosterPath, expectedPattern string, flags ...string) string {
	c.t.Helper()
	output := runProgram(c.t, executable, append([]string{"state"}, addDefaultFlags(flags, "--data", c.Peers[0].Directory, "--roster", rosterPath)...)...)
	if !regexp.MustCompile(expectedPattern).MatchString(regexp.MustCompile(` +`).ReplaceAllString(output, " ")) {
		c.t.Errorf("state %q does not match %q:\n%s", flags, expectedPattern, output)
	}
	return output
}

func TestStateSurveyTellsWhatIsInForceAndKeepsIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	path, station := c.writeRoster(3, nil), c.Peers[2]
	c.requireState(path, `station-3 \w+ - - - - never no order in force`, "--saved")
	c.requireState(path, `station-3 \w+ - - - - .* ago no order in force`, "--survey")
	// The receipt names four of these orders, and the failed one is among the others.
	for index := range 7 {
		header := record.Header{Subject: fmt.Sprint("gate/", index), IssuedAt: time.Now().UnixMilli(), TargetGroups: []string{record.FormatDeviceTarget("station-3")}}
		c.publishOrder(c.Peers[0], c.Network.SignOrder(header, []byte(strings.Repeat("close ", 1+100*index))))
		result := client.Acknowledgement{ID: c.published[index].ID.String(), Result: client.ResultApplied}
		if index == 1 {
			result.Result, result.Reason = client.ResultFailed, "jam\x1b[2J"
		}
		ctx := newContext(t, liveDeadline)
		consumer, err := station.Client.OpenConsumer(ctx, fmt.Sprint("valve-", index), client.ConsumerOptions{Subjects: []string{header.Subject}})
		requireSuccess(t, err)
		_, err = consumer.Next(ctx)
		requireSuccess(t, err)
		requireSuccess(t, consumer.Acknowledge(ctx, result))
	}
	const expected = `(?s)gate/0 \w+ "close " applied .*gate/1 [^\n]* failed [^\n\x1b]* valve-1: jam[^\x1b]*gate/2 [^\n]* applied .*gate/6 [^\n]* applied `
	c.requireState(path, expected, "--survey", "--device", "station-3")

	requireSuccess(t, station.Stop())
	c.restartFirstPeer()
	c.requireState(path, expected+".*not answering now", "--survey", "--timeout", "1s", "--region", station.Certificate.Region)
	c.requireState(path, `^name,.*\nstation-3,3,.*,gate/1,.*,failed,valve-1: .*\n$`, "--saved", "--csv", "--subject", "gate/1")
	var line struct {
		Name, ID, State string
		Payload         []byte
		AsOf            time.Time `json:"as_of"`
	}
	requireSuccess(t, json.Unmarshal([]byte(c.requireState(path, "", "--saved", "--json", "--subject", "gate/6")), &line))
	if line.Name != "station-3" || line.ID != c.published[6].ID.String() || line.State != "applied" || len(line.Payload) != 601*len("close ") || line.AsOf.IsZero() {
		t.Errorf("the JSON line is %+v, expected the applied order with its whole payload and a time", line)
	}
	for message, flags := range map[string][]string{
		`no region "nowhere"`: {"--survey", "--region", "nowhere"}, `no device "nobody"`: {"--saved", "--device", "nobody"}, "--csv needs --survey": {"--csv"},
		`no order with the subject "gaet/1"`: {"--survey", "--subject", "gaet/1"},
		"lacks the operator flag":            {"--survey", "--data", c.Peers[1].Directory},
	} {
		requireFailure(t, message, append([]string{"state"}, addDefaultFlags(flags, "--data", c.Peers[0].Directory, "--roster", path)...)...)
	}
}

func TestConsoleTakesProposalsWhileTheSavedStatesCannotBeRead(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	requireSuccess(t, os.MkdirAll(filepath.Join(datadir.Directory(c.Peers[0].Directory).ReceiptsPath(), "states"), 0o700))
	p := c.startConsole(0)
	p.proposeText("gate", "close")
	openPage(t, dashboard.FormatLoginURL(p.url, p.operator.Token)).waitForText("#alarms", "read the saved states")
}

// Regression: the station's unchanged receipt for the page was older than that for the command, and was not taken as an answer.
func TestStationAnswersThePageAgainAfterAnotherSurvey(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p := c.startConsole(0)
	waitForContact := func(since time.Time) {
		waitUntil(t, "an answer", func() bool {
			var station fleet.Station
			requireSuccess(t, p.operator.Call(t.Context(), http.MethodGet, "/v1/stations/station-3", nil, &station))
			return station.LastContact.After(since) && station.AskedAt.IsZero()
		})
	}
	waitForContact(time.Time{})
	c.requireState(c.writeRoster(3, nil), "station-3", "--survey")
	requestedAt := time.Now()
	requireSuccess(t, p.operator.Call(t.Context(), http.MethodPost, "/v1/surveys", fleet.Query{}, new(any)))
	waitForContact(requestedAt)
}

func TestConsoleNotifiesOfAFailedOrderAndADarkStation(t *testing.T) {
	t.Parallel()
	var notifications lockedBuffer
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(&notifications, request.Body) }))
	defer webhook.Close()
	c := startConsoleCluster(t)
	c.publishToStation(1, record.Header{Subject: "gate"})
	reportResult(t, c.Peers[1], client.ResultFailed, "jammed")
	requireSuccess(t, c.Peers[2].Stop())
	p := c.startConsole(0, "--watch", "*", "--watch-interval", "1m", "--webhook", webhook.URL)
	p.waitForOutput("costs a metered station about 86.4 MB a month")
	waitForEvent := func(eventType, summary string) {
		t.Helper()
		err := p.operator.FollowEvents(newContext(t, catchUpDeadline), "", eventType, func(event console.Event) error { return fmt.Errorf("event: %s", event.Summary) })
		if !strings.Contains(err.Error(), summary) {
			t.Fatalf("%v, expected the event %s with %q", err, eventType, summary)
		}
		waitUntil(t, "the notification "+eventType, func() bool { return strings.Contains(notifications.String(), eventType) })
	}
	waitForEvent("order.failed", "for gate: failed at station-2 (valve: jammed)")
	waitForEvent("station.dark", "No answer from station-3")
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, p.url+"/metrics", nil)
	requireSuccess(t, err)
	request.Header.Set("Authorization", "Bearer "+p.operator.Token)
	response, err := http.DefaultClient.Do(request)
	requireSuccess(t, err)
	metrics, _ := io.ReadAll(response.Body)
	requireSuccess(t, response.Body.Close())
	for _, sample := range []string{"dark_stations 1", "failed_orders 1", `watched_station_dark{station="station-3"} 1`, `stations{condition="ok"} 1`} {
		if !strings.Contains(string(metrics), "\nquorumcast_fleet_"+sample+"\n") {
			t.Errorf("the metrics lack %s:\n%s", sample, metrics)
		}
	}
	requireSuccess(t, c.Peers[2].Start(newContext(t, liveDeadline)))
	waitForEvent("station.returned", "An answer again from station-3")
}
