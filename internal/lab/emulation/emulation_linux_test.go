package emulation

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

const (
	mockArgument  = "run-mock-emulator"
	mockHostCount = 3
	// mockSentBytes is what the mock reports for each host and period.
	mockSentBytes = 6000
)

// TestMain lets the test binary serve as an emulator that needs no root: its hosts are loopback addresses.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != mockArgument {
		m.Run()
		return
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	listener, err := net.Listen("unix", os.Args[slices.Index(os.Args, "-control")+1])
	if err != nil {
		panic(err)
	}
	counters := statistics{ElapsedSeconds: 2, Totals: linkCounters{SentBytes: mockHostCount * mockSentBytes}}
	var hosts []host
	for index := range mockHostCount {
		hosts = append(hosts, host{Address: netip.AddrFrom4([4]byte{127, byte(1 + rand.IntN(250)), byte(rand.IntN(250)), byte(1 + index)})})
		counters.Hosts = append(counters.Hosts, linkCounters{SentBytes: mockSentBytes})
	}
	go func() {
		panic(http.Serve(listener, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(response).Encode(counters)
		})))
	}()
	_ = json.NewEncoder(os.Stdout).Encode(map[string]any{"hosts": hosts})
	<-signals
}

func buildPlan(t *testing.T, events ...scenario.Event) *scenario.Plan {
	description := scenario.New("test", 40)
	description.WarmupSeconds, description.Groups = 6, []scenario.Group{scenario.NewGroup("all", mockHostCount, scenario.NewLink(9000, 9000, 1))}
	description.Groups[0].SeedCount = 1
	description.Events = slices.Insert(events, 0, scenario.NewPublishEvent(0, "all", 600, scenario.NewStream(2, 1500)))
	plan, err := scenario.Expand(description)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestRunMeasuresUnmodifiedProcesses(t *testing.T) {
	executable := filepath.Join(t.TempDir(), "quorumcast")
	if output, err := exec.Command("go", "build", "-o", executable, "marrowbasin.example/quorumcast/cmd/quorumcast").CombinedOutput(); err != nil {
		t.Fatalf("build: %v: %s", err, output)
	}
	result, err := Run(t.Context(), buildPlan(t), Options{
		EmulatorCommand: []string{os.Args[0], mockArgument}, BuildPeerCommand: func(string) []string { return []string{executable} },
		Directory: t.TempDir(), StopWhenComplete: true,
	})
	if err != nil {
		t.Fatal(err)
	}
	worst := result.WorstOverOrders
	if !result.Passed || result.CompletedOrderCount != 2 || worst.LastPeer <= 0 || worst.LastPeerLogged > worst.LastPeer || result.ResidentMiB.Mean < 1 {
		t.Errorf("report %+v, expected two complete orders, logged before they were read", result)
	}
	if result.SentPerPayloadByte != 2 || result.IdleBytesPerSecond != 3000 {
		t.Errorf("sent / payload is %g and idle %g B/s, expected 2 and 3000", result.SentPerPayloadByte, result.IdleBytesPerSecond)
	}
}

func TestMissingDeliveryFailsTheReport(t *testing.T) {
	start := time.Now()
	b := &benchmark{plan: buildPlan(t), publishedAt: []time.Time{start, start}}
	for range mockHostCount {
		b.deliveries = append(b.deliveries, []delivery{{start.Add(time.Second), start}, {}})
	}
	usage := make([]float64, mockHostCount)
	result := b.buildReport(measurements{traffic: statistics{Hosts: make([]linkCounters, mockHostCount)}, cpuPercent: usage, residentMiB: usage})
	var output strings.Builder
	if err := result.WriteJSON(&output); err != nil || !strings.Contains(output.String(), `"last_peer_s":null`) {
		t.Errorf("JSON is %s, expected a null latency; error %v", output.String(), err)
	}
	if result.Passed || result.CompletedOrderCount != 1 || result.MedianOverOrders.LastPeer != 1 || result.WorstOverOrders.LastPeer != never {
		t.Errorf("report %+v, expected a failure with one order complete after 1 s", result)
	}
}

func TestRunNamesWhatItCannotDo(t *testing.T) {
	for expected, plan := range map[string]*scenario.Plan{
		"an event other than publish": buildPlan(t, scenario.NewEvent(1, scenario.EventHeal)),
		"needs root":                  buildPlan(t),
	} {
		_, err := Run(t.Context(), plan, Options{EmulatorCommand: []string{"sh", "-c", "echo needs root >&2; exit 1"}, Directory: t.TempDir()})
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error %v, expected one that says %q", err, expected)
		}
	}
}
