package process

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/keyfile"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// BenchmarkInterfaces prints the time of each feature through the commands, curl
// and the Go client, on small and large inputs, beside its floor.
func BenchmarkInterfaces(b *testing.B) {
	for _, count := range []int{1, 1000} {
		for _, size := range []int{40, record.MaxPayloadSize} {
			b.Run(fmt.Sprintf("records/%d_of_%d_bytes", count, size), func(b *testing.B) {
				newTimedPeer(b, history{}).timeRecords(count, size)
			})
		}
	}
	for _, h := range []history{{"100_orders", 100, 32, nil}, ordinaryHistory, tenfoldHistory, largestHistory} {
		b.Run("log/"+h.name, func(b *testing.B) {
			p := newTimedPeer(b, h)
			p.timeStatus()
			p.timeLog(h)
			p.timeConsumers()
			p.timeAudit(h)
		})
	}
	b.Run("commands/6000_of_one_subject", func(b *testing.B) {
		const commandCount = 6000
		startedAt := time.Now().Add(-commandCount * time.Minute)
		h := history{"6000_commands", commandCount, commandCount, func(index int) record.Header {
			return record.Header{Subject: "dose/1", OneShot: true, IssuedAt: startedAt.Add(time.Duration(index) * time.Minute).UnixMilli()}
		}}
		p := newTimedPeer(b, h)
		p.timeStatus()
		p.timeLog(h)
	})
	for _, count := range []int{10, 60_000} {
		b.Run(fmt.Sprintf("roster/%d_devices", count), func(b *testing.B) { newTimedPeer(b, history{}).timeRoster(count) })
	}
	for _, f := range timedFleets {
		b.Run("fleet/"+f.name, func(b *testing.B) {
			p := f.start(b)
			p.timeState()
			p.timeDrafts()
			p.timeSystemOrders()
			p.timeCourier()
		})
	}
	for _, count := range []int{10, 1000, 10_000} {
		b.Run(fmt.Sprintf("modbus/%d_subjects", count), func(b *testing.B) { newTimedCluster(b, history{}, 2).timeModbus(count) })
	}
}

// unitCosts are the times of the primitive operations from which floors are
// calculated. A floor is their sum on one core.
type unitCosts struct {
	// processStart is a run of "quorumcast --version", and curlStart one of "curl --version".
	processStart, curlStart time.Duration
	sign, verify            time.Duration
	// sync is a synced append, and create the unsynced creation of a small file.
	sync, create time.Duration
	// base64PerMiB is the time to encode or to decode.
	base64PerMiB time.Duration
}

func (u unitCosts) estimateBase64(byteCount int) time.Duration {
	return time.Duration(float64(u.base64PerMiB) * float64(byteCount) / (1 << 20))
}

// timedPeer is one running peer, and a working directory with its chain and key files.
type timedPeer struct {
	*cluster
	unitCosts
	b                               *testing.B
	workingDirectory, dataDirectory string
}

func newTimedPeer(b *testing.B, h history) *timedPeer { return newTimedCluster(b, h, 1) }

// newTimedCluster starts peerCount peers, and returns the first. Of several, the last starts without the history.
func newTimedCluster(b *testing.B, h history, peerCount int) *timedPeer {
	c := enrollWithHistory(b, localcluster.Options{PeerCount: peerCount}, max(1, peerCount-1), h)
	requireSuccess(b, c.Start(b.Context(), func() {}))
	p := &timedPeer{cluster: c, b: b, workingDirectory: b.TempDir(), dataDirectory: c.Peers[0].Directory}
	p.writeFile("chain", c.Network.Chain.Armor())
	for _, key := range append([]credentials.Key{c.Network.EnrollmentKey}, c.Network.Administrators...) {
		encoded, err := keyfile.EncodePrivateKey(key.Private, "", nil)
		requireSuccess(b, err)
		p.writeFile(key.Name, encoded)
	}
	p.measureUnitCosts()
	return p
}

