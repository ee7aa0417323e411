package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"syscall"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
)

const (
	// commandTimeout bounds the wait for a process to read a command, or to exit when it is told to.
	commandTimeout = 20 * time.Second
	logFileName    = "peer.log"
	// maxLogTailSize is how much of a crashed process's log a warning quotes.
	maxLogTailSize = 300
)

// supervisor performs the actions of one peer, on its own goroutine, so that a slow one delays no other peer.
type supervisor struct {
	runner    *runner
	index     int
	directory datadir.Directory
	socket    *os.File
	// actionSignal wakes the goroutine after addAction.
	actionSignal chan struct{}
	process      *childProcess // nil while the peer is stopped

	// runner.mutex guards the fields below.
	actions []scenario.Action
	record  *PeerRecord
}

func newSupervisor(r *runner, peer *PeerRecord, directory string, socket *os.File) *supervisor {
	return &supervisor{
		runner: r, index: peer.Index, directory: datadir.Directory(directory), socket: socket,
		actionSignal: make(chan struct{}, 1), record: peer,
	}
}

func (s *supervisor) installDirectory() error {
	r, device := s.runner, s.runner.workload.Enroll(s.index)
	var bootstrap []string
	for _, address := range netmodel.ListBootstrapAddresses(r.plan) {
		bootstrap = append(bootstrap, address.String())
	}
	// Beside the marker of a first enrollment, a store with a history would count as that of another device.
	identity := datadir.Identity{
		DeviceKey: device.Key, Certificate: device.Certificate, Chain: r.workload.Generations[0].Chain, IsNeverRun: r.plan.HistoryCount == 0,
	}
	if err := s.directory.InstallUnsynced(identity, bootstrap); err != nil {
		return err
	}
	return r.history.installIntact(s.directory, s.record.Disk.HistoryCount)
}

func (s *supervisor) addAction(action scenario.Action) {
	s.runner.mutex.Lock()
	defer s.runner.mutex.Unlock()
	if action.Type == scenario.ActionPublish || action.Type == scenario.ActionRotate {
		s.runner.openPublishCount++
	}
	s.actions = slices.Insert(s.actions, sort.Search(len(s.actions), func(index int) bool { return s.actions[index].At > action.At }), action)
	select {
	case s.actionSignal <- struct{}{}:
	default:
	}
}

func (s *supervisor) run() {
	r := s.runner
	defer s.finishProcess()
	needsSnapshot := !r.isResumed() && slices.ContainsFunc(r.plan.Peers[s.index].DiskResets, func(reset scenario.DiskReset) bool { return reset.Disk == scenario.DiskOld })
	for r.ctx.Err() == nil {
		r.mutex.Lock()
		action := scenario.Action{At: scenario.Forever}
		if len(s.actions) > 0 {
			action = s.actions[0]
		}
		now, isSnapshotNext := r.clock.now(), needsSnapshot && action.At >= 0
		if isSnapshotNext {
			action.At = 0
		} else if action.At <= now {
			s.actions = s.actions[1:]
		}
		r.mutex.Unlock()
		var err error
		switch {
		case action.At > now:
			err = s.waitUntil(action.At)
		case isSnapshotNext:
			needsSnapshot, err = false, errors.Join(copyStateFiles(s.getStatePath(), s.getSnapshotPath()),
				copyDirectory(s.getJournalPath(), s.getSnapshotPath()+journalSuffix))
		default:
			err = s.applyAction(action)
		}
		if err != nil && r.ctx.Err() == nil {
			s.recordFailure(err)
		}
	}
}

