package process

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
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

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/dashboard"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const (
	largeRosterCount = 60_000
	// markup would set window.injected if it were parsed as HTML and allowed to run.
	markup = `<img src=x onerror=injected=1>`
)

var dashboardURLPattern = regexp.MustCompile(`Dashboard: (http://127\.0\.0\.1:\d+/#token=\w+)\n`)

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
	defer func() {
		if b.t.Failed() {
			text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
			b.t.Logf("page %.2000q, error %v", text, err)
		}
	}()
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

func (b *browser) waitForPattern(selector, pattern string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf("new RegExp(%q).test(document.querySelector(%q)?.textContent)", pattern, selector))
}

func (b *browser) clickElement(selector string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf("document.querySelector(%q)?.checkVisibility()", selector))
	b.runActions(chromedp.Click(chromedp.CSS(selector)))
}

func (b *browser) typeText(selector, text string) {
	b.t.Helper()
	b.runActions(chromedp.SendKeys(chromedp.CSS(selector), text))
}

func (b *browser) pressKeys(keys, expectedFocus string) {
	b.t.Helper()
	// As with a real keyboard, a page that cancels a raw key event gets no character. Otherwise the character of Enter,
	// which is sent separately, can activate a button that has got the focus meanwhile.
	b.runActions(chromedp.KeyEvent(keys, func(event *input.DispatchKeyEventParams) {
		if event.Type == kb.KeyDown {
			event.Type = kb.KeyRawDown
		}
	}))
	b.waitForCondition(fmt.Sprintf("document.activeElement.matches(%q)", expectedFocus))
}

func formatRowSelector(list, key string) string { return fmt.Sprintf("#%s [data-key=%q]", list, key) }

func TestDashboardShowsALateFailureANewStationAndAStoppedPeer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	dashboard, url := c.startDashboard(2, nil)
	page, secondRow := openPage(t, url), formatRowSelector("stations", "station-2")
	page.waitForPattern(secondRow, `up to dateno order in force.*\d s ago`)
	page.waitForText("#no-order", "No order has been published yet.")
	page.waitForCondition(`!location.hash && !getElement("inbox-panel").checkVisibility() && !getElement("new-order").checkVisibility()`)
	c.publishText("intake/14", "close")
	page.waitForText("#orders", "2 stored")
	reportResult(t, c.Peers[1], client.ResultFailed, "jammed")
	page.clickElement("#survey")
	page.waitForText(secondRow, "failedintake/14 closevalve: jammed")
	c.writeRoster(3, func(station *record.Certificate) { station.Name = "new-pump" })
	page.waitForText("#orders", "1 failed 1 unconfirmed 1 stored")
	page.waitForText(formatRowSelector("stations", "new-pump"), "no receipt")
	requireSuccess(t, os.Remove(filepath.Join(c.Peers[0].Directory, "roster.csv")))
	page.waitForText("#alarms", "Reload the roster")
	c.writeRoster(2, nil)

	requireSuccess(t, c.Peers[0].Stop())
	page.waitForText(".stale #alarms", "The operator's peer does not answer")
	page.waitForCondition(`(scrollTo(0, 1000), scrollY > 0 && getElement("alarms").getBoundingClientRect().top > 0)`)
	requireSuccess(t, c.Peers[0].Start(newContext(t, liveDeadline)))
	page.waitForPattern("body:not(.stale) #alarms", "^$")
	c.publishText("intake/15", "open")
	page.waitForPattern("#orders li", "intake/15.*1 pending 1 stored")
	requireSuccess(t, dashboard.endWithSignal(syscall.SIGINT))
	page.waitForText(".stale #alarms", "The page is out of date. The console does not answer.")
}

func TestDashboardKeepsTheResultOfAStationThatWentOffline(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	id := c.publishToStation(3, record.Header{Subject: "dose", OneShot: true}).ID.String()
	reportResult(t, c.Peers[3], client.ResultApplied, "")
	dashboard, url := c.startDashboard(4, nil)
	openPage(t, url).waitForText("#orders", "1 applied")
	requireSuccess(t, errors.Join(c.Peers[3].Stop(), dashboard.endWithSignal(syscall.SIGINT)))
	c.restartFirstPeer()

	_, url = c.startDashboard(4, nil)
	page := openPage(t, url)
	page.waitForPattern(formatRowSelector("stations", "station-4"), `applied; asked \d+ s ago, no answer yet.*\d s ago`)
	page.waitForText("#orders", "1 applied")
	c.requireCoverage(3, "applied at 20.*, not answering now", "--applied", "--targeted", "--timeout", "1s", id)
}

