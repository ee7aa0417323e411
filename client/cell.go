package client

import "fmt"

// CellState says what a peer does in its radio cell.
type CellState string

// The values of CellState.
const (
	// CellBroadcasting and CellStandby are the states of a base with and without stations.
	CellBroadcasting CellState = "broadcasting"
	CellStandby      CellState = "standby"
	// CellJoining is the state of a station that no base has admitted, or whose base has become silent.
	CellJoining CellState = "joining"
	// CellServed means that the station's base supplies orders and checkpoints.
	CellServed CellState = "served"
	// CellUnserved means that the base is heard, but does not show that the station has the newest orders.
	CellUnserved CellState = "unserved"
)

// CellStatus describes the base or a station of a radio cell.
type CellStatus struct {
	State CellState `json:"state"`
	// Kbit is the rate of the channel, and StationCount the number of stations that the base has admitted.
	Kbit         float64 `json:"kbit"`
	StationCount int     `json:"station_count"`
	// Broadcast is the destination of a base's broadcasts, and Source their source, which the stations must list in cell.bases.
	Broadcast string `json:"broadcast,omitempty"`
	Source    string `json:"source,omitempty"`
	// Base and BaseName identify the base with which a station has a link. SilenceSeconds is the time since its last broadcast.
	Base           string  `json:"base,omitempty"`
	BaseName       string  `json:"base_name,omitempty"`
	SilenceSeconds float64 `json:"silence_s"`
	// BacklogCount counts the orders that a base has yet to broadcast, or the blocks that a station has yet to decode.
	BacklogCount int `json:"backlog_count"`
	// The counters are totals since the start. A base counts the broadcasts that it sent, and a station those that it received.
	Broadcasts        uint64 `json:"broadcasts"`
	BroadcastBytes    uint64 `json:"broadcast_bytes"`
	RepairRequests    uint64 `json:"repair_requests"`
	RefusedBroadcasts uint64 `json:"refused_broadcasts"`
}

// Describe returns one line for people.
func (s *CellStatus) Describe() string {
	switch {
	case s.Broadcast != "" && s.Source == "":
		return "base without a route to " + s.Broadcast
	case s.Broadcast != "":
		return fmt.Sprintf("base of %d stations on %g kbit/s, from %s to %s", s.StationCount, s.Kbit, s.Source, s.Broadcast)
	case s.Base == "":
		return "station without a link to a base"
	}
	return fmt.Sprintf("station of %s at %s, %s; no broadcast for %.0f s", s.BaseName, s.Base, s.State, s.SilenceSeconds)
}
