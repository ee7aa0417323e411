package process

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// proposeCommands proposes count commands of one subject, and returns their IDs and payloads by ascending rank.
func (p *consoleProcess) proposeCommands(subject string, count int) (ids, payloads []string) {
	for index := range count {
		var draft console.Draft
		order := console.OrderRequest{Subject: subject, Payload: fmt.Sprint(subject, index), Devices: []string{"station-3"}, OneShot: true}
		requireSuccess(p.t, p.operator.Call(p.t.Context(), http.MethodPost, "/v1/drafts", console.DraftRequest{Order: &order}, &draft))
		requireSuccess(p.t, p.operator.Call(p.t.Context(), http.MethodPost, "/v1/proposals", console.ProposalRequest{Record: draft.Record}, &console.Proposal{}))
		ids, payloads = append(ids, draft.ID), append(payloads, order.Payload)
	}
	return ids, payloads
}

// A station skips a command that a higher one has overtaken.
func TestCommandsThatAreSignedTogetherArePublishedByRank(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p := c.startConsole(0)
	const count = 40 // more than the requests that a caller may make at once
	ids, expected := p.proposeCommands("dose", count)
	for _, key := range c.Network.Administrators[:credentials.Threshold] {
		signer := startSigner(t, c.Network.Chain, key, "--console", p.url)
		answerProposal([]*signerProcess{signer}, count, fmt.Sprint("sign 1-", count))
		requireSuccess(t, signer.waitForExit())
	}
	waitForPayloads(t, p.peer, expected...)
	for _, id := range ids {
		if detail := p.waitForState(id, console.StatePublished).Detail; detail != "" {
			t.Errorf("proposal %s has the detail %q, expected none", id, detail)
		}
	}

	ids, payloads := p.proposeCommands("flush", 8)
	p.peer.Kill()
	for _, id := range slices.Backward(ids) {
		requireSuccess(t, p.addSignatures(id, c.Network.Administrators[:credentials.Threshold]...))
	}
	requireSuccess(t, p.peer.Start(t.Context()))
	expected = append(expected, payloads...)
	waitForPayloads(t, p.peer, expected...)
	for index, order := range readLog(t, p.peer) {
		if string(order.Payload) != expected[index] {
			t.Fatalf("order %d of the log is %q, expected %q", index, order.Payload, expected[index])
		}
	}
}

func TestCommandThatIsSignedAfterAHigherOneIsReported(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p := c.startConsole(0)
	ids, _ := p.proposeCommands("dose", 2)
	var detail string
	for _, id := range slices.Backward(ids) {
		requireSuccess(t, p.addSignatures(id, c.Network.Administrators[:credentials.Threshold]...))
		detail = p.waitForState(id, console.StatePublished).Detail
	}
	if !strings.Contains(detail, "is outranked") {
		t.Errorf("the lower command has the detail %q, expected that it is outranked", detail)
	}
}

func TestOnlyAWithdrawalAtOneConsoleStopsTheSigningAtAnother(t *testing.T) {
	t.Parallel()
	network := credentials.New(1)
	honest, faulty := startMockConsole(t, "nonce"), startMockConsole(t, "nonce")
	signer := startSigner(t, network.Chain, network.Administrators[0], "--console", honest.url, "--console", faulty.url, "--follow")
	number := 0
	announce := func(m *mockConsole) string {
		number++
		file := network.NewOrder(fmt.Sprint("gate/", number), time.Now().UnixMilli(), nil).File.WithSignatures()
		m.announce(file.ID(), file, console.Proposal{})
		signer.waitForOutput(fmt.Sprintf("PROPOSAL %d\n", number))
		return file.ID().String()
	}
	for state, outcome := range map[console.State]string{
		console.StatePublished: "Signed proposal %d at " + honest.url, console.StateExpired: "Signed proposal %d at " + honest.url,
		console.StateWithdrawn: "Proposal %d is no longer open",
	} {
		faulty.events <- console.Proposal{ID: announce(honest), State: state}
		announce(faulty) // The signer has processed the claim before it shows this one.
		signer.typeLine(fmt.Sprint("sign ", number-1))
		signer.waitForOutput(fmt.Sprintf(outcome, number-1))
	}
}

func TestConsoleKnowsTheReplacedOrdersOfAFullSheetWithTheLongestSubjects(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p, sheet := c.startConsole(0), []byte("subject,payload,devices\n")
	formatSubject := func(index int) string {
		return fmt.Sprintf("%s%03d", strings.Repeat("ü", (record.MaxSubjectSize-3)/2), index)
	}
	for index := range record.MaxBatchOrderCount {
		if sheet = fmt.Appendf(sheet, "%s,close,station-3\n", formatSubject(index)); index%100 == 0 {
			c.publishOrder(c.Peers[0], c.Network.NewOrder(formatSubject(index), time.Now().UnixMilli(), []byte("open")))
		}
	}
	var draft console.Draft
	requireSuccess(t, p.operator.Call(t.Context(), http.MethodPost, "/v1/drafts", console.DraftRequest{Sheet: sheet}, &draft))
	if len(draft.Orders) != record.MaxBatchOrderCount {
		t.Fatalf("the draft has %d orders, expected %d", len(draft.Orders), record.MaxBatchOrderCount)
	}
	for index, order := range draft.Orders {
		if isReplacing := len(order.Replaces) == 1; isReplacing != (index%100 == 0) {
			t.Errorf("order %d replaces %+v", index, order.Replaces)
		}
	}
}

func TestDraftForDevicesReadsOnlyTheirHeadsAndOutranksTheOthers(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p, now := c.startConsole(0), time.Now().UnixMilli()
	version := now + time.Hour.Milliseconds()
	for index, name := range []string{"everyone", "north", "station-1", "station-3", "station-2"} {
		targets := map[string][]string{"everyone": nil, "north": {"north"}}[name]
		if strings.HasPrefix(name, "station") {
			targets = []string{record.FormatDeviceTarget(name)}
		}
		c.publishOrder(c.Peers[0], c.Network.SignOrder(record.Header{Subject: "gate", IssuedAt: now, Version: version + int64(index), TargetGroups: targets}, []byte(name)))
	}
	var payloads []string
	for order, err := range c.Peers[0].Client.ReadDeviceHeads(t.Context(), []string{record.FormatDeviceTarget("station-3")}, "gate") {
		requireSuccess(t, err)
		payloads = append(payloads, string(order.Payload))
	}
	if expected := []string{"everyone", "north", "station-3", "station-2"}; !slices.Equal(payloads, expected) {
		t.Errorf("the heads are %q, expected %q", payloads, expected)
	}
	order := p.getProposal(p.proposeText("gate", "close")).Orders[0]
	if order.Version <= version+4 || len(order.Replaces) != 1 || order.Replaces[0].Text != "station-3" {
		t.Errorf("the order is %+v, expected a version above %d, and that it replaces only that of station-3", order, version+4)
	}
}
