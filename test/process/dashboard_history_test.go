package process

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// arrivalGap separates two orders that the page must not follow together.
const arrivalGap = 1100 * time.Millisecond

func (b *browser) clickElement(selector string) {
	b.t.Helper()
	b.runActions(chromedp.Click(chromedp.CSS(selector)))
}

func newPumpOrder(subject string, serials ...int) client.Order {
	order := client.Order{Subject: subject}
	for _, serial := range serials {
		order.TargetGroups = append(order.TargetGroups, record.FormatDeviceTarget(fmt.Sprint("pump-", serial)))
	}
	return order
}

// addSurveyedOrder returns when page, which must follow new orders, shows the end of the order's survey.
func (m *mockPeer) addSurveyedOrder(page *browser, order client.Order) {
	m.t.Helper()
	m.addBatch(order)
	id := m.orders[len(m.orders)-1].ID
	page.waitForText("#title", id[:12])
	// After a click, the page could show an automatic survey while the requested one is queued. That would cover the next order too.
	page.waitForCondition(fmt.Sprintf(`(async () => {
		for (let response = await fetch("survey", { method: "POST" }); (await response.json()).queued; ) response = await fetch("view");
		window.surveyedID = %q;
	})()`, id))
	page.waitForCondition(fmt.Sprintf("window.surveyedID === %q", id))
	page.waitForText("#progress", "it ended")
}

func TestDashboardKeepsWarningOfAnOrderWithoutConsumer(t *testing.T) {
	t.Parallel()
	m := startMockPeer(t, 2, "pump-")
	m.setFinalResults(func(serial uint32, order client.Order) client.OrderResult {
		if serial == 1 && order.Subject == "gate" {
			return client.OrderResult{State: client.ReceiptStored, Reason: client.ReasonNoConsumer}
		}
		return client.OrderResult{State: client.ReceiptApplied}
	})
	_, page := m.openDashboard()
	m.addSurveyedOrder(page, newPumpOrder("gate", 1, 2))
	m.addSurveyedOrder(page, newPumpOrder("siren", 2))
	page.waitForText("#batches li:first-child", "confirmed")
	page.waitForText("#batches li:last-child", "attention needed")
	page.waitForText("#other-exceptions", "1 other order")
}

func TestDashboardComparesTheTargetsOfOrdersWithOneSubject(t *testing.T) {
	t.Parallel()
	m := startMockPeer(t, 4, "pump-")
	expectedStates := []string{"superseded", "superseded at 1 of 2 stations", "in force", "in force", "in force"}
	orders := []client.Order{newPumpOrder("gate", 1, 2), newPumpOrder("gate", 3, 4), newPumpOrder("gate", 1), newPumpOrder("gate", 2), newPumpOrder("gate", 3)}
	for index := range orders {
		orders[index].Generation = uint32(index) // which orders them within one batch
	}
	m.addBatch(orders...)
	_, page := m.openDashboard()
	for index, expected := range expectedStates {
		page.waitForCondition(fmt.Sprintf(`document.querySelector('#orders [data-key="%s"] .state')?.textContent === %q`, m.orders[index].ID, expected))
	}
}

func TestDashboardReportsUnsurveyedOrdersAfterItsStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.publishText("intake/14", "close")
	reportResult(t, c.Peers[1], client.ResultFailed, "jammed")
	for index := range int64(2) { // The first is superseded, so it needs no survey.
		time.Sleep(arrivalGap)
		c.publishOrder(c.Peers[0], c.Network.NewOrder("drill", credentials.Epoch+(index+1)*time.Second.Milliseconds(), nil))
	}
	_, url := c.startDashboard(2, nil)
	page := openPage(t, url)
	page.waitForText("#other-exceptions", "Not surveyed since the dashboard started: 1 other order in force.")
	page.clickElement("#batches li:last-child button")
	page.waitForText("#title", "intake/14")
	page.clickElement("#survey")
	page.waitForText("#stations", "valve: jammed")
}

func TestDashboardReportsAnUnsurveyedCommandThatHasExpired(t *testing.T) {
	t.Parallel()
	c, now := startCluster(t, 2), time.Now()
	expiryTime := now.Add(5 * time.Second)
	c.publishOrder(c.Peers[0], c.Network.SignOrder(record.Header{Subject: "dose", IssuedAt: now.UnixMilli(), ExpiresAt: expiryTime.UnixMilli(), OneShot: true}, nil))
	time.Sleep(arrivalGap)
	c.publishOrder(c.Peers[0], c.Network.NewOrder("drill", now.Add(2*time.Second).UnixMilli(), nil))
	time.Sleep(time.Until(expiryTime))
	_, url := c.startDashboard(2, nil)
	openPage(t, url).waitForText("#other-exceptions", "Not surveyed since the dashboard started: 1 other order that expired in the last 24 hours.")
}