// The network allows 6 starts in a row, and then one every 20 s.
func TestDashboardShowsTheResultOfEachOfManyQuickOrders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	_, url := c.startDashboard(4, func(station *record.Certificate) { station.Name = "silent" })
	page, startedAt := openPage(t, url), time.Now()
	const orderCount = 2 * survey.StartBurst
	for index := range orderCount {
		order := c.publishToStation(1+index%2, record.Header{Subject: fmt.Sprint("gate/", index)})
		page.waitForText(formatRowSelector("orders", order.ID.String()), "1 stored")
	}
	log, err := os.ReadFile(c.Peers[0].GetLogPath())
	requireSuccess(t, err)
	if count, limit := strings.Count(string(log), "survey started"), 2+int(time.Since(startedAt)/survey.SharingPeriod); count == 0 || count > limit {
		t.Errorf("%d orders started %d surveys, expected 1 to %d", orderCount, count, limit)
	}
}

// clippedElementsScript lists the elements whose content is wider than they are, or that extend beyond the viewport.
const clippedElementsScript = `[...document.querySelectorAll("html, section, .scroll, td, .count, button")]
	.filter((element) => element.scrollWidth > element.clientWidth || element.getBoundingClientRect().right > innerWidth)
	.map((element) => element.tagName + " " + element.textContent.slice(0, 40)).join("; ")`

func TestDashboardShowsLargeRosterInBrowser(t *testing.T) {
	t.Parallel()
	c, longName := startCluster(t, 3), strings.Repeat("W", 58)
	c.publishText("intake/14", "close")
	reportResult(t, c.Peers[1], client.ResultFailed, markup)
	_, url := c.startDashboard(largeRosterCount, func(station *record.Certificate) {
		station.Name, station.Region = fmt.Sprintf("pump-%d", station.Serial), fmt.Sprintf("district-%d", station.Serial%500)
		if name, isSpecial := map[uint32]string{4: markup, 5: longName}[station.Serial]; isSpecial {
			station.Name, station.Region = name, "<b>"+name
		}
	})
	page := openPage(t, url)
	page.waitForText("#orders", "1 failed 59,997 unconfirmed 2 stored")
	page.waitForText("#match-count", "1 to 100 of 60,000 stations")
	page.waitForText("#region-count", "60 of 505 regions")
	page.waitForText("#stations tr", "valve: "+markup)
	page.waitForText("#stations", markup+"<b>"+markup)

	c.publishOrder(c.Peers[0], c.Network.NewOrder(markup+longName, credentials.Epoch+time.Second.Milliseconds(), []byte(markup+strings.Repeat(" long", 400)+" end")))
	page.waitForText("#orders li", markup)
	page.clickElement("#orders li")
	page.waitForText("#selected-order", "long end")
	page.waitForText("#selected-order", "signed by "+c.Network.Chain.ListSigners(c.published[1].Verified.Envelope())[0].Name)
	page.waitForCondition(`!window.injected && !document.querySelector("img, b") && document.querySelectorAll("*").length < 5000`)
	for _, size := range [][2]int64{{768, 1024}, {600, 960}, {1366, 1024}, {1024, 768}} {
		page.runActions(chromedp.EmulateViewport(size[0], size[1]))
		page.waitForCondition(fmt.Sprint("innerWidth === ", size[0]))
		if clipped, err := chromedp.Run(page.ctx, chromedp.Evaluate[string](clippedElementsScript)); err != nil || clipped != "" {
			t.Errorf("viewport %v: clipped elements %.500q, error %v", size, clipped, err)
		}
		if *screenshotPath != "" {
			page.saveScreenshot(fmt.Sprintf("%s-%d.png", strings.TrimSuffix(*screenshotPath, ".png"), size[0]))
		}
	}

	startTime := time.Now()
	page.typeText("#search", "Pump-21")
	page.waitForText("#match-count", "1 to 100 of 1,111 ")
	t.Logf("typing a name and finding it among %d stations took %v", largeRosterCount, time.Since(startTime))
	page.waitForText("#stations tr", "pump-21district-21 · serial 21")
	page.clickElement("#next")
	page.waitForText("#match-count", "101 to 200 of")
	page.runActions(chromedp.Reload())
	page.waitForText("#match-count", "101 to 200 of 1,111")
	page.waitForText("#selected-order", "long end")
	page.typeText("#search", "x")
	page.waitForText("#no-station", "No station matches.")
}

