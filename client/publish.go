package client

// PublishResult describes a record that is on the peer's disk.
type PublishResult struct {
	// Type is the record type, such as "order" or "rotation".
	Type string `json:"type"`
	ID   string `json:"id"`
	// Duplicate is true if the peer already held the record.
	Duplicate bool `json:"duplicate"`
}