func (p *timedPeer) measureUnitCosts() {
	key, data := p.Network.EnrollmentKey, newRandomPayload(1<<20)
	signature, encoded := ed25519.Sign(key.Private, nil), make([]byte, 2*len(data))
	log, err := os.Create(filepath.Join(p.workingDirectory, "synced"))
	requireSuccess(p.b, err)
	p.unitCosts = unitCosts{
		processStart: measureMedian(11, func(int) { p.runCommand("--version") }),
		curlStart:    measureMedian(11, func(int) { p.runExecutable("curl", "--version") }),
		sign:         measureMedian(101, func(int) { ed25519.Sign(key.Private, nil) }),
		verify:       measureMedian(101, func(int) { ed25519.Verify(key.Private.Public().(ed25519.PublicKey), nil, signature) }),
		create:       measureMedian(101, func(index int) { p.writeFile(fmt.Sprint("created-", index), signature) }),
		base64PerMiB: measureMedian(11, func(int) { base64.StdEncoding.Encode(encoded, data) }),
		sync: measureMedian(101, func(int) {
			_, err := log.Write(signature)
			requireSuccess(p.b, err)
			requireSuccess(p.b, log.Sync())
		}),
	}
	requireSuccess(p.b, log.Close())
	requireSuccess(p.b, safefile.SyncDirectory(p.workingDirectory))
	fmt.Printf("%s: process start %v, curl start %v, sign %v, verify %v, sync %v, create %v, base64 %v/MiB\n",
		p.b.Name(), p.processStart, p.curlStart, p.sign, p.verify, p.sync, p.create, p.base64PerMiB)
}

func measureMedian(runCount int, run func(runIndex int)) time.Duration {
	times := make([]time.Duration, runCount)
	for index := range times {
		startTime := time.Now()
		run(index)
		times[index] = time.Since(startTime)
	}
	slices.Sort(times)
	return times[runCount/2]
}

// printMedian does not use b.Log, which drops all but ten lines.
func (p *timedPeer) printMedian(name string, floor time.Duration, runCount int, run func(runIndex int)) {
	fmt.Printf("  %-52s %10.2f ms   floor %10.2f ms\n", name, 1000*measureMedian(runCount, run).Seconds(), 1000*floor.Seconds())
}

// printCommandMedian times a command that can be repeated. work is its floor without the process start.
func (p *timedPeer) printCommandMedian(name string, work time.Duration, arguments ...string) {
	p.printMedian(name, p.processStart+work, 3, func(int) { p.runCommand(arguments...) })
}

func (p *timedPeer) writeFile(name string, content []byte) string {
	path := filepath.Join(p.workingDirectory, name)
	requireSuccess(p.b, os.MkdirAll(filepath.Dir(path), 0o700))
	requireSuccess(p.b, os.WriteFile(path, content, 0o600))
	return name
}

// runExecutable discards the standard output.
func (p *timedPeer) runExecutable(path string, arguments ...string) {
	var errorOutput strings.Builder
	command := exec.Command(path, arguments...)
	command.Dir, command.Stderr = p.workingDirectory, &errorOutput
	if err := command.Run(); err != nil {
		p.b.Fatalf("%.200s: %v\n%.2000s", command, err, &errorOutput)
	}
}

// printRefusalMedian times a command whose input is past a limit, which expectedMessage names.
func (p *timedPeer) printRefusalMedian(name, expectedMessage string, arguments ...string) {
	p.printMedian(name, p.processStart, runCount, func(int) {
		command := exec.Command(p.program, arguments...)
		command.Dir = p.workingDirectory
		if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), expectedMessage) {
			p.b.Errorf("%.200s: error %v, expected %q:\n%.2000s", command, err, expectedMessage, output)
		}
	})
}

func (p *timedPeer) runCommand(arguments ...string) { p.runExecutable(p.program, arguments...) }

func (p *timedPeer) buildCurlArguments(path string, arguments ...string) []string {
	return append(arguments, "-fsS", "--unix-socket", datadir.Directory(p.dataDirectory).SocketPath(), "http://localhost"+path)
}

func (p *timedPeer) printCurlMedian(name string, work time.Duration, path string) {
	p.printMedian(name, p.curlStart+work, 3, func(int) { p.runExecutable("curl", p.buildCurlArguments(path)...) })
}
