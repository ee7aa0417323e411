package delivery

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

func TestCurrentOrdersAreUnknownWhileTheFirstOfAMatchingSubjectIsIncomplete(t *testing.T) {
	d := newDevice(t)
	d.deliverOrders(newOrder("open", record.Header{Subject: "intake/14"}))
	for _, testCase := range []struct {
		subject       string // empty if only the hash is known
		patterns      []string
		isUnavailable bool
	}{
		{"pump/1", nil, true},
		{"pump/1", []string{"pump/*"}, true},
		{"pump/1", []string{"intake/*"}, false},
		{"", nil, true},
		{"", []string{"pump/1"}, true},
		{"", []string{"pump/*"}, true},
		{"", []string{"intake/14"}, false},
	} {
		d.log.config.ListIncompleteOrders = func() []eligibility.IncompleteOrder {
			return []eligibility.IncompleteOrder{{Subject: testCase.subject, SubjectHash: orderset.HashSubject("pump/1")}}
		}
		if _, err := d.log.ReadCurrentOrders(testCase.patterns); client.HasCode(err, client.CodeUnavailable) != testCase.isUnavailable {
			t.Errorf("%+v: error %v", testCase, err)
		}
	}
}
