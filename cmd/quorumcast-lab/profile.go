package main

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
)

// profiler writes the files of --cpuprofile and --memprofile.
type profiler struct {
	cpuFile      *os.File
	heapPath     string
	liveHeap     [1]metrics.Sample
	maxHeapBytes uint64
	heapError    error
}

// startProfiler starts the profiles whose paths are not empty.
func startProfiler(cpuPath, heapPath string) (*profiler, error) {
	p := &profiler{heapPath: heapPath, liveHeap: [1]metrics.Sample{{Name: "/gc/heap/live:bytes"}}}
	if cpuPath == "" {
		return p, nil
	}
	var err error
	if p.cpuFile, err = os.Create(cpuPath); err != nil {
		return nil, fmt.Errorf("write --cpuprofile: %w", err)
	}
	if err := pprof.StartCPUProfile(p.cpuFile); err != nil {
		return nil, errors.Join(err, p.cpuFile.Close())
	}
	return p, nil
}

// sampleHeap replaces the heap profile if the last collection found the largest live heap so far.
func (p *profiler) sampleHeap() {
	if p.heapPath == "" {
		return
	}
	metrics.Read(p.liveHeap[:])
	if heapBytes := p.liveHeap[0].Value.Uint64(); heapBytes > p.maxHeapBytes {
		p.maxHeapBytes = heapBytes
		runtime.GC() // The profile lags behind the collector until a sweep has finished.
		metrics.Read(p.liveHeap[:])
		p.maxHeapBytes = max(p.maxHeapBytes, p.liveHeap[0].Value.Uint64())
		if err := writeFile(p.heapPath, pprof.WriteHeapProfile); err != nil {
			p.heapError = fmt.Errorf("write --memprofile: %w", err)
		}
	}
}

func (p *profiler) stop() error {
	if p.cpuFile == nil {
		return p.heapError
	}
	pprof.StopCPUProfile()
	return errors.Join(p.heapError, p.cpuFile.Close())
}