// waitUntil returns at a time, or earlier if there may be something to do. Meanwhile it keeps a hostile
// process informed of rotations.
func (s *supervisor) waitUntil(at time.Duration) error {
	r := s.runner
	var exited, sealSignal <-chan struct{}
	if p := s.process; p != nil {
		exited = p.done
		if !r.plan.GetGroup(s.index).IsHonest() && !p.isPaused {
			r.mutex.Lock()
			next, isSigned := r.seals[p.sealCount], p.sealCount < len(r.workload.Rotations)
			sealSignal = r.sealSignal
			r.mutex.Unlock()
			if isSigned {
				p.sealCount++
				return p.sendCommand(command{Seal: &next})
			}
		}
	}
	select {
	case <-time.After(min(at, r.clock.now()+time.Hour) - r.clock.now()):
	case <-s.actionSignal:
	case <-sealSignal:
	case <-r.ctx.Done():
	case <-exited:
		err := fmt.Errorf("its process ended (%w); its log ends with %q", s.process.exitError, s.readLogTail())
		s.stopProcess(r.clock.now())
		return err
	}
	return nil
}

func (s *supervisor) getStatePath() string {
	return filepath.Join(s.directory.StorePath(), store.StateDirectoryName)
}

func (s *supervisor) getJournalPath() string {
	return filepath.Join(s.directory.StorePath(), store.JournalDirectoryName)
}

// journalSuffix follows getSnapshotPath in the path of the journal's copy.
const journalSuffix = ".journal"

func (s *supervisor) getSnapshotPath() string {
	return filepath.Join(string(s.directory), "state-at-time-0")
}

func (s *supervisor) readLogTail() string {
	contents, _ := os.ReadFile(filepath.Join(string(s.directory), logFileName)) // It only adds detail to an error.
	if _, panicText, found := strings.Cut(string(contents), "\npanic: "); found {
		return "panic: " + panicText[:min(len(panicText), maxLogTailSize)]
	}
	return string(contents[max(0, len(contents)-maxLogTailSize):])
}

func (s *supervisor) recordFailure(err error) {
	s.runner.addWarning("peer %d failed at %v: %v", s.index, s.runner.clock.now().Round(time.Millisecond), err)
	s.runner.mutex.Lock()
	defer s.runner.mutex.Unlock()
	s.runner.record.FailureCount++
}

func (s *supervisor) applyAction(action scenario.Action) error {
	switch action.Type {
	case scenario.ActionStart:
		if err := s.resetDisk(action.Disk); err != nil {
			return err
		}
		return s.startProcess(action.At)
	case scenario.ActionTruncateHistory:
		return s.truncateHistory(action.Index)
	case scenario.ActionPublish, scenario.ActionRotate:
		return s.publishRecord(action)
	}
	p := s.process
	switch {
	case p == nil: // It has failed, which is recorded.
		return nil
	case action.Type == scenario.ActionResume:
		p.isPaused = false
		return p.command.Process.Signal(syscall.SIGCONT)
	case action.Mode == scenario.StopPause:
		p.isPaused = true
		defer s.republishUnanswered(action.At)
		return p.command.Process.Signal(syscall.SIGSTOP)
	}
	s.stopProcess(action.At) // With a power loss, the unsynced writes end with the process: see volatileFileSystem.
	return nil
}

// truncateHistory keeps the values of the journal, but not its file, which would show that the log has lost entries.
func (s *supervisor) truncateHistory(orderCount int) error {
	values, err := s.runner.history.readJournal(s.directory)
	s.startDiskRecord(orderCount)
	s.runner.mutex.Lock()
	s.record.Disk.InstalledJournal = values
	s.runner.mutex.Unlock()
	return errors.Join(err, os.RemoveAll(s.getJournalPath()), s.runner.history.installIntact(s.directory, orderCount))
}

func (s *supervisor) resetDisk(disk scenario.Disk) error {
	switch plan := s.runner.plan; disk {
	case scenario.DiskEmpty:
		s.startDiskRecord(0)
		return os.RemoveAll(s.directory.StorePath())
	case scenario.DiskOld:
		historyCount := plan.CountHeldHistory(plan.Peers[s.index].GroupIndex)
		s.startDiskRecord(historyCount)
		return errors.Join(s.runner.history.install(s.directory, historyCount), copyStateFiles(s.getSnapshotPath(), s.getStatePath()),
			copyDirectory(s.getSnapshotPath()+journalSuffix, s.getJournalPath()))
	}
	return nil
}

