package process

import (
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/record"
)

var systemStationCount = flag.Int("system-stations", 6, "number of stations in the test of system orders")

// loadInterval gives 150 orders a minute, three times the rate of a flood.
const loadInterval = 400 * time.Millisecond

// systemCluster has an operator's peer, two sets of witnesses and stations, which are all enrolled with the old set.
type systemCluster struct {
	*cluster
	desk                                 *localcluster.Peer
	oldWitnesses, newWitnesses, stations []*localcluster.Peer
	fleet                                *roster.Roster
	directory                            string

	// loadMutex pauses the load. mutex guards expected and attempts, which are indexed by station and order ID.
	loadMutex, mutex sync.Mutex
	loadCount        atomic.Int64
	expected         map[*localcluster.Peer]map[string]record.Header
	attempts         map[*localcluster.Peer]map[string][]uint32
	// maxLatency is the longest time from the issue of a command to its handout at a station that has stayed online.
	maxLatency time.Duration
}

// startSystemCluster with areUnrelated enrolls the new witnesses with each other instead.
func startSystemCluster(t *testing.T, areUnrelated bool) *systemCluster {
	c := &systemCluster{
		cluster: enrollCluster(t, 7+*systemStationCount), directory: t.TempDir(),
		expected: map[*localcluster.Peer]map[string]record.Header{}, attempts: map[*localcluster.Peer]map[string][]uint32{},
	}
	c.desk, c.oldWitnesses, c.newWitnesses, c.stations = c.Peers[0], c.Peers[1:4], c.Peers[4:7], c.Peers[7:]
	c.newWitnesses[2].Address = "127.0.0.1:0" // It is listed by a host name.
	for _, station := range c.stations {
		key, err := datadir.Directory(station.Directory).LoadDeviceKey()
		requireSuccess(t, err)
		station.Certificate = c.issueCertificate(station, "north")
		requireSuccess(t, datadir.Directory(station.Directory).Install(datadir.Identity{DeviceKey: key, Certificate: station.Certificate, Chain: c.Network.Chain}, nil))
	}
	oldConfig := c.renderWitnessConfig(c.oldWitnesses)
	newConfig := oldConfig
	if areUnrelated {
		newConfig = c.renderWitnessConfig(c.newWitnesses)
	}
	for _, peer := range slices.Concat(c.Peers[1:], c.Peers[:1]) {
		config := oldConfig
		if slices.Contains(c.newWitnesses, peer) {
			config = newConfig
		}
		requireSuccess(t, os.WriteFile(datadir.Directory(peer.Directory).ConfigPath(), config, 0o600))
		requireSuccess(t, peer.Start(newContext(t, liveDeadline)))
	}
	var err error
	c.fleet, err = c.BuildRoster()
	requireSuccess(t, err)
	c.waitForEvidence(c.Peers...)
	return c
}

// renderWitnessConfig assigns a port to each of witnesses, and returns a configuration that names them.
func (c *systemCluster) renderWitnessConfig(witnesses []*localcluster.Peer) []byte {
	var addresses []string
	for _, witness := range witnesses {
		socket, err := net.ListenPacket("udp", witness.Address)
		requireSuccess(c.t, err)
		witness.Address, addresses = socket.LocalAddr().String(), append(addresses, socket.LocalAddr().String())
		requireSuccess(c.t, socket.Close())
	}
	config, err := datadir.RenderConfig(addresses, nil)
	requireSuccess(c.t, err)
	return config
}

func (c *systemCluster) formatNewWitnesses() string {
	var entries []string
	for _, witness := range c.newWitnesses {
		entries = append(entries, witness.Certificate.Name+"@"+strings.Replace(witness.Address, "127.0.0.1:", "localhost:", 1))
	}
	return strings.Join(entries, "\n")
}

func (c *systemCluster) issueCertificate(station *localcluster.Peer, group string) *record.Certificate {
	template := *station.Certificate
	template.Groups = []string{group}
	return c.Network.Enroll(template).Certificate
}

func (c *systemCluster) waitForEvidence(peers ...*localcluster.Peer) {
	c.t.Helper()
	for _, peer := range peers {
		requireSuccess(c.t, peer.WaitForStatus(newContext(c.t, catchUpDeadline), func(status client.Status) bool {
			return status.Synchronized && len(status.Evidence.Awaited) == 0
		}))
		c.waitForStartDate(peer)
	}
}

