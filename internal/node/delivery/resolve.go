package delivery

import (
	"bytes"
	"encoding/hex"
	"iter"
	"regexp"
	"strings"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/record"
)

// orderIDPattern requires 8 digits, so that a typing error is unlikely to name another order.
var orderIDPattern = regexp.MustCompile(`^[0-9a-f]{8,64}$`)

// ResolveOrderID returns the ID that text states in hexadecimal. A short ID must start exactly one ID
// in the log. A whole one is returned even if the log lacks its order.
func (l *Log) ResolveOrderID(text string) (record.OrderID, error) {
	return resolveOrderID(text, l.iterateEntries(0))
}

func resolveOrderID(text string, entries iter.Seq[store.Entry]) (record.OrderID, error) {
	if id, err := record.ParseOrderID(text); err == nil {
		return id, nil
	}
	digits := strings.ToLower(strings.TrimSpace(text))
	if !orderIDPattern.MatchString(digits) {
		return record.OrderID{}, client.NewError(client.CodeInvalidRequest, "order ID is %.80q, expected 8 to 64 hexadecimal digits", text)
	}
	leadingBytes, _ := hex.DecodeString(digits[:len(digits)&^1]) // The pattern has checked the digits.
	var matches []record.OrderID
	for entry := range entries {
		if bytes.HasPrefix(entry.ID[:], leadingBytes) && strings.HasPrefix(entry.ID.String(), digits) {
			matches = append(matches, entry.ID)
		}
	}
	switch len(matches) {
	case 0:
		return record.OrderID{}, client.NewError(client.CodeNotFound, "order %s is not in this peer's log", digits)
	case 1:
		return matches[0], nil
	}
	return record.OrderID{}, client.NewError(client.CodeInvalidRequest, "order ID %s is ambiguous: it starts %s and %s; give more digits", digits, matches[0], matches[1])
}
