package process

import (
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const (
	largeRosterCount = 60_000
	// markup would set window.injected if it were parsed as HTML and allowed to run.
	markup = `<img src=x onerror=injected=1>`
)

var dashboardURLPattern = regexp.MustCompile(`Dashboard: (http://127\.0\.0\.1:\d+/\w+/)\n`)

func (p *process) waitForDashboardURL() string {
	p.t.Helper()
	p.waitForOutput("Dashboard: ")
	return dashboardURLPattern.FindStringSubmatch(p.output.String())[1]
}

// writeRoster adds stations that have never run to the roster, until it has stationCount. It always returns the same path.
func (c *cluster) writeRoster(stationCount int, describe func(*record.Certificate)) string {
	c.t.Helper()
	fleet, err := c.BuildRoster()
	requireSuccess(c.t, err)
	for serial := len(c.Peers) + 1; serial <= stationCount; serial++ {
		station := record.Certificate{Serial: uint32(serial), DeviceKey: sha256.Sum256(fmt.Append(nil, serial))}
		describe(&station)
		requireSuccess(c.t, fleet.Put(roster.Device{Certificate: station}))
	}
	path := filepath.Join(c.Peers[0].Directory, "roster.csv")
	requireSuccess(c.t, os.WriteFile(path, fleet.Encode(), 0o600))
	return path
}

func (c *cluster) startDashboard(stationCount int, describe func(*record.Certificate)) (*process, string) {
	c.t.Helper()
	dashboard := startProcess(c.t, exec.Command(executable, "dashboard", "--data", c.Peers[0].Directory, "--roster", c.writeRoster(stationCount, describe)))
	return dashboard, dashboard.waitForDashboardURL()
}

// browser is a headless Chromium with one page.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func openPage(t *testing.T, url string) *browser {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(requireProgram(t, "chromium")), chromedp.NoSandbox, chromedp.StartTimeout(time.Minute))
	ctx, cancelAllocator := chromedp.NewExecAllocator(newContext(t, 2*catchUpDeadline), options...)
	ctx, cancelPage := chromedp.NewContext(ctx)
	t.Cleanup(func() { cancelPage(); cancelAllocator() })
	b := &browser{t, ctx}
	b.runActions(chromedp.EmulateViewport(1360, 720), chromedp.Navigate(url))
	return b
}

func (b *browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	requireSuccess(b.t, chromedp.Do(b.ctx, actions...))
}

func (b *browser) waitForCondition(expression string) {
	b.t.Helper()
	waitUntil(b.t, expression, func() bool {
		isTrue, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("Boolean("+expression+")"))
		requireSuccess(b.t, err)
		return isTrue
	})
}

func (b *browser) waitForText(selector, text string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf("document.querySelector(%q)?.textContent.includes(%q)", selector, text))
}

func (b *browser) saveScreenshot(path string) {
	b.t.Helper()
	image, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
	requireSuccess(b.t, err)
	requireSuccess(b.t, os.WriteFile(path, image, 0o644))
}

func TestDashboardShowsALateFailureAndANewStation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	_, url := c.startDashboard(2, nil)
	page := openPage(t, url)
	c.publishText("intake/14", "close")
	page.waitForText("#counts", "failed0unconfirmed0stored2")
	reportResult(t, c.Peers[1], client.ResultFailed, "jammed")
	page.waitForText("#stations", "valve: jammed")
	c.writeRoster(3, func(station *record.Certificate) { station.Name = "new-pump" })
	page.waitForText("#stations", "new-pumpunconfirmedno receipt")
	page.waitForText("#counts", "failed1unconfirmed1stored1")
}

func TestDashboardShowsLargeRosterInBrowser(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.publishText("intake/14", "close")
	reportResult(t, c.Peers[1], client.ResultFailed, markup)
	_, url := c.startDashboard(largeRosterCount, func(station *record.Certificate) {
		station.Name, station.Region = fmt.Sprintf("pump-%d", station.Serial), fmt.Sprintf("district-%d", station.Serial%500)
		if station.Serial == 4 {
			station.Name, station.Region = markup, "<b>north</b>"
		}
	})
	page := openPage(t, url)
	page.waitForText("#orders .signers", "Signed by "+c.Network.Chain.ListSigners(c.published[0].Verified.Envelope())[0].Name)
	page.waitForText("#counts", "failed1unconfirmed59,997stored2")
	page.waitForText("#match-count", "200 of 59,998")
	page.waitForText("#regions", "district-")
	page.waitForText("#stations", "valve: "+markup)
	page.waitForText("#stations", markup+"<b>north</b>")

	startTime := time.Now()
	page.runActions(chromedp.SendKeys(chromedp.CSS("#search"), "PUMP-59999"))
	page.waitForText("#match-count", "1 of 1 ")
	t.Logf("typing a name and finding it among %d stations took %v", largeRosterCount, time.Since(startTime))
	page.waitForText("#stations", "pump-59999district-499unconfirmed")

	c.publishOrder(c.Peers[0], c.Network.NewOrder(markup, credentials.Epoch+time.Second.Milliseconds(), []byte(markup)))
	page.waitForText("#title", markup)
	page.waitForText("#counts", "unconfirmed59,997pending1")
	page.waitForCondition(`!window.injected && !document.querySelector("img, b") && document.querySelectorAll("*").length < 5000`)

	requireSuccess(t, c.Peers[0].Stop())
	page.waitForText("#alarms", "out of date")
	page.waitForText("#alarms", "the survey is incomplete")
	requireSuccess(t, c.Peers[0].Start(newContext(t, liveDeadline)))
	page.waitForNoText("#alarms")
}

