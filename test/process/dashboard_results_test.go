package process

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

func (b *browser) waitForPattern(selector, pattern string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf("new RegExp(%q).test(document.querySelector(%q)?.textContent)", pattern, selector))
}

// waitForCSV requires a match in the file that the page links to.
func (b *browser) waitForCSV(pattern string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf(`(fetch(getElement("download").href).then((response) => response.text()).then((text) => (window.csv = text)),
		new RegExp(%q, "m").test(window.csv))`, pattern))
}

func TestDashboardKeepsTheResultOfAStationThatWentOffline(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.publishToStation(3, record.Header{Subject: "dose", OneShot: true})
	reportResult(t, c.Peers[3], client.ResultApplied, "")
	dashboard, url := c.startDashboard(4, nil)
	openPage(t, url).waitForText("#counts", "unconfirmed0stored0applied1")
	requireSuccess(t, c.Peers[3].Stop())
	requireSuccess(t, dashboard.endWithSignal(syscall.SIGINT))
	c.restartFirstPeer()

	_, url = c.startDashboard(4, nil)
	page := openPage(t, url)
	page.waitForPattern(`#stations [data-key="4"]`, "applied at 20.* UTC, no answer yet")
	page.waitForText("#counts", "unconfirmed0stored0applied1")
	page.waitForText("#earlier", "No answer yet, and counted by the last receipt: 1 targeted station.")
	requireSuccess(t, c.Peers[3].Start(newContext(t, liveDeadline)))
	page.waitForNoText("#earlier")
	page.waitForText("#counts", "unconfirmed0stored0applied1")
}

func TestDashboardDatesTheStatesOfAnEndedSurvey(t *testing.T) {
	t.Parallel()
	m := startMockPeer(t, 2, "pump-")
	m.setFinalResults(applyEveryOrder)
	_, page := m.openDashboard()
	m.addSurveyedOrder(page, newPumpOrder("gate"))
	m.runLocked(func() { m.receipts = m.receipts[:1] })
	page.clickElement("#survey")
	page.waitForPattern(`#stations [data-key="2"]`, silentResultPattern)
	page.waitForText("#earlier", "Not answering now")
	page.waitForPattern("#age", `States as of 20.* UTC\d+ s old`)
	page.waitForCondition(`!document.body.matches(".aged")`)
	// The next response would take a minute to age by itself.
	page.waitForCondition(`(fetch("view").then((response) => response.json()).then((view) => {
		renderView({ ...view, survey_age_s: 180 });
		window.isAged = getElement("age").textContent.endsWith("3 min old") && getComputedStyle(getElement("counts")).filter !== "none";
	}), window.isAged)`)
}

func TestDashboardNamesASilentStationWhileAnOrderAwaitsItsSurvey(t *testing.T) {
	t.Parallel()
	m := startMockPeer(t, 300, "pump-")
	m.receipts = m.receipts[:299]
	m.addBatch(newPumpOrder("gate/0"))
	_, page := m.openDashboard()
	page.waitForText("#counts", "unconfirmed1stored0applied299")
	m.runLocked(func() { m.surveyError = client.NewError(client.CodeRateLimited, "too many surveys") })
	for index := range 7 {
		m.addBatch(newPumpOrder(fmt.Sprint("gate/", index+1)))
		page.waitForText("#title", fmt.Sprint("gate/", index+1))
		page.waitForText("#stations tr", "pump-300pump-eastunconfirmednot asked yet; no answer to the survey of 20")
	}
}

func TestDashboardListsAnExactMatchFirstAndPagesTheRest(t *testing.T) {
	t.Parallel()
	m := startMockPeer(t, largeRosterCount, "pump-")
	m.receipts = m.receipts[20:21]
	m.addBatch(newPumpOrder("gate"))
	_, page := m.openDashboard()
	page.waitForText("#counts", "applied1")
	page.runActions(chromedp.SendKeys(chromedp.CSS("#search"), "Pump-21"))
	page.waitForText("#match-count", "200 of 1,111 ")
	page.waitForText("#stations tr", "pump-21pump-westapplied")
	for offset := 200; offset < 1111; offset += 200 {
		page.clickElement("#next")
		page.waitForPattern("#match-count", fmt.Sprintf("^(1,)?%03d to", (offset+1)%1000))
	}
	page.waitForText("#stations tr:last-child", "pump-21999")
	page.clickElement("#previous")
	page.waitForText("#match-count", "801 to 1,000 of")
}

