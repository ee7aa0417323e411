package overlay

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

var uhfLink = scenario.Link{UpKbit: 9.6, DownKbit: 9.6, DelayMilliseconds: 150, QueueMilliseconds: 4000, MTU: 576}

func TestRestartedSlowLeafAsksForSamplesOnlyIfItsFormerNeighborsAreGone(t *testing.T) {
	t.Parallel()
	groups := []scenario.Group{newGroup("seed", 3, 3, wiredLink), newGroup("relay", 60, 0, wiredLink), newGroup("leaf", 1, 0, uhfLink)}
	for _, hasFormerNeighbors := range []bool{true, false} {
		runOnSeeds(t, 120, groups, func(f *fleet) {
			f.runUntil(0)
			leaf := f.listGroup("leaf")[0]
			leaf.savedState = leaf.encodeState(f.getTime())
			if leaf.start(); !hasFormerNeighbors {
				for _, c := range slices.Clone(leaf.book.candidates) {
					leaf.book.removeCandidate(c)
				}
			}
			contacts := map[*contact]bool{}
			f.runSampling(8*time.Second, func() {
				for _, c := range leaf.discovery.contacts {
					contacts[c] = true
				}
			})
			sampleCount := 0
			for c := range contacts {
				sampleCount += int(encodeBool(!c.omitsSample))
			}
			if len(contacts) < joinAnswerCount || hasFormerNeighbors != (sampleCount < joinAnswerCount) {
				t.Errorf("seed %d, former neighbors %t: %d queries of which %d ask for a sample, expected %d and fewer samples only with those",
					f.plan.Scenario.Seed, hasFormerNeighbors, len(contacts), sampleCount, joinAnswerCount)
			}
			if f.runUntil(time.Minute); len(leaf.listNeighbors()) < minLinkCount {
				t.Errorf("seed %d: %d neighbors, expected at least %d", f.plan.Scenario.Seed, len(leaf.listNeighbors()), minLinkCount)
			}
		})
	}
}
