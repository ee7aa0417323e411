package cluster

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/lab/hostile"
	"marrowbasin.example/quorumcast/internal/lab/procstat"
	"marrowbasin.example/quorumcast/internal/lab/report"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/osutil/asyncwriter"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// maxDeliveryBatchLength bounds the orders that share one delivery time.
const maxDeliveryBatchLength = 32

// peerProcess is the program that runs as one peer: the real daemon, a reader of its log and a consumer.
type peerProcess struct {
	config     peerConfig
	plan       *scenario.Plan
	clock      clock
	logger     *slog.Logger
	commands   *gob.Decoder
	socket     *linkSocket
	gateway    *gateway // nil except at an honest witness
	fileSystem *labFileSystem
	daemon     *daemon.Daemon
	observer   *coreObserver
	// workload is nil in an honest peer. It is used only while the core is locked.
	workload *workload.Workload

	enrollmentKey                                              []byte
	signatureCheckCount, certificateCheckCount, honestBanCount atomic.Int64
	// cpuBaseline is the CPU time that the process used before time 0, or before it had its plan.
	cpuBaseline atomic.Int64

	// mutex guards the fields below.
	mutex  sync.Mutex
	events *gob.Encoder
	usage  processUsage
	// startMeter has been running since startedAt, unless that is 0.
	startMeter report.StartMeter
	startedAt  time.Duration
}

// RunPeer is the main function of the processes that Run starts with Options.PeerCommand. It returns when the
// runner has finished with it, and the process must then exit: like a killed daemon, it closes nothing.
func RunPeer(commands io.Reader, events, logOutput io.Writer) error {
	daemon.TuneRuntime()
	p := &peerProcess{commands: gob.NewDecoder(commands), events: gob.NewEncoder(events)}
	if err := p.commands.Decode(&p.config); err != nil {
		return fmt.Errorf("read the peer's configuration: %w; only 'quorumcast-lab cluster' starts this command", err)
	}
	// The core logs while it is locked, so a write to a busy disk would stop its packets.
	bufferedLog := asyncwriter.New(logOutput, func(int) {})
	defer bufferedLog.Close()
	if err := p.prepare(bufferedLog); err != nil {
		return err
	}
	group := p.plan.GetGroup(p.config.PeerIndex)
	switch group.Behavior {
	case scenario.BehaviorHonest:
	case scenario.BehaviorReplay, scenario.BehaviorLeech, scenario.BehaviorRemovedKeys:
		p.workload = workload.New(p.plan, credentials.Epoch)
	default: // The others use no order older than the newest, and signing 30 days takes seconds and 70 MB.
		p.workload = workload.NewPartial(p.plan, credentials.Epoch, max(p.plan.HistoryCount-1, 0))
	}
	if group.Behavior == scenario.BehaviorOutsider {
		return p.runOutsider()
	}
	if err := p.startDaemon(); err != nil {
		return err
	}
	results := make(chan error, 5)
	go func() { results <- p.daemon.Run(context.Background()) }()
	go func() { results <- p.serveCommands() }()
	if group.IsHonest() {
		go p.followLog()
		go p.measureStart()
		go func() { results <- p.runConsumer() }()
	}
	if p.gateway != nil {
		go func() { results <- p.gateway.forwardIncoming() }()
		go func() { results <- p.gateway.forwardOutgoing() }()
	}
	go p.sampleUsage()
	return <-results
}

func (p *peerProcess) prepare(logOutput io.Writer) (err error) {
	p.clock = newClock(p.config.TimeZero)
	p.observer = newCoreObserver(p.clock)
	p.logger = slog.New(slog.NewTextHandler(logOutput, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.StringValue(fmt.Sprintf("%.4f", p.clock.now().Seconds()))
		}
		return attribute
	}}))
	if p.plan, err = scenario.Expand(p.config.Scenario); err != nil {
		return err
	}
	if err := p.config.Layout.assignPeers(p.plan); err != nil {
		return err
	}
	// Expanding 20,000 peers takes about as much memory as the daemon, and is not the daemon's cost.
	p.plan.Actions = nil
	debug.FreeOSMemory()
	procstat.ResetMaxResidentBytes()
	p.cpuBaseline.Store(int64(readCPUTime()))
	p.fileSystem = &labFileSystem{FileSystem: store.OSFileSystem{}, birthTime: peerBirthTime, skipsSync: p.config.SkipsSync}
	if p.config.LosesPower {
		if p.fileSystem.FileSystem, err = newVolatileFileSystem(filepath.Join(p.config.Directory, "unsynced")); err != nil {
			return err
		}
	}
	socketFile := os.NewFile(socketDescriptor, "socket")
	connection, err := net.FilePacketConn(socketFile)
	if err = errors.Join(err, socketFile.Close()); err != nil {
		return fmt.Errorf("open the inherited UDP socket: %w", err)
	}
	p.socket, err = newLinkSocket(connection.(*net.UDPConn), p.plan, &p.config.Layout, p.clock, p.config.PeerIndex)
	return err
}

