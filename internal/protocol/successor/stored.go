package successor

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

const (
	// maxQueriedLinkCount and maxQueriedOrderCount limit the name requests of one wait.
	maxQueriedLinkCount  = 2
	maxQueriedOrderCount = 64
)

// NameRequester asks neighbors for the successors of the orders that were stored before a start or an outage ended.
// The wrapper of an answer makes the Tracker fetch their headers, ahead of any backlog. The zero value is ready for use.
type NameRequester struct {
	beganAt time.Duration
	queries []nameQuery
}

// nameQuery has the ID prefixes of the orders about which a link has been asked.
type nameQuery struct {
	link     *link.Link
	prefixes []uint64
}

// RequestNames is called repeatedly during the wait that began at beganAt. It asks each selected link once for each order.
func (r *NameRequester) RequestNames(endpoint *link.Endpoint, beganAt time.Duration, orderPrefix uint64) {
	if beganAt != r.beganAt {
		*r = NameRequester{beganAt: beganAt}
	}
	r.selectLinks(endpoint)
	for index := range r.queries {
		query := &r.queries[index]
		if len(query.prefixes) < maxQueriedOrderCount && !slices.Contains(query.prefixes, orderPrefix) &&
			query.link.Send(link.Message{Kind: KindNameRequest, Body: binary.BigEndian.AppendUint64(nil, orderPrefix)}) {
			query.prefixes = append(query.prefixes, orderPrefix)
		}
	}
}

// selectLinks adds links that have been heard during the wait, since any other may have ended in the outage.
// A neighbor that is no relay, such as a pump behind this gateway, is asked only if no neighbor is one.
func (r *NameRequester) selectLinks(endpoint *link.Endpoint) {
	r.queries = slices.DeleteFunc(r.queries, func(query nameQuery) bool { return !query.link.IsOpen() })
	if len(r.queries) == maxQueriedLinkCount {
		return
	}
	hasRelay := false
	for l := range endpoint.Links() {
		hasRelay = hasRelay || l.GetRemoteAccess().IsRelay
	}
	for l := range endpoint.Links() {
		if len(r.queries) < maxQueriedLinkCount && l.LastHeard() >= r.beganAt && l.SupportsNameRequests() &&
			l.GetRemoteAccess().IsRelay == hasRelay && !slices.ContainsFunc(r.queries, func(query nameQuery) bool { return query.link == l }) {
			r.queries = append(r.queries, nameQuery{link: l})
		}
	}
}
