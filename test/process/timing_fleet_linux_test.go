package process

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// fleetShape describes a fleet whose stations each have two setpoints of the last year, and windowCount orders of the last 30 days.
type fleetShape struct {
	name                     string
	deviceCount, windowCount int
	// sharesSubjects gives all stations the same two subjects.
	sharesSubjects bool
}

var timedFleets = []fleetShape{
	{"10_stations", 10, 100, false},
	{"6000_stations", 6000, 900, false},
	{"60000_stations", 60_000, 9000, false},
	{"6000_stations_shared_subjects", 6000, 900, true},
	{"60000_stations_shared_subjects", 60_000, 9000, true},
}

const (
	fleetZoneCount = 300
	// timedStation is in the roster of every fleet, and is not running.
	timedStation = "station-7"
)

// timedFleet is an operator's peer with a fleet's orders, two other peers, and the fleet's roster in roster.csv.
type timedFleet struct {
	*timedPeer
	fleetShape
	roster *roster.Roster
	// rosterWork and headsWork are the floors for reading the whole roster and for printing every head.
	rosterWork, headsWork time.Duration
}

func (f fleetShape) formatSubject(serial int, equipment string) string {
	if f.sharesSubjects {
		return equipment
	}
	return fmt.Sprintf("station-%d/%s", serial, equipment)
}

func (f fleetShape) countOrders() int { return 2*f.deviceCount + f.windowCount }

// buildHeader sends 70% of the window's orders to one station, 28% to a zone and the rest to all.
func (f fleetShape) buildHeader(now time.Time, index int) record.Header {
	const day = 24 * time.Hour
	serial, age := 1+index/2, 31*day+365*day/time.Duration(2*f.deviceCount)*time.Duration(2*f.deviceCount-index)
	if serial > f.deviceCount {
		serial, age = 1+rand.IntN(1+rand.IntN(f.deviceCount)), 29*day/time.Duration(f.windowCount)*time.Duration(f.countOrders()-index)
	}
	header := record.Header{
		Subject: f.formatSubject(serial, []string{"gate", "pump"}[index%2]), IssuedAt: now.Add(-age).UnixMilli(),
		TargetGroups: []string{record.FormatDeviceTarget(fmt.Sprint("station-", serial))},
	}
	switch percentile := rand.IntN(100); {
	case age > 30*day || percentile < 70:
	case percentile < 98:
		header.Subject, header.TargetGroups = f.formatSubject(0, "gate"), []string{fmt.Sprint("zone-", serial%fleetZoneCount)}
	default:
		header.Subject, header.TargetGroups = fmt.Sprint("basin/", rand.IntN(20)), nil
	}
	return header
}

func (f fleetShape) start(b *testing.B) *timedFleet {
	now := time.Now()
	h := history{f.name, f.countOrders(), 1000, func(index int) record.Header { return f.buildHeader(now, index) }}
	p := &timedFleet{timedPeer: newTimedCluster(b, h, 3), fleetShape: f}
	var err error
	p.roster, err = p.BuildRoster()
	requireSuccess(b, err)
	for serial := len(p.Peers) + 1; serial <= f.deviceCount; serial++ {
		certificate := p.Network.Enroll(record.Certificate{
			Serial: uint32(serial), Name: fmt.Sprint("station-", serial), Link: p.Peers[0].Certificate.Link,
			Region: fmt.Sprint("region-", serial%40), Groups: []string{fmt.Sprint("zone-", serial%fleetZoneCount)},
		}).Certificate
		requireSuccess(b, p.roster.Put(roster.Device{Certificate: *certificate, Issued: certificate}))
	}
	encoded := p.roster.Encode()
	p.writeFile("roster.csv", encoded)
	p.rosterWork, p.headsWork = p.estimateBase64(len(encoded)), p.estimateBase64(h.countPayloadBytes())
	for _, peer := range p.Peers {
		requireSuccess(b, peer.WaitForStatus(newContext(b, catchUpDeadline), func(status client.Status) bool { return status.Synchronized }))
	}
	return p
}