func TestDashboardWorksByKeyboard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	for index := range 20 {
		c.publishText(fmt.Sprint("gate/", index), "close")
	}
	_, url := c.startDashboard(2, nil)
	page := openPage(t, url)
	page.waitForText("#orders li:last-child", "2 stored")
	page.typeText("#subject", "gate")
	page.pressKeys(kb.Tab+kb.Tab, "#orders li:first-child")
	page.pressKeys(kb.ArrowDown+kb.Enter, "#orders li:nth-child(2)[aria-current=true]")
	page.waitForText("#selected-order", "gate/18")
	c.publishText("gate/20", "close")
	page.waitForCondition(`document.activeElement.matches("#orders li:nth-child(3)")`)
	page.waitForText("#orders li:first-child", "2 stored") // Until then, a station without that receipt is sorted first.
	page.waitForText("#stations tr:last-child", "station-2")
	page.pressKeys(kb.Tab+kb.Tab, "#search")
	page.pressKeys(strings.Repeat(kb.Tab, 7), "#stations tr:first-child")
	page.pressKeys(kb.End+kb.Enter, "#detail-dialog button")
	page.waitForPattern("#detail", "Serial2Version.*gate/9close.*storedno consumer")
	page.pressKeys(kb.Escape, "#stations tr:last-child")
}

func TestConsolePageLogsInDraftsAndWithdraws(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	c.publishOrder(c.Peers[0], c.Network.NewOrder("gate", time.Now().UnixMilli(), []byte("open 60%")))
	p := c.startConsole(0)
	page := openPage(t, p.url)
	page.typeText("#token", "wrong"+kb.Enter)
	page.waitForText("#login-error", "The token is wrong")
	page.typeText("#token", p.operator.Token+kb.Enter)
	page.clickElement("#new-order")
	for name, text := range map[string]string{"subject": "gate", "payload": "close", "devices": "statio-3", "reason": markup} {
		page.typeText(fmt.Sprintf("#draft [name=%s]", name), text)
	}
	page.clickElement("#submit")
	page.waitForText("#draft-error", `the closest is device "station-3"`)
	page.typeText("#draft [name=devices]", kb.End+kb.Backspace+kb.Backspace+"n-3"+kb.Enter)
	page.waitForText("#preview", "open 60% → closestation-31 station")
	page.clickElement("#submit")
	page.waitForText("#proposals li", "gate open 60% → close0 of 3 signeddesk-1: "+markup)
	page.clickElement("#proposals li")
	page.clickElement("#withdraw")
	page.waitForText("#detail", "withdrawn")
	page.runActions(chromedp.KeyEvent(kb.Escape))

	page.clickElement("#new-order")
	page.clickElement("#draft label:has([value=sheet])")
	sheet := writeConsoleFile(t, "flood.csv", []byte("\ufeffSubject;Payload;Devices\r\na;1;station-2\r\nb;2;station-3\r\n"))
	page.runActions(chromedp.SetUploadFiles(chromedp.CSS("#draft [name=sheet]"), []string{sheet}))
	page.typeText("#draft [name=reason]", "flood"+kb.Enter)
	page.waitForText("#submit", "Propose 2 orders")
	page.clickElement("#submit")
	page.waitForText("#proposals li", "2 orders a, b")

	page.clickElement("#orders li")
	page.clickElement("#cancel-order")
	page.typeText("#draft [name=reason]", "a mistake"+kb.Enter)
	page.waitForText("#preview", "open 60% → cancellation")
	page.clickElement("#submit")
	page.waitForText("#tiles", "Awaiting signatures2")
	page.waitForCondition(`(URL.createObjectURL = (blob) => void blob.text().then((text) => (window.table = text)), HTMLAnchorElement.prototype.click = () => {})`)
	page.clickElement("#download")
	page.waitForCondition(`/^station-3,3,.*,gate,\w{64},open 60%,/m.test(window.table)`)
	page.waitForCondition(`!window.injected && !document.querySelector("img")`)
}