func (s *supervisor) startDiskRecord(historyCount int) {
	s.runner.mutex.Lock()
	defer s.runner.mutex.Unlock()
	s.record.Disk = diskRecord{HistoryCount: historyCount, FirstBatch: len(s.record.Deliveries), InstalledJournal: s.record.Disk.InstalledJournal}
}

func (s *supervisor) startProcess(startAt time.Duration) error {
	r := s.runner
	p := &childProcess{startAt: startAt, stopAt: scenario.Forever, done: make(chan struct{})}
	r.mutex.Lock()
	config := peerConfig{
		Scenario: r.plan.Scenario, Layout: r.layout, TimeZero: r.clock.TimeZero, PeerIndex: s.index, Directory: string(s.directory),
		HistoryCount: uint64(s.record.Disk.HistoryCount), ReportedCount: s.record.Disk.ReportedCount, SkipsSync: slices.Contains(r.options.UnsyncedPeers, s.index),
		InstalledJournal: s.record.Disk.InstalledJournal,
	}
	if index := slices.IndexFunc(s.actions, func(action scenario.Action) bool {
		return action.Type == scenario.ActionStop && action.Mode != scenario.StopPause
	}); index >= 0 {
		p.stopAt, config.LosesPower = s.actions[index].At, s.actions[index].Mode == scenario.StopPowerLoss && !r.awaitsPowerCut()
	}
	r.mutex.Unlock()
	events, err := p.start(r.options.PeerCommand, filepath.Join(string(s.directory), logFileName), s.socket)
	if err != nil {
		return fmt.Errorf("start its process: %w", err)
	}
	// A real witness has a machine of its own. Among hundreds of busy peers, an equal share of the host's CPUs makes it drop packets.
	if slices.Contains(r.plan.BootstrapPeers, config.PeerIndex) {
		const witnessNiceness = -10
		_ = syscall.Setpriority(syscall.PRIO_PGRP, p.command.Process.Pid, witnessNiceness) // Only root may do that.
	}
	s.process = p
	go func() {
		for {
			var next event
			if events.Decode(&next) != nil {
				break // The process has ended, perhaps in the middle of an event.
			}
			s.handleEvent(p, &next)
		}
		p.exitError = errors.Join(p.command.Wait(), p.input.Close())
		close(p.done)
	}()
	return p.sendCommand(config)
}

func (s *supervisor) handleEvent(p *childProcess, received *event) {
	r := s.runner
	if received.Published != nil {
		s.handleAnswer(p, received.Published)
	}
	// A kill comes a little after its planned time, but the checker tells disks apart by planned times.
	clampTime := func(at time.Duration) time.Duration { return min(max(at, p.startAt+1), p.stopAt-1) }
	at := clampTime(received.At)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, header := range received.Observed.Headers {
		s.record.Headers = append(s.record.Headers, OrderEvent{clampTime(header.At), r.findOrderNumber(orderDigest{ID: header.ID})})
	}
	for _, envelope := range received.Observed.Envelopes {
		if s.record.SentEnvelopeCount++; !r.signedEnvelopes[string(envelope)] && len(s.record.OtherEnvelopes) < maxOtherEnvelopeCount {
			s.record.OtherEnvelopes = append(s.record.OtherEnvelopes, SentEnvelope{at, envelope})
		}
	}
	for _, report := range received.Observed.Reports {
		if len(s.record.SentReports) < maxOtherEnvelopeCount {
			s.record.SentReports = append(s.record.SentReports, SentEnvelope{at, report})
		}
	}
	for _, skip := range received.Skips {
		s.record.Skips = append(s.record.Skips, Skip{OrderEvent{at, r.findOrderNumber(orderDigest{ID: skip.ID})}, skip.Reason})
	}
	if received.HasStartTimeout {
		s.record.StartTimeouts = append(s.record.StartTimeouts, at)
	}
	switch handout := received.Handout; {
	case received.Usage != nil:
		p.usage = received.Usage
	case received.Started != nil:
		s.record.Disk.ReportedCount = received.Started.ReportedCount
		s.record.addRestart(r, p.startAt, received.Started.HeldOrders)
	case handout != nil:
		s.record.Handouts = append(s.record.Handouts, Handout{OrderEvent{at, r.findOrderNumber(handout.Digest)}, clampTime(handout.RequestedAt), handout.Attempt})
	case len(received.Delivered) > 0:
		batch := DeliveryBatch{At: at}
		for _, digest := range received.Delivered {
			batch.Orders = append(batch.Orders, r.findOrderNumber(digest))
		}
		s.record.Deliveries = append(s.record.Deliveries, batch)
		s.record.Disk.ReportedCount += uint64(len(batch.Orders))
	}
}