func TestDashboardExportsTheTimeTheOrderAndTheCompletenessOfASurvey(t *testing.T) {
	t.Parallel()
	m := startMockPeer(t, 1, "pump-")
	m.addBatch(newPumpOrder("gate"))
	_, page := m.openDashboard()
	page.waitForText("#counts", "applied1")
	page.waitForCSV(",orders,.*,survey_started_at,survey_finished$")
	row := fmt.Sprintf(`^pump-1,.*,%.12s gate,.*,20[^,]+Z,`, m.orders[0].ID)
	page.waitForCSV(row + "false$")
	m.setFinalResults(applyEveryOrder)
	page.waitForCSV(row + "true$")
}

func TestDashboardFollowsBothFilesOfOnePublication(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	_, url := c.startDashboard(4, func(station *record.Certificate) { station.Name = "silent" })
	page, arguments := openPage(t, url), []string{"publish", "--data", c.Peers[0].Directory}
	for index, name := range []string{"silent", "station-2"} {
		header := record.Header{Subject: name, IssuedAt: time.Now().UnixMilli() + int64(index-2)*60_000, TargetGroups: []string{record.FormatDeviceTarget(name)}}
		arguments = append(arguments, c.writeRecordFile(c.Network.SignOrder(header, nil).File))
	}
	runProgram(t, executable, arguments...)
	page.waitForText("#title", "2 orders")
	page.waitForText("#counts", "unconfirmed1stored1applied0targeted2")
	page.waitForPattern(`#stations [data-key="4"]`, "^silentunconfirmedno receipt$")
}

func TestDashboardShowsWhatHigherOrdersDoToLowerOnes(t *testing.T) {
	t.Parallel()
	m := startMockPeer(t, 2, "pump-")
	var orders []client.Order
	var expectedStates []string
	addOrder := func(expectedState string, order client.Order, isOneShot, isTombstone bool) {
		order.OneShot, order.Tombstone, order.Version = isOneShot, isTombstone, int64(2000+len(orders))
		orders, expectedStates = append(orders, order), append(expectedStates, expectedState)
	}
	addOrder("followed by a command", newPumpOrder("gate", 1), false, false)
	addOrder("followed by a command at 1 of 2 stations", newPumpOrder("valve", 1, 2), false, false)
	addOrder("one-shot", newPumpOrder("gate", 1), true, false)
	addOrder("one-shot", newPumpOrder("gate", 1), true, false)
	addOrder("one-shot", newPumpOrder("valve", 1), true, false)
	addOrder("superseded", newPumpOrder("pump", 1), true, false)
	addOrder("in force", newPumpOrder("pump", 1), false, false)
	addOrder("cancelled", newPumpOrder("dose", 1), true, false)
	addOrder("cancellation in force", newPumpOrder("dose", 1), false, true)
	m.addBatch(orders...)
	_, page := m.openDashboard()
	for index, expected := range expectedStates {
		page.waitForPattern(fmt.Sprintf(`#orders [data-key="%s"] .state`, m.orders[index].ID), "^"+expected+"$")
	}
	page.waitForText("#orders", "ranks as of 1970-01-01 00:00:02 UTC")
}

func TestDashboardExplainsReasonsAndListsReleasesWithoutRanks(t *testing.T) {
	t.Parallel()
	results := []client.OrderResult{
		{State: client.ReceiptMissing}, {State: client.ReceiptSkipped, Reason: client.ReasonCancellation}, {State: client.ReceiptHeld, Reason: "awaits_time"},
		{State: client.ReceiptSkipped, Reason: "fenced"}, {State: client.ReceiptSkipped, Reason: "overtaken"}, {State: client.ReceiptSkipped, Reason: "unverified"},
	}
	m := startMockPeer(t, len(results), "pump-")
	m.receipts[0].LacksRanks = true
	m.setFinalResults(func(serial uint32, _ client.Order) client.OrderResult { return results[serial-1] })
	m.addBatch(client.Order{Subject: "dose", Tombstone: true})
	_, page := m.openDashboard()
	page.waitForText("#counts", "skipped3unconfirmed1held1stored0cancelled1")
	for _, result := range results[1:] {
		page.waitForText("#explanations", result.Reason+": ")
	}
	page.waitForText("#alarms", "lacks_ranks: 1 of 6 stations")
	page.waitForText("#versions", "refuses tombstones: 1 station.")
	page.waitForCondition(`(getElement("filter").value = "lacks_ranks", true)`)
	page.waitForPattern("#stations", "^pump-1pump-west.*refuses tombstones$")
	if *screenshotPath != "" {
		page.saveScreenshot(*screenshotPath)
	}
}
