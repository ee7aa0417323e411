package scenario

import (
	"fmt"
	"slices"
)

// Cell makes each Size consecutive peers of a group share one half-duplex radio channel at the rates of their link.
type Cell struct {
	Size int `json:"size" scenario:"required"`
	// BaseGroup has one peer for each cell, which can broadcast to it. StandbyGroup, unless it is empty, has a second one.
	BaseGroup    string `json:"base_group" scenario:"required"`
	StandbyGroup string `json:"standby_group,omitempty"`
	// OverheadMilliseconds is added to the air time of each packet.
	OverheadMilliseconds float64 `json:"overhead_ms,omitempty"`
}

func (c *Cell) listBaseGroups() []string {
	if c.StandbyGroup == "" {
		return []string{c.BaseGroup}
	}
	return []string{c.BaseGroup, c.StandbyGroup}
}

// CountCells returns the number of cells of a group that has a Cell. The last one may have fewer stations.
func (g *Group) CountCells() int { return (g.Count + g.Cell.Size - 1) / g.Cell.Size }

// CellPeers lists the peers of one cell.
type CellPeers struct {
	// FirstStation and EndStation are the half-open range of the stations' indexes.
	FirstStation, EndStation int
	// Bases starts with the peer of base_group.
	Bases []int
}

// HasStation reports whether a peer is one of the stations. c may be nil.
func (c *CellPeers) HasStation(peerIndex int) bool {
	return c != nil && c.FirstStation <= peerIndex && peerIndex < c.EndStation
}

// IsOwnInCell reports whether Orders[orderIndex] targets any station that shares a channel with a peer.
func (p *Plan) IsOwnInCell(orderIndex, peerIndex int) bool {
	cell := p.Peers[peerIndex].Cell
	if !cell.HasStation(peerIndex) {
		return false
	}
	for station := cell.FirstStation; station < cell.EndStation; station++ {
		if p.IsOwn(orderIndex, station) {
			return true
		}
	}
	return false
}

// CheckRealProcesses returns an error if the scenario has a key that only the simulator supports.
func (s *Scenario) CheckRealProcesses() error {
	if slices.ContainsFunc(s.Groups, func(group Group) bool { return group.UDPBlocked || group.Cell != nil }) {
		return fmt.Errorf("scenario %s has udp_blocked or a cell; run it with 'simulate'", s.Name)
	}
	return nil
}

// scaleBaseGroups gives each base group one peer for each cell.
func (s *Scenario) scaleBaseGroups() {
	for _, group := range s.Groups {
		if group.Cell == nil || group.Cell.Size < 1 {
			continue
		}
		for _, name := range group.Cell.listBaseGroups() {
			if index := s.FindGroup(name); index >= 0 {
				s.Groups[index].Count = group.CountCells()
				s.Groups[index].SeedCount = min(s.Groups[index].SeedCount, group.CountCells())
			}
		}
	}
}

func (e *expander) addCells() {
	for groupIndex, group := range e.Scenario.Groups {
		if group.Cell == nil {
			continue
		}
		first, end := e.GetPeerRange(groupIndex)
		for cellIndex := range group.CountCells() {
			cell := &CellPeers{FirstStation: first + cellIndex*group.Cell.Size, EndStation: min(first+(cellIndex+1)*group.Cell.Size, end)}
			for _, name := range group.Cell.listBaseGroups() {
				baseIndex := e.groupOffsets[e.Scenario.FindGroup(name)] + cellIndex
				cell.Bases, e.Peers[baseIndex].Cell = append(cell.Bases, baseIndex), cell
			}
			for peerIndex := cell.FirstStation; peerIndex < cell.EndStation; peerIndex++ {
				e.Peers[peerIndex].Cell = cell
			}
			e.Cells = append(e.Cells, cell)
		}
	}
}

func (v *validator) checkCells() {
	var usedNames []string
	for index, group := range v.scenario.Groups {
		if group.Cell == nil {
			continue
		}
		path := fmt.Sprintf("groups[%d].cell", index)
		v.checkRange(path+".size", float64(group.Cell.Size), 1, maxPeerCount)
		v.checkRange(path+".overhead_ms", group.Cell.OverheadMilliseconds, 0, maxMilliseconds)
		v.require(!group.UDPBlocked, path, "requires a group without udp_blocked")
		for position, name := range group.Cell.listBaseGroups() {
			namePath := path + [...]string{".base_group", ".standby_group"}[position]
			if v.checkGroupName(namePath, name); v.err != nil {
				return
			}
			bases := &v.scenario.Groups[v.scenario.FindGroup(name)]
			v.require(bases.Count == group.CountCells(), namePath, "group %q has %d peers, expected one for each of %d cells", name, bases.Count, group.CountCells())
			v.require(bases.Cell == nil && !bases.UDPBlocked, namePath, "group %q has a cell or udp_blocked", name)
			v.require(!slices.Contains(usedNames, name), namePath, "group %q already holds the bases of a cell", name)
			usedNames = append(usedNames, name)
		}
	}
}
