package process

import (
	"bytes"
	"encoding/json"
	"fmt"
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
	"marrowbasin.example/quorumcast/internal/admin/courier"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// courierCluster runs either the operator's peer or the station, and never both.
type courierCluster struct {
	*cluster
	operator, station *localcluster.Peer
	rosterPath        string
}

func startCourierCluster(t testing.TB) *courierCluster {
	c := startCluster(t, 2)
	requireSuccess(t, c.Peers[1].Stop())
	return &courierCluster{c, c.Peers[0], c.Peers[1], c.writeRoster(2, nil)}
}

func (c *courierCluster) switchTo(peer *localcluster.Peer) {
	c.t.Helper()
	requireSuccess(c.t, map[bool]*localcluster.Peer{true: c.operator, false: c.station}[peer == c.station].Stop())
	requireSuccess(c.t, peer.Start(newContext(c.t, liveDeadline)))
}

func (c *courierCluster) runCourier(peer *localcluster.Peer, expectedPattern string, arguments ...string) {
	c.t.Helper()
	output := runProgram(c.t, executable, append([]string{"courier", "--data", peer.Directory}, arguments...)...)
	if !regexp.MustCompile(expectedPattern).MatchString(output) {
		c.t.Fatalf("courier %q does not match %q:\n%s", arguments, expectedPattern, output)
	}
}

// writeFile runs a subcommand with --out, and returns that path.
func (c *courierCluster) writeFile(peer *localcluster.Peer, expectedPattern string, arguments ...string) string {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), arguments[0])
	c.runCourier(peer, expectedPattern, append(arguments, "--out", path)...)
	return path
}

func (c *courierCluster) publishFor(deviceName string, header record.Header, payload []byte) string {
	c.t.Helper()
	header.IssuedAt, header.TargetGroups = time.Now().UnixMilli(), []string{record.FormatDeviceTarget(deviceName)}
	return c.publishOrder(c.operator, c.Network.SignOrder(header, payload)).ID.String()
}

func editFile(t *testing.T, path string, edit func([]byte) []byte) string {
	t.Helper()
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	return writeConsoleFile(t, "edited", edit(content))
}

func editBundle(t *testing.T, path string, edit func(*courier.Bundle)) string {
	return editFile(t, path, func(content []byte) []byte {
		bundle, _, err := courier.ParseBundle(bytes.NewReader(content))
		requireSuccess(t, err)
		edit(bundle)
		content, err = bundle.Encode()
		requireSuccess(t, err)
		return content
	})
}