func TestDashboardRefusesForeignHostsAndRequestsWithoutTheSecret(t *testing.T) {
	t.Parallel()
	dashboard, url := startCluster(t, 1).startDashboard(1, nil)
	root := url[:strings.LastIndex(url[:len(url)-1], "/")]
	for _, test := range []struct {
		method, url, host string
		expectedStatus    int
	}{
		{http.MethodGet, url + "view", "localhost:8470", http.StatusOK},
		{http.MethodGet, url, "[::1]", http.StatusOK},
		{http.MethodGet, url + "view", "attacker.example", http.StatusForbidden},
		{http.MethodGet, url + "view", "127.0.0.1.attacker.example:80", http.StatusForbidden},
		{http.MethodGet, root + "/view", "127.0.0.1", http.StatusNotFound},
		{http.MethodPost, root + "//survey", "127.0.0.1", http.StatusNotFound},
		{http.MethodGet, url + "survey", "127.0.0.1", http.StatusNotFound},
		{http.MethodPost, url + "survey?order=14", "127.0.0.1", http.StatusConflict},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, test.url, nil)
		requireSuccess(t, err)
		request.Host, request.Close = test.host, true
		response, err := new(http.Transport).RoundTrip(request)
		requireSuccess(t, err)
		requireSuccess(t, response.Body.Close())
		if response.StatusCode != test.expectedStatus {
			t.Errorf("%s %s with Host %s: status %d, expected %d", test.method, test.url, test.host, response.StatusCode, test.expectedStatus)
		}
	}
	requireSuccess(t, dashboard.endWithSignal(syscall.SIGINT))
}

func TestDemoServesDashboardUntilInterrupted(t *testing.T) {
	t.Parallel()
	demo, directory := startDemo(t, 4, "--dashboard")
	page := openPage(t, demo.waitForDashboardURL())
	page.waitForText("#counts", "failed0unconfirmed1stored0applied3")
	page.waitForText("#stations", "station-4")
	requireSuccess(t, demo.endWithSignal(syscall.SIGINT))
	requireCleanup(t, directory)
}

var screenshotPath = flag.String("screenshot", "", "write a screenshot of the dashboard to this file")

// TestDashboardScreenshot makes docs/dashboard.png, from 60 real processes and 4 stations that do not run.
func TestDashboardScreenshot(t *testing.T) {
	if *screenshotPath == "" {
		t.Skip("-screenshot is not set")
	}
	c := startCluster(t, 60)
	for index, subject := range []string{"pumps/schedule", "reservoir/level-limit", "drill/weekly"} {
		issuedAt := time.Now().Add(time.Duration(index-3) * 7 * time.Minute)
		c.publishOrder(c.Peers[0], c.Network.NewOrder(subject, issuedAt.UnixMilli(), []byte("close")))
	}
	time.Sleep(arrivalGap)
	issuedAt, payloads := time.Now().UnixMilli(), []string{"close", "close to 20%", "close, then lock out"}
	for index, payload := range payloads {
		c.publishOrder(c.Peers[0], c.Network.NewOrder(fmt.Sprint("intake/", 14+index), issuedAt, []byte(payload)))
	}
	c.waitForConvergence(liveDeadline)
	for index, peer := range c.Peers[:55] {
		ctx := newContext(t, liveDeadline)
		consumer, err := peer.Client.OpenConsumer(ctx, "gate", client.ConsumerOptions{Subjects: []string{"intake/*"}})
		requireSuccess(t, err)
		for orderIndex := 0; orderIndex < len(payloads) && (index != 30 || orderIndex < 2); orderIndex++ {
			delivery, err := consumer.Next(ctx)
			requireSuccess(t, err)
			acknowledgement := client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}
			if index == 17 && orderIndex == 0 {
				acknowledgement.Result, acknowledgement.Reason = client.ResultFailed, "torque limit"
			}
			requireSuccess(t, consumer.Acknowledge(ctx, acknowledgement))
		}
	}
	c.writeRoster(len(c.Peers), nil)
	c.requireCoverage(0, "", c.published[3].ID.String(), c.published[4].ID.String(), c.published[5].ID.String())
	requireSuccess(t, c.Peers[41].Stop())
	_, url := c.startDashboard(64, func(station *record.Certificate) {
		station.Name, station.Region = fmt.Sprintf("station-%d", station.Serial), "north"
		if station.Serial == 64 {
			station.Region = "west"
		}
	})
	page := openPage(t, url)
	page.waitForText("#counts", "failed1unconfirmed4pending1")
	page.waitForText("#orders", "1 failed 4 unconfirmed")
	page.waitForText("#earlier", ": 1 targeted station")
	page.runActions(chromedp.EmulateViewport(1360, 960))
	page.saveScreenshot(*screenshotPath)
}
