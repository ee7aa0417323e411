package process

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/dashboard"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const noticeEnd = "Do NOT reopen the outlet valve."

var longNotice = strings.Repeat("Boil water. ", 35) + noticeEnd

// publishProposal signs the proposal id, and returns its whole ID once it is published.
func (p *consoleProcess) publishProposal(id string) string {
	p.t.Helper()
	requireSuccess(p.t, p.addSignatures(id, p.cluster.Network.Administrators[:credentials.Threshold]...))
	return p.waitForState(id, console.StatePublished).ID
}

func TestTechnicianPageShowsWholeTextsAndOthersCancelledOrders(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	server := startProcess(t, exec.Command(executable, "courier", "page", "--data", c.Peers[1].Directory))
	server.waitForOutput("\n")
	page := openPage(t, strings.TrimSpace(strings.TrimPrefix(server.output.String(), "Page: ")))
	page.waitForText(formatRowSelector("orders", c.publishText("notice", longNotice).ID.String()), noticeEnd)

	header := record.Header{Subject: "gate", TargetGroups: []string{"elsewhere"}, IssuedAt: time.Now().Add(-time.Hour).UnixMilli()}
	row := formatRowSelector("orders", c.publishOrder(c.Peers[0], c.Network.SignOrder(header, []byte("open"))).ID.String())
	page.waitForText(row, "for othersReceived")
	header.Tombstone, header.IssuedAt = true, header.IssuedAt+1
	cancellation := c.publishOrder(c.Peers[0], c.Network.SignOrder(header, nil))
	page.waitForText(row, "no longer in force")
	page.waitForPattern(formatRowSelector("orders", cancellation.ID.String()), "for othersReceived 20.* UTCDated 20")
}

func TestConsolePageShowsTheWholeTextBeforeItProposes(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p := c.startConsole(0)
	page := openPage(t, dashboard.FormatLoginURL(p.url, p.operator.Token))
	page.clickElement("#new-order")
	page.waitForCondition(fmt.Sprintf("form.elements.payload.value = %q", longNotice))
	for name, text := range map[string]string{"subject": "notice", "devices": "station-3"} {
		page.typeText(fmt.Sprintf("#draft [name=%s]", name), text)
	}
	page.typeText("#draft [name=reason]", "turbidity"+kb.Enter)
	page.waitForText("#preview", noticeEnd)
	page.pressKeys(kb.Enter, "#preview")
	page.runActions(chromedp.KeyEvent(kb.Escape))

	id := p.publishProposal(p.proposeText("notice", longNotice))
	page.waitForCondition(`document.querySelectorAll("#proposals li").length === 1`)
	for _, row := range []string{formatRowSelector("proposals", id), formatRowSelector("stations", "station-3")} {
		page.waitForText(row, "Boil water")
		page.waitForCondition(fmt.Sprintf("(document.querySelector(%q).click(), true)", row))
		page.waitForText("dialog[open] #detail", noticeEnd)
		page.runActions(chromedp.KeyEvent(kb.Escape))
		page.waitForCondition(`!document.querySelector("dialog[open]") && !view.has("proposal") && !view.has("station")`)
	}

	// On a tablet, a selected order is on the screen. The abandoned draft's reason is not its cancellation's.
	page.runActions(chromedp.EmulateViewport(768, 700))
	page.clickElement("#orders li")
	page.waitForText("#selected-order", noticeEnd)
	page.waitForCondition(`getElement("selection").getBoundingClientRect().bottom < innerHeight`)
	page.clickElement("#cancel-order")
	page.waitForCondition(`getElement("draft-dialog").open && form.elements.reason.value === "" && form.elements.cancel.value !== ""`)
}

func TestConsolePageMarksOutrankedAndCancelledOrders(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p := c.startConsole(0)
	page := openPage(t, dashboard.FormatLoginURL(p.url, p.operator.Token))
	lower, higher := p.proposeText("gate", "20"), p.proposeText("gate", "30")
	p.publishProposal(higher)
	row := formatRowSelector("proposals", p.publishProposal(lower))
	page.waitForText(row, "is superseded, so stations may not act on it")
	page.waitForText(row+" .pill.warning", "published")

	sheet := p.publishProposal(p.propose("--from", writeConsoleFile(t, "sheet.csv", []byte("subject,payload,devices,one_shot\ngate,90,station-3,no\ndose,5,station-3,yes\n"))))
	page.waitForText(formatRowSelector("proposals", p.publishProposal(p.propose("--cancel", sheet))), "2 cancellations gate, dose")
	for _, order := range p.getProposal(sheet).Orders {
		page.waitForText(formatRowSelector("orders", order.ID), "ended by a cancellation")
		page.clickElement(formatRowSelector("orders", order.ID))
		page.waitForText("#selected-order", order.ID[:12])
		page.waitForCondition(`getElement("cancel-order").hidden`)
	}
}

func TestConsolePageWorksWithASelectedOrderWhileItsPeerIsDown(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p := c.startConsole(0)
	c.publishText("gate", "open")
	id := p.proposeText("pump", "start")
	page := openPage(t, dashboard.FormatLoginURL(p.url, p.operator.Token))
	page.clickElement("#orders li")
	page.waitForText("#selected-order", "signed by")
	p.peer.Kill()
	requireSuccess(t, p.addSignatures(id, c.Network.Administrators[:2]...))
	page.runActions(chromedp.Reload())
	page.waitForText("#proposals li", "2 of 3 signed")
	page.waitForText("#selected-order", "gate")
}

func TestDashboardFiltersHoldForEveryResultAndForTheExport(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.publishToStation(2, record.Header{Subject: "dose", OneShot: true})
	reportResult(t, c.Peers[2], client.ResultFailed, "jammed")
	_, url := c.startDashboard(3, nil)
	page := openPage(t, url)
	page.waitForText("#orders", "1 failed")
	requireSuccess(t, c.Peers[2].Stop())
	c.publishToStation(2, record.Header{Subject: "gate"})
	page.waitForCondition(`(changeView({ filter: "unconfirmed" }), true)`)
	page.waitForPattern("#stations", "^station-3.*gate")
	page.waitForCondition(`(URL.createObjectURL = (blob) => void blob.text().then((text) => (window.table = text)), HTMLAnchorElement.prototype.click = () => {})`)
	page.clickElement("#download")
	page.waitForCondition(`window.table?.includes("station-3") && !window.table.includes("station-2")`)
	page.waitForCondition(`(changeView({ filter: "failed", search: "station-2" }), true)`)
	page.waitForText("#no-station", "No station matches; the filter hides 1.")
}

// A browser opens six connections to one server.
func TestSevenWindowsOfThePageStayCurrent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	_, url := c.startDashboard(2, nil)
	pages := []*browser{openPage(t, url)}
	for range 6 {
		ctx, cancel := chromedp.NewContext(pages[0].ctx)
		t.Cleanup(cancel)
		page := &browser{t, ctx}
		page.runActions(chromedp.Navigate(url))
		// A tab in the background would close its stream.
		page.waitForCondition(`Object.defineProperty(document, "hidden", { value: false }) && !addEventListener("visibilitychange", (event) => event.stopPropagation(), true)`)
		page.waitForText("#stations", "station-2")
		pages = append(pages, page)
	}
	time.Sleep(2 * time.Second) // Each window looks for a stream once a second.
	c.publishText("gate", "close")
	for _, page := range pages[1:] {
		page.waitForText("#orders", "gate")
	}
}
