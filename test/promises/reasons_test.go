package promises

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// omittedReason replaces a reason that exceeds the size limit of a receipt.
const omittedReason = "survey this order alone for the reason"

// stationResult is one order at one station, as coverage, state --survey and the console's API give it.
type stationResult struct {
	ID, State, Detail string
	AsOf              time.Time `json:"as_of"`
	AppliedAt         time.Time `json:"applied_at"`
}

// getReceiptState returns the state in the receipt for a result with a reason. Only a survey with the successor reports "replaced".
func getReceiptState(state string) string {
	if state == "replaced" {
		return "uncertain"
	}
	return state
}

// resolveOmittedReasons surveys only those of results that have omittedReason, until each has its reason. It modifies no state,
// so the checker judges the first answer by that reason. surveyOrders returns one result for each of ids, in the same sequence.
// The orders share a survey because a peer starts only one in 20 s. It is an error if a state differs, or a survey adds no reason.
func resolveOmittedReasons(results []stationResult, surveyOrders func(ids []string) []stationResult) error {
	for {
		var omitted []*stationResult
		var ids []string
		for index := range results {
			if result := &results[index]; result.Detail == omittedReason {
				omitted, ids = append(omitted, result), append(ids, result.ID)
			}
		}
		if len(ids) == 0 {
			return nil
		}
		repeated := surveyOrders(ids)
		for index, result := range omitted {
			if getReceiptState(repeated[index].State) != getReceiptState(result.State) {
				return fmt.Errorf("order %.8s is %q (%s) in a survey for its omitted reason, expected %q",
					result.ID, repeated[index].State, repeated[index].Detail, result.State)
			}
			result.Detail = repeated[index].Detail
		}
		if !slices.ContainsFunc(omitted, func(result *stationResult) bool { return result.Detail != omittedReason }) {
			return fmt.Errorf("a survey of only the orders %.8s omits all their reasons", ids)
		}
	}
}

// The simulated receipt has room for one reason.
func TestOmittedReasonsAreSurveyedAgain(t *testing.T) {
	reported := []stationResult{
		{ID: "a", State: "failed", Detail: "reason"},
		{ID: "b", State: "uncertain", Detail: omittedReason},
		{ID: "c", State: "replaced", Detail: omittedReason},
	}
	for _, testCase := range []struct {
		name, state, reason string
		expectedSurveys     [][]string
		isErrorExpected     bool
	}{
		{"same state", "uncertain", reasonRecordLost, [][]string{{"b", "c"}, {"c"}}, false},
		{"certain skip", "skipped", "expired", [][]string{{"b", "c"}}, true},
		{"still omitted", "uncertain", omittedReason, [][]string{{"b", "c"}}, true},
	} {
		var surveys [][]string
		results := slices.Clone(reported)
		err := resolveOmittedReasons(results, func(ids []string) (repeated []stationResult) {
			surveys = append(surveys, ids)
			for _, id := range ids {
				repeated = append(repeated, stationResult{ID: id, State: testCase.state, Detail: omittedReason})
			}
			repeated[0].Detail = testCase.reason
			return repeated
		})
		if (err != nil) != testCase.isErrorExpected || !slices.EqualFunc(surveys, testCase.expectedSurveys, slices.Equal) {
			t.Errorf("%s: surveys %q and error %v, expected %q and an error %t", testCase.name, surveys, err, testCase.expectedSurveys, testCase.isErrorExpected)
		}
		expected := slices.Clone(reported)
		expected[1].Detail, expected[2].Detail = reasonRecordLost, reasonRecordLost
		if err == nil && !slices.Equal(results, expected) {
			t.Errorf("%s: results %+v, expected %+v", testCase.name, results, expected)
		}
	}
}
