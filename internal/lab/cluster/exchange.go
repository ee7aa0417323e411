package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/realtime"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

const (
	maxNoticeSize   = 16 << 20
	exchangeTimeout = 5 * time.Second
	retryInterval   = 500 * time.Millisecond
	// clockProbeCount round trips to share 0 are made, and the shortest gives the offset of its clock.
	clockProbeCount = 20
)

// errRequestRefused means that a share was reached, and is of another run or found a notice invalid.
var errRequestRefused = errors.New("check that all shares have the same scenario, seed, hosts and start time")

// notice is one of the two facts that a share cannot derive from the scenario. One field is set.
type notice struct {
	Seal *seal `json:",omitempty"`
	// Republish hands a record to a peer of the receiving share, because its entry peer stopped.
	Republish *scenario.Action `json:",omitempty"`
}

// exchange connects the shares of a run over HTTP, on the TCP port with the number of each share's first UDP
// port. It carries notices and clock readings. It is not authenticated: use a private network.
type exchange struct {
	layout *layout
	client *http.Client
	server *http.Server
}

func startExchange(layout *layout, shareIndex int, clockOrigin time.Time, handleNotice func(notice) error) (*exchange, error) {
	listener, err := net.Listen("tcp", layout.getListenAddress(layout.Hosts[shareIndex]).String())
	if err != nil {
		return nil, fmt.Errorf("%w; choose another port for share %d", err, shareIndex)
	}
	router := http.NewServeMux()
	router.HandleFunc(fmt.Sprintf("GET /%d/clock", layout.RunID), func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(response, int64(time.Since(clockOrigin)))
	})
	router.HandleFunc(fmt.Sprintf("POST /%d/notice", layout.RunID), func(response http.ResponseWriter, request *http.Request) {
		var received notice
		err := json.NewDecoder(http.MaxBytesReader(response, request.Body, maxNoticeSize)).Decode(&received)
		if err == nil {
			err = handleNotice(received)
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
		}
	})
	e := &exchange{
		layout: layout,
		client: &http.Client{Transport: &http.Transport{}, Timeout: exchangeTimeout}, // without the environment's proxy
		server: &http.Server{Handler: router, ReadHeaderTimeout: exchangeTimeout},
	}
	go func() { _ = e.server.Serve(listener) }() // It returns when stop closes it.
	return e, nil
}

func (e *exchange) stop() {
	_ = e.server.Close() // Nothing is written after the run.
	e.client.CloseIdleConnections()
}

func (e *exchange) call(ctx context.Context, shareIndex int, method, resource string, body []byte) ([]byte, error) {
	url := fmt.Sprintf("http://%s/%d/%s", e.layout.Hosts[shareIndex], e.layout.RunID, resource)
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Close = method == http.MethodPost // Notices are rare, and go to up to 1,000 shares.
	response, err := e.client.Do(request)
	if err != nil {
		return nil, err
	}
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxNoticeSize))
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("share %d answered %q; %w", shareIndex, response.Status, errRequestRefused)
	}
	return answer, errors.Join(err, response.Body.Close())
}

// retryUntilSuccess calls attempt until it succeeds, a share refuses it or ctx ends, and returns its last error.
func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	for {
		err := attempt()
		if err == nil || errors.Is(err, errRequestRefused) {
			return err
		}
		if !realtime.SleepFor(ctx, retryInterval) {
			return err
		}
	}
}

// sendNotice repeats a notice until the share has it or ctx ends.
func (e *exchange) sendNotice(ctx context.Context, shareIndex int, outgoing notice) error {
	body, err := json.Marshal(outgoing)
	if err != nil {
		return err
	}
	return retryUntilSuccess(ctx, func() error {
		_, err := e.call(ctx, shareIndex, http.MethodPost, "notice", body)
		return err
	})
}

// measureClockOffset returns by how much share 0's time since its origin exceeds the time since clockOrigin,
// and a bound on the error. Machines' clocks differ by as much as the latencies that a run measures.
// It fails only if no round trip completes before ctx ends. The probes are spread at random over about
// spreadDuration: sent at once by 260 shares, they queued at share 0 for 20 ms.
func (e *exchange) measureClockOffset(ctx context.Context, clockOrigin time.Time, spreadDuration time.Duration) (offset, maxError time.Duration, err error) {
	defer e.client.CloseIdleConnections()
	maxError = scenario.Forever
	for range clockProbeCount {
		realtime.SleepFor(ctx, time.Duration(2*rand.Float64()*float64(spreadDuration)/clockProbeCount))
		err = retryUntilSuccess(ctx, func() error {
			before := time.Since(clockOrigin)
			answer, err := e.call(ctx, 0, http.MethodGet, "clock", nil)
			if err != nil {
				return err
			}
			halfTrip := (time.Since(clockOrigin) - before) / 2
			reading, err := strconv.ParseInt(string(answer), 10, 64)
			if err == nil && halfTrip < maxError {
				offset, maxError = time.Duration(reading)-before-halfTrip, halfTrip
			}
			return err
		})
		if err != nil && maxError == scenario.Forever {
			return 0, 0, err
		}
	}
	return offset, maxError, nil
}