// writeSheet gives each row another station, or a new subject if there are too few.
func (p *timedFleet) writeSheet(rowCount int) string {
	sheet := []byte("subject,payload,devices\n")
	for index := range rowCount {
		serial, equipment := 1+index*7%p.deviceCount, "gate"
		if index >= p.deviceCount {
			equipment = fmt.Sprint("valve-", index)
		}
		sheet = fmt.Appendf(sheet, "%s,open %d%%,station-%d\n", p.formatSubject(serial, equipment), rand.IntN(100), serial)
	}
	return p.writeFile(fmt.Sprint("sheet-", rowCount), sheet)
}

// printOutputMedian times a command that writes a new file, and returns the last of those.
func (p *timedFleet) printOutputMedian(name string, work time.Duration, arguments ...string) (path string) {
	p.printMedian(name, p.processStart+work+p.sync, runCount, func(int) {
		path = fmt.Sprint("output-", rand.Uint64())
		p.runCommand(append(arguments, path)...)
	})
	return path
}

func (p *timedFleet) signAndPublish(name, path string, orderCount int) {
	for _, key := range p.Network.Administrators[:credentials.Threshold-1] {
		p.runCommand("sign", "--chain", "chain", "--yes", "--key", key.Name, path)
	}
	p.printMedian("sign "+name, p.processStart+p.rosterWork+time.Duration(orderCount)*(2*p.verify+p.sign), 1, func(int) {
		p.runCommand("sign", "--chain", "chain", "--roster", "roster.csv", "--yes", "--key", p.Network.Administrators[4].Name, path)
	})
	p.printMedian("publish "+name, p.processStart+time.Duration(orderCount)*credentials.Threshold*p.verify+2*p.sync, 1, func(int) {
		p.runCommand("publish", "--data", p.dataDirectory, path)
	})
}

func (p *timedFleet) timeState() {
	state := func(flags ...string) []string { return append([]string{"state", "--data", p.dataDirectory}, flags...) }
	p.printCommandMedian("state", 0, state()...)
	p.printCommandMedian("state --json", p.headsWork, state("--json")...)
	p.printCommandMedian("state --device", p.rosterWork, state("--roster", "roster.csv", "--device", timedStation)...)
	p.printOutputMedian("state --export", p.headsWork, state("--export")...)
	p.printCommandMedian("state --survey --device, a running station", p.rosterWork, state("--roster", "roster.csv", "--survey", "--device", "station-3")...)
	// Each of these prints 23 rows for every station.
	p.printMedian("state --survey, no answers in 1 s", p.processStart+time.Second, 1, func(int) {
		p.runCommand(state("--roster", "roster.csv", "--survey", "--timeout", "1s")...)
	})
	p.printMedian("state --saved --csv", p.processStart+p.rosterWork, 1, func(int) { p.runCommand(state("--roster", "roster.csv", "--saved", "--csv")...) })
	p.printCurlMedian("heads: curl", p.headsWork, "/v1/heads")
	requireSuccess(p.b, p.Peers[0].Stop())
	p.printCommandMedian("state, daemon stopped", 0, state()...)
	p.printMedian("daemon start", p.processStart, 1, func(int) { requireSuccess(p.b, p.Peers[0].Start(p.b.Context())) })
	requireSuccess(p.b, p.Peers[0].WaitForStatus(newContext(p.b, catchUpDeadline), func(status client.Status) bool { return status.Synchronized }))
}

