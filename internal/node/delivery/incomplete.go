package delivery

import (
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// listCompleteSubjects is listSubjects, but fails if the first order of a matching subject has not reached the log.
func (l *Log) listCompleteSubjects(subjectPatterns []string) ([]string, error) {
	var incomplete []eligibility.IncompleteOrder
	if l.config.ListIncompleteOrders != nil { // This comes first: an order stops being incomplete only after it is in the log.
		incomplete = l.config.ListIncompleteOrders()
	}
	subjects, loggedHashes := l.listSubjects(subjectPatterns), map[uint64]bool{}
	if len(incomplete) == 0 {
		return subjects, nil
	}
	for _, subject := range subjects {
		loggedHashes[orderset.HashSubject(subject)] = true
	}
	for _, order := range incomplete {
		if !loggedHashes[order.SubjectHash] && mayMatchSubject(subjectPatterns, order) {
			return nil, client.NewError(client.CodeUnavailable, "the current orders are not known yet: order %s has not arrived completely", order.ID)
		}
	}
	return subjects, nil
}

func mayMatchSubject(patterns []string, order eligibility.IncompleteOrder) bool {
	if order.Subject != "" || len(patterns) == 0 {
		return matchesSubject(patterns, order.Subject)
	}
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		return strings.Contains(pattern, "*") || orderset.HashSubject(pattern) == order.SubjectHash
	})
}
