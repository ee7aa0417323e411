package process

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/record"
)

func generateTable(name string, size int) string {
	var table strings.Builder
	for row := 0; table.Len() < size; row++ {
		fmt.Fprintf(&table, "%s-%d=%d;", name, row, row*row%997)
	}
	return table.String()[:size]
}

// draftOrders runs a subcommand of "order" at the first peer. It returns the orders with their signatures, and the output.
func (c *cluster) draftOrders(arguments ...string) (orders []*record.File, output string) {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "draft")
	output = runProgram(c.t, executable, append(append([]string{"order"}, arguments...),
		"--chain", writeConsoleFile(c.t, "chain", c.Network.Chain.Armor()), "--data", c.Peers[0].Directory, "--out", path)...)
	text, err := os.ReadFile(path)
	requireSuccess(c.t, err)
	document, err := record.ParseDocument(text)
	requireSuccess(c.t, err)
	for _, file := range document.Files() {
		orders = append(orders, c.Network.Sign(file))
	}
	return orders, output
}

func requireTexts(t *testing.T, output string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(strings.Join(strings.Fields(output), " "), expected) {
			t.Errorf("the output lacks %.80q:\n%.2000s", expected, output)
		}
	}
}

func TestCompressedOrdersAreStoredCompressedAndReadExpanded(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	station, rosterPath := c.Peers[2], c.writeRoster(3, nil)
	large, small, proposed := generateTable("pump", record.MaxPayloadSize), generateTable("gate", 1500), generateTable("weir", 1200)
	orders, output := c.draftOrders("create", "--compress", "--subject", "pumps", "--payload", writeConsoleFile(t, "payload", []byte(large)))
	requireTexts(t, output, "Compressed from 65536 to", "pump-1=1;", "a compressed order needs an upgraded fleet")
	rows, output := c.draftOrders("create", "--compress", "--roster", rosterPath,
		"--from", writeConsoleFile(t, "sheet.csv", []byte("subject,groups,payload\ngates,*,"+small+"\nvalve,*,close\n")))
	requireTexts(t, output, "gate-1=1;", "a compressed order needs an upgraded fleet")
	for _, order := range append(orders, rows...) {
		c.publishFile(order)
	}

	desk := c.startConsole(0)
	signers := c.startSigners(desk)
	id := desk.proposeText("weirs", proposed, "--compress")
	answerProposal(signers, 1, "sign 1")
	desk.waitForState(id, console.StatePublished)
	requireTexts(t, signers[0].output.String(), "Compressed from 1200 to", "weir-1=1;")
	waitForPayloads(t, station, large, small, "close", proposed)

	for _, compresses := range []bool{false, true} {
		replacement, _ := c.draftOrders("create", fmt.Sprint("--compress=", compresses), "--subject", "pumps", "--payload", writeConsoleFile(t, "payload", []byte(small)))
		cancellation, _ := c.draftOrders("cancel", c.writeRecordFile(replacement[0]))
		if header := cancellation[0].Header(); header.IsCompressed() != compresses || string(cancellation[0].Payload()) != large {
			t.Errorf("the cancellation has the header %+v, expected the previous payload with compression: %t", header, compresses)
		}
	}

	requireSuccess(t, station.Stop())
	requireTexts(t, runProgram(t, executable, "state", "--data", station.Directory, "--json"),
		base64.StdEncoding.EncodeToString([]byte(large)), base64.StdEncoding.EncodeToString([]byte(small)))
	stored, err := store.Open(store.Config{Directory: datadir.Directory(station.Directory).StorePath(), Network: c.Network.Chain.NetworkID(), ReadOnly: true})
	requireSuccess(t, err)
	if _, payload, err := stored.ReadOrder(record.OrderID(orders[0].ID())); !bytes.Equal(payload, orders[0].StoredPayload()) || len(payload) > len(large)/2 {
		t.Errorf("the station stores %d bytes, error %v, expected the %d compressed ones", len(payload), err, len(orders[0].StoredPayload()))
	}
	requireSuccess(t, station.Start(newContext(t, liveDeadline)))
	for _, order := range readLog(t, station) {
		if expected := order.Subject != "valve"; order.Compressed != expected || order.Tombstone {
			t.Errorf("order of %q: compressed %t and tombstone %t, expected %t and false", order.Subject, order.Compressed, order.Tombstone, expected)
		}
	}
	handler := startProcess(t, exec.Command(executable, "consumer", "exec", "--data", station.Directory, "--name", "plant", "--subject", "pumps", "cat"))
	handler.waitForOutput(large)
}

func TestCourierCarriesACompressedOrder(t *testing.T) {
	t.Parallel()
	c, table := startCourierCluster(t), generateTable("pump", 20000)
	orders, _ := c.draftOrders("create", "--compress", "--subject", "pumps", "--payload", writeConsoleFile(t, "payload", []byte(table)))
	c.publishFile(orders[0])
	bundle := c.writeFile(c.operator, "1 order", "pack")
	c.switchTo(c.station)
	c.runCourier(c.station, "1 of 1 order new", "apply", bundle)
	waitForPayloads(t, c.station, table)
}

func TestSignedOrderThatDoesNotExpandFailsAtTheActuatorAndCanBeCancelled(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	entry, station := c.Peers[1], c.Peers[2]
	c.writeRoster(3, nil)
	c.publishOrder(c.Peers[0], c.Network.NewOrder("pumps", time.Now().UnixMilli(), []byte("stop")))
	reportResult(t, station, client.ResultApplied, "")
	malformed := c.Network.SignOrder(record.Header{
		Subject: "pumps", IssuedAt: time.Now().UnixMilli(), Extensions: []record.Extension{{Tag: 5, Critical: true, Value: []byte{100}}},
	}, []byte("no stream"))
	path, id := c.writeRecordFile(malformed.File), malformed.ID.String()
	requireFailure(t, "does not expand", "inspect", path)
	requireFailure(t, "does not expand", "publish", "--data", entry.Directory, path)

	// Only another program would let it into the network.
	requireSuccess(t, entry.Stop())
	opened, err := store.Open(store.Config{Directory: datadir.Directory(entry.Directory).StorePath(), Network: c.Network.Chain.NetworkID()})
	requireSuccess(t, err)
	_, err = opened.Append(time.Now(), []store.Order{{Order: malformed.Verified, Payload: malformed.File.StoredPayload()}})
	requireSuccess(t, err)
	requireSuccess(t, opened.Close())
	requireSuccess(t, entry.Start(newContext(t, liveDeadline)))
	waitForPayloads(t, station, "stop", "")
	waitForPayloads(t, c.Peers[0], "stop", "")
	if order := readLog(t, station)[1]; order.Unavailable != client.PayloadMalformed {
		t.Errorf("unavailable is %q, expected %q", order.Unavailable, client.PayloadMalformed)
	}
	handler := startProcess(t, exec.Command(executable, "consumer", "exec", "--data", station.Directory, "--name", "valve", "--", "sh", "-c", `echo "got [$(cat)]"`))
	c.requireCoverage(1, "station-3.* does not expand", "--applied", "--timeout", "5s", id)
	requireTexts(t, runProgram(t, executable, "state", "--data", station.Directory), "malformed")

	cancellation, _ := c.draftOrders("cancel", id)
	c.publishFile(cancellation[0])
	if handler.waitForOutput("got [stop]"); strings.Count(handler.output.String(), "got [") != 1 {
		t.Errorf("expected only the cancellation at the handler:\n%s", &handler.output)
	}
}