// startActuator records each handout at station until the test ends, also across restarts of the daemon.
func (c *systemCluster) startActuator(ctx context.Context, station *localcluster.Peer, tasks *sync.WaitGroup) {
	consumer, err := station.Client.OpenConsumer(ctx, "plant", client.ConsumerOptions{})
	requireSuccess(c.t, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expected[station], c.attempts[station] = map[string]record.Header{}, map[string][]uint32{}
	tasks.Go(func() {
		for ctx.Err() == nil {
			delivery, err := consumer.Next(ctx)
			if err != nil {
				time.Sleep(50 * time.Millisecond)
				continue
			}
			c.mutex.Lock()
			c.attempts[station][delivery.ID] = append(c.attempts[station][delivery.ID], delivery.Attempt)
			if delivery.OneShot && station != c.stations[0] {
				c.maxLatency = max(c.maxLatency, time.Since(delivery.IssuedAt.Time))
			}
			c.mutex.Unlock()
			_ = consumer.Acknowledge(ctx, client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}) // A failure shows as a repetition.
		}
	})
}

// issueOrder publishes an order with a subject of its own, which each of stations must get.
func (c *systemCluster) issueOrder(header record.Header, stations ...*localcluster.Peer) {
	header.IssuedAt = time.Now().UnixMilli()
	header.Subject = fmt.Sprint("actuator/", time.Now().UnixNano())
	order, publisher := c.Network.SignOrder(header, []byte("act")), *c.desk.Client
	c.mutex.Lock()
	for _, station := range stations {
		c.expected[station][order.ID.String()] = header
	}
	c.mutex.Unlock()
	publisher.SkipsConfirmation = true
	if _, err := publisher.Publish(context.Background(), order.File.Armor()); err != nil {
		c.t.Errorf("publish order %s: %v", order.ID, err)
	}
}

func (c *systemCluster) runLoad(ctx context.Context) {
	for index := 0; ctx.Err() == nil; index++ {
		c.loadMutex.Lock()
		if station := c.stations[index/3%len(c.stations)]; index%3 == 0 {
			c.issueOrder(record.Header{OneShot: true, TargetGroups: []string{record.FormatDeviceTarget(station.Certificate.Name)}}, station)
		} else {
			c.issueOrder(record.Header{OneShot: index%3 == 1}, c.stations...)
		}
		c.loadMutex.Unlock()
		c.loadCount.Add(1)
		time.Sleep(loadInterval)
	}
}

func (c *systemCluster) waitForLoad(orderCount int64) {
	end := c.loadCount.Load() + orderCount
	waitUntil(c.t, "further orders of the load", func() bool { return c.loadCount.Load() >= end })
}

// waitForHandouts waits until each of stations has got, and acknowledged, every order that has been issued for it so far.
func (c *systemCluster) waitForHandouts(stations ...*localcluster.Peer) {
	c.t.Helper()
	deadline := time.Now().Add(catchUpDeadline)
	for _, station := range stations {
		for missing := c.listMissing(station, nil); len(missing) > 0; missing = c.listMissing(station, missing) {
			if time.Sleep(20 * time.Millisecond); time.Now().After(deadline) {
				status, _ := station.Client.GetStatus(c.t.Context())
				c.t.Fatalf("%s has missed the orders %.12q; problems %v", station.Certificate.Name, missing, status.Problems)
			}
		}
	}
}

// listMissing returns the expected orders without a handout. Unless ids is nil, it examines only those.
func (c *systemCluster) listMissing(station *localcluster.Peer, ids []string) (missing []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id := range c.expected[station] {
		if len(c.attempts[station][id]) == 0 && (ids == nil || slices.Contains(ids, id)) {
			missing = append(missing, id)
		}
	}
	return missing
}

func (c *systemCluster) writeFile(name string, content []byte) string {
	path := filepath.Join(c.directory, name)
	requireSuccess(c.t, os.WriteFile(path, content, 0o600))
	return path
}