// timeDraftsFrom times 'order create' with the flags that name a source of versions, and returns the paths of an order and of a full batch.
func (p *timedFleet) timeDraftsFrom(source ...string) (orderPath, batchPath string) {
	create := func(flags ...string) []string {
		return append(append(append([]string{"order", "create", "--chain", "chain", "--roster", "roster.csv"}, source...), flags...), "--out")
	}
	name, payload := "order create "+source[0], p.writeFile("payload", []byte("close"))
	orderPath = p.printOutputMedian(name, p.rosterWork+credentials.Threshold*p.verify, create("--subject", p.formatSubject(7, "gate"), "--payload", payload, "--device", timedStation)...)
	p.printOutputMedian(name+", to all", p.rosterWork+credentials.Threshold*p.verify, create("--subject", p.formatSubject(7, "gate"), "--payload", payload)...)
	batchPath = p.printOutputMedian(name+", 1,000 rows", p.rosterWork+3000*p.verify, create("--from", p.writeSheet(record.MaxBatchOrderCount))...)
	p.printRefusalMedian(name+", 10,000 rows: refusal", "1000", append(create("--from", p.writeSheet(10_000)), "refused")...)
	return orderPath, batchPath
}

func (p *timedFleet) timeDrafts() {
	p.runCommand("state", "--data", p.dataDirectory, "--export", "known")
	p.timeDraftsFrom("--known", "known")
	orderPath, batchPath := p.timeDraftsFrom("--data", p.dataDirectory)
	cancel := []string{"order", "cancel", "--chain", "chain", "--roster", "roster.csv", "--data", p.dataDirectory, "--tombstone"}
	p.signAndPublish("1,000 orders", batchPath, record.MaxBatchOrderCount)
	p.printOutputMedian("order cancel", p.rosterWork+credentials.Threshold*p.verify, append(cancel, orderPath, "--out")...)
	p.printOutputMedian("order cancel, 1,000 orders", p.rosterWork+3000*p.verify, append(cancel, batchPath, "--out")...)

	var table []byte
	for len(table) < record.MaxPayloadSize-32 {
		table = fmt.Appendf(table, "%d,%.2f,%d\n", len(table), 10*rand.Float64(), rand.IntN(100))
	}
	sheet := []byte("subject,payload_file,groups\n")
	for index := range 50 {
		sheet = fmt.Appendf(sheet, "table/%d,%s,*\n", index, p.writeFile("table", table))
	}
	create := []string{"order", "create", "--chain", "chain", "--compress"}
	p.printOutputMedian("order create --compress, 64 KiB", p.estimateBase64(len(table)), append(create, "--subject", "table", "--payload", "table", "--out")...)
	p.signAndPublish("50 compressed orders", p.printOutputMedian("order create --compress, 50 of 64 KiB", p.estimateBase64(50*len(table)),
		append(create, "--from", p.writeFile("tables", sheet), "--out")...), 50)
}

func (p *timedFleet) timeSystemOrders() {
	create := []string{"order", "create", "--chain", "chain", "--roster", "roster.csv", "--data", p.dataDirectory, "--subject"}
	witnesses := p.writeFile("witnesses", []byte("station-1@"+p.Peers[0].Address))
	p.signAndPublish("a list of witnesses", p.printOutputMedian("order create, a list of witnesses", p.rosterWork,
		append(create, "quorumcast/witnesses", "--payload", witnesses, "--device", timedStation, "--out")...), 1)
	reissuedCount := min(p.deviceCount-len(p.Peers), record.MaxBatchOrderCount)
	sheet := []byte("name,serial,groups\n")
	for serial := len(p.Peers) + 1; serial <= len(p.Peers)+reissuedCount; serial++ {
		sheet = fmt.Appendf(sheet, "station-%d,%d,moved\n", serial, serial)
	}
	p.runCommand("device", "enroll", "--chain", "chain", "--enrollment-key", p.Network.EnrollmentKey.Name, "--roster", "roster.csv",
		"--from", p.writeFile("moved.csv", sheet), "--out", "moved")
	name := fmt.Sprint(reissuedCount, " certificates")
	p.signAndPublish(name, p.printOutputMedian("order create, "+name, p.rosterWork+time.Duration(reissuedCount)*p.verify,
		append(create, "quorumcast/certificate", "--payload", p.writeFile("payload", []byte("roster")), "--out")...), reissuedCount)
}

