package successor

import "marrowbasin.example/quorumcast/internal/protocol/eligibility"

// ListIncomplete returns the retained setpoints for this device whose headers are verified, and that are not in the log.
func (t *Tracker) ListIncomplete() (orders []eligibility.IncompleteOrder) {
	for _, header := range t.listLatest() {
		if header.IssuedAt >= t.config.OrderSet.WindowStart() {
			orders = append(orders, eligibility.IncompleteOrder{ID: header.ID, Subject: header.subject, SubjectHash: header.SubjectHash})
		}
	}
	return orders
}
