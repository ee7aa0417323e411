package process

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/dashboard"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// publishCompressedOrder publishes an order that is issued now. Its Payload is the expanded one.
func (c *cluster) publishCompressedOrder(header record.Header, payload string) credentials.Order {
	c.t.Helper()
	header.IssuedAt = time.Now().UnixMilli()
	file, err := record.NewCompressedOrderFile(c.Network.Chain, header, []byte(payload))
	if requireSuccess(c.t, err); !file.Header().IsCompressed() {
		c.t.Fatalf("the payload %.40q does not compress", payload)
	}
	file = c.Network.Sign(file)
	verified, err := c.Network.Chain.VerifyOrderFile(file, nil)
	requireSuccess(c.t, err)
	return c.publishOrder(c.Peers[0], credentials.Order{ID: verified.ID(), File: file, Verified: verified, Payload: []byte(payload)})
}

func TestMQTTForwardsAndRepeatsACompressedOrderExpanded(t *testing.T) {
	t.Parallel()
	b, c, table := newBroker(t, "allow_anonymous true").start(), startCluster(t, 2), generateTable("pump", record.MaxPayloadSize)
	c.startRawBridge(b, "--retain").waitForOutput("connected to broker")
	c.publishCompressedOrder(record.Header{Subject: "pumps"}, table)
	b.waitForRetainedMessages("pumps " + table)
	b.kill()
	b.start().waitForRetainedMessages("pumps " + table)

	jsonBroker := newBroker(t, "allow_anonymous true").start()
	subscriber := jsonBroker.subscribe("-C", "1")
	c.startBridge(jsonBroker, "--name", "json")
	requireSuccess(t, subscriber.waitForExit())
	var delivery client.Delivery
	err := json.Unmarshal([]byte(strings.TrimPrefix(subscriber.output.String(), orderTopicPrefix+"pumps ")), &delivery)
	if err != nil || string(delivery.Payload) != table {
		t.Errorf("message %.200q and error %v, expected the expanded payload", &subscriber.output, err)
	}
}

func TestMapAndModbusReadACompressedOrderExpanded(t *testing.T) {
	t.Parallel()
	p, c, padding := newPLC(t, false).start(), startCluster(t, 2), strings.Repeat(" ", 200)
	bridge := c.startModbusBridge(p)
	orders, output := c.draftOrders("create", "--compress", "--map", p.mapPath, "--subject", "gate", "--payload", writeTemporaryFile(t, "40"+padding))
	requireTexts(t, output, "Compressed from 202 to")
	requireFailure(t, `the payload is "clsoe`, "order", "create", "--compress", "--map", p.mapPath, "--subject", "gate",
		"--payload", writeTemporaryFile(t, "clsoe"+padding), "--chain", writeConsoleFile(t, "chain", c.Network.Chain.Armor()), "--out", filepath.Join(t.TempDir(), "draft"))
	c.publishFile(orders[0])
	c.waitForResults(1, 0)
	p.runCommand("set input 0 1000")
	bridge.waitForOutput("the equipment is not at its setpoint")
	c.waitForFailure(c.publishCompressedOrder(record.Header{Subject: "pump", OneShot: true}, "clsoe"+padding), `nothing was written: the payload is "clsoe`)
	p.requireWrites("holding 0 400")
}

func TestCurrentAndAuditReadACompressedOrderExpanded(t *testing.T) {
	t.Parallel()
	c, archivePath := startCluster(t, 2), filepath.Join(t.TempDir(), "archive")
	station, tables := c.Peers[1], []string{generateTable("pump", 1500), generateTable("gate", 20000)}
	for _, table := range tables {
		c.publishCompressedOrder(record.Header{Subject: table[:4]}, table)
	}
	c.waitForConvergence(liveDeadline)
	requireTexts(t, runProgram(t, executable, "current", "--data", station.Directory), "pump-1=1;", "gate-1=1;")
	runProgram(t, executable, "audit", "export", "--data", station.Directory, "--out", archivePath)
	runProgram(t, executable, "audit", "verify", "--network", c.Network.Chain.NetworkID().String(), archivePath)
	current := runProgram(t, executable, "current", "--json", "--data", station.Directory)
	for _, order := range c.published {
		paths, err := filepath.Glob(filepath.Join(archivePath, "orders", order.ID.String()+"*"))
		requireSuccess(t, err)
		for _, output := range []string{current, runProgram(t, executable, append([]string{"inspect", "--json"}, paths...)...)} {
			requireTexts(t, output, base64.StdEncoding.EncodeToString(order.Payload))
		}
	}
}

func TestRadioCellBroadcastsCompressedOrders(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := newRadioCell(t, newFastChannel(), 2, record.LinkClass{})
	c.publishCompressedOrder(record.Header{Subject: "weirs"}, generateTable("weir", 9000))
	c.startBases(radioBroadcast)
	c.startPeers(c.stations, radioBases)
	c.waitForService(catchUpDeadline, nil)
	c.publishCompressedOrder(record.Header{Subject: "gates"}, generateTable("gate", 1500))
	large := c.publishCompressedOrder(record.Header{Subject: "pumps"}, generateTable("pump", record.MaxPayloadSize))
	c.waitForService(catchUpDeadline, nil)
	c.waitForStations(liveDeadline, func(status client.Status) bool {
		return status.Cell.BroadcastBytes >= uint64(len(large.File.StoredPayload()))
	})
}

func TestPageCompressesOnlyTheOrderForWhichItIsSelected(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	desk := c.startConsole(0)
	signers, page := c.startSigners(desk), openPage(t, dashboard.FormatLoginURL(desk.url, desk.operator.Token))
	var tables []string
	for index, subject := range []string{"pump", "gate"} {
		tables = append(tables, generateTable(subject, 200))
		page.clickElement("#new-order")
		page.typeText("#draft [name=subject]", subject)
		page.typeText("#draft [name=payload]", tables[index])
		page.typeText("#draft [name=groups]", "*")
		page.typeText("#draft [name=reason]", "flood")
		if index == 0 {
			page.typeText("#draft [name=compress]", "C")
		}
		page.clickElement("#submit")
		page.waitForText("#submit", "Propose 1 order")
		page.clickElement("#submit")
		page.waitForCondition(`!document.querySelector("#draft-dialog").open`)
		answerProposal(signers, index+1, fmt.Sprint("sign ", index+1))
		waitForPayloads(t, c.Peers[2], tables...)
	}
	if orders := readLog(t, c.Peers[2]); !orders[0].Compressed || orders[1].Compressed {
		t.Errorf("compressed: %t and %t, expected true and false", orders[0].Compressed, orders[1].Compressed)
	}
}