func TestDashboardDatesAndClearsTheWarningsOfOtherOrders(t *testing.T) {
	t.Parallel()
	m := startMockPeer(t, 1, "pump-")
	m.setFinalResults(func(uint32, client.Order) client.OrderResult { return client.OrderResult{State: client.ReceiptMissing} })
	_, page := m.openDashboard()
	for _, subject := range []string{"gate", "gate", "siren"} {
		m.addSurveyedOrder(page, newPumpOrder(subject))
	}
	page.waitForCondition(`/2 other orders.* \d+ s ago/.test(getElement("other-exceptions").textContent)`)
	m.setFinalResults(skipFirstOrder)
	page.clickElement("#survey")
	page.waitForText("#counts", "applied1")
	page.waitForNoText("#other-exceptions")
}

func skipFirstOrder(_ uint32, order client.Order) client.OrderResult {
	if order.Sequence == 1 {
		return client.OrderResult{State: client.ReceiptSkipped, Reason: client.ReasonSuperseded}
	}
	return client.OrderResult{State: client.ReceiptApplied}
}

func TestDashboardJudgesASupersededOrderByItsSuccessor(t *testing.T) {
	t.Parallel()
	m := startMockPeer(t, 1, "pump-")
	m.setFinalResults(skipFirstOrder)
	_, page := m.openDashboard()
	m.addSurveyedOrder(page, newPumpOrder("gate"))
	page.waitForText("#counts", "skipped1")
	m.addBatch(newPumpOrder("gate"))
	page.waitForText("#counts", "applied1")
	page.clickElement("#batches li:last-child button")
	page.waitForText("#outdated", "Newer orders exist")
	page.clickElement("#survey")
	page.waitForText("#counts", "failed0unconfirmed0stored0applied0superseded1")
	page.waitForText("#orders", "1 superseded")
	page.waitForText("#batches li:last-child", "superseded when last surveyed")
	page.clickElement("#follow")
	page.waitForText("#counts", "applied1")
	page.waitForNoText("#other-exceptions")
}

func TestDashboardListsTheSavedResultsOfAnEarlierBatchAfterItsRestart(t *testing.T) {
	t.Parallel()
	m := startMockPeer(t, 3, "pump-")
	m.setFinalResults(applyEveryOrder)
	dashboard, page := m.openDashboard()
	for index := range 5 {
		m.addSurveyedOrder(page, newPumpOrder(fmt.Sprint("gate/", index)))
	}
	m.runLocked(func() { m.historyCount = len(m.orders) })
	for range 2 {
		page.waitForText("#batches li:last-child", "gate/0")
		page.clickElement("#batches li:last-child button")
		page.waitForText("#progress", "These are saved results.")
		page.waitForText("#age", "States as of 20")
		page.waitForText("#counts", "unconfirmed0stored0applied3")
		page.waitForText("#orders", "3 applied (3 from earlier surveys)")
		page.waitForText("#batches li:last-child", "confirmed, with earlier receipts")
		page.waitForCondition(`getElement("download").href.includes("stations.csv?batch=")`)
		requireSuccess(t, dashboard.endWithSignal(syscall.SIGINT))
		dashboard, page = m.openDashboard()
	}
}

func applyEveryOrder(uint32, client.Order) client.OrderResult {
	return client.OrderResult{State: client.ReceiptApplied}
}

func TestDashboardNamesTheCauseOfEachNotice(t *testing.T) {
	t.Parallel()
	for name, check := range map[string]func(*mockPeer, *process, *browser){
		"stopped dashboard": func(m *mockPeer, dashboard *process, page *browser) {
			requireSuccess(m.t, dashboard.endWithSignal(syscall.SIGINT))
			page.waitForText("#peer", "The dashboard does not answer")
		},
		"earlier draft published last": func(m *mockPeer, _ *process, page *browser) {
			m.addBatch(client.Order{Subject: "siren", IssuedAt: client.NewTimestamp(1)})
			page.waitForText("#title", "2 orders")
			page.clickElement("#batches li:first-child button")
			page.waitForText("#outdated", "Orders that were drafted earlier arrived later")
		},
		"order clicked twice": func(m *mockPeer, _ *process, page *browser) {
			page.clickElement("#orders [aria-pressed=false]")
			page.clickElement("#orders [aria-pressed=true]")
			m.addBatch(newPumpOrder("siren"))
			page.waitForText("#title", "siren")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMockPeer(t, 1, "pump-")
			m.addBatch(newPumpOrder("gate"))
			dashboard, page := m.openDashboard()
			page.waitForText("#counts", "applied1")
			page.waitForNoText("#queue")
			check(m, dashboard, page)
		})
	}
}

func TestDashboardLosesNoWarningToItsLimits(t *testing.T) {
	t.Parallel()
	const maxBatchCount, maxOrderCount = 100, 2000
	m := startMockPeer(t, 1, "pump-")
	m.setFinalResults(skipFirstOrder)
	_, page := m.openDashboard()
	m.addSurveyedOrder(page, newPumpOrder("gate"))
	for _, orderCount := range []int{maxBatchCount + 1, maxOrderCount + 1} {
		for len(m.orders) < orderCount {
			m.addBatch(newPumpOrder(fmt.Sprint("siren/", len(m.orders)+1)))
		}
		page.waitForText("#title", fmt.Sprint("siren/", orderCount))
		page.waitForCondition(`/^gate.*attention needed/.test(getElement("batches").lastChild.textContent)`)
	}
	page.waitForText("#other-exceptions", "Older orders are neither listed nor surveyed.")
}
