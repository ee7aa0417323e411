package successor

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

func newCommandEntry(subject string, issuedAt int64) *orderset.Entry {
	entry := &orderset.Entry{Subject: orderset.NewSubject(subject), Generation: 1, IssuedAt: issuedAt, OneShot: true}
	binary.BigEndian.PutUint64(entry.ID[:], uint64(issuedAt))
	return entry
}

// computeProgressTime is GetProgressTime by its definition.
func (t *Tracker) computeProgressTime(command *orderset.Entry) time.Duration {
	progressAt := wire.Never
	for _, g := range t.gaps[command.Subject] {
		if orderset.CompareRanks(g.command, command) <= 0 {
			progressAt = min(progressAt, g.progressAt)
		}
	}
	if progressAt == wire.Never {
		progressAt = wire.Past
	}
	for _, g := range t.filledGaps {
		if g.command.Subject == command.Subject && orderset.CompareRanks(g.command, command) <= 0 {
			progressAt = max(progressAt, g.progressAt)
		}
	}
	for _, order := range t.delayedOrders {
		if order.entry.Subject == command.Subject && orderset.CompareRanks(order.entry, command) < 0 {
			progressAt = max(progressAt, order.completedAt+releaseMargin)
		}
	}
	return progressAt
}

func TestProgressTimesMatchTheirDefinition(t *testing.T) {
	for seed := range uint64(200) {
		random, tracker := rand.New(rand.NewPCG(seed, 0)), startTracker(map[string][]byte{}, new([]byte))
		var commands []*orderset.Entry
		tracker.delayedOrders = map[uint64]*delayedOrder{}
		drawTime := func() time.Duration { return time.Duration(random.IntN(20)) * time.Second }
		for issuedAt := range int64(30) {
			command := newCommandEntry([]string{"gate", "gate", "pump"}[random.IntN(3)], 1+issuedAt)
			if commands = append(commands, command); random.IntN(4) == 0 {
				tracker.delayedOrders[command.ID.Prefix()] = &delayedOrder{entry: command, completedAt: drawTime()}
			}
		}
		for now := time.Duration(0); now < 100*time.Second; now += 2 * time.Second {
			switch command := commands[random.IntN(len(commands))]; random.IntN(5) {
			case 0:
				tracker.releaseDelayedOrder(command.ID.Prefix())
			case 1:
				tracker.insertHeader(&pendingHeader{Entry: *command})
				tracker.closeGaps(now)
			case 2:
				tracker.expireFilledGaps(now)
			default:
				tracker.addGap(gap{command: command, predecessorPrefix: command.ID.Prefix() - 1, progressAt: now - drawTime()})
			}
			for _, command := range commands {
				isMissing := slices.ContainsFunc(tracker.gaps[command.Subject], func(g gap) bool {
					return g.command.ID == command.ID && !tracker.IsHeaderKnown(g.predecessorPrefix)
				})
				actual, expected := tracker.GetProgressTime(command), tracker.computeProgressTime(command)
				if actual != expected || tracker.isPredecessorMissing(command) != isMissing {
					t.Fatalf("seed %d: progress of %+v at %v, expected %v and isPredecessorMissing %t", seed, command, actual, expected, isMissing)
				}
			}
		}
	}
}

func TestQuestionsAboutOneSubjectShareOnePassOverItsGaps(t *testing.T) {
	tracker := startTracker(map[string][]byte{}, new([]byte))
	var commands []*orderset.Entry
	for index := range int64(100) {
		commands = append(commands, newCommandEntry("gate", 2+2*index))
		tracker.addGap(gap{command: commands[index], predecessorPrefix: uint64(1 + 2*index), progressAt: time.Second})
	}
	tracker.GetProgressTime(commands[0])
	clear(tracker.gaps[commands[0].Subject]) // A further pass would dereference their nil commands.
	for _, command := range commands {
		if progressAt := tracker.GetProgressTime(command); progressAt != time.Second || !tracker.IsLowerOrderMissing(command) {
			t.Fatalf("progress of %+v at %v, expected 1s and a missing predecessor", command, progressAt)
		}
	}
}
