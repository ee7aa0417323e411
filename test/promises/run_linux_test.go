package promises

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

var (
	firstSeed             = flag.Uint64("seed", 1, "first seed")
	seedCount             = flag.Uint64("seeds", 1, "number of seeds; -parallel limits how many run at a time")
	peerCount             = flag.Int("peers", 8, "number of honest peers, 8 to 200")
	slowPeerCount         = flag.Int("slow-peers", 0, "number of the honest peers, at most a quarter, that have NB-IoT or UHF links; limits payloads to 4 KiB")
	failSlowPeers         = flag.Bool("fail-slow-peers", true, "apply the faults to the slow peers too, and not only to their neighbors")
	duration              = flag.Duration("duration", 12*time.Second, "time during which faults begin and orders are issued")
	faultInterval         = flag.Duration("fault-interval", 600*time.Millisecond, "time between faults")
	orderInterval         = flag.Duration("order-interval", 400*time.Millisecond, "time between orders")
	executablePath        = flag.String("executable", "", "absolute path of the quorumcast program (default: build it)")
	historyPattern        = flag.String("histories", "", "glob pattern of the history.jsonl files that TestKeptHistories checks")
	maxReportedViolations = flag.Int("max-violations", 5, "number of violations that are printed for each rule and run")
	keepFiles             = flag.Bool("keep", false, "keep the history and the data directories of runs that pass, too")
)

const (
	forgeryInterval = 4 * time.Second
	replayInterval  = 500 * time.Millisecond
	// These intervals are multiples of -order-interval.
	rivalIntervalFactor        = 8
	cancellationIntervalFactor = 10
	repositoryPath             = "../.."
)

// TestMain raises the default of -parallel on small machines, because the timelines mostly wait.
func TestMain(m *testing.M) {
	const minParallelCount = 10
	if err := flag.Set("test.parallel", fmt.Sprint(max(runtime.GOMAXPROCS(0), minParallelCount))); err != nil {
		panic(err)
	}
	var err error
	if buildDirectory, err = os.MkdirTemp("", "promise-build-"); err != nil {
		panic(err)
	}
	m.Run()
	if err := os.RemoveAll(buildDirectory); err != nil {
		panic(err)
	}
}

var (
	buildDirectory  string
	buildExecutable = sync.OnceValues(func() (string, error) {
		executable := filepath.Join(buildDirectory, "quorumcast")
		if output, err := exec.Command("go", "build", "-o", executable, repositoryPath+"/cmd/quorumcast").CombinedOutput(); err != nil {
			return "", fmt.Errorf("build quorumcast: %w: %s", err, output)
		}
		return executable, statSources()
	})
)

