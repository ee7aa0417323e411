package process

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestConsoleCarriesDecisionsFromProposalToStation(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p := c.startConsole(0)
	signers, names := c.startSigners(p), []string{}
	for _, key := range c.Network.Administrators {
		names = append(names, key.Name)
	}

	first := p.proposeText("intake/gate", "open 60%", "--reason", "routine")
	answerProposal(signers[:2], 1, "sign 1")
	proposal := p.waitForProposal(first, "two signatures", func(proposal console.Proposal) bool { return len(proposal.Signed) == 2 })
	if proposal.State != console.StateOpen || proposal.Author != "desk-1" || !slices.Equal(proposal.Missing, names[2:]) || len(readLog(t, p.peer)) != 0 {
		t.Fatalf("after two signatures: %+v", proposal)
	}
	answerProposal(signers[2:], 1, "sign 1")
	p.waitForState(first, console.StatePublished)

	second := p.proposeText("intake/gate", "close", "--reason", "the river rises")
	for _, expected := range []string{`"intake/gate" for device "station-3": "open 60%" → "close"`, "> the river rises", "\a"} {
		signers[0].waitForOutput(expected)
	}
	rival := p.proposeText("intake/gate", "open 5%")
	signers[0].waitForOutput("UNVERIFIED news of proposal 2")
	for id, otherID := range map[string]string{second: rival, rival: second} {
		if warnings := p.getProposal(id).Warnings; !strings.Contains(strings.Join(warnings, ""), otherID+` also concerns subject "intake/gate"`) {
			t.Errorf("proposal %s has the warnings %q", id, warnings)
		}
	}
	answerProposal(signers[:1], 3, "reject 3 it would flood the works")
	proposal = p.waitForProposal(rival, "a rejection", func(proposal console.Proposal) bool { return len(proposal.Rejections) == 1 })
	fingerprint := c.Network.Chain.Head().Administrators[0].Key.Fingerprint()
	expectedRejection := console.Rejection{Administrator: names[0], Reason: "it would flood the works", Fingerprint: fingerprint}
	if proposal.State != console.StateOpen || proposal.Rejections[0] != expectedRejection {
		t.Errorf("after one rejection: %+v", proposal)
	}
	answerProposal(signers[1:], 3, "reject 3")
	p.waitForState(rival, console.StateRejected)

	sheet := p.propose("--from", writeConsoleFile(t, "sheet.csv", []byte("subject,payload,devices\r\npump/1,on,station-3\r\npump/2,off,station-3\r\n")))
	withdrawn := p.proposeText("siren", "sound")
	answerProposal(signers, 5, "show 5")
	p.propose("--withdraw", withdrawn, "--reason", "false alarm")
	if err := p.addSignatures(withdrawn, c.Network.Administrators[:3]...); !client.HasCode(err, console.CodeConflict) {
		t.Errorf("signatures of a withdrawn proposal: error %v", err)
	}
	for _, signer := range signers {
		signer.waitForOutput("Proposal 5 is withdrawn")
		signer.typeLine("sign 2-5")
	}
	p.waitForState(second, console.StatePublished)
	p.waitForState(sheet, console.StatePublished)
	requireFailure(t, "propose its cancellation", "propose", "--console", p.url, "--token-file", p.tokenPath, "--withdraw", second)

	cancellation := p.propose("--cancel", second)
	signers[0].waitForOutput(`"close" → "open 60%"`)
	answerProposal(signers, 6, "sign 6")
	p.waitForState(cancellation, console.StatePublished)
	waitForPayloads(t, c.Peers[2], "open 60%", "close", "on", "off", "open 60%")

	isLast := func(event console.Event) bool { return strings.Contains(event.Summary, cancellation) }
	events := p.readEvents("", "order.delivered", isLast)
	for _, event := range events {
		var delivery console.Delivery
		if requireSuccess(t, event.DecodeData(&delivery)); !slices.Equal(delivery.Signers, names[:3]) || delivery.Proposal == "" {
			t.Errorf("event %+v has %+v", event, delivery)
		}
	}
	if resumed := p.readEvents(events[2].Cursor, "order.delivered", isLast); len(events) != 5 || len(resumed) != 2 || resumed[0].Cursor != events[3].Cursor {
		t.Errorf("the stream has %d orders, and %d after the third; expected 5 and 2", len(events), len(resumed))
	}
}

