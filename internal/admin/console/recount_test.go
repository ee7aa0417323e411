package console

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestPinRemovesTheSignaturesOfTheAbandonedGeneration(t *testing.T) {
	for _, isJobFirst := range []bool{false, true} {
		first := credentials.New(1)
		abandoned, _ := first.Rotate(credentials.RotationOptions{Branch: "abandoned"})
		pinned, _ := first.Rotate(credentials.RotationOptions{})
		s, unsigned := openTestServer(t, t.TempDir()), abandoned.NewOrder("gate", credentials.Epoch, nil).File.WithSignatures()
		s.chain.Store(abandoned.Chain)
		id := unsigned.ID().String()
		requireSuccess(t, s.insertProposal(&change{document: record.NewDocument(unsigned), Proposal: Proposal{
			ID: id, State: StateOpen, Generation: 2, Threshold: credentials.Threshold, Orders: []Order{{Subject: "gate"}},
			Deadline: client.Timestamp{Time: time.Now().Add(time.Hour)},
		}}))
		addSignatures := func(keys ...credentials.Key) {
			signed := record.NewDocument(credentials.SignWith(unsigned.WithSignatures(), keys...))
			_, err := s.updateProposal(id, func(c *change) error { return s.addSignatures(c, signed) })
			requireSuccess(t, err)
		}
		requireSigners := func(expectedState State, expectedCount int) {
			proposal, document, err := s.loadProposal(id)
			requireSuccess(t, err)
			if err := checkSignatures(pinned.Chain, document); err != nil || proposal.State != expectedState ||
				len(proposal.Signed) != expectedCount || len(document.Files()[0].Signatures()) != expectedCount ||
				len(slices.Concat(proposal.Signed, proposal.Missing)) != credentials.AdministratorCount {
				t.Errorf("proposal %+v and error %v, expected the state %s with %d valid signatures", proposal, err, expectedState, expectedCount)
			}
		}
		addSignatures(abandoned.Administrators[:2]...)
		if s.chain.Store(pinned.Chain); isJobFirst {
			requireSuccess(t, s.recountOpenProposals(t.Context()))
			requireSigners(StateOpen, 0)
		}
		for _, key := range pinned.Administrators[:credentials.Threshold] {
			addSignatures(key)
		}
		requireSigners(StatePublishing, credentials.Threshold)
	}
}

func TestPinRemovesTheRejectionsOfTheAbandonedGeneration(t *testing.T) {
	for _, isJobFirst := range []bool{false, true} {
		first := credentials.New(1)
		abandoned, _ := first.Rotate(credentials.RotationOptions{Branch: "abandoned"})
		pinned, _ := first.Rotate(credentials.RotationOptions{})
		s, unsigned := openTestServer(t, t.TempDir()), abandoned.NewOrder("gate", credentials.Epoch, nil).File.WithSignatures()
		s.chain.Store(abandoned.Chain)
		id, names := unsigned.ID().String(), record.ListNames(abandoned.Chain.Head().Administrators)
		requireSuccess(t, s.insertProposal(&change{document: record.NewDocument(unsigned), Proposal: Proposal{
			ID: id, State: StateOpen, Generation: 2, Threshold: credentials.Threshold, Orders: []Order{{Subject: "gate"}},
			Missing: names, Deadline: client.Timestamp{Time: time.Now().Add(time.Hour)},
		}}))
		rejectAs := func(name string) Proposal {
			ctx := context.WithValue(t.Context(), callerKey{}, Caller{name, RoleAdministrator})
			request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", http.NoBody)
			request.SetPathValue("id", id)
			proposal, err := s.rejectProposal(request, ReasonRequest{Reason: "not needed"})
			requireSuccess(t, err)
			return proposal
		}
		rejectAs(names[0])
		rejectAs(names[1])
		if s.chain.Store(pinned.Chain); isJobFirst {
			requireSuccess(t, s.recountOpenProposals(t.Context()))
		}
		names = record.ListNames(pinned.Chain.Head().Administrators)
		if proposal := rejectAs(names[4]); proposal.State != StateOpen || len(proposal.Rejections) != 1 || !slices.Equal(proposal.Missing, names[:4]) {
			t.Fatalf("proposal %+v, expected an open one with only the rejection of %s", proposal, names[4])
		}
		rejectAs(names[0])
		if proposal := rejectAs(names[1]); proposal.State != StateRejected {
			t.Errorf("proposal %+v, expected the state %s after 3 rejections of the pinned generation", proposal, StateRejected)
		}
	}
}
