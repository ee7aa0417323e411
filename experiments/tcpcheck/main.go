// Command tcpcheck compares netmodel.TCP with the kernel's TCP under real tunnels. run.sh drives it.
package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/node/tunnel"
	"marrowbasin.example/quorumcast/internal/protocol/route"
)

const connectionCount, duration = 100, 20 * time.Second

var workloads = map[string]struct {
	size     int
	interval time.Duration
}{"small": {300, 200 * time.Millisecond}, "bulk": {1400, 10 * time.Millisecond}}

type result struct {
	sync.Mutex
	latencies          []time.Duration
	failedCount, bytes int
	openTimes          []time.Duration
}

func (r *result) print(name string) {
	r.Lock()
	defer r.Unlock()
	slices.Sort(r.latencies)
	at := func(p float64) time.Duration { return r.latencies[int(p*float64(len(r.latencies)-1))].Round(time.Millisecond) }
	fmt.Printf("%s: p50 %v p90 %v p99 %v, %.1f kB/s, %d of %d stalled\n", name, at(.5), at(.9), at(.99),
		float64(r.bytes)/connectionCount/duration.Seconds()/1000, r.failedCount, connectionCount)
}

func openTUN(name string) *os.File {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	request, _ := unix.NewIfreq(name)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err != nil || unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request) != nil {
		panic(err)
	}
	return os.NewFile(uintptr(descriptor), name)
}

func forward(from, to *os.File, delay time.Duration) {
	type packet struct {
		at   time.Time
		data []byte
	}
	queue := make(chan packet, 1<<16)
	go func() {
		for p := range queue {
			time.Sleep(time.Until(p.at))
			_, _ = to.Write(p.data)
		}
	}()
	for buffer := make([]byte, 2000); ; {
		if size, err := from.Read(buffer); err == nil && rand.Float64() >= 0.2 {
			queue <- packet{time.Now().Add(delay), slices.Clone(buffer[:size])}
		}
	}
}

type handler struct {
	*result
	workload string
	opened   sync.Map
}

func (h *handler) HandleOpened(t *tunnel.Tunnel) bool {
	if w := workloads[h.workload]; !t.IsInbound {
		h.opened.Store(t, time.Now())
		go func() {
			for start := time.Now(); time.Since(start) < duration; time.Sleep(w.interval) {
				message := make([]byte, w.size)
				binary.BigEndian.PutUint64(message, uint64(time.Now().UnixNano()))
				t.Send(message)
			}
			t.Close()
		}()
	}
	return true
}

func (h *handler) HandleDatagram(_ *tunnel.Tunnel, data []byte) {
	h.Lock()
	defer h.Unlock()
	h.latencies, h.bytes = append(h.latencies, time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(data))))), h.bytes+len(data)
}

func (h *handler) HandleClosed(t *tunnel.Tunnel, _ error) {
	if at, ok := h.opened.Load(t); ok && time.Since(at.(time.Time)) < duration {
		h.Lock()
		h.failedCount++
		h.Unlock()
	}
}

func simulate(name string, delay time.Duration) {
	w, r := workloads[name], new(result)
	for range connectionCount {
		ends, arrivals := [2]*netmodel.TCP{netmodel.NewTCP(1500, route.StallTimeout), netmodel.NewTCP(1500, route.StallTimeout)}, map[time.Duration][]func(){}
		var now time.Duration
		var poll func(int) bool
		poll = func(i int) bool {
			return ends[i].Poll(now, func(s netmodel.Segment) {
				if rand.Float64() < 0.2 {
					return
				}
				arrivals[now+delay] = append(arrivals[now+delay], func() {
					for _, m := range ends[1-i].Receive(now, s) {
						r.latencies, r.bytes = append(r.latencies, now-time.Duration(binary.BigEndian.Uint64(m.Data))), r.bytes+w.size
					}
					poll(1 - i)
				})
			})
		}
		for ; now < duration+time.Second; now += time.Millisecond {
			for _, arrive := range arrivals[now] {
				arrive()
			}
			if now >= time.Second && now%w.interval == 0 && ends[0].CountQueuedBytes()+w.size <= route.MaxQueuedBytes {
				ends[0].Write(netmodel.Message{Size: w.size + 30, Data: binary.BigEndian.AppendUint64(nil, uint64(now))})
			}
			if poll(1); !poll(0) {
				r.failedCount++
				break
			}
		}
	}
	r.print("model " + name)
}

func main() {
	delay, _ := time.ParseDuration(os.Args[2])
	h := &handler{result: new(result), workload: os.Args[len(os.Args)-1]}
	switch os.Args[1] {
	case "path":
		a, b := openTUN("tuna"), openTUN("tunb")
		go forward(a, b, delay)
		forward(b, a, delay)
	case "model":
		simulate(h.workload, delay)
	case "listen":
		config, _ := tunnel.NewTLSConfig("", "")
		ctx, cancel := context.WithTimeout(context.Background(), duration+16*time.Second)
		defer cancel()
		listener, _ := tunnel.Listen(ctx, ":443", config)
		_ = tunnel.Serve(ctx, listener, 7450, h)
		h.print("kernel " + h.workload)
	case "dial":
		var group sync.WaitGroup
		start := time.Now()
		for range connectionCount {
			group.Go(func() { tunnel.New(context.Background(), netip.MustParseAddrPort("10.0.0.1:7450")).Dial("10.0.0.1:443", h) })
		}
		group.Wait()
		for _, at := range h.opened.Range {
			h.openTimes = append(h.openTimes, at.(time.Time).Sub(start).Round(time.Millisecond))
		}
		slices.Sort(h.openTimes)
		fmt.Printf("  kernel: %d opened, p50 %v p90 %v; %d stalled\n", len(h.openTimes), h.openTimes[len(h.openTimes)/2], h.openTimes[len(h.openTimes)*9/10], h.failedCount)
	}
}
