package peer

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// newCommandBatch returns commands for one subject. Like the rows of a batch, each has the previous one as its signed predecessor.
func (f *testFleet) newCommandBatch(commandCount int) (commands []credentials.Order, texts []string) {
	header := gateCommand
	for index := range commandCount {
		texts = append(texts, fmt.Sprint("dose ", index))
		commands = append(commands, f.newAgedOrder(header, time.Duration(commandCount-index)*time.Millisecond, texts[index], 200))
		header.Predecessor = commands[index].ID.Prefix()
	}
	return commands, texts
}

// The source lacks the first commands when it passes on the later ones, so it cannot name them.
func TestNoPathLetsACommandOvertakeItsSignedPredecessor(t *testing.T) {
	runOnEachPath(t, func(_ *testing.T, f *pathFleet) {
		f.LossRate = 0
		commands, texts := f.newCommandBatch(4)
		for _, index := range []int{3, 2, 0, 1} {
			f.publishAt(commands[index], f.source)
			f.Run(time.Second)
		}
		f.Run(time.Second)
		f.requireActions(f.station, texts...)
	})
}

// runCommandBatch returns the least number of commands of a batch that a station of class has run.
func runCommandBatch(t *testing.T, class record.LinkClass, commandCount int) (runCount int) {
	f := newTestFleet(t, 1)
	f.Jitter = 5 * time.Millisecond
	relays := f.addRelays(0)
	stations := []*testPeer{f.addStation(class, relays...), f.addStation(class, relays[1:]...)}
	f.settle()
	commands, _ := f.newCommandBatch(commandCount)
	for _, command := range commands {
		f.publishAt(command, relays[0])
	}
	for _, station := range stations {
		f.requireDeliveries(commands, 5*time.Minute, station)
	}
	f.settle()
	return min(len(stations[0].actuator.actions), len(stations[1].actuator.actions))
}

func TestBatchOfCommandsForOneSubjectRunsWhole(t *testing.T) {
	t.Parallel()
	const commandCount = 200
	for _, class := range []record.LinkClass{cellularClass, meteredClass, narrowbandClass} {
		if runCount := runCommandBatch(t, class, commandCount); runCount != commandCount {
			t.Errorf("%v kbit/s: a station ran %d commands, expected %d", class.DownlinkKbit, runCount, commandCount)
		}
	}
}

func TestLaterCommandsDoNotExtendTheWaitForAPredecessorThatNeverComes(t *testing.T) {
	t.Parallel()
	f := newLinkPath(t, 1)
	f.LossRate = 0
	header := gateCommand
	header.Predecessor = 1
	for start := f.Now(); len(f.station.actuator.actions) == 0; f.Run(2 * time.Second) {
		if f.Now() > start+successor.GapTimeout+6*time.Second {
			t.Fatalf("the first command has not run after %v", f.Now()-start)
		}
		command := f.newAgedOrder(header, 0, "dose", 0)
		header.Predecessor = command.ID.Prefix()
		f.publishAt(command, f.source)
	}
}