func (s *supervisor) handleAnswer(p *childProcess, answer *publishedEvent) {
	r := s.runner
	r.mutex.Lock()
	position := slices.Index(p.publishing, answer.Action)
	if position < 0 { // The record was published elsewhere during a pause.
		r.mutex.Unlock()
		return
	}
	if p.publishing = slices.Delete(p.publishing, position, position+1); answer.IsConfirmed {
		r.record.Confirmed = append(r.record.Confirmed, answer.Action)
	} else if answer.Refusal == "" {
		p.unconfirmed = append(p.unconfirmed, answer.Action)
	}
	r.mutex.Unlock()
	r.closePublish(answer.Action, answer.Refusal)
}

func (s *supervisor) publishRecord(action scenario.Action) error {
	r, p := s.runner, s.process
	file, err := s.prepareFile(action)
	if err != nil {
		r.closePublish(action, err.Error())
		return err
	}
	if p == nil || p.isPaused { // The notice came late, or the process has failed.
		defer r.closePublish(action, "")
		if !r.plan.Peers[s.index].Running.Contains(r.clock.now()) {
			r.republish(action, r.clock.now())
		}
		return nil
	}
	r.mutex.Lock()
	p.publishing = append(p.publishing, action)
	r.record.MaxPublishDelay = max(r.record.MaxPublishDelay, r.clock.now()-action.At)
	r.mutex.Unlock()
	return p.sendCommand(command{Publish: &publishCommand{action, file}})
}

func (s *supervisor) republishUnanswered(stoppedAt time.Duration) {
	r := s.runner
	r.mutex.Lock()
	unanswered := slices.Concat(s.process.publishing, s.process.unconfirmed)
	r.openPublishCount += len(s.process.unconfirmed)
	s.process.publishing, s.process.unconfirmed = nil, nil
	r.mutex.Unlock()
	for _, action := range unanswered {
		if r.ctx.Err() == nil {
			r.republish(action, stoppedAt)
		}
		r.closePublish(action, "")
	}
}

// stopProcess kills the process, and keeps the events that it had sent.
func (s *supervisor) stopProcess(at time.Duration) {
	r, p := s.runner, s.process
	_ = p.command.Process.Kill() // It may have exited.
	<-p.done
	s.republishUnanswered(at)
	s.process = nil
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if p.usage != nil {
		s.record.Usage.add(p.usage)
		r.record.Lateness.merge(p.usage.Lateness)
		r.record.SyncTimes.merge(p.usage.SyncTimes)
	}
}

// finishProcess collects the final usage at the end of the run.
func (s *supervisor) finishProcess() {
	p := s.process
	if p == nil {
		return
	}
	if !p.isPaused && p.sendCommand(command{Finish: true}) == nil {
		select {
		case <-p.done:
		case <-time.After(commandTimeout):
			s.recordFailure(fmt.Errorf("its process did not answer within %v", commandTimeout))
		}
	}
	s.stopProcess(s.runner.clock.now())
}