func TestCourierCarriesOrdersAcrossRotationsAndTheReceiptBack(t *testing.T) {
	t.Parallel()
	c := startCourierCluster(t)
	c.publishFor("station-2", record.Header{Subject: "gate/0"}, []byte("superseded"))
	staleBundle := c.writeFile(c.operator, "1 order for any station", "pack")
	c.rotate(record.DeviceKey{1})
	var setpointIDs []string
	for index := range 6 { // A state receipt names only four.
		setpointIDs = append(setpointIDs, c.publishFor("station-2", record.Header{Subject: fmt.Sprint("gate/", index)}, newRandomPayload(1+index*4000)))
	}
	c.rotate(record.DeviceKey{1})
	c.publishFile(c.Network.Revoke(record.DeviceKey{2}))
	c.publishFor("station-1", record.Header{Subject: "other"}, nil)
	commandID := c.publishFor("station-2", record.Header{Subject: "dose", OneShot: true}, nil)
	bundle := c.writeFile(c.operator, "7 orders for station-2", "pack", "--roster", c.rosterPath, "--device", "station-2")
	requireFailure(t, "is for the station \"station-2\"", "courier", "apply", "--data", c.operator.Directory, bundle)

	c.switchTo(c.station)
	for message, path := range map[string]string{
		"is damaged":      editFile(t, bundle, func(content []byte) []byte { return content[:len(content)-1] }),
		"is not a bundle": c.rosterPath,
		"another network": editBundle(t, bundle, func(b *courier.Bundle) { b.Authority.Chain = credentials.New(987).Chain.Encode() }),
		"signature":       editBundle(t, bundle, func(b *courier.Bundle) { b.Authority.Amendments[0][len(b.Authority.Amendments[0])-5] ^= 1 }),
	} {
		requireFailure(t, message, "courier", "apply", "--data", c.station.Directory, path)
	}
	if status, err := c.station.Client.GetStatus(t.Context()); err != nil || status.Generation != 1 || status.OrderCount != 0 {
		t.Fatalf("refused bundles have left generation %d and %d orders, error %v", status.Generation, status.OrderCount, err)
	}
	c.runCourier(c.station, "generation 3, 2 revoked devices, 7 of 7 orders new", "apply", bundle)
	earlyReceipt := c.writeFile(c.station, "the receipt for 7 orders", "receipt", bundle)
	requireSuccess(t, c.station.Stop())
	requireSuccess(t, c.station.Start(newContext(t, liveDeadline)))
	c.runCourier(c.station, "generation 3, 2 revoked devices, 0 of 7 orders new", "apply", bundle)
	requireFailure(t, "the bundle is stale", "courier", "apply", "--data", c.station.Directory, staleBundle)
	unsigned := c.Network.NewOrder("forged", time.Now().UnixMilli(), nil).File.WithSignatures()
	requireFailure(t, "the order for \"forged\" is refused", "courier", "apply", "--data", c.station.Directory,
		editBundle(t, bundle, func(b *courier.Bundle) { b.Orders = [][]byte{unsigned.Encode()} }))
	for range setpointIDs {
		reportResult(t, c.station, client.ResultApplied, "")
	}
	receipt := c.writeFile(c.station, "6 applied\n  1 held: awaits_", "receipt", bundle)
	signedUntil := time.Now()

	c.switchTo(c.operator)
	_, url := c.startDashboard(2, nil)
	page, row := openPage(t, url), formatRowSelector("stations", "station-2")
	page.waitForText(row, "no receipt")
	collect := []string{"courier", "collect", "--data", c.operator.Directory, "--roster", c.rosterPath}
	editReceipt := func(edit func(*client.CourierReceipt)) string {
		return editFile(t, receipt, func(content []byte) []byte {
			var decoded client.CourierReceipt
			requireSuccess(t, json.Unmarshal(content, &decoded))
			edit(&decoded)
			content, _ = json.Marshal(decoded)
			return content
		})
	}
	for _, path := range []string{bundle, editReceipt(func(r *client.CourierReceipt) { r.SignedAt.Time = time.Now() }), editReceipt(func(r *client.CourierReceipt) { r.Serial = 1 })} {
		requireFailure(t, "is damaged", append(collect, path)...)
	}
	c.runCourier(c.operator, "the results of station-2 as of 20", "collect", "--roster", c.rosterPath, receipt)
	requireFailure(t, "collected before", append(collect, receipt)...)
	requireFailure(t, "the receipt is stale", append(collect, earlyReceipt)...)
	page.waitForPattern(row, "held; awaits_.* ago")
	page.waitForText(formatRowSelector("orders", setpointIDs[0]), "1 applied")
	c.requireCoverage(3, "applied at 20.*not answering now", append([]string{"--applied", "--targeted", "--timeout", "1s"}, setpointIDs...)...)
	c.requireCoverage(1, "held .awaits_", "--applied", "--targeted", "--timeout", "1s", commandID)
	var line struct {
		State string
		AsOf  time.Time `json:"as_of"`
	}
	requireSuccess(t, json.Unmarshal([]byte(c.requireState(c.rosterPath, "", "--saved", "--json", "--subject", "gate/0")), &line))
	if line.State != "applied" || line.AsOf.IsZero() || line.AsOf.After(signedUntil) {
		t.Errorf("the state is %+v, expected applied as of the signature, before %v", line, signedUntil)
	}
}

func TestCutOffStationWithAClockHoldsOnlyCommandsFromBeforeItsStart(t *testing.T) {
	t.Parallel()
	c := startCourierCluster(t)
	c.publishFor("station-2", record.Header{Subject: "old", OneShot: true}, nil)
	c.publishFor("station-2", record.Header{Subject: "expiring", ExpiresAt: time.Now().Add(time.Hour).UnixMilli()}, nil)
	bundle := c.writeFile(c.operator, "2 orders", "pack")
	requireSuccess(t, os.WriteFile(datadir.Directory(c.station.Directory).ConfigPath(), []byte("clock.trusted = true"), 0o600))
	c.switchTo(c.station)
	c.runCourier(c.station, "2 of 2 orders new", "apply", bundle)
	reportResult(t, c.station, client.ResultApplied, "")
	c.waitForStartDate(c.station)
	command := c.Network.SignOrder(record.Header{Subject: "new", OneShot: true, IssuedAt: time.Now().UnixMilli()}, nil)
	bundle = editBundle(t, bundle, func(b *courier.Bundle) { b.Orders = append(b.Orders, command.File.Encode()) })
	c.runCourier(c.station, "1 of 3 orders new", "apply", bundle)
	reportResult(t, c.station, client.ResultApplied, "")
	c.runCourier(c.station, "2 applied\n  1 held: awaits_confirmation: a majority", "apply", bundle)
}

func TestCourierCarriesAHeadWhoseSealIsOlderThanTheWindow(t *testing.T) {
	t.Parallel()
	c := startCourierCluster(t)
	c.publishOrder(c.operator, c.Network.NewOrder("old", time.Now().AddDate(0, -6, 0).UnixMilli(), nil))
	c.rotate()
	c.publishFor("station-2", record.Header{Subject: "new"}, nil)
	requireSuccess(t, c.operator.Stop())
	bundle := c.writeFile(c.operator, "2 orders", "pack")
	requireSuccess(t, c.station.Start(newContext(t, liveDeadline)))
	c.runCourier(c.station, "generation 2, 0 revoked devices, 2 of 2 orders new", "apply", bundle)
	reportResult(t, c.station, client.ResultApplied, "")
	reportResult(t, c.station, client.ResultApplied, "")
}

