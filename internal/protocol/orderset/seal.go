package orderset

import "marrowbasin.example/quorumcast/record"

// ComputeLatestSealStart returns the issue time from which the seal of rotation certainly lists every order that its
// drafter held. That is after ComputeSealedWindowStart if the seal ends over MaxIssueLead after the rotation's time, since
// either its newest order was postdated or the drafting clock was slow.
func ComputeLatestSealStart(rotation *record.Rotation) int64 {
	if !mayHaveSlowClock(rotation) {
		return ComputeSealedWindowStart(rotation)
	}
	return ComputeWindowStart(rotation.Seal[len(rotation.Seal)-1].LastPosition)
}

// EstimateDraftTime returns the Unix milliseconds at which rotation was drafted, or a lower bound if its clock was slow.
// wallTime is the present.
func EstimateDraftTime(rotation *record.Rotation, wallTime int64) int64 {
	if mayHaveSlowClock(rotation) {
		if newestIssuedAt := rotation.Seal[len(rotation.Seal)-1].LastPosition; newestIssuedAt <= wallTime+MaxIssueLead.Milliseconds() {
			return newestIssuedAt
		}
	}
	return rotation.IssuedAt
}

// mayHaveSlowClock reports whether the seal ends over MaxIssueLead after the rotation's time, and fits the window of that end.
func mayHaveSlowClock(rotation *record.Rotation) bool {
	if len(rotation.Seal) == 0 || rotation.IssuedAt == 0 {
		return false
	}
	newestIssuedAt := rotation.Seal[len(rotation.Seal)-1].LastPosition
	return newestIssuedAt > rotation.IssuedAt+MaxIssueLead.Milliseconds() && rotation.Seal[0].FirstPosition >= ComputeWindowStart(newestIssuedAt)
}
