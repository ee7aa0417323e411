package process

import (
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/dashboard"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const (
	// cellularDelay is the one-way delay of a 4G link, with its jitter.
	cellularDelay    = 55 * time.Millisecond
	proposalDeadline = time.Second
	pageDeadline     = 3 * time.Second
	firstSignerUID   = 61000
)

var checksConsoleDeadlines = flag.Bool("console-deadlines", false, "require the console's latencies, which need an idle machine")

// startDelayProxy returns an IPv6 loopback address that leads one client to peer, with cellularDelay in each direction.
func startDelayProxy(t *testing.T, peer *localcluster.Peer) string {
	destination, err := net.ResolveUDPAddr("udp4", peer.Address)
	requireSuccess(t, err)
	front, err := net.ListenUDP("udp6", &net.UDPAddr{IP: net.IPv6loopback})
	if err != nil {
		t.Skipf("the system has no IPv6 loopback address: %v", err)
	}
	back, err := net.ListenUDP("udp4", &net.UDPAddr{IP: destination.IP})
	requireSuccess(t, err)
	t.Cleanup(func() { _, _ = front.Close(), back.Close() })
	var station, remote atomic.Pointer[net.UDPAddr]
	remote.Store(destination)
	forwardPackets := func(from, to *net.UDPConn, sender, receiver *atomic.Pointer[net.UDPAddr]) {
		for {
			packet := make([]byte, 2048)
			size, source, err := from.ReadFromUDP(packet)
			if err != nil {
				return
			} else if sender.CompareAndSwap(nil, source); source.String() == sender.Load().String() {
				time.AfterFunc(cellularDelay, func() { _, _ = to.WriteToUDP(packet[:size], receiver.Load()) })
			}
		}
	}
	go forwardPackets(front, back, &station, &remote)
	go forwardPackets(back, front, &remote, &station)
	return front.LocalAddr().String()
}

// startCellularStation adds a peer behind NAT that has only an IPv6 address, so that it cannot bypass its proxies.
func (c *cluster) startCellularStation(t *testing.T, name string) *localcluster.Peer {
	device := c.Network.Enroll(record.Certificate{
		Serial: uint32(len(c.Peers) + 1), Name: name, Link: record.LinkClass{UplinkKbit: 2000, DownlinkKbit: 8000, MTU: 1280, NAT: true},
	})
	directory := filepath.Join(t.TempDir(), name)
	var proxies []string
	for _, peer := range c.Peers {
		proxies = append(proxies, startDelayProxy(t, peer))
	}
	identity := datadir.Identity{DeviceKey: device.Key, Certificate: device.Certificate, Chain: c.Network.Chain, IsNeverRun: true}
	requireSuccess(t, datadir.Directory(directory).Install(identity, proxies))
	station := localcluster.NewPeer(device.Certificate, directory, "[::1]:0", executable, "run", "--data", directory)
	t.Cleanup(station.Kill)
	c.Peers = append(c.Peers, station)
	requireSuccess(t, station.Start(newContext(t, liveDeadline)))
	requireSuccess(t, station.WaitForStatus(newContext(t, catchUpDeadline), func(status client.Status) bool { return status.Synchronized }))
	return station
}

// startSignerInOwnAccount gives the signer a user ID of its own if this process may, and otherwise only its home directory.
func startSignerInOwnAccount(t *testing.T, network *credentials.Network, index int, consoleURL string) *signerProcess {
	home, err := os.MkdirTemp("", "administrator")
	requireSuccess(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(home) })
	command := newSignerCommand(t, home, network.Chain, network.Administrators[index], "--console", consoleURL, "--follow")
	uid, probe := firstSignerUID+index, exec.Command("test", "-x", filepath.Dir(home))
	probe.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(uid), Gid: uint32(uid)}}
	if probe.Run() == nil {
		runProgram(t, "chown", "-R", fmt.Sprint(uid), home)
		command.Path, command.SysProcAttr = "/proc/self/exe", probe.SysProcAttr // The binary's directory is private.
		t.Logf("administrator %d has user ID %d", index+1, uid)
	}
	signer := startSignerCommand(t, command)
	signer.waitForOutput("Connected to")
	return signer
}

