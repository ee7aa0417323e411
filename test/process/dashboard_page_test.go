package process

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"marrowbasin.example/quorumcast/client"
)

func (b *browser) waitForNoText(selector string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf("document.querySelector(%q).textContent === ''", selector))
}

func TestDashboardShowsAndClearsEachAlarm(t *testing.T) {
	t.Parallel()
	alarms := []struct {
		name  string
		raise func(*client.Receipt)
	}{
		{"fork", func(r *client.Receipt) { r.ForkAlarm = true }},
		{"fork", func(r *client.Receipt) { r.OtherBranch = true }},
		{"old_generation", func(r *client.Receipt) { r.Generation-- }},
		{"new_generation", func(r *client.Receipt) { r.Generation++ }},
		{"unsealed_orders", func(r *client.Receipt) { r.UnsealedAlarm = true }},
		{"disk", func(r *client.Receipt) { r.DiskAlarm = true }},
		{"recovering", func(r *client.Receipt) { r.RecoveringAlarm = true }},
		{"successor_overdue", func(r *client.Receipt) { r.SuccessorOverdueAlarm = true }},
		{"cloned_identity", func(r *client.Receipt) { r.ClonedAlarm = true }},
		{"not_current", func(r *client.Receipt) { r.NotCurrentAlarm = true }},
		{"earlier_orders", func(r *client.Receipt) { r.Earlier.Count++ }},
	}
	m := startMockPeer(t, len(alarms), "pump-")
	m.addBatch(client.Order{Subject: "intake/14"})
	dashboard, page := m.openDashboard()
	page.waitForText("#counts", fmt.Sprint("applied", len(alarms)))
	page.waitForText("#checkpoint", "cannot tell")
	var healthyReceipts []client.Receipt
	m.runLocked(func() {
		healthyReceipts = append(healthyReceipts, m.receipts...)
		for index, alarm := range alarms {
			alarm.raise(&m.receipts[index])
		}
		m.status.Problems, m.status.UnsealedOrders = []client.Problem{{Message: "the disk is full"}}, []string{m.orders[0].ID}
		m.status.Checkpoint = &client.CheckpointStatus{Witness: "hub", AgeSeconds: 95}
	})
	validRoster, err := os.ReadFile(m.rosterPath)
	requireSuccess(t, err)
	requireSuccess(t, os.Remove(m.rosterPath))
	for index, alarm := range alarms {
		page.waitForText("#alarms", alarm.name+": ")
		page.waitForText(fmt.Sprintf(`#stations [data-key="%d"]`, index+1), "ALARM "+alarm.name)
	}
	for _, text := range []string{"this peer: the disk is full", `"intake/14": missed the seal`, "this peer has no recent checkpoint", "uses an earlier roster"} {
		page.waitForText("#alarms", text)
	}
	page.waitForText("#checkpoint", "95 s old, from hub, not current")
	page.waitForText("#orders .state", "missed the seal")

	m.runLocked(func() { m.receipts, m.status = healthyReceipts, client.Status{Generation: 2} })
	requireSuccess(t, os.WriteFile(m.rosterPath, validRoster, 0o600))
	page.waitForNoText("#alarms")
	m.runLocked(func() {
		m.receipts[0].Results = []client.OrderResult{{State: client.ReceiptStored, Reason: client.ReasonNoConsumer}}
	})
	m.addBatch(client.Order{Subject: "intake/1", TargetGroups: []string{"DEVICE:pump-1"}})
	page.waitForText("#alarms", "no_consumer: ")
	page.waitForText(`#stations [data-key="1"]`, "ALARM no_consumer")
	page.waitForText("#progress", "Without any consumer: 1 targeted station.")
	m.runLocked(func() { m.receipts = nil })
	m.addBatch(client.Order{Subject: "intake/15", TargetGroups: []string{"misspelled"}})
	page.waitForText("#alarms", "no station of the roster is among its targets")
	requireSuccess(t, dashboard.endWithSignal(syscall.SIGINT))
	page.waitForText(".stale #alarms", "'quorumcast dashboard' does not answer")
}

func TestDashboardNeverShowsOldCountsForANewOrder(t *testing.T) {
	t.Parallel()
	m := startMockPeer(t, 2, "pump-")
	m.addBatch(client.Order{Subject: "intake/14", Payload: []byte("open")})
	_, page := m.openDashboard()
	page.waitForText("#counts", "unconfirmed0stored0applied2")
	m.runLocked(func() { m.surveyError = client.NewError(client.CodeRateLimited, "too many surveys") })
	m.addBatch(client.Order{Subject: "intake/14", Payload: []byte("close")},
		client.Order{Subject: "pump/7", Payload: []byte{0xff}, OneShot: true, ExpiresAt: client.NewTimestamp(time.Hour.Milliseconds())})
	page.waitForText("#queue", "too many surveys")
	page.waitForText("#title", "2 orders")
	page.waitForText("#counts", "unconfirmed2stored0applied0")
	page.waitForText("#stations", "not asked yet")
	for _, text := range []string{"close", "in force", "1 byte of binary data", "expireduntil 1970-01-01 01:00:00 UTC", "not surveyed"} {
		page.waitForText("#orders", text)
	}
	m.runLocked(func() { m.surveyError = nil })
	page.waitForText("#counts", "applied2")
	page.waitForNoText("#queue")

	page.runActions(chromedp.Click(chromedp.CSS("#batches li:last-child button")))
	page.waitForText("#outdated", "Newer orders exist")
	page.waitForText("#orders .state", "superseded")
}

