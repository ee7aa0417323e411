package process

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestWithdrawalBindsAConsoleThatLackedTheProposal(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	first, second := c.startConsole(0), c.startConsole(1)
	id := first.proposeText("gate", "mistake")
	withdraw := []string{"propose", "--console", first.url, "--token-file", first.tokenPath, "--console", second.url, "--token-file", second.tokenPath, "--withdraw"}
	requireFailure(t, "has no proposal", append(withdraw, strings.Repeat("0", 64))...)
	runProgram(t, executable, append(withdraw, id)...)
	second.kill()
	second.start()
	request := signRecord(t, c.Network.Chain, first.getProposal(id).Record, c.Network.Administrators[:credentials.Threshold]...)
	err := second.operator.Call(t.Context(), http.MethodPost, "/v1/proposals", request, &console.Proposal{})
	if state := second.getProposal(id).State; !client.HasCode(err, console.CodeConflict) || state != console.StateWithdrawn {
		t.Errorf("the signatures got the error %v and the proposal is %s, expected a conflict and withdrawn", err, state)
	}
}

func TestDraftWithASlowClockOutranksAnOpenProposal(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p, path := c.startConsole(0), filepath.Join(t.TempDir(), "close")
	earlier := p.getProposal(p.proposeText("gate", "open"))
	runProgram(t, executable, "order", "create", "--chain", writeConsoleFile(t, "chain", c.Network.Chain.Armor()), "--subject", "gate", "--out", path,
		"--payload", writeConsoleFile(t, "payload", []byte("close")), "--issued-at", time.Now().Add(-time.Minute).Format(time.RFC3339),
		"--console", p.url, "--token-file", p.tokenPath)
	if later := p.getProposal(p.propose(path)); later.Orders[0].Version <= earlier.Orders[0].Version {
		t.Errorf("the later draft has version %d, expected more than %d", later.Orders[0].Version, earlier.Orders[0].Version)
	}
}

func TestInboxSendsItsSignatureToAConsoleThatReturnsWhileTheOtherCannotPublish(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	first, second := c.startConsole(0), c.startConsole(1)
	signers := c.startSigners(first, second)
	id := first.proposeText("gate", "close", "--console", second.url, "--token-file", second.tokenPath)
	for _, signer := range signers {
		signer.waitForOutput("PROPOSAL 1\n")
	}
	first.peer.Kill()
	second.kill()
	answerProposal(signers, 1, "sign 1")
	for _, signer := range signers {
		signer.waitForOutput("has all its signatures")
	}
	first.waitForProposal(id, "a delay", func(proposal console.Proposal) bool { return proposal.Detail != "" })
	time.Sleep(time.Second) // An inbox reviews its retries twice a second.
	second.start()
	waitForPayloads(t, second.peer, "close")
}

func TestInboxSaysThatItOmitsReplacedOrders(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p, now := c.startConsole(0), time.Now().UnixMilli()
	for index, payload := range []string{"open", "close", "close", "close"} {
		header := record.Header{Subject: "gate", IssuedAt: now + int64(index), TargetGroups: []string{record.FormatDeviceTarget(fmt.Sprint("gate-", index))}}
		c.publishOrder(c.Peers[0], c.Network.SignOrder(header, []byte(payload)))
	}
	p.propose("--subject", "gate", "--text", "close", "--group", "*")
	startSigner(t, c.Network.Chain, c.Network.Administrators[0], "--console", p.url).waitForOutput(`"close" or 1 other order NOT SHOWN → "close"`)
}

func TestPublishReportsAnotherDesksCommandBesideItsOwnException(t *testing.T) {
	t.Parallel()
	c, now := startCluster(t, 3), time.Now().UnixMilli()
	newOrder := func(offset int64, target string, isCommand bool) credentials.Order {
		return c.Network.SignOrder(record.Header{Subject: "gate", IssuedAt: now + offset, TargetGroups: []string{target}, OneShot: isCommand}, nil)
	}
	setpoint, exception := newOrder(0, "intakes", false), newOrder(1, record.FormatDeviceTarget("station-2"), false)
	command := c.publishOrder(c.Peers[0], newOrder(2, record.FormatDeviceTarget("station-3"), true))
	output, err := exec.Command(executable, "publish", "--data", c.Peers[0].Directory, c.writeRecordFile(setpoint.File), c.writeRecordFile(exception.File)).CombinedOutput()
	if failure, isExit := errors.AsType[*exec.ExitError](err); !isExit || failure.ExitCode() != 7 || !strings.Contains(string(output), command.ID.String()) {
		t.Errorf("error %v and output %q, expected exit status 7 and the command's ID", err, output)
	}
}

func TestPublishOmitsTheOrdersThatDependOnARefusedOne(t *testing.T) {
	t.Parallel()
	c, now := startCluster(t, 3), time.Now().UnixMilli()
	arguments := []string{"publish", "--data", c.Peers[0].Directory}
	for _, row := range []struct {
		subject, device, payload string
		offset                   int64
		isCommand                bool
	}{
		{"dose", "a", "refused", 5, true}, {"dose", "a", "later command", 6, true}, {"dose", "b", "other device", 7, true},
		{"gate", "a", "refused", 5, false}, {"gate", "a", "lower setpoint", 4, false}, {"gate", "a", "higher setpoint", 6, false},
	} {
		header := record.Header{Subject: row.subject, IssuedAt: now + row.offset, TargetGroups: []string{record.FormatDeviceTarget(row.device)}, OneShot: row.isCommand}
		file := c.Network.SignOrder(header, []byte(row.payload)).File
		if row.payload == "refused" {
			file = file.WithSignatures()
		}
		path := filepath.Join(t.TempDir(), "order")
		requireSuccess(t, os.WriteFile(path, file.Armor(), 0o600))
		arguments = append(arguments, path)
	}
	requireFailure(t, "it is omitted, because an unpublished order of its subject", arguments...)
	waitForPayloads(t, c.Peers[0], "other device", "higher setpoint")
}
