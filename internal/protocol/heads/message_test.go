package heads

import (
	"reflect"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/record"
)

func buildHeads(count int) (heads []Head) {
	for number := count; number > 0; number-- {
		rank := record.Rank{Generation: 1, Version: int64(2 * number), ID: record.OrderID{byte(number)}}
		heads = append(heads, Head{rank, int64(number), number})
	}
	return heads
}

func FuzzMessages(f *testing.F) {
	heads := buildHeads(3)
	f.Add((&Request{Salt: 1, Scope: Scope{Before: 5, IsFleet: true}, Bound: heads[0].Rank, Fingerprint: 2, Limit: 2}).Encode())
	f.Add((&Page{Salt: 1, Outcome: OutcomeTruncated, Checksum: 7, Heads: heads}).Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		if request, err := DecodeRequest(body); err == nil {
			if again, err := DecodeRequest(request.Encode()); err != nil || again != request {
				t.Fatalf("request %+v decodes as %+v with error %v", request, again, err)
			}
			page := BuildPage(&request, heads)
			body = page.Encode()
			if _, err := DecodePage(body); err != nil {
				t.Fatalf("the answer %+v to %+v is refused: %v", page, request, err)
			}
		}
		if page, err := DecodePage(body); err == nil {
			if again, err := DecodePage(page.Encode()); err != nil || !reflect.DeepEqual(again, page) {
				t.Fatalf("page %+v decodes as %+v with error %v", page, again, err)
			}
		}
	})
}

func TestPagesEndWhereTheFingerprintsMatch(t *testing.T) {
	heads := buildHeads(100)
	own, request := slices.Delete(slices.Clone(heads), 25, 26), Request{Bound: record.MaxRank, Limit: 10}
	var outcomes []Outcome
	for {
		request.Salt++
		request.Fingerprint = computeFingerprint(request.Salt, selectBelow(own, request.Bound))
		page := BuildPage(&request, heads)
		if outcomes = append(outcomes, page.Outcome); page.Outcome != OutcomeTruncated {
			break
		}
		request.Bound = page.Heads[len(page.Heads)-1].Rank
	}
	if expected := []Outcome{OutcomeTruncated, OutcomeTruncated, OutcomeTruncated, OutcomeEqual}; !slices.Equal(outcomes, expected) {
		t.Errorf("outcomes %v, expected %v", outcomes, expected)
	}
}

func TestPageThatCannotMakeProgressIsMalformed(t *testing.T) {
	heads := buildHeads(2)
	for name, page := range map[string]Page{
		"truncated and empty": {Outcome: OutcomeTruncated},
		"equal with heads":    {Outcome: OutcomeEqual, Heads: heads},
		"ascending":           {Outcome: OutcomeComplete, Heads: []Head{heads[1], heads[0]}},
		"repeated":            {Outcome: OutcomeComplete, Heads: []Head{heads[0], heads[0]}},
		"generation 0":        {Outcome: OutcomeTruncated, Heads: []Head{{}}},
	} {
		if _, err := DecodePage(page.Encode()); err == nil {
			t.Errorf("%s: the page is accepted", name)
		}
	}
}
