package daemon

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/cell"
)

func TestUnservedStationNamesTheLikelyCause(t *testing.T) {
	const now = 2 * time.Minute
	base, other := netip.MustParseAddrPort("192.0.2.1:7450"), netip.MustParseAddrPort("192.0.2.2:7450")
	broadcast := []byte{0}
	for !cell.IsBroadcast(broadcast) {
		broadcast[0]++
	}
	for _, test := range []struct {
		arrival  datagram
		state    cell.State
		expected string
	}{
		{datagram{address: base, data: []byte("unicast")}, cell.StateJoining, "has arrived for 2m0s; check that the base runs"},
		{datagram{address: other, data: broadcast}, cell.StateJoining, "but one came from 192.0.2.2:7450"},
		{datagram{address: base, data: broadcast}, cell.StateJoining, "has admitted this station yet"},
		{datagram{address: base, data: broadcast}, cell.StateUnserved, "is heard, but does not show"},
	} {
		driver := cellDriver{settings: cell.Settings{Bases: []netip.AddrPort{base}}}
		driver.recordArrival(now, test.arrival)
		if message := driver.describeUnservedStation(&cell.Status{State: test.state}, now); !strings.Contains(message, test.expected) {
			t.Errorf("message %q, expected it to contain %q", message, test.expected)
		}
	}
}
