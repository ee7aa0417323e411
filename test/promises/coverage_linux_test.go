package promises

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// surveyOrder records the coverage report of the honest peers, and then that of the revoked device.
func (r *run) surveyOrder(id string) {
	r.surveyDevices(id, r.peers)
	r.surveyDevices(id, []*peer{r.stolenDevice})
}

// surveyDevices runs the coverage command with the rows of devices. One that the report omits gets an empty state.
func (r *run) surveyDevices(id string, devices []*peer) {
	roster, err := os.ReadFile(filepath.Join(r.directory, "roster.csv"))
	r.requireSuccess(err)
	rows := slices.Collect(bytes.Lines(roster)) // the header, and then the devices in the order of enrollment
	selected := slices.Clone(rows[0])
	for _, device := range devices {
		selected = append(selected, rows[1+device.index]...)
	}
	rosterPath := filepath.Join(r.directory, fmt.Sprintf("roster-%d.csv", r.fileCount.Add(1)))
	r.requireSuccess(os.WriteFile(rosterPath, selected, 0o600))

	var report struct {
		Stations []struct {
			Serial int    `json:"serial"`
			State  string `json:"state"`
		} `json:"stations"`
	}
	arguments := []string{"coverage", "--json", "--data", r.peers[controlRoomIndex].directory, "--roster", rosterPath, id}
	r.requireSuccess(json.Unmarshal(r.runCommand(arguments...), &report))
	states := map[int]string{}
	for _, station := range report.Stations {
		states[station.Serial] = station.State
	}
	for _, device := range devices {
		device.recordEvent(event{Kind: kindSurveyed, Entry: entry{ID: id}, Detail: states[device.index]})
	}
}