func TestConsoleRefusesBadDraftsAndRecords(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p, network := c.startConsole(0), c.Network
	for expected, arguments := range map[string][]string{
		"names no group or device":  {"--subject", "gate", "--text", "close"},
		"station-33":                {"--subject", "gate", "--text", "close", "--device", "station-33"},
		"payload is empty":          {"--subject", "gate", "--device", "station-3"},
		"expected a time within":    {"--subject", "gate", "--text", "close", "--group", "*", "--sign-within", "999h"},
		"limit 1000":                {"--subject", "gate", "--text", "close", "--group", "*", "--reason", strings.Repeat("x", 1001)},
		"reads no payload_file":     {"--from", writeConsoleFile(t, "sheet.csv", []byte("subject,payload_file,groups\ngate,"+p.tokenPath+",*\n"))},
		"with * for every device":   {"--from", writeConsoleFile(t, "sheet.csv", []byte("subject,payload\ngate,close\n"))},
		"no header row":             {"--from", writeConsoleFile(t, "sheet.csv", nil)},
		"hexadecimal digits":        {"--withdraw", ""},
		"neither a proposal nor":    {"--cancel", "0123456789"},
		"only with --subject":       {"--cancel", "0123456789", "--device", "station-3"},
		"holds only orders":         {c.writeRecordFile(network.Revoke(c.Peers[2].Certificate.DeviceKey))},
		"the record is for network": {c.writeRecordFile(credentials.New(1).NewOrder("gate", time.Now().UnixMilli(), nil).File)},
		"not an administrator's": {c.writeRecordFile(credentials.SignWith(network.NewOrder("gate", time.Now().UnixMilli(), nil).File,
			network.Administrators[0], network.Administrators[1], network.NewKey("stranger", "")))},
	} {
		requireFailure(t, expected, append([]string{"propose", "--console", p.url, "--token-file", p.tokenPath}, arguments...)...)
	}
	requireFailure(t, "token 1 is malformed", "propose", "--console", p.url, "--token-file", writeConsoleFile(t, "key", []byte("a private key")), "--cancel", "0123456789")
	var list console.ProposalList
	if requireSuccess(t, p.operator.Call(t.Context(), http.MethodGet, "/v1/proposals", nil, &list)); len(list.Proposals) != 0 {
		t.Errorf("the console has stored %+v", list.Proposals)
	}
}

func TestDraftsOutrankTheOrderInForceAndOpenProposals(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p, now := c.startConsole(0), time.Now()
	version := now.Add(time.Hour).UnixMilli()
	c.publishOrder(c.Peers[0], c.Network.SignOrder(record.Header{Subject: "gate", IssuedAt: now.UnixMilli(), Version: version}, []byte("open 60%")))
	first, second := p.getProposal(p.proposeText("gate", "open 5%")), p.getProposal(p.proposeText("gate", "close"))
	if first.Orders[0].Version <= version || second.Orders[0].Version <= first.Orders[0].Version {
		t.Errorf("versions %d, %d and %d do not ascend", version, first.Orders[0].Version, second.Orders[0].Version)
	}

	c.publishOrder(c.Peers[2], c.Network.NewOrder("gate", time.Now().UnixMilli(), []byte("by file")))
	p.waitForProposal(first.ID, "a warning of the later order", func(proposal console.Proposal) bool {
		return strings.Contains(strings.Join(proposal.Warnings, ""), `has been published since the proposal: "by file"`)
	})

	path := filepath.Join(t.TempDir(), "order.txt")
	output := runProgram(t, executable, "order", "create", "--chain", writeConsoleFile(t, "chain", c.Network.Chain.Armor()), "--console", p.url,
		"--token-file", p.tokenPath, "--subject", "gate", "--payload", writeConsoleFile(t, "payload", []byte{0xff}), "--out", path)
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	file, err := record.ParseFile(content)
	if requireSuccess(t, err); file.Header().GetVersion() <= version || !strings.Contains(output, `"open 60%" for every device`) {
		t.Errorf("version %d, expected above %d; output:\n%s", file.Header().GetVersion(), version, output)
	}
	if id := p.propose(path); id != file.ID().String()[:12] || p.propose(path) != id {
		t.Errorf("proposal %s, expected order %s", id, file.ID())
	}
}

func TestProposalEndsAtItsDeadlineAndAtARotation(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p, old := c.startConsole(0), c.Network
	expired, obsolete := p.proposeText("pump", "on", "--sign-within", "3s"), p.proposeText("gate", "close")
	requireSuccess(t, p.addSignatures(obsolete, old.Administrators[:2]...))
	p.waitForState(expired, console.StateExpired)
	signer := startSigner(t, old.Chain, old.Administrators[2], "--console", p.url, "--follow")
	signer.waitForOutput("Waiting: 1.")

	next, rotation := old.Rotate(credentials.RotationOptions{})
	c.publishFile(rotation)
	p.waitForState(obsolete, console.StateObsolete)
	for _, id := range []string{expired, obsolete} {
		if err := p.addSignatures(id, old.Administrators[:3]...); !client.HasCode(err, console.CodeConflict) {
			t.Errorf("late signatures of %s: error %v", id, err)
		}
	}
	if err := signer.waitForExit(); err == nil || !strings.Contains(signer.errorOutput.String(), "after a rotation, use the new key") {
		t.Errorf("the signer with a replaced key: error %v, message %q", err, &signer.errorOutput)
	}

	c.Network = next
	id := p.proposeText("gate", "close")
	for _, key := range next.Administrators[:3] { // Without --follow, the command ends once nothing is waiting.
		signer := startSigner(t, next.Chain, key, "--console", p.url)
		answerProposal([]*signerProcess{signer}, 1, "sign 1")
		requireSuccess(t, signer.waitForExit())
	}
	p.waitForState(id, console.StatePublished)
	waitForPayloads(t, c.Peers[2], "close")
}