func TestCarriedReceiptDoesNotReplaceALaterSurvey(t *testing.T) {
	t.Parallel()
	c := startCourierCluster(t)
	id := c.publishFor("station-2", record.Header{Subject: "gate"}, nil)
	bundle := c.writeFile(c.operator, "1 order", "pack")
	c.switchTo(c.station)
	c.runCourier(c.station, "1 of 1 order new", "apply", bundle)
	receipt := c.writeFile(c.station, "1 order", "receipt", bundle)
	requireSuccess(t, c.operator.Start(newContext(t, liveDeadline)))
	c.waitForConvergence(catchUpDeadline)
	reportResult(t, c.station, client.ResultFailed, "jammed")
	c.requireCoverage(1, "1 failed", "--applied", "--targeted", id)
	requireFailure(t, "the receipt is stale", "courier", "collect", "--data", c.operator.Directory, "--roster", c.rosterPath, receipt)
	c.requireState(c.rosterPath, "gate .* failed ", "--saved")
}

func TestTechnicianPageShowsTheLocalOrdersOnATablet(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	requireFailure(t, "expected a loopback", "courier", "page", "--data", c.Peers[1].Directory, "--listen", "0.0.0.0:0")
	server := startProcess(t, exec.Command(executable, "courier", "page", "--data", c.Peers[1].Directory))
	server.waitForOutput("\n")
	url := strings.TrimSpace(strings.TrimPrefix(server.output.String(), "Page: "))
	page := openPage(t, url[:len(url)-1])
	page.waitForText(".stale #alarms", "Open the URL that")
	page.runActions(chromedp.Navigate("about:blank"), chromedp.Navigate(url))
	page.waitForText("#match-count", "0 orders")
	page.waitForText("#device", "station-2")
	replaced := c.publishText("gate", "open")
	reportResult(t, c.Peers[1], client.ResultApplied, "")
	page.waitForPattern("#orders li", "gateopen.*applied")
	c.publishText("gate", markup+strings.Repeat("W", 400))
	reportResult(t, c.Peers[1], client.ResultFailed, "jammed")
	c.publishToStation(0, record.Header{Subject: "siren"})
	page.waitForPattern("#orders li", "gate"+markup+".*failedvalve: jammed")
	page.waitForText(formatRowSelector("orders", replaced.ID.String()), "no longer in force")
	page.waitForPattern("#orders li:last-child", "siren.*for others")
	page.waitForCondition(`!window.injected && !location.hash && !document.querySelector("img, button, form")`)
	for _, size := range [][2]int64{{600, 960}, {1366, 1024}, {768, 1024}} {
		page.runActions(chromedp.EmulateViewport(size[0], size[1]))
		page.waitForCondition(fmt.Sprintf("innerWidth === %d && !%s", size[0], clippedElementsScript))
	}
	if *screenshotPath != "" {
		page.saveScreenshot(*screenshotPath)
	}
	page.typeText("#subject", "SIR")
	page.waitForPattern("#match-count", "^1 order$")
	requireSuccess(t, c.Peers[1].Stop())
	page.waitForText(".stale #alarms", "The page is out of date")
	requireSuccess(t, server.endWithSignal(syscall.SIGINT))
}

// BenchmarkCourier reports the seconds of each command, for small setpoints of one station. Use -benchtime 1x.
func BenchmarkCourier(b *testing.B) {
	for _, orderCount := range []int{10, 10_000} {
		b.Run(fmt.Sprint(orderCount), func(b *testing.B) {
			c := startCourierCluster(b)
			var request client.StoreRequest
			for index := range orderCount {
				request.Orders = append(request.Orders, string(c.Network.NewOrder(fmt.Sprint("gate/", index), time.Now().UnixMilli(), []byte("close")).File.Armor()))
				if len(request.Orders) == client.MaxStoreCount || index == orderCount-1 {
					_, err := c.operator.Client.StoreOrders(b.Context(), request)
					requireSuccess(b, err)
					request.Orders = nil
				}
			}
			measure := func(name string, run func()) {
				startedAt := time.Now()
				run()
				b.ReportMetric(time.Since(startedAt).Seconds(), name+"-s")
			}
			var bundle, receipt string
			measure("pack", func() { bundle = c.writeFile(c.operator, "orders", "pack") })
			c.switchTo(c.station)
			requireSuccess(b, c.station.WaitForStatus(newContext(b, catchUpDeadline), func(status client.Status) bool { return !status.ComparingChain }))
			measure("apply", func() { c.runCourier(c.station, fmt.Sprint(" ", orderCount, " of"), "apply", bundle) })
			measure("repeat", func() { c.runCourier(c.station, " 0 of", "apply", bundle) })
			measure("receipt", func() { receipt = c.writeFile(c.station, "stored", "receipt", bundle) })
			c.switchTo(c.operator)
			measure("collect", func() { c.runCourier(c.operator, "station-2", "collect", "--roster", c.rosterPath, receipt) })
			for name, path := range map[string]string{"bundle-B": bundle, "receipt-B": receipt} {
				information, err := os.Stat(path)
				requireSuccess(b, err)
				b.ReportMetric(float64(information.Size()), name)
			}
		})
	}
}