// timeCourier leaves a station that lacks the orders to BenchmarkCourier.
func (p *timedFleet) timeCourier() {
	pack := []string{"courier", "pack", "--data", p.dataDirectory}
	bundle := p.printOutputMedian("courier pack --device", p.rosterWork, append(pack, "--roster", "roster.csv", "--device", "station-3", "--out")...)
	p.printMedian("courier pack, for any station", p.processStart+p.headsWork, 1, func(int) { p.runCommand(append(pack, "--out", "bundle")...) })
	station := p.Peers[2].Directory
	p.printCommandMedian("courier apply, nothing new", 0, "courier", "apply", "--data", station, bundle)
	receipt := p.printOutputMedian("courier receipt", p.sign, "courier", "receipt", "--data", station, bundle, "--out")
	p.printMedian("courier collect", p.processStart+p.rosterWork+p.verify+p.sync, 1, func(int) {
		p.runCommand("courier", "collect", "--data", p.dataDirectory, "--roster", "roster.csv", receipt)
	})
}

// timeModbus maps subjectCount subjects to the registers of one PLC, each with a setpoint in force.
func (p *timedPeer) timeModbus(subjectCount int) {
	p.b.Setenv("TABLE_SIZE", fmt.Sprint(subjectCount))
	device := newPLC(p.b, false).start()
	rows, request := []byte("subject,connection,unit,write,min,max\n"), client.StoreRequest{}
	for index := range subjectCount {
		rows = fmt.Appendf(rows, "valve/%d,tcp://127.0.0.1:%s,1,holding %d,0,100\n", index, device.port, index)
		request.Orders = append(request.Orders, string(p.Network.NewOrder(fmt.Sprint("valve/", index), time.Now().UnixMilli(), []byte("40")).File.Armor()))
		if len(request.Orders) == client.MaxStoreCount || index == subjectCount-1 {
			_, err := p.Peers[0].Client.StoreOrders(p.b.Context(), request)
			requireSuccess(p.b, err)
			request.Orders = nil
		}
	}
	mapPath := filepath.Join(p.workingDirectory, p.writeFile("map.csv", rows))
	p.printMedian("order create --map", p.processStart+p.sync, runCount, func(index int) {
		p.runCommand("order", "create", "--chain", "chain", "--map", mapPath, "--subject", "valve/1", "--payload", p.writeFile("payload", []byte("5")), "--out", fmt.Sprint("draft-", index))
	})
	waitForAppliedCount := func(expectedCount int, interval time.Duration) {
		for ctx := newContext(p.b, 5*catchUpDeadline); ; time.Sleep(interval) {
			consumers, err := p.Peers[0].Client.ListConsumers(ctx)
			if requireSuccess(p.b, err); len(consumers) == 1 && consumers[0].AppliedCount >= uint64(expectedCount) {
				return
			}
		}
	}
	p.printMedian("consumer modbus, until all are applied", p.processStart+time.Duration(1+subjectCount/64)*2*p.sync, 1, func(int) {
		startProcess(p.b, exec.Command(p.program, "consumer", "modbus", "--data", p.dataDirectory, "--name", "plc", "--map", mapPath, "--subject", "valve/*"))
		waitForAppliedCount(subjectCount, time.Duration(subjectCount)*20*time.Microsecond)
	})
	p.Peers[0].Client.SkipsConfirmation = true
	p.printMedian("publish until the PLC has applied it", credentials.Threshold*p.verify+3*p.sync, 11, func(index int) {
		_, err := p.Peers[0].Client.Publish(p.b.Context(), p.Network.NewOrder("valve/1", time.Now().UnixMilli(), fmt.Append(nil, index)).File.Armor())
		requireSuccess(p.b, err)
		waitForAppliedCount(subjectCount+index+1, time.Millisecond)
	})
}
