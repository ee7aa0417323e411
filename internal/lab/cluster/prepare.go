package cluster

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"marrowbasin.example/quorumcast/internal/lab/procstat"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

func (r *runner) prepare() error {
	if err := r.plan.Scenario.CheckRealProcesses(); err != nil {
		return err
	}
	if err := r.buildLayout(); err != nil {
		return err
	}
	r.history = historyLogs{r.options.Directory, r.workload}
	r.numberOrders()
	if err := r.prepareRecord(); err != nil {
		return err
	}
	for _, peer := range r.record.Peers {
		if err := r.addPeer(peer); err != nil {
			return fmt.Errorf("prepare peer %d: %w", peer.Index, err)
		}
	}
	for _, action := range r.plan.Actions {
		isAfterCut := action.At > r.layout.powerCutAt || action.At == r.layout.powerCutAt && action.Type != scenario.ActionStop
		isDue := !r.layout.losesPower(r.shareIndex) || isAfterCut == r.isResumed()
		if supervisor := r.supervisors[action.Peer]; supervisor != nil && isDue {
			supervisor.addAction(action)
		}
	}
	if r.isResumed() {
		return nil
	}
	var installers errgroup.Group
	installers.SetLimit(runtime.GOMAXPROCS(0))
	for _, supervisor := range r.supervisors {
		if supervisor != nil {
			installers.Go(supervisor.installDirectory)
		}
	}
	err := installers.Wait()
	if err == nil && r.awaitsPowerCut() {
		return syncTree(r.options.Directory) // The credentials were installed without syncs.
	}
	return err
}

// syncTree makes root, its name and everything below it durable. Unlike sync(2), it waits for no other program's writes.
func syncTree(root string) error {
	syncFile := func(path string) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	}
	var syncs errgroup.Group
	syncs.SetLimit(64)
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err == nil {
			syncs.Go(func() error { return syncFile(path) })
		}
		return err
	})
	return errors.Join(err, syncs.Wait(), syncFile(filepath.Dir(root)))
}

// prepareRecord starts the share's record, or continues the one from before a power cut.
func (r *runner) prepareRecord() error {
	if r.isResumed() {
		r.record = *r.options.Share.Interrupted
		if r.record.RunID != r.layout.RunID || r.record.ShareIndex != r.shareIndex || r.record.ResumedAt != scenario.Forever {
			return fmt.Errorf("the record is not that of share %d before its power cut; resume with the arguments of the first start", r.shareIndex)
		}
		for _, known := range r.record.Seals {
			r.addSeal(known)
		}
		return r.record.validate(r.plan, &r.record)
	}
	r.record = Record{
		Version: recordVersion, RunID: r.layout.RunID, ShareIndex: r.shareIndex, ShareCount: len(r.layout.Hosts),
		PowerCutShareCount: r.layout.PowerCutShareCount, Scenario: r.plan.Scenario, CoreCount: runtime.NumCPU(),
	}
	if r.awaitsPowerCut() {
		r.record.ResumedAt = scenario.Forever
	}
	for index := range r.plan.Peers {
		if r.layout.findShare(index) == r.shareIndex {
			r.record.Peers = append(r.record.Peers, &PeerRecord{Index: index, Disk: diskRecord{HistoryCount: r.plan.HistoryCount}})
		}
	}
	return nil
}

func (r *runner) buildLayout() error {
	share := r.options.Share
	if share == nil {
		r.layout.Hosts = []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:0")}
		r.layout.RunID, r.layout.Ports = rand.Uint32(), make([]uint16, len(r.plan.Peers))
		return r.layout.assignPeers(r.plan)
	}
	if share.Index < 0 || share.Index >= len(share.Hosts) {
		return fmt.Errorf("share index %d is outside the list of %d hosts", share.Index, len(share.Hosts))
	}
	r.layout, r.shareIndex = layout{Hosts: share.Hosts, PowerCutShareCount: share.PowerCutShareCount, HasWitnessShares: share.HasWitnessShares}, share.Index
	if err := r.layout.assignPeers(r.plan); err != nil {
		return err
	}
	portCount := r.layout.portCount
	for _, host := range share.Hosts {
		if !host.Addr().IsValid() || host.Addr().Is4() != share.Hosts[0].Addr().Is4() {
			return fmt.Errorf("hosts %s and %s must both have IPv4 or both have IPv6 addresses", share.Hosts[0], host)
		}
		if host.Port() == 0 || int(host.Port())+portCount-1 > math.MaxUint16 {
			return fmt.Errorf("host %s needs %d consecutive ports between 1 and 65535; choose another first port", host, portCount)
		}
	}
	identity, err := json.Marshal([]any{r.plan.Scenario, len(share.Hosts), share.StartTime.UnixMilli(), share.Linger, share.PowerCutShareCount, share.HasWitnessShares})
	digest := sha256.Sum256(identity)
	r.layout.RunID = binary.BigEndian.Uint32(digest[:])
	return err
}

// addPeer binds a peer's socket, which the runner keeps so that the port survives restarts.
func (r *runner) addPeer(peer *PeerRecord) error {
	index := peer.Index
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(r.layout.getListenAddress(r.layout.getPeerAddress(index))))
	if err != nil {
		return err
	}
	if r.layout.Ports != nil {
		r.layout.Ports[index] = connection.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	}
	_ = connection.SetReadBuffer(receiveBufferSize) // The report shows the drops that a smaller one causes.
	socket, err := connection.File()
	if err = errors.Join(err, connection.Close()); err != nil {
		return err
	}
	r.supervisors[index] = newSupervisor(r, peer, filepath.Join(r.options.Directory, fmt.Sprintf("peer-%d", index)), socket)
	return errors.Join(r.history.prepare(r.plan.HistoryCount), r.history.prepare(r.plan.CountHeldHistory(r.plan.Peers[index].GroupIndex)))
}

// startClock sets scenario time, in agreement with share 0.
func (r *runner) startClock() error {
	share := r.options.Share
	if share == nil {
		r.clock = newClock(procstat.ReadMonotonicClock() - r.plan.Start)
		return nil
	}
	r.clock = newClock(procstat.ReadMonotonicClock() + time.Until(share.StartTime) - r.plan.Start)
	var err error
	if r.exchange, err = startExchange(&r.layout, share.Index, r.clock.origin, r.handleNotice); err != nil {
		return err
	}
	if share.Index > 0 {
		ctx, cancel := context.WithTimeout(r.ctx, max(time.Until(share.StartTime), clockTimeout))
		defer cancel()
		offset, maxError, err := r.exchange.measureClockOffset(ctx, r.clock.origin, time.Until(share.StartTime)/2)
		switch {
		case errors.Is(err, errRequestRefused) || r.ctx.Err() != nil:
			return fmt.Errorf("read the clock of share 0: %w", errors.Join(err, r.ctx.Err()))
		case err != nil: // The loss of one machine must not end the run on all others.
			r.addWarning("share %d uses its own wall clock, whose error is unknown, because share 0 did not answer: %v", share.Index, err)
		default:
			r.clock, r.record.MaxClockError = newClock(r.clock.TimeZero-offset), max(r.record.MaxClockError, maxError)
		}
	}
	if now := r.clock.now(); r.isResumed() {
		r.record.ResumedAt = now
	} else if now >= 0 {
		return fmt.Errorf("share %d was ready only %v after the warm-up had ended; choose a later start time", share.Index, now.Round(time.Millisecond))
	} else if now > r.plan.Start {
		r.addWarning("share %d was ready %v after the start time, which shortened its warm-up", share.Index, (now - r.plan.Start).Round(time.Millisecond))
	}
	return nil
}
