package cluster

import (
	"crypto/rand"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/hostile"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

// runOutsider drives a hostile peer without credentials. It has no core and no disk, so it needs no daemon.
// Its clock is the time since the start of the warm-up.
func (p *peerProcess) runOutsider() error {
	device, readClock := p.workload.Enroll(p.config.PeerIndex), func() time.Duration { return p.clock.now() - p.plan.Start }
	config := peer.Config{
		Chain: p.workload.Generations[0].Chain, Certificate: device.Certificate, DeviceKey: device.Key, Logger: p.logger,
		PublicKeyCost: scenario.ConvertMilliseconds(p.plan.GetGroup(p.config.PeerIndex).VerifyMilliseconds),
	}
	_, _ = rand.Read(config.Seed[:]) // It never returns an error.
	outsider, err := hostile.New(readClock(), hostile.Config{Workload: p.workload, PeerIndex: p.config.PeerIndex, TimeZero: -p.plan.Start, Core: config})
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	var effects peer.Effects
	timer := time.NewTimer(0)
	applyEvent := func(handle func(now time.Duration)) {
		mutex.Lock()
		defer mutex.Unlock()
		now := readClock()
		handle(now)
		outsider.Flush(now, &effects)
		for _, packet := range effects.Packets {
			_, _ = p.socket.WriteToUDPAddrPort(packet.Data, packet.To) // A failure is a lost packet.
		}
		effects.Reset()
		timer.Reset(outsider.NextDeadline() - readClock())
	}
	go func() {
		for range timer.C {
			applyEvent(outsider.HandleTimer)
		}
	}()
	results := make(chan error, 2)
	go func() {
		for buffer := make([]byte, maxFrameSize); ; {
			size, from, err := p.socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				results <- err
				return
			}
			applyEvent(func(now time.Duration) { outsider.HandlePacket(now, from, buffer[:size]) })
		}
	}()
	go func() { results <- p.serveCommands() }()
	return <-results
}
