package console

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/wait"
	"marrowbasin.example/quorumcast/record"
)

// sequenceFixture is a console whose peer refuses the payload "refused", and records the sequence of the other orders.
type sequenceFixture struct {
	*Server
	t      *testing.T
	mutex  sync.Mutex
	stored []string
}

func newSequenceFixture(t *testing.T) *sequenceFixture {
	f := &sequenceFixture{t: t}
	f.Server = openServerWithPeer(t, map[string]http.HandlerFunc{
		"GET /v1/status":         serveText(`{"generation": 1}`),
		"POST /v1/effects":       serveText(`{}`),
		"POST /v1/confirmations": serveText(`{"statuses": ["confirmed", "confirmed"]}`),
		"POST /v1/records": func(writer http.ResponseWriter, request *http.Request) {
			text, _ := io.ReadAll(request.Body)
			file, err := record.ParseFile(text)
			if err != nil || string(file.Payload()) == "refused" {
				WriteError(writer, client.NewError(client.CodeRefused, "refused"))
				return
			}
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.stored = append(f.stored, string(file.Payload()))
			_, _ = io.WriteString(writer, "{}")
		},
	})
	return f
}

// newSequencedOrder returns a command if payload starts with "run", and else a setpoint.
func newSequencedOrder(subject, target, payload string, issuedAt int64) *record.File {
	header := record.Header{Subject: subject, TargetGroups: []string{target}, OneShot: strings.HasPrefix(payload, "run"), IssuedAt: issuedAt}
	return credentials.New(1).SignOrder(header, []byte(payload)).File
}

// insertSigned adds a publishing proposal whose deadline is signingPeriod from now.
func (f *sequenceFixture) insertSigned(signingPeriod time.Duration, orders ...*record.File) string {
	document := record.NewDocument(orders[0])
	if len(orders) > 1 {
		var err error
		document, err = record.NewBatch(orders)
		requireSuccess(f.t, err)
	}
	createdAt := client.Timestamp{Time: time.Now().Add(time.Duration(len(f.proposals.byID))*time.Second - time.Hour)}
	requireSuccess(f.t, f.insertProposal(&change{document: document, Proposal: Proposal{
		ID: document.ID().String(), State: StatePublishing, Generation: 1, CreatedAt: createdAt,
		Deadline: client.Timestamp{Time: time.Now().Add(signingPeriod)}, Orders: []Order{{Subject: orders[0].Header().Subject}},
	}}))
	return document.ID().String()
}

// publishUntilClosed returns the payloads that the peer has stored when none of ids is publishing.
func (f *sequenceFixture) publishUntilClosed(ids ...string) []string {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	var publisher sync.WaitGroup
	defer publisher.Wait()
	defer cancel()
	publisher.Go(func() { f.runPublications(ctx) })
	for slices.ContainsFunc(f.selectProposals(StatePublishing), func(proposal Proposal) bool { return slices.Contains(ids, proposal.ID) }) {
		if !wait.Sleep(ctx, 10*time.Millisecond) {
			f.t.Fatalf("proposals %+v are still publishing", f.selectProposals(StatePublishing))
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.stored)
}

func requireSubsequence(t *testing.T, stored []string, expected ...string) {
	t.Helper()
	if selected := slices.DeleteFunc(slices.Clone(stored), func(payload string) bool { return !slices.Contains(expected, payload) }); !slices.Equal(selected, expected) {
		t.Errorf("the peer stored %q, expected the sequence %q among them", stored, expected)
	}
}

func TestBatchesThatPrecedeEachOtherArePublishedOrderByOrder(t *testing.T) {
	f := newSequenceFixture(t)
	stored := f.publishUntilClosed(
		f.insertSigned(time.Hour, newSequencedOrder("valve", "a", "wrong valve", 1000), newSequencedOrder("dose", "a", "run wrong", 1000)),
		f.insertSigned(time.Hour, newSequencedOrder("valve", "a", "cancel valve", 1001), newSequencedOrder("dose", "a", "cancel dose", 1001)),
		f.insertSigned(time.Hour, newSequencedOrder("valve", "a", "right valve", 2000), newSequencedOrder("dose", "a", "run right", 2000)))
	requireSubsequence(t, stored, "right valve", "cancel valve", "wrong valve")
	requireSubsequence(t, stored, "cancel dose", "run wrong", "run right")
}

func TestSetpointBesideACommandPrecedesTheSetpointThatItCorrects(t *testing.T) {
	f := newSequenceFixture(t)
	stored := f.publishUntilClosed(
		f.insertSigned(time.Hour, newSequencedOrder("valve", "a", "open", 1000)),
		f.insertSigned(time.Hour, newSequencedOrder("valve", "a", "close", 2000), newSequencedOrder("valve", "a", "run flush", 2001)))
	requireSubsequence(t, stored, "close", "open", "run flush")
}

func TestFailedCancellationStopsItsOrderAlsoAfterARestart(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		f := newSequenceFixture(t)
		cancellationID := f.insertSigned(-time.Hour, newSequencedOrder("dose", "a", "cancel", 1001))
		if isRestarted {
			f.publishUntilClosed(cancellationID)
			f.proposals = proposalTable{}
			requireSuccess(t, f.loadProposals())
		}
		id := f.insertSigned(time.Hour, newSequencedOrder("dose", "a", "run cancelled", 1000))
		stored := f.publishUntilClosed(cancellationID, id, f.insertSigned(time.Hour, newSequencedOrder("dose", "a", "run later", 2000)))
		if proposal := f.proposals.byID[id]; !slices.Equal(stored, []string{"run later"}) || proposal.State != StateFailed || !strings.Contains(proposal.Detail, "omitted") {
			t.Errorf("restart %t: the peer stored %q, and the command is %s: %s; expected its omission", isRestarted, stored, proposal.State, proposal.Detail)
		}
	}
}

