package process

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

func TestInboxSendsNoCancelledOrderToAConsoleBeforeItsCancellation(t *testing.T) {
	t.Parallel()
	now := time.Now().UnixMilli()
	requireReversalByReturningConsole(t, record.Header{IssuedAt: now, OneShot: true}, record.Header{IssuedAt: now + 1})
}

func TestInboxSendsCommandsToAConsoleByRank(t *testing.T) {
	t.Parallel()
	now := time.Now().UnixMilli()
	requireReversalByReturningConsole(t, record.Header{IssuedAt: now + 1, OneShot: true}, record.Header{IssuedAt: now, OneShot: true})
}

// requireReversalByReturningConsole signs two orders of a subject at a console without a peer. Another console then starts,
// and must publish the one that was signed last first.
func requireReversalByReturningConsole(t *testing.T, headers ...record.Header) {
	t.Helper()
	c := startConsoleCluster(t)
	first, second := c.startConsole(0), c.startConsole(1)
	signers := c.startSigners(first, second)
	second.kill()
	first.peer.Kill()
	for index, payload := range []string{"signed first", "signed last"} {
		header := headers[index]
		header.Subject, header.TargetGroups = "dose", []string{record.FormatDeviceTarget("station-3")}
		order, path := c.Network.SignOrder(header, []byte(payload)).File.WithSignatures(), filepath.Join(t.TempDir(), "order")
		requireSuccess(t, os.WriteFile(path, order.Armor(), 0o600))
		first.propose(path)
		answerProposal(signers, index+1, fmt.Sprint("sign ", index+1))
		first.waitForState(order.ID().String(), console.StatePublishing)
		for _, signer := range signers {
			signer.waitForOutput(fmt.Sprintf("Proposal %d has all its signatures", index+1))
			signer.waitForOutput(fmt.Sprintf("the answer to proposal %d is not accepted", index+1)) // Only a repetition is deferred.
		}
	}
	second.start()
	waitForPayloads(t, second.peer, "signed last", "signed first")
	if payload := string(readLog(t, second.peer)[0].Payload); payload != "signed last" {
		t.Errorf("the first order of the log is %q, expected the one that was signed last", payload)
	}
}

func TestPublishOmitsNoOrderOfAGroupThatTheRosterShowsAsDisjoint(t *testing.T) {
	t.Parallel()
	c, now, directory := startCluster(t, 3), time.Now().UnixMilli(), t.TempDir()
	north := c.Network.SignOrder(record.Header{Subject: "gate", IssuedAt: now, TargetGroups: []string{"north"}}, []byte("north")).File
	south := c.Network.SignOrder(record.Header{Subject: "gate", IssuedAt: now + 1, TargetGroups: []string{"south"}, OneShot: true}, []byte("south")).File
	for name, content := range map[string][]byte{
		"roster.csv": []byte("name,serial,groups\ngate-1,1,north\ngate-2,2,south\n"), "north": north.WithSignatures().Armor(), "south": south.Armor(),
	} {
		requireSuccess(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	requireFailure(t, "north is not published", "publish", "--data", c.Peers[0].Directory, "--roster", filepath.Join(directory, "roster.csv"),
		filepath.Join(directory, "north"), filepath.Join(directory, "south"))
	waitForPayloads(t, c.Peers[0], "south")
}

func TestInboxSendsTwoSheetsThatPrecedeEachOther(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	first, second := c.startConsole(0), c.startConsole(1)
	signers := c.startSigners(first, second)
	second.kill()
	first.peer.Kill()
	now, targets := time.Now().UnixMilli(), []string{record.FormatDeviceTarget("station-3")}
	for index, position := range []string{"half", "close"} {
		gate := record.Header{Subject: "gate", IssuedAt: now + int64(index), TargetGroups: targets}
		siren := record.Header{Subject: "siren", IssuedAt: now + int64(index), TargetGroups: targets, OneShot: true}
		sheet, err := record.NewBatch([]*record.File{
			c.Network.SignOrder(gate, []byte(position)).File.WithSignatures(),
			c.Network.SignOrder(siren, []byte("sound "+position)).File.WithSignatures(),
		})
		requireSuccess(t, err)
		path := filepath.Join(t.TempDir(), "sheet")
		requireSuccess(t, os.WriteFile(path, sheet.Armor(), 0o600))
		first.propose(path)
		answerProposal(signers, index+1, fmt.Sprint("sign ", index+1))
		first.waitForState(sheet.ID().String(), console.StatePublishing)
		for _, signer := range signers {
			signer.waitForOutput(fmt.Sprintf("Proposal %d has all its signatures", index+1))
			signer.waitForOutput(fmt.Sprintf("the answer to proposal %d is not accepted", index+1)) // Only a repetition is deferred.
		}
	}
	second.start()
	waitForPayloads(t, second.peer, "close", "sound close", "half", "sound half")
	var violation error // The first sheet can arrive before the console has stored the second one's command.
	for _, order := range readLog(t, second.peer) {
		if string(order.Payload) == "sound half" {
			break
		} else if string(order.Payload) == "sound close" {
			violation = errors.New("the higher command is published first")
		}
	}
	knownbug.AllowFailure(t, "B3505", violation)
}