// publishSystemOrder drafts and publishes with the command line, and returns the path of the signed file.
func (c *systemCluster) publishSystemOrder(subject, payload string, flags ...string) string {
	c.t.Helper()
	path := filepath.Join(c.directory, filepath.Base(subject))
	runProgram(c.t, executable, append([]string{"order", "create", "--chain", c.writeFile("chain", c.Network.Chain.Armor()), "--data", c.desk.Directory,
		"--roster", c.writeFile("roster.csv", c.fleet.Encode()), "--subject", subject, "--payload", c.writeFile("payload", []byte(payload)), "--out", path}, flags...)...)
	content, err := os.ReadFile(path)
	requireSuccess(c.t, err)
	document, err := record.ParseDocument(content)
	requireSuccess(c.t, err)
	var signed []*record.File
	for _, file := range document.Files() {
		signed = append(signed, c.Network.Sign(file))
	}
	document, err = record.NewBatch(signed)
	requireSuccess(c.t, err)
	runProgram(c.t, executable, "publish", "--data", c.desk.Directory, c.writeFile(filepath.Base(path), document.Armor()))
	return path
}

// waitForSystemOrders waits until peers have the new witnesses, and the stations among them their new group.
func (c *systemCluster) waitForSystemOrders(peers ...*localcluster.Peer) {
	c.t.Helper()
	ctx := newContext(c.t, catchUpDeadline)
	for _, peer := range peers {
		requireSuccess(c.t, peer.WaitForStatus(ctx, func(status client.Status) bool {
			return slices.Contains(status.Contacts, c.newWitnesses[0].Address) && !slices.Contains(status.Contacts, c.oldWitnesses[0].Address) &&
				slices.Contains(c.stations, peer) == slices.Equal(status.DeviceGroups, []string{"south"})
		}))
	}
}

func TestSystemOrdersReplaceAllWitnessesAndChangeGroupsUnderLoad(t *testing.T) {
	t.Parallel()
	c, north, south := startSystemCluster(t, false), []string{"north"}, []string{"south"}
	offline, wiped, online := c.stations[0], c.stations[1], c.stations[1:]
	var tasks sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer tasks.Wait()
	defer cancel()
	for _, station := range c.stations {
		c.startActuator(ctx, station, &tasks)
	}
	c.issueOrder(record.Header{TargetGroups: north}, c.stations...)
	c.waitForHandouts(c.stations...)
	c.waitForAcknowledgements(offline)
	requireSuccess(t, offline.Stop())
	c.issueOrder(record.Header{TargetGroups: south}, c.stations...)
	tasks.Go(func() { c.runLoad(ctx) })
	c.waitForLoad(6)

	for _, station := range c.stations {
		reissued := c.issueCertificate(station, "south")
		requireSuccess(t, c.fleet.Put(roster.Device{Certificate: *reissued, Issued: reissued, EarlierCertificates: []*record.Certificate{station.Certificate}}))
	}
	startedAt := time.Now()
	paths := []string{c.publishSystemOrder(record.WitnessesSubject, c.formatNewWitnesses()), c.publishSystemOrder(record.CertificateSubject, "roster")}
	c.waitForSystemOrders(slices.Concat(c.Peers[:7], online)...)
	t.Logf("%d peers have applied the system orders after %v", len(c.Peers)-1, time.Since(startedAt))
	for _, witness := range c.oldWitnesses {
		witness.Kill()
	}
	c.issueOrder(record.Header{TargetGroups: north})
	c.waitForLoad(6)
	c.waitForHandouts(online...)

	startedAt = time.Now()
	requireSuccess(t, offline.Start(newContext(t, liveDeadline)))
	c.waitForSystemOrders(offline)
	c.waitForHandouts(offline)
	t.Logf("the offline station has applied them, and its backlog, %v after its start", time.Since(startedAt))

	// A command that is issued while a store is lost is fenced, so the load pauses for that time.
	func() {
		c.loadMutex.Lock()
		defer c.loadMutex.Unlock()
		c.waitForHandouts(wiped)
		wiped.Kill()
		requireSuccess(t, os.RemoveAll(datadir.Directory(wiped.Directory).StorePath()))
		requireSuccess(t, wiped.Start(newContext(t, liveDeadline)))
		status, err := wiped.Client.GetStatus(ctx)
		if err != nil || !slices.Equal(status.DeviceGroups, south) || !slices.Contains(status.Contacts, c.newWitnesses[0].Address) {
			t.Fatalf("groups %q and contacts %q after the wipe, error %v, expected those of the system orders", status.DeviceGroups, status.Contacts, err)
		}
		c.waitForEvidence(wiped, offline)
		c.waitForAcknowledgements(wiped)
		c.waitForStartDate(wiped)
	}()
	c.issueOrder(record.Header{TargetGroups: south, OneShot: true}, c.stations...)
	c.waitForHandouts(c.stations...)

	c.fleet = new(roster.Roster) // The old witnesses have left the fleet.
	for _, peer := range slices.Concat(c.Peers[:1], c.Peers[4:]) {
		requireSuccess(t, c.fleet.Put(roster.Device{Certificate: *peer.Certificate, Issued: peer.Certificate}))
	}
	runProgram(t, executable, slices.Concat([]string{"coverage", "--data", c.desk.Directory, "--roster", c.writeFile("roster.csv", c.fleet.Encode()), "--wait", "--applied"}, paths)...)
	c.loadMutex.Lock()
	defer c.loadMutex.Unlock()
	c.waitForHandouts(c.stations...)
	c.checkHandouts(wiped)
}

