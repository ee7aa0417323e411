package peer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// cancelDuringPause stores the order "open" at the station, pauses the station, and publishes the order's cancellation.
// The returned function resumes the station and its consumer. With isDropping, no datagram of the pause reaches the socket.
func (s *site) cancelDuringPause(isDropping bool) (resume func()) {
	s.station.actuator.isPaused = true
	s.publishSetpoint("open")
	node, socket := s.station.host.Node, &pausedNode{isFull: isDropping}
	s.station.host.Node = socket
	s.requirePublication(s.relay, s.signOrder("", record.Header{Tombstone: true}).File, nil)
	s.Run(3 * time.Second)
	return func() {
		s.station.host.Node = node
		for _, queued := range socket.queue {
			s.station.HandleQueuedPacket(s.Now(), queued.from, queued.data, starts.Arrival{Delay: s.Now() - queued.dueAt})
		}
		s.station.actuator.isPaused = false
	}
}

func (s *site) checkCancelledOrder() error {
	if slices.Contains(s.station.actuator.actions, "open") {
		return fmt.Errorf("the station ran the cancelled order %q", "open")
	}
	return nil
}

func TestCancellationInTheSocketOfAPausedStationAppliesDuringAnOutage(t *testing.T) {
	runSite(t, func(t *testing.T, s *site) {
		resume := s.cancelDuringPause(false)
		setOffline(true, s.station)
		s.Run(6 * time.Second)
		resume()
		s.Run(30 * time.Second)
		knownbug.ExpectFailure(t, "B3401", s.checkCancelledOrder())
	})
}

func TestStoredOrderDoesNotRunAfterAPauseWhileItsCancellationIsBehindABacklog(t *testing.T) {
	for name, isDropping := range map[string]bool{"queued datagrams": false, "dropped datagrams": true} {
		t.Run(name, func(t *testing.T) {
			runSite(t, func(t *testing.T, s *site) {
				s.station.host.DownlinkKbit = 150
				resume, payload := s.cancelDuringPause(isDropping), strings.Repeat("x", 200)
				for index := range 600 {
					header := record.Header{Subject: fmt.Sprint("other/", index)}
					s.requirePublication(s.relay, s.signOrder(payload, header).File, nil)
				}
				s.Run(17 * time.Second)
				resume()
				s.Run(2 * time.Minute)
				if !slices.Contains(s.station.actuator.actions, payload) {
					t.Fatal("the station ran no order of the backlog")
				}
				if err := s.checkCancelledOrder(); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}
