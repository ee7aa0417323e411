package process

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	ethernetHeaderSize = 14
	radioMTU           = 576
	initiationType     = 0x01
	radioOverhead      = 20 * time.Millisecond
	radioQueueLimit    = 4 * time.Second
	// maxFramesInFlight exceeds what the queue and the delay can hold.
	maxFramesInFlight = 1024
)

// radioChannel is a half-duplex radio channel between network interfaces, in user space, since tc has no queue that both
// directions share and not every kernel has netem. Stations do not hear each other, and each loses a broadcast independently.
// ARP is free, as with radios that answer it locally.
type radioChannel struct {
	kbit, lossPercent float64
	delay, jitter     time.Duration
	// dropsInitiations keeps each link across the channel from opening.
	dropsInitiations atomic.Bool

	mutex sync.Mutex
	// ports starts with that of the base station.
	ports   []*radioPort
	idleAt  time.Time
	airTime time.Duration
}

type radioPort struct {
	socket *os.File
	// address is that of the station, and is nil for the base station.
	address  net.HardwareAddr
	arrivals chan radioFrame
}

type radioFrame struct {
	data      []byte
	arrivesAt time.Time
}

// attachPort connects an interface of the test's namespace, whose other end has address, until the test ends.
func (c *radioChannel) attachPort(t testing.TB, name string, address net.HardwareAddr) {
	device, err := net.InterfaceByName(name)
	requireSuccess(t, err)
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	requireSuccess(t, err)
	allProtocols := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	requireSuccess(t, unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: allProtocols, Ifindex: device.Index}))
	port := &radioPort{socket: os.NewFile(uintptr(descriptor), name), address: address, arrivals: make(chan radioFrame, maxFramesInFlight)}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ports = append(c.ports, port)
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	goroutines.Go(func() {
		buffer := make([]byte, 1<<16)
		for size, err := port.socket.Read(buffer); err == nil; size, err = port.socket.Read(buffer) {
			c.transmitFrame(port, bytes.Clone(buffer[:size]))
		}
	})
	goroutines.Go(func() {
		defer func() { _ = port.socket.Close() }()
		for {
			select {
			case frame := <-port.arrivals:
				time.Sleep(time.Until(frame.arrivesAt))
				_, _ = port.socket.Write(frame.data) // A failure is one more loss.
			case <-t.Context().Done():
				return
			}
		}
	})
}

func (c *radioChannel) transmitFrame(sender *radioPort, frame []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var receivers []*radioPort
	for _, port := range c.ports {
		isAddressed := port.address == nil || frame[0]&1 == 1 || bytes.Equal(frame[:6], port.address)
		if (port.address == nil) != (sender.address == nil) && isAddressed {
			receivers = append(receivers, port)
		}
	}
	protocol, packet, now := binary.BigEndian.Uint16(frame[12:]), frame[ethernetHeaderSize:], time.Now()
	if protocol == unix.ETH_P_ARP {
		for _, port := range receivers {
			_, _ = port.socket.Write(frame) // ARP repeats its request.
		}
	}
	if protocol != unix.ETH_P_IP || len(receivers) == 0 || len(packet) > radioMTU || c.idleAt.Sub(now) > radioQueueLimit {
		return
	}
	if headerSize := 4 * int(packet[0]&0xf); packet[9] == unix.IPPROTO_UDP {
		clear(packet[headerSize+6 : headerSize+8]) // The sender left the checksum to an offload that this copy bypasses.
		if c.dropsInitiations.Load() && bytes.HasPrefix(packet[headerSize+8:], []byte{initiationType}) {
			return
		}
	}
	duration := radioOverhead + time.Duration(float64(len(packet))*8e6/c.kbit)
	c.idleAt, c.airTime = now.Add(max(c.idleAt.Sub(now), 0)+duration), c.airTime+duration
	arrivesAt := c.idleAt.Add(c.delay + rand.N(c.jitter+1))
	for _, port := range receivers {
		if 100*rand.Float64() >= c.lossPercent && len(port.arrivals) < maxFramesInFlight {
			port.arrivals <- radioFrame{frame, arrivesAt}
		}
	}
}

// measureUse returns the percentage of the time of run for which the channel was busy.
func (c *radioChannel) measureUse(run func()) float64 {
	getAirTime := func() time.Duration {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.airTime
	}
	startTime, initial := time.Now(), getAirTime()
	run()
	return 100 * float64(getAirTime()-initial) / float64(time.Since(startTime))
}