// waitForAcknowledgements waits until the consumer of station exists and has no open order.
func (c *systemCluster) waitForAcknowledgements(station *localcluster.Peer) {
	waitUntil(c.t, "the acknowledgements of "+station.Certificate.Name, func() bool {
		consumers, _ := station.Client.ListConsumers(c.t.Context())
		return len(consumers) == 1 && consumers[0].UnreadCount == 0
	})
}

// checkHandouts allows one repetition, as attempt 2, of a setpoint at the wiped station.
func (c *systemCluster) checkHandouts(wiped *localcluster.Peer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	handoutCount := 0
	for station, orders := range c.attempts {
		for id, attempts := range orders {
			header, isExpected := c.expected[station][id]
			isRestoredSetpoint := station == wiped && !header.OneShot && len(attempts) == 2 && attempts[1] == 2
			if handoutCount++; !isExpected || len(attempts) != 1 && !isRestoredSetpoint {
				c.t.Errorf("%s got order %s as attempts %v; expected there: %t, header %+v", station.Certificate.Name, id, attempts, isExpected, header)
			}
		}
	}
	c.t.Logf("%d stations got %d orders in all; the slowest command took %v", len(c.stations), handoutCount, c.maxLatency)
}

// The witnesses are replaced by the page's commands and files. The change of groups is then repeated through a console.
func TestSystemOrdersPageWorks(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/system-orders.md")
	requireSuccess(t, err)
	blocks := listCodeBlocks(regexp.MustCompile(`(?m)^ +`).ReplaceAllString(string(page), ""), "sh")
	script := floodNightSetup + `
sign_and_publish() {
	for name in ana raj wen; do quorumcast sign --chain chain --roster roster.csv --key $name $1 <<< y; done
	quorumcast publish --data control-room $1
}
wait_for_group() { until quorumcast status --data intake-14 --json | tr -d ' \n' | grep -qF "\"device_groups\":[\"$1\"]"; do sleep 0.05; done; }
for serial in 4 5 6; do
	start_peer witness-$serial $serial 127.0.0.1:0
	address[serial]=$(quorumcast status --data witness-$serial --json | sed -n 's/.*"listen_address": "\(.*\)".*/\1/p')
done
` + regexp.MustCompile(`192\.0\.2\.(\d):7450`).ReplaceAllString(blocks[0], "$${address[$1]}") + "sign_and_publish witnesses.order\n" + blocks[1] +
		blocks[2] + `sign_and_publish certificates.order
wait_for_group south
quorumcast device enroll --chain chain --enrollment-key enroll --roster roster.csv --name intake-14 --serial 14 --group east --out 14.enrollment
quorumcast console --data control-room --roster roster.csv --listen 127.0.0.1:0 > console.log &
quorumcast console token create --data control-room desk-1 > desk-1.token
until url=$(grep -o 'http://[^ ]*' console.log); do sleep 0.05; done
printf 'subject,payload,groups\nquorumcast/certificate,roster,south\n' > sheet.csv
quorumcast propose --console $url --token-file desk-1.token --from sheet.csv
for name in ana raj wen; do echo 'sign 1' | quorumcast sign --chain chain --roster roster.csv --key $name --console $url; done
wait_for_group east
`
	output := runManualScript(t, script)
	for _, pattern := range []string{
		`SYSTEM +witness "witness-5" at 127.0.0.1:\d+, fingerprint`, `groups: from \["intakes"\] to \["south"\]`,
		`CHANGE .*"intake-14 in groups \[south\]" → "intake-14 in groups \[east\]"`,
	} {
		if !regexp.MustCompile(pattern).MatchString(output) {
			t.Errorf("output does not match %q:\n%s", pattern, output)
		}
	}
}