// statSources makes the cached result of go test depend on the product's sources, which only a child process has read.
func statSources() error {
	for _, name := range []string{"go.mod", "go.sum", "client", "cmd", "examples", "internal", "record"} {
		err := filepath.WalkDir(filepath.Join(repositoryPath, name), func(path string, _ fs.DirEntry, err error) error {
			if err == nil {
				_, err = os.Stat(path)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// run is one seeded execution. The seed fixes the random choices; the timing of real processes still varies.
type run struct {
	ctx                      context.Context
	abort                    context.CancelCauseFunc
	executable, directory    string
	peerCount, slowPeerCount int
	duration, faultInterval  time.Duration
	deployment               *deployment // nil for a uniform fleet
	console                  *console    // nil if the control room's desk uses files
	// filterVerdict, if set, removes the violations of a known bug from the verdict.
	filterVerdict func(*verdict)
	history       history
	relay         relay
	actors        sync.WaitGroup
	// devices holds peers, stolenDevice, attacker, forger and oldDevices.
	devices, peers, oldDevices []*peer
	// attacker offers orders of removed keys, and forger an order with an invalid signature.
	stolenDevice, attacker, forger *peer

	authorityMutex sync.RWMutex // held for reading while an order is signed
	authority      generation
	// witnesses is the latest list that was signed. It is nil until the first replacement.
	witnesses           atomic.Pointer[[]*peer]
	rosterMutex         sync.Mutex // held from an enrollment until its system order is signed
	fileCount           atomic.Int64
	orders, replayPaths sync.Map // by order ID
}

// requireSuccess aborts the run and ends the calling goroutine if err is not nil.
func (r *run) requireSuccess(err error) {
	if err != nil {
		r.abort(err)
		runtime.Goexit()
	}
}

func (r *run) getAuthority() generation {
	r.authorityMutex.RLock()
	defer r.authorityMutex.RUnlock()
	return r.authority
}

func (r *run) tryCommand(arguments ...string) ([]byte, error) {
	return r.tryProgram(r.executable, arguments...)
}

func (r *run) tryProgram(executable string, arguments ...string) ([]byte, error) {
	var standardError bytes.Buffer
	command := exec.CommandContext(r.ctx, executable, arguments...)
	// With this environment, no command reaches the user's ssh-agent or configuration.
	command.Dir, command.Env, command.Stderr = r.directory, []string{"HOME=" + r.directory}, &standardError
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("quorumcast %q: %w: %s", arguments, err, &standardError)
	}
	return output, nil
}

// getExitStatus returns 0 unless err is that of a command which ran and failed.
func getExitStatus(err error) int {
	if exit := new(exec.ExitError); errors.As(err, &exit) {
		return exit.ExitCode()
	}
	return 0
}

func (r *run) runCommand(arguments ...string) []byte {
	output, err := r.tryCommand(arguments...)
	r.requireSuccess(err)
	return output
}

func (r *run) waitUntil(description string, timeout time.Duration, isSatisfied func() bool) {
	for start := time.Now(); !isSatisfied(); {
		if !sleepFor(r.ctx, pollInterval) || time.Since(start) > timeout {
			r.requireSuccess(fmt.Errorf("timeout of %s while waiting until %s", timeout, description))
		}
	}
}

func (r *run) waitForPeers(description string, isSatisfied func(*peer) bool) {
	r.waitUntil(description, catchUpDeadline+r.getSlowTransferTime(), func() bool {
		return !slices.ContainsFunc(r.peers, func(p *peer) bool { return !isSatisfied(p) })
	})
}

func (r *run) choosePeer(random *rand.Rand) *peer { return r.peers[random.IntN(len(r.peers))] }

func forkRandom(random *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
}

// repeatAction starts action at every interval of the run, without waiting for earlier ones.
func (r *run) repeatAction(random *rand.Rand, interval time.Duration, action func(*rand.Rand)) {
	var active sync.WaitGroup
	defer active.Wait()
	for range r.duration / interval {
		if actionRandom := forkRandom(random); sleepFor(r.ctx, interval) {
			active.Go(func() { action(actionRandom) })
		}
	}
}

func (r *run) startNetwork() {
	r.createNetwork()
	r.startDevices()
}

func (r *run) startDevices() {
	for _, device := range slices.Concat(r.devices[:r.forger.index], r.oldDevices) {
		device.startProcess()
		device.recordEvent(event{Kind: kindOnline})
	}
	r.waitForPeers("every peer has joined", func(p *peer) bool {
		status, _ := p.getStatus(r.ctx)
		return status.Synchronized
	})
}

func (r *run) listOrderActors() []func(*rand.Rand) {
	return []func(*rand.Rand){
		func(random *rand.Rand) {
			r.repeatAction(random, *orderInterval, func(random *rand.Rand) {
				if issued := r.issueOrder(random); r.console == nil || issued.DeskIndex != controlRoomIndex || !r.console.publishOrder(random, issued) {
					r.publishOrder(random, issued)
				}
			})
		},
		func(random *rand.Rand) {
			r.repeatAction(random, rivalIntervalFactor**orderInterval, r.publishRivalOrders)
		},
		func(random *rand.Rand) {
			r.repeatAction(random, cancellationIntervalFactor**orderInterval, r.cancelOrder)
		},
	}
}

func (r *run) runActors(random *rand.Rand, actors []func(*rand.Rand)) {
	for _, actor := range actors {
		actorRandom := forkRandom(random)
		r.actors.Go(func() { actor(actorRandom) })
	}
	r.actors.Wait()
}

func (r *run) executeTimeline(random *rand.Rand) {
	r.startNetwork()
	r.offerForgeryOverNetwork(random)
	actors := append(slices.Concat([]func(*rand.Rand){r.injectFaults, r.runCeremonies}, r.listOrderActors()),
		func(random *rand.Rand) { r.repeatAction(random, forgeryInterval, r.offerForgeries) },
		func(random *rand.Rand) { r.repeatAction(random, replayInterval, r.replayOrder) })
	if r.slowPeerCount > 0 {
		actors = append(actors, func(random *rand.Rand) { r.repeatAction(random, neighborFaultInterval, r.failBusiestNeighbor) })
	}
	r.runActors(random, actors)
	r.finishTimeline(random)
}

// finishTimeline waits for the fleet to converge, and then for one order that the revoked device must not get.
func (r *run) finishTimeline(random *rand.Rand) {
	r.waitForPeers("every peer has the chain and the revocation", func(p *peer) bool {
		status, _ := p.getStatus(r.ctx)
		return status.Generation == r.authority.number && status.RevokedDeviceCount == 1
	})
	r.waitForEqualLogs()
	// The attacker's device would relay to the revoked one if it had missed the revocation.
	r.attacker.stopProcess(syscall.SIGKILL)
	r.stolenDevice.recordEvent(event{Kind: kindRevoked})
	last := r.issueOrder(random, makeNewCommand)
	r.publishOrder(random, last)
	r.waitForEqualLogs()
	r.surveyOrders([]string{last.ID}, []*peer{r.stolenDevice})
	r.recordFinalState()
}

// recordFinalState waits for the consumers, surveys every order, and stops all devices.
func (r *run) recordFinalState() {
	r.waitForEqualLogs()
	r.waitForPeers("every log is repaired and every consumer has finished", func(p *peer) bool {
		var consumers []struct {
			UnreadCount int `json:"unread_count"`
		}
		return !slices.ContainsFunc(p.readLog(), func(held entry) bool { return held.Unavailable != "" && held.Unavailable != unavailablePruned }) &&
			p.getJSON(r.ctx, "consumers", &consumers) && len(consumers) == 2 && consumers[0].UnreadCount+consumers[1].UnreadCount == 0
	})
	r.waitForPeers("no problem outlasts its fault", func(p *peer) bool {
		status, ok := p.getStatus(r.ctx)
		return ok && !slices.ContainsFunc(status.Problems, func(reported problem) bool {
			return reported.isTransient() && (reported.Code != problemDiskCapExceeded || !p.isCapBelowHeads)
		})
	})
	settledAt := time.Now()
	if r.console != nil {
		r.console.requestSurvey()
	}
	for ids := range slices.Chunk(r.peers[controlRoomIndex].getFollowedIDs(), maxSurveyOrderCount) {
		r.surveyOrders(ids, r.peers)
	}
	// Without its successor in the survey, a superseded order must fail it.
	for _, held := range r.peers[controlRoomIndex].readLog() {
		if held.Superseded {
			r.surveyOrders([]string{held.ID}, r.peers)
			break
		}
	}
	r.surveyStates()
	if r.deployment != nil {
		r.recordOrdersInForce()
		r.recordOldLogs()
		r.waitForTunnels()
		r.waitForLastList()
		r.waitForCell()
	}
	if r.console != nil {
		r.console.checkEvents()
		r.console.recordFinalAnswers(settledAt)
	}
	r.surveyWithoutConsumers()
	// The final logs are read from the files, after a kill.
	for _, p := range r.peers {
		p.stopProcess(syscall.SIGKILL)
		p.recordEvent(event{Kind: kindFinalLog, Log: p.readLog()})
	}
	r.attacker.retireDevice()
	r.stolenDevice.stopProcess(syscall.SIGKILL)
	r.stolenDevice.recordEvent(event{Kind: kindLog, Log: r.stolenDevice.readLog()})
}

func (r *run) waitForEqualLogs() {
	r.waitForPeers("every follower has the same orders", func(p *peer) bool {
		status, _ := p.getStatus(r.ctx)
		ids := slices.Sorted(slices.Values(p.getFollowedIDs()))
		return status.Synchronized && status.OrderCount == len(ids) &&
			slices.Equal(ids, slices.Sorted(slices.Values(r.peers[controlRoomIndex].getFollowedIDs())))
	})
}

// checkRun completes the configuration in r, executes its timeline, and checks the history.
func checkRun(t *testing.T, r *run, seed uint64, executeTimeline func(*run, *rand.Rand)) {
	// The directory of t.TempDir can be too long for a socket address, and is removed after a failure.
	directory, err := os.MkdirTemp("", fmt.Sprintf("promise-%d-", seed))
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(seed, 0))
	r.directory, r.history.origin = directory, time.Now()
	r.relay.random, r.relay.ports = forkRandom(random), map[netip.AddrPort]*relayPort{}
	r.ctx, r.abort = context.WithCancelCause(t.Context())
	var timeline sync.WaitGroup
	timeline.Go(func() { executeTimeline(r, random) })
	timeline.Wait()
	if err := context.Cause(r.ctx); err != nil {
		t.Errorf("the run was aborted: %v", err)
		r.history.append(event{Kind: kindAborted, Detail: err.Error()})
		r.saveStatuses(t)
	}
	if r.abort(nil); r.console != nil {
		r.console.service.stopProcess(syscall.SIGKILL)
	}
	for _, device := range r.devices {
		device.stopBridge()
		if device.stopProcess(syscall.SIGKILL); device.volumePath != "" {
			if err := syscall.Unmount(device.volumePath, syscall.MNT_DETACH); err != nil {
				t.Errorf("unmount %s: %v", device.volumePath, err)
			}
		}
	}
	r.relay.closePorts()

	events := r.history.getEvents()
	result := checkHistory(events)
	if r.filterVerdict != nil {
		r.filterVerdict(&result)
	}
	reportVerdict(t, events, result)
	if !t.Failed() && !*keepFiles {
		err = os.RemoveAll(directory)
	} else {
		t.Logf("history.jsonl and the peers' files are in %s", directory)
		err = writeHistory(filepath.Join(directory, "history.jsonl"), events)
	}
	if err != nil {
		t.Error(err)
	}
}

// saveStatuses writes the whole status of each running device beside its log, for diagnosis.
func (r *run) saveStatuses(t *testing.T) {
	for _, device := range r.devices {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, status := device.sendRequest(ctx, http.MethodGet, "status", nil)
		cancel()
		if err := os.WriteFile(device.getArtifactPath(".status.json"), status, 0o600); err != nil {
			t.Error(err)
		}
	}
}

func reportVerdict(t *testing.T, events []event, result verdict) {
	violationCounts, eventCounts := map[string]int{}, map[eventKind]int{}
	for _, found := range result.violations {
		if violationCounts[found.rule]++; violationCounts[found.rule] <= *maxReportedViolations {
			t.Errorf("%s: %s", found.rule, found.message)
		}
	}
	for _, found := range result.outsideAssumption {
		t.Logf("outside the assumption of recovery: %s: %s", found.rule, found.message)
	}
	faultCounts, receiptCounts, answerCounts := map[string]int{}, map[string]int{}, map[string]int{}
	proposalCount, compressedCount := 0, 0
	for _, observed := range events {
		switch eventCounts[observed.Kind]++; observed.Kind {
		case kindPublished:
			if observed.Detail == publishedByConsole {
				proposalCount++
			}
		case kindSigned:
			if observed.Entry.Compressed {
				compressedCount++
			}
		case kindOffline:
			faultCounts[observed.Detail]++
		case kindBridged:
			if result.actionCounts[observed.Detail] == 0 {
				t.Errorf("no bridge of kind %q has acted, so the run has not checked it", observed.Detail)
			}
		case kindAnswered:
			answerCounts[observed.Source]++
		case kindSurveyed:
			if receiptCounts[observed.Detail]++; observed.Detail == "skipped" || observed.Detail == "uncertain" {
				receiptCounts[observed.Detail+"/"+observed.Reason]++
			}
		}
	}
	t.Logf("faults %v", faultCounts)
	t.Logf("%d orders published by the console, %d kills of it; %d changes of groups; %d lists of witnesses; %d compressed orders",
		proposalCount, eventCounts[kindConsoleKilled], eventCounts[kindRegrouping], eventCounts[kindListSigned], compressedCount)
	t.Logf("states in receipts %v; further answers %v; actions behind bridges %v", receiptCounts, answerCounts, result.actionCounts)
	t.Logf("%d orders (%d adopted), %d faults, %d forgeries, %d replays, %d handed to consumers, %d outside the assumption; violations %v",
		eventCounts[kindSigned], eventCounts[kindAdopted], eventCounts[kindOffline], eventCounts[kindForged], eventCounts[kindReplayed],
		eventCounts[kindHanded], len(result.outsideAssumption), violationCounts)
	t.Logf("%d targeted deliveries (%d pairs of an order and a device): %d held for witnesses, %d overtaken (%.1f in 1,000; %d signed after the command had run), %d fenced, %d interrupted",
		result.targetedCount, result.devicePairCount, result.heldCount,
		result.skipCounts[skipOvertaken], 1000*float64(result.skipCounts[skipOvertaken])/float64(max(result.targetedCount, 1)),
		result.outrankedCount, result.skipCounts[skipFenced], result.skipCounts[skipInterrupted])
	for _, downlinkKbit := range slices.Sorted(maps.Keys(result.times)) {
		linkName, times := "fast links", result.times[downlinkKbit]
		if downlinkKbit > 0 {
			linkName = fmt.Sprintf("%g kbit/s", downlinkKbit)
		}
		t.Logf("%s: %d deadlines (%d met by an extension); worst live %.1f s, worst catch-up %.1f s",
			linkName, times.pairCount, times.extendedCount, times.worstLive.Seconds(), times.worstCatchUp.Seconds())
	}
}

// prepareExecutable returns the path of the program, which it builds unless -executable is set.
func prepareExecutable(t *testing.T) string {
	if testing.Short() {
		t.Skip("the race detector does not apply to the built program")
	}
	if *executablePath != "" {
		return *executablePath
	}
	executable, err := buildExecutable()
	if err != nil {
		t.Fatal(err)
	}
	return executable
}

func TestPromisesHoldUnderFaults(t *testing.T) { checkSeeds(t, (*run).executeTimeline) }

// TestKeptHistories applies the current rules to earlier runs.
func TestKeptHistories(t *testing.T) {
	if *historyPattern == "" {
		t.Skip("-histories is not set")
	}
	paths, err := filepath.Glob(*historyPattern)
	if len(paths) == 0 {
		t.Fatalf("-histories %q matches no file, error %v", *historyPattern, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(filepath.Dir(path)), func(t *testing.T) {
			events, err := readHistory(path)
			if err != nil {
				t.Fatal(err)
			}
			reportVerdict(t, events, checkHistory(events))
		})
	}
}

// checkSeeds runs executeTimeline once for each seed, on the fleet that the flags describe.
func checkSeeds(t *testing.T, executeTimeline func(*run, *rand.Rand)) {
	t.Parallel()
	executable := prepareExecutable(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			r := &run{executable: executable, peerCount: *peerCount, slowPeerCount: *slowPeerCount, duration: *duration, faultInterval: *faultInterval}
			checkRun(t, r, seed, executeTimeline)
		})
	}
}