func TestSigningGoesOnWhenOneOfTwoConsolesIsDown(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	a, b := c.startConsole(0), c.startConsole(1)
	signers, both := c.startSigners(a, b), []string{"--console", b.url, "--token-file", b.tokenPath}
	hasSignatures := func(count int) func(console.Proposal) bool {
		return func(proposal console.Proposal) bool { return len(proposal.Signed) == count }
	}

	// Both consoles reach the threshold, and publish one order.
	id := a.proposeText("siren", "sound", append(both, "--one-shot")...)
	answerProposal(signers, 1, "sign 1")
	a.waitForState(id, console.StatePublished)
	b.waitForState(id, console.StatePublished)

	// The second console learns of a proposal from a signer, when it returns. Then the first one fails.
	b.kill()
	id = a.proposeText("gate", "close", both...)
	answerProposal(signers[:1], 2, "sign 2")
	a.waitForProposal(id, "one signature", hasSignatures(1))
	b.start()
	b.waitForProposal(id, "one signature", hasSignatures(1))
	signers[1].waitForOutput("PROPOSAL 2\n")
	signers[2].waitForOutput("PROPOSAL 2\n")
	a.kill()
	answerProposal(signers[1:], 2, "sign 2")
	b.waitForState(id, console.StatePublished)
	a.start()
	a.waitForState(id, console.StatePublished)

	// A withdrawal at one console stops the signing at both.
	id = a.proposeText("pump", "off", both...)
	for _, signer := range signers {
		signer.waitForOutput("PROPOSAL 3\n")
	}
	a.propose("--withdraw", id)
	for _, signer := range signers {
		signer.waitForOutput("Proposal 3 is withdrawn")
		signer.typeLine("sign 3")
		signer.waitForOutput("Proposal 3 is no longer open")
	}
	if proposal := b.getProposal(id); len(proposal.Signed) != 0 {
		t.Errorf("the other console has %+v", proposal)
	}
	waitForPayloads(t, c.Peers[2], "sound", "close")
}

func TestConsoleAcceptsSignaturesWhileItsPeerIsDown(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p := c.startConsole(0)
	id := p.proposeText("gate", "close")
	p.peer.Kill()
	requireSuccess(t, p.addSignatures(id, c.Network.Administrators[:3]...))
	p.waitForProposal(id, "the cause of the delay", func(proposal console.Proposal) bool {
		return proposal.State == console.StatePublishing && strings.Contains(proposal.Detail, "not reachable")
	})
	p.kill()
	requireSuccess(t, p.peer.Start(t.Context()))
	p.start()
	p.waitForState(id, console.StatePublished)
	waitForPayloads(t, c.Peers[2], "close")
}

func TestStreamHasEachOrderSinceTheFirstStartDespiteAnOutageAndAWipe(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	publishOrder := func(subject string) {
		c.publishOrder(c.Peers[2], c.Network.NewOrder(subject, time.Now().UnixMilli(), nil))
	}
	countEvents := func(p *consoleProcess, lastSubject string) int {
		return len(p.readEvents("", "order.delivered", func(event console.Event) bool { return strings.HasSuffix(event.Summary, lastSubject) }))
	}
	early := c.startConsole(0)
	early.kill()
	publishOrder("first")
	c.waitForConvergence(liveDeadline)
	early.start()
	late := c.startConsole(1)
	publishOrder("second")
	if earlyCount, lateCount := countEvents(early, "second"), countEvents(late, "second"); earlyCount != 2 || lateCount != 1 {
		t.Errorf("the consoles have %d and %d orders, expected 2 and 1", earlyCount, lateCount)
	}
	late.peer.Kill()
	requireSuccess(t, os.RemoveAll(datadir.Directory(late.peer.Directory).StorePath()))
	requireSuccess(t, late.peer.Start(t.Context()))
	publishOrder("third")
	countEvents(late, "third")
}

