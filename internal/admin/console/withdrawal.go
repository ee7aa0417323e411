package console

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

// earlyWithdrawalKey has the last maxClosedCount values of earlyWithdrawal, as JSON.
const earlyWithdrawalKey = "early_withdrawals"

// earlyWithdrawal is that of a proposal which only other consoles had. A signer creates it here with a signature.
type earlyWithdrawal struct {
	ID     string `json:"id"`
	Detail string `json:"detail"`
}

func (s *Server) withdrawProposal(request *http.Request, body WithdrawalRequest) (Proposal, error) {
	id, detail := request.PathValue("id"), strings.TrimSuffix("by "+GetCaller(request).Name+": "+body.Reason, ": ")
	if err := checkReason(body.Reason); err != nil {
		return Proposal{}, err
	}
	if body.IsKnownElsewhere {
		if isSaved, err := s.saveEarlyWithdrawal(earlyWithdrawal{id, detail}); isSaved || err != nil {
			return Proposal{ID: id, State: StateWithdrawn, Detail: detail}, err
		}
	}
	return s.updateProposal(id, func(c *change) error {
		switch c.State {
		case StateWithdrawn:
			return nil
		case StatePublishing, StatePublished:
			return client.NewError(CodeConflict, "proposal %.12s is %s; propose its cancellation instead", c.ID, c.State)
		}
		err := c.checkOpen(s.chain.Load())
		c.State, c.Detail = StateWithdrawn, detail
		return err
	})
}

// saveEarlyWithdrawal does nothing if the console has the proposal.
func (s *Server) saveEarlyWithdrawal(withdrawal earlyWithdrawal) (isSaved bool, err error) {
	if len(withdrawal.ID) != 2*len(record.Hash{}) || !idPrefixPattern.MatchString(withdrawal.ID) {
		return false, newInvalidError("the ID is %.70q, and known_elsewhere needs all 64 lower-case hexadecimal digits", withdrawal.ID)
	}
	s.proposals.mutex.Lock()
	defer s.proposals.mutex.Unlock()
	if _, isKnown := s.proposals.byID[withdrawal.ID]; isKnown {
		return false, nil
	}
	withdrawals, err := s.loadEarlyWithdrawals()
	if err != nil {
		return false, err
	}
	withdrawals = append(slices.DeleteFunc(withdrawals, func(other earlyWithdrawal) bool { return other.ID == withdrawal.ID }), withdrawal)
	encoded, _ := json.Marshal(withdrawals[max(0, len(withdrawals)-maxClosedCount):]) // Strings always encode.
	return true, s.EmitWithState(earlyWithdrawalKey, encoded)
}

func (s *Server) loadEarlyWithdrawals() (withdrawals []earlyWithdrawal, err error) {
	if err := json.Unmarshal([]byte(cmp.Or(string(s.LoadState(earlyWithdrawalKey)), "[]")), &withdrawals); err != nil {
		return nil, fmt.Errorf("%s: the withdrawals: %w; %s", s.database.Path(), err, damageAdvice)
	}
	return withdrawals, nil
}

// applyEarlyWithdrawal closes a new proposal that has been withdrawn. It requires the table's mutex.
func (s *Server) applyEarlyWithdrawal(c *change) error {
	withdrawals, err := s.loadEarlyWithdrawals()
	if index := slices.IndexFunc(withdrawals, func(withdrawal earlyWithdrawal) bool { return withdrawal.ID == c.ID }); index >= 0 {
		c.State, c.Detail, c.kind = StateWithdrawn, withdrawals[index].Detail, ""
	}
	return err
}