// The fixture's peer has no order in its log, as after the loss of its store.
func TestCancellationThatThePeerHasLostStopsItsOrder(t *testing.T) {
	f := newSequenceFixture(t)
	orders := []*record.File{newSequencedOrder("dose", "a", "cancel", 1001), newSequencedOrder("dose", "a", "run cancelled", 1000)}
	ids := []string{f.insertSigned(-time.Hour, orders[0]), f.insertSigned(time.Hour, orders[1])}
	for _, order := range orders {
		f.proposals.signedOrders.markStored(f.proposals.signedOrders.findOrder(order))
	}
	if stored := f.publishUntilClosed(ids...); len(stored) > 0 {
		t.Errorf("the peer stored %q, expected nothing after the cancellation's deadline", stored)
	}
}

func TestPostdatedSetpointDelaysOnlyTheOrdersThatItSupersedes(t *testing.T) {
	f, postdatedAt := newSequenceFixture(t), time.Now().Add(time.Hour).UnixMilli()
	north, east, south := record.FormatDeviceTarget("north"), record.FormatDeviceTarget("east"), record.FormatDeviceTarget("south")
	f.insertSigned(time.Hour, newSequencedOrder("gate", north, "refused", postdatedAt))
	f.insertSigned(time.Hour, newSequencedOrder("gate", north, "run superseded", 1000))
	higher := record.Header{Subject: "gate", TargetGroups: []string{east}, OneShot: true, IssuedAt: 2000, Version: postdatedAt + 1}
	f.insertSigned(time.Hour, newSequencedOrder("gate", east, "refused", postdatedAt))
	stored := f.publishUntilClosed(f.insertSigned(time.Hour, newSequencedOrder("gate", south, "run elsewhere", 2000)),
		f.insertSigned(time.Hour, credentials.New(1).SignOrder(higher, []byte("run higher")).File))
	if slices.Sort(stored); !slices.Equal(stored, []string{"run elsewhere", "run higher"}) {
		t.Errorf("the peer stored %q, expected only the command for another device and the higher one", stored)
	}
}

func TestRefusedOrderOmitsNoOrderOfADisjointGroup(t *testing.T) {
	f := newSequenceFixture(t)
	fleet, err := roster.Parse(strings.NewReader("name,serial,groups\ngate-1,1,north\ngate-2,2,south"))
	requireSuccess(t, err)
	f.options.GetRoster = func() *roster.Roster { return fleet }
	id := f.insertSigned(time.Hour, newSequencedOrder("gate", "north", "refused", 1000), newSequencedOrder("gate", "south", "run south", 2000))
	requireSubsequence(t, f.publishUntilClosed(id), "run south")
}