func TestKilledConsoleLosesNothingAndPublishesNothingTwice(t *testing.T) {
	t.Parallel()
	const workerCount, decisionCount, killCount = 4, 5, 12
	c := startConsoleCluster(t)
	p := c.startConsole(0)
	operator, ctx := p.operator, newContext(t, catchUpDeadline)
	attempts, results := make(chan struct{}), make(chan error, workerCount)
	// callUntilAccepted repeats only what had no answer, so a signature that was accepted and lost leaves its proposal open.
	callUntilAccepted := func(path string, request, response any) (err error) {
		for err = io.EOF; err != nil && ctx.Err() == nil; time.Sleep(time.Millisecond) {
			err = operator.Call(ctx, http.MethodPost, path, request, response)
		}
		select {
		case attempts <- struct{}{}:
		case <-ctx.Done():
		}
		return err
	}
	var payloads []string
	for worker := range workerCount {
		for decision := range decisionCount {
			payloads = append(payloads, fmt.Sprint("step ", worker*decisionCount+decision))
		}
		own := slices.Clone(payloads[worker*decisionCount:])
		go func() {
			var failure error
			for _, payload := range own {
				var draft console.Draft
				order := &console.OrderRequest{Subject: payload, Payload: payload, Devices: []string{"station-3"}, OneShot: true}
				failure = errors.Join(failure, callUntilAccepted("/v1/drafts", console.DraftRequest{Order: order}, &draft),
					callUntilAccepted("/v1/proposals", console.ProposalRequest{Record: draft.Record, Reason: payload}, &console.Proposal{}))
				for _, key := range c.Network.Administrators[:3] {
					failure = errors.Join(failure, callUntilAccepted("/v1/proposals", signRecord(t, c.Network.Chain, draft.Record, key), &console.Proposal{}))
				}
			}
			results <- failure
		}()
	}
	for index := range workerCount * decisionCount * 5 {
		if <-attempts; index%(workerCount*decisionCount*5/killCount) == 3 {
			time.Sleep(rand.N(5 * time.Millisecond))
			p.kill()
			p.start()
		}
	}
	for range workerCount {
		requireSuccess(t, <-results)
	}

	var list console.ProposalList
	requireSuccess(t, operator.Call(ctx, http.MethodGet, "/v1/proposals", nil, &list))
	for _, listed := range list.Proposals {
		if proposal := p.waitForState(listed.ID, console.StatePublished); proposal.Reason != proposal.Orders[0].Text || len(proposal.Signed) != 3 {
			t.Errorf("proposal %+v has lost its reason or a signature", proposal)
		}
	}
	waitForPayloads(t, c.Peers[2], payloads...)
	c.publishOrder(c.Peers[0], c.Network.NewOrder("last", time.Now().UnixMilli(), nil))
	counts := map[string]int{}
	for _, event := range p.readEvents("", "", func(event console.Event) bool { return strings.HasSuffix(event.Summary, " for last") }) {
		counts[event.Type]++
	}
	for eventType, expected := range map[string]int{
		"proposal.created": len(payloads), "proposal.signed": 3 * len(payloads), "proposal.published": len(payloads), "order.delivered": len(payloads) + 1,
	} {
		if counts[eventType] != expected {
			t.Errorf("%d events of type %s, expected %d", counts[eventType], eventType, expected)
		}
	}
}

func TestWebhookGetsEachNotificationAsTextAfterAnOutageAndAKill(t *testing.T) {
	t.Parallel()
	const markup = "<!channel> <a href=\"x\">@all</a>\x1b[2J\nORDER \u202e"
	type notification struct {
		Text, Type, Summary string
		Data                console.Proposal
	}
	var isUp atomic.Bool
	received, refused := make(chan notification, 100), make(chan struct{}, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body notification
		if err := json.NewDecoder(request.Body).Decode(&body); err != nil || !isUp.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			refused <- struct{}{}
		} else if strings.HasPrefix(body.Type, "proposal.") {
			received <- body
		}
	}))
	defer receiver.Close()
	c := startConsoleCluster(t)
	p := c.startConsole(0, "--webhook", receiver.URL+"/secret-path")
	id := p.proposeText("gate <b>", "close", "--reason", markup)
	waitUntil(t, "the first attempt", func() bool { return len(refused) > 0 })
	p.waitForOutput("HTTP status 503")
	if p.kill(); strings.Contains(p.errorOutput.String(), "secret-path") {
		t.Errorf("the log has the webhook's URL:\n%s", &p.errorOutput)
	}
	isUp.Store(true)
	p.start()
	requireSuccess(t, p.addSignatures(id, c.Network.Administrators[:3]...))
	waitUntil(t, "two notifications", func() bool { return len(received) >= 2 })
	created, published := <-received, <-received
	if created.Text != "Quorumcast: proposal.created; see "+p.url || created.Data.Reason != markup || published.Type != "proposal.published" ||
		strings.ContainsAny(created.Summary, "\x1b\n\u202e") || !strings.Contains(created.Summary, "gate <b>") {
		t.Errorf("notifications %+v and %+v", created, published)
	}
}