func TestDashboardKeepsAutomaticSurveysWithinTheirBudget(t *testing.T) {
	t.Parallel()
	const automaticBurst = 4
	m := startMockPeer(t, 1, "pump-")
	_, page := m.openDashboard()
	// Each pass takes a few seconds, in which the budget regains less than one survey.
	for orderCount := 1; ; orderCount++ {
		m.addBatch(client.Order{Subject: fmt.Sprint("intake/", orderCount)})
		page.waitForText("#title", fmt.Sprint("intake/", orderCount))
		page.waitForCondition(`getElement("counts").textContent.includes("applied1") || getElement("queue").textContent.includes("automatic surveys are limited")`)
		var surveyCount int
		m.runLocked(func() { surveyCount = m.surveyCount })
		if surveyCount == orderCount-1 && surveyCount >= automaticBurst {
			break
		} else if surveyCount != orderCount || surveyCount > 3*automaticBurst {
			t.Fatalf("%d orders caused %d surveys, expected one each for a burst of %d", orderCount, surveyCount, automaticBurst)
		}
	}
	page.runActions(chromedp.Click(chromedp.CSS("#survey")))
	page.waitForText("#counts", "applied1")
}

func TestDashboardFiltersByKeyboardWithoutLosingFocus(t *testing.T) {
	t.Parallel()
	m := startMockPeer(t, 4, "pump-")
	m.addBatch(client.Order{Subject: "intake/14"}, client.Order{Subject: "intake/15"})
	_, page := m.openDashboard()
	page.waitForText("#counts", "applied4")
	pressKeys := func(keys, expectedFocus string) {
		t.Helper()
		page.runActions(chromedp.KeyEvent(keys))
		page.waitForCondition(fmt.Sprintf("document.activeElement.matches(%q)", expectedFocus))
	}
	pressKeys(strings.Repeat(kb.Tab, 5)+kb.Enter, "#orders tr:last-child [aria-pressed=true]")
	page.waitForText("#title", "intake/15")
	m.runLocked(func() { m.receipts[0].Results[0] = client.OrderResult{State: client.ReceiptSkipped, Reason: "expired"} })
	page.waitForText("#orders tr:last-child", "1 skipped")
	page.waitForText("#stations", "pump-1pump-westskippedexpired")

	pressKeys(kb.Tab+"ump-2", "#search")
	page.waitForText("#hidden", "The filters hide 1 station that")
	pressKeys(strings.Repeat(kb.Tab, 4), "#clear-filters")
	pressKeys(kb.Enter, "#search")
	page.waitForText("#stations", "pump-2pump-eastapplied")
	pressKeys(kb.End+kb.Backspace+kb.Tab+kb.ArrowDown+kb.ArrowDown, "#region")
	page.waitForText("#stations", "pump-1pump-westskippedexpiredpump-3pump-westapplied")
	page.waitForText("#match-count", "2 of 2 matching stations, worst first; the filters hide 2")

	pressKeys(strings.Repeat(kb.Tab, 6), "#batches button")
	m.addBatch(client.Order{Subject: "intake/16"})
	page.waitForCondition(`document.activeElement.matches("#batches li:nth-child(2) button")`)
}

// clippedElementsScript lists the elements whose content is wider than they are, or that extend beyond the viewport.
const clippedElementsScript = `[...document.querySelectorAll("html, section, .scroll, td, dd, .count, button")]
	.filter((element) => element.scrollWidth > element.clientWidth || element.getBoundingClientRect().right > innerWidth)
	.map((element) => element.tagName + " " + element.textContent.slice(0, 40)).join("; ")`

func TestDashboardFitsTabletsWithLongNames(t *testing.T) {
	t.Parallel()
	longName := strings.Repeat("W", 58)
	m := startMockPeer(t, largeRosterCount, longName)
	m.receipts = m.receipts[:6]
	for index, state := range []client.ReceiptState{client.ReceiptFailed, client.ReceiptSkipped, client.ReceiptHeld, client.ReceiptPending, client.ReceiptStored} {
		m.receipts[index].Results[0] = client.OrderResult{State: state, Reason: longName}
	}
	m.addBatch(client.Order{Subject: longName + longName, Payload: []byte(longName)}, client.Order{Subject: "intake/14"})
	_, page := m.openDashboard()
	page.waitForText("#counts", "failed1skipped1unconfirmed59,994held1pending1stored1applied1")
	page.waitForText("#orders", "59,994 unconfirmed")
	for _, size := range [][2]int64{{768, 1024}, {1024, 768}, {600, 960}, {1280, 800}, {1366, 1024}} {
		page.runActions(chromedp.EmulateViewport(size[0], size[1]))
		page.waitForCondition(fmt.Sprint("innerWidth === ", size[0]))
		if clipped, err := chromedp.Run(page.ctx, chromedp.Evaluate[string](clippedElementsScript)); err != nil || clipped != "" {
			t.Errorf("viewport %v: clipped elements %.500q, error %v", size, clipped, err)
		}
		if *screenshotPath != "" {
			page.saveScreenshot(fmt.Sprintf("%s-%d.png", strings.TrimSuffix(*screenshotPath, ".png"), size[0]))
		}
	}
}