func TestDashboardServesNoDataWithoutItsSecret(t *testing.T) {
	t.Parallel()
	dashboard, url := startCluster(t, 1).startDashboard(1, nil)
	root, token, _ := strings.Cut(url, "/#token=")
	caller, err := console.NewClient(root, nil)
	requireSuccess(t, err)
	for _, test := range []struct {
		token, method, path string
		expectedCode        client.Code
	}{
		{token[1:], http.MethodGet, "/v1/fleet", console.CodeUnauthorized},
		{token[1:], http.MethodPost, "/v1/surveys", console.CodeUnauthorized},
		{token, http.MethodPost, "/v1/proposals", console.CodeForbidden},
		{token, http.MethodGet, "/v1/stations?order=14", client.CodeNotFound},
		{token, http.MethodGet, "/v1/stations?offset=-1", client.CodeInvalidRequest},
	} {
		caller.Token = test.token
		if err := caller.Call(t.Context(), test.method, test.path, nil, new(any)); !client.HasCode(err, test.expectedCode) {
			t.Errorf("%s %s: error %v, expected the code %s", test.method, test.path, err, test.expectedCode)
		}
	}
	requireSuccess(t, dashboard.endWithSignal(syscall.SIGINT))
}

func TestDemoServesDashboardUntilInterrupted(t *testing.T) {
	t.Parallel()
	demo, directory := startDemo(t, 4, "--dashboard")
	page := openPage(t, demo.waitForDashboardURL())
	page.waitForPattern("#orders li", "intake/16 close.*1 unconfirmed 3 applied")
	page.waitForPattern("#proposals", "open 60% → closepublished.*open 100%rejected.*That would flood the works")
	page.waitForText("#stations tr", "station-4")
	requireSuccess(t, demo.endWithSignal(syscall.SIGINT))
	requireCleanup(t, directory)
}

var screenshotPath = flag.String("screenshot", "", "write a screenshot of the console to this file")

// TestDashboardScreenshot makes docs/dashboard.png, from 40 real processes, of which it stops two.
func TestDashboardScreenshot(t *testing.T) {
	if *screenshotPath == "" {
		t.Skip("-screenshot is not set")
	}
	c := enrollProgram(t, localcluster.Options{Executable: executable, PeerCount: 40})
	requireSuccess(t, c.Start(newContext(t, liveDeadline), func() {}))
	c.waitForConvergence(catchUpDeadline)
	for index, peer := range c.Peers {
		handler := map[int]string{17: `grep -q close && echo torque limit >&2 && exit 1; true`, 30: "grep -q close && sleep 600; true"}[index]
		startProcess(t, exec.Command(executable, "consumer", "exec", "--data", peer.Directory, "--name", "gate", "--timeout", "10m", "--", "sh", "-c", cmp.Or(handler, "true")))
	}
	p, keys := c.startConsole(0), c.Network.Administrators
	decide := func(subject, text, devices, reason string, signerCount int) string {
		id := p.propose("--subject", subject, "--text", text, "--device", devices, "--reason", reason)
		if requireSuccess(t, p.addSignatures(id, keys[:signerCount]...)); signerCount >= credentials.Threshold {
			p.waitForState(id, console.StatePublished)
		}
		return id
	}
	page := openPage(t, dashboard.FormatLoginURL(p.url, p.operator.Token))
	page.runActions(chromedp.EmulateViewport(1360, 900))
	decide("sampling/interval", "15 min", "*", "Flood watch", 3)
	decide("spillway/2", "open 40%", "station-22", "Normal level", 3)
	decide("intake/14", "open 60%", "station-14", "Normal demand", 3)
	page.waitForText("#orders li:last-child", "40 applied")
	requireSuccess(t, errors.Join(c.Peers[11].Stop(), c.Peers[26].Stop()))
	page.clickElement("#survey")
	time.Sleep(survey.DefaultDuration)
	page.waitForText("#tiles", "Not answering2")
	decide("intakes/upper", "close", "station-10,station-12,station-18,station-26,station-31,station-34,station-38", "Turbidity is 180 NTU", 3)
	decide("pumps/7", "start", "station-7", "The sump is filling", 3)
	decide("spillway/2", "open 80%", "station-22", "The reservoir is at 94%", 1)
	id := decide("intake/14", "close", "station-14", "The river is at 4.2 m and rising", 2)
	page.waitForText("#orders", "1 failed 1 unconfirmed 1 pending 4 applied")
	page.waitForText("#orders li", "1 applied")
	page.waitForText("#proposals li", "2 of 3 signed")
	page.saveScreenshot(*screenshotPath)
	for name, selector := range map[string]string{"station": "#stations tr", "proposal": "#proposals [data-key^='" + id + "']", "draft": "#new-order"} {
		page.clickElement(selector)
		page.waitForCondition(`document.querySelector("dialog[open]")`)
		page.saveScreenshot(strings.TrimSuffix(*screenshotPath, ".png") + "-" + name + ".png")
		page.runActions(chromedp.KeyEvent(kb.Escape))
	}
}
