package delivery

import (
	"cmp"
	"maps"
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
)

// maxMarkerCount bounds consumerState.Markers. The earliest entries are forgotten first.
const maxMarkerCount = 1024

// recordMarker applies client.Acknowledgement.Marker.
func (l *Log) recordMarker(state *consumerState, entry store.Entry, acknowledgement client.Acknowledgement) {
	if acknowledgement.Marker == 0 {
		return
	} else if !entry.OneShot {
		state.FirstMarkedSetpoint = min(cmp.Or(state.FirstMarkedSetpoint, entry.Sequence), entry.Sequence)
		return
	}
	markers := map[uint64]uint64{}
	for _, command := range l.listMarkedEntries(state) {
		markers[command.Sequence] = state.Markers[command.Sequence]
	}
	if delete(markers, entry.Sequence); acknowledgement.Result != client.ResultFailed {
		markers[entry.Sequence] = acknowledgement.Marker
		l.recordReportTime(state, entry)
	}
	state.Markers = markers
}

// listMarkedEntries returns the entries of state.Markers whose loss would still be reported.
func (l *Log) listMarkedEntries(state *consumerState) (entries []store.Entry) {
	sequences := slices.Sorted(maps.Keys(state.Markers))
	for _, sequence := range sequences[max(0, len(sequences)-maxMarkerCount):] {
		if entry, _ := l.store.GetEntry(sequence); l.isReportRecent(state, entry) && !state.Failed.contains(sequence) {
			entries = append(entries, entry)
		}
	}
	return entries
}

func (l *Log) listMarkedCommands(state *consumerState) (commands []client.MarkedCommand) {
	ordered, lastSequences := *state, map[string]uint64{}
	ordered.Options.IncludeSuperseded = false
	for _, entry := range l.listMarkedEntries(state) {
		if _, exists := lastSequences[entry.Subject]; !exists {
			last, _ := l.findLastRun(&ordered, entry.Subject, l.config.Assess)
			lastSequences[entry.Subject] = last.Sequence
		}
		commands = append(commands, client.MarkedCommand{
			ID: entry.ID.String(), Subject: entry.Subject, Marker: state.Markers[entry.Sequence], Applied: state.Applied.contains(entry.Sequence),
			Last: lastSequences[entry.Subject] == entry.Sequence,
		})
	}
	return commands
}