func TestFiftyDecisionsGoFromThePageToTheirResultsWithoutFiles(t *testing.T) {
	t.Parallel()
	const decisionCount, rejectedNumber = 50, 20
	c := startConsoleCluster(t)
	station, appliedPath := c.startCellularStation(t, "intake"), filepath.Join(t.TempDir(), "applied")
	startProcess(t, exec.Command(executable, "consumer", "exec", "--data", station.Directory, "--name", "gate", "--", "sh", "-c", `{ cat; echo; } >> "$0"`, appliedPath))
	p := c.startConsole(0)
	var signers []*signerProcess
	for index := range credentials.Threshold {
		signers = append(signers, startSignerInOwnAccount(t, c.Network, index, p.url))
	}
	page := openPage(t, dashboard.FormatLoginURL(p.url, p.operator.Token))

	var expected []string
	var proposalLatencies, resultLatencies []time.Duration
	// submitForm returns once each administrator sees change as the proposal with number.
	submitForm := func(number int, change string) {
		page.typeText("#draft [name=reason]", fmt.Sprint("decision ", number))
		page.clickElement("#submit")
		page.waitForText("#submit", "Propose 1 order")
		startTime := time.Now()
		page.clickElement("#submit")
		for _, signer := range signers {
			signer.waitForText(fmt.Sprintf("%s\n\aWaiting: %d.", change, number))
		}
		proposalLatencies = append(proposalLatencies, time.Since(startTime))
		page.waitForCondition(`!document.querySelector("#draft-dialog").open`)
	}
	signProposal := func(number int, payload string) {
		answerProposal(signers[:2], number, fmt.Sprint("sign ", number))
		page.waitForText("#proposals li", "2 of 3 signed")
		startTime := time.Now()
		answerProposal(signers[2:], number, fmt.Sprint("sign ", number))
		page.waitForPattern("#orders li", payload+".*1 applied")
		resultLatencies, expected = append(resultLatencies, time.Since(startTime)), append(expected, payload)
	}
	for number := 1; number <= decisionCount; number++ {
		payload := fmt.Sprintf("open %d%%", number)
		page.clickElement("#new-order")
		page.typeText("#draft [name=subject]", fmt.Sprint("gate/", number%10))
		page.typeText("#draft [name=payload]", payload)
		page.typeText("#draft [name=devices]", "intake")
		if submitForm(number, fmt.Sprintf("→ %q", payload)); number != rejectedNumber {
			signProposal(number, payload)
			continue
		}
		answerProposal(signers, number, fmt.Sprint("reject ", number, " the works are closed"))
		page.waitForPattern("#proposals li", "open 20%rejected.*the works are closed")
	}
	page.clickElement("#orders li")
	page.clickElement("#cancel-order")
	submitForm(decisionCount+1, `"open 50%" → "open 40%"`)
	signProposal(decisionCount+1, "open 40%")

	applied, err := os.ReadFile(appliedPath)
	if requireSuccess(t, err); string(applied) != strings.Join(expected, "\n")+"\n" {
		t.Errorf("the station applied %q, expected %q", applied, expected)
	}
	for deadline, latencies := range map[time.Duration][]time.Duration{proposalDeadline: proposalLatencies, pageDeadline: resultLatencies} {
		slices.Sort(latencies)
		t.Logf("deadline %s: median %s, maximum %s", deadline, latencies[len(latencies)/2], slices.Max(latencies))
		if *checksConsoleDeadlines && slices.Max(latencies) > deadline {
			t.Errorf("latencies %s, expected at most %s", latencies, deadline)
		}
	}
}