func (p *peerProcess) startDaemon() error {
	directory := datadir.Directory(p.config.Directory)
	config, err := directory.LoadConfig()
	if err != nil {
		return err
	}
	p.enrollmentKey = credentials.New(uint64(p.plan.Scenario.Seed)).EnrollmentKey.Public.Point[:]
	clockOffset := scenario.ConvertSeconds(p.plan.GetGroup(p.config.PeerIndex).ClockOffsetSeconds)
	options := daemon.Options{
		Directory: directory, Config: config, Logger: p.logger, Socket: p.socket, FileSystem: p.fileSystem,
		NewCore: p.createCore, DisableAPI: true, IsClockSynchronized: p.plan.GetGroup(p.config.PeerIndex).IsClockSynchronized,
		Now: func() time.Time { return time.UnixMilli(credentials.Epoch).Add(p.clock.now() + clockOffset) },
	}
	if p.plan.GetGroup(p.config.PeerIndex).IsHonest() && slices.Contains(p.plan.BootstrapPeers, p.config.PeerIndex) {
		if p.gateway, err = newGateway(p.socket); err != nil {
			return err
		}
		p.gateway.attachToDaemon(&options)
	}
	p.daemon, err = daemon.Start(options)
	return err
}

func (p *peerProcess) createCore(now time.Duration, config peer.Config) (*peer.Peer, error) {
	if config.IsNeverRun && p.plan.HistoryCount > 0 { // The prepared log stands for one that has run for days.
		config.LogEpoch, config.IsNeverRun = 0, false
	}
	if p.workload == nil {
		p.installHistory(&config)
		config.VerifySignature, config.OnBan = p.verifySignature, p.countBan
		config.OnHeaderVerified, config.OnSend = p.observer.addHeader, p.observer.addMessage
		return peer.New(now, config)
	}
	core, err := hostile.New(now, hostile.Config{Workload: p.workload, PeerIndex: p.config.PeerIndex, TimeZero: now - p.clock.now(), Core: config})
	if err != nil {
		return nil, err
	}
	return core.(*peer.Peer), nil // Every hostile peer but an outsider is the real core.
}

func (p *peerProcess) verifySignature(key ed25519.PublicKey, message, signature []byte) bool {
	switch {
	case p.clock.now() < 0, checkpoint.IsSignedMessage(message):
	case bytes.Equal(key, p.enrollmentKey):
		p.certificateCheckCount.Add(1)
	default:
		p.signatureCheckCount.Add(1)
	}
	return ed25519.Verify(key, message, signature)
}

func (p *peerProcess) isHonest(certificate *record.Certificate) bool {
	peerIndex, found := (&workload.Workload{Plan: p.plan}).FindPeer(certificate.Serial)
	return found && p.plan.GetGroup(peerIndex).IsHonest()
}

func (p *peerProcess) countBan(certificate *record.Certificate, _ error) {
	if p.isHonest(certificate) {
		p.honestBanCount.Add(1)
	}
}

// sendEvent ignores a closed pipe: the runner is gone then, and the end of the commands ends the process.
func (p *peerProcess) sendEvent(outgoing event) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	outgoing.Observed = p.observer.takeObservations()
	_ = p.events.Encode(outgoing)
}

func (p *peerProcess) serveCommands() error {
	for {
		var next command
		if err := p.commands.Decode(&next); err != nil {
			return fmt.Errorf("read the runner's next command: %w", err)
		}
		switch {
		case next.Finish:
			p.reportUsage(p.addFinalStatus)
			return nil
		case next.Publish != nil:
			go p.publishRecord(next.Publish)
		case next.Seal != nil && p.daemon != nil:
			p.daemon.Call(func(time.Duration, *peer.Peer) { next.Seal.signRotation(p.workload) })
		}
	}
}

func (p *peerProcess) publishRecord(request *publishCommand) {
	result := &publishedEvent{Action: request.Action}
	file, err := record.ParseFile(request.File)
	if err == nil {
		// A scenario has no supplements. The options do not affect an order.
		_, err = p.daemon.PublishRotation(context.Background(), file, chain.RotationOptions{AbandonsOrders: true})
	}
	if err != nil {
		result.Refusal = err.Error()
	} else if statuses, err := p.daemon.Confirm(context.Background(), []record.Hash{file.ID()}); err == nil {
		result.IsConfirmed = statuses[0] == client.StatusConfirmed
	}
	p.sendEvent(event{At: p.clock.now(), Published: result})
}

// followLog reports what the log holds at the start, and then each entry that no
// earlier process reported, as soon as it can read it.
func (p *peerProcess) followLog() {
	log, started := p.daemon.Store(), &startedEvent{}
	sequence := min(p.config.HistoryCount+p.config.ReportedCount, log.LastSequence())
	for heldSequence := p.config.HistoryCount + 1; heldSequence <= sequence; heldSequence++ {
		if entry, _ := log.GetEntry(heldSequence); entry.State == store.StateStored || entry.State == store.StatePruned {
			started.HeldOrders = append(started.HeldOrders, entry.ID)
		}
	}
	started.ReportedCount = sequence - min(sequence, p.config.HistoryCount)
	p.sendEvent(event{At: p.clock.now(), Started: started})
	for {
		changed := log.Changed()
		var batch []orderDigest
		for ; len(batch) < maxDeliveryBatchLength && sequence < log.LastSequence(); sequence++ {
			// An unreadable entry has no payload, so the checker counts it as an invalid delivery.
			result, _ := log.Read(sequence + 1)
			batch = append(batch, orderDigest{result.ID, sha256.Sum256(result.Payload)})
		}
		if len(batch) == 0 {
			<-changed
			continue
		}
		p.sendEvent(event{At: p.clock.now(), Delivered: batch})
	}
}

func (p *peerProcess) addFinalStatus(usage *processUsage) {
	var status peer.Status
	p.daemon.Call(func(now time.Duration, core *peer.Peer) { status = core.Status(now) })
	usage.IsRunning, usage.NeighborCount, usage.HasForkAlarm = true, len(status.Neighbors), status.Chain.Fork != nil
	for _, neighbor := range status.Neighbors {
		if !p.isHonest(neighbor.Certificate) {
			usage.HostileNeighborCount++
		}
	}
}
