package orderset

import "marrowbasin.example/quorumcast/record"

// ListCommands returns the commands of a subject that match targets and have at least lowestVersion, superseded or not.
// One can appear twice. The result is valid until x changes.
func (x *Index) ListCommands(subject Subject, targets []string, lowestVersion int64) (commands []*Entry) {
	view := x.newSubjectView()
	for _, target := range append([]string{universalTarget}, targets...) {
		for command := range view.iterateSeries(target, seriesKey{subject, true}, record.MaxRank) {
			if command.Rank().Version < lowestVersion {
				break
			}
			commands = append(commands, command)
		}
	}
	return commands
}
