package inforce

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/internal/parallel"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxExportSize admits 120,000 heads with 8 kB each. Reading holds only the lines of the selected subjects.
	maxExportSize = 1 << 30
	// maxLineSize exceeds the largest envelope and payload in base64.
	maxLineSize = 128 << 10
)

// exportLine is one line of an exported file. Subject only saves readers the verification of other subjects.
type exportLine struct {
	Subject  string `json:"subject"`
	Envelope []byte `json:"envelope,omitempty"`
	// Payload is absent if the envelope holds it.
	Payload []byte `json:"payload,omitempty"`
	// OrderCount is set only in the last line, so that a file cannot lose its end unnoticed.
	OrderCount *int `json:"order_count,omitempty"`
}

// Export returns the signed records of orders of the log, as JSON Lines for ReadFile. It omits and counts the unreadable ones.
func (l *Log) Export(orders []*Order) (content []byte, omittedCount int) {
	lines := make([][]byte, len(orders))
	_ = parallel.ForEach(len(orders), func(index int) error { // A failure only omits its order.
		if envelope, payload, err := l.snapshot.Store.ReadOrder(orders[index].Rank.ID); err == nil {
			lines[index] = encodeLine(exportLine{Subject: orders[index].Subject, Envelope: envelope, Payload: payload})
		}
		return nil
	})
	for _, line := range lines {
		if line == nil {
			omittedCount++
		}
	}
	return bytes.Join(append(lines, encodeLine(exportLine{OrderCount: new(len(orders) - omittedCount)})), nil), omittedCount
}

func encodeLine(line exportLine) []byte {
	encoded, _ := json.Marshal(line) // Strings, bytes and integers always encode.
	return append(encoded, '\n')
}

// ReadFile returns the verified orders of subjects in a result of Export, or in the file of a signed order or batch.
// It sets Order.IsSealUnchecked for those of earlier generations, which every new order outranks.
// now is a Unix time in milliseconds.
func ReadFile(path string, chain *record.Chain, subjects map[string]bool, now int64) ([]*Order, error) {
	return safefile.ParseStream(path, maxExportSize, func(input io.Reader) ([]*Order, error) {
		return parseOrders(input, chain, subjects, now)
	})
}

func parseOrders(input io.Reader, chain *record.Chain, subjects map[string]bool, now int64) (selected []*Order, err error) {
	reader := bufio.NewReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	parse := parseDocument
	if start, _ := reader.Peek(len(`{"subject"`)); string(start) == `{"subject"` {
		parse = parseExport
	}
	orders, err := parse(reader, chain, subjects, now)
	if err != nil {
		return nil, err
	}
	for _, order := range orders {
		if order.IsSealUnchecked = order.Rank.Generation != chain.Generation(); subjects[order.Subject] {
			selected = append(selected, order)
		}
	}
	return selected, nil
}

func parseDocument(input io.Reader, chain *record.Chain, _ map[string]bool, now int64) ([]*Order, error) {
	text, err := safefile.ReadAll(input, "the record", record.MaxFileSize)
	if err != nil {
		return nil, err
	}
	document, err := record.ParseDocument(text)
	if err != nil {
		return nil, fmt.Errorf("%w; expected a file of 'quorumcast state --export', or a signed order or batch", err)
	}
	files := document.Files()
	if files[0].Header() == nil {
		return nil, fmt.Errorf("the record is a %s, expected an order or a batch", files[0].Type())
	}
	return NewOrders(document, now), parallel.ForEach(len(files), func(index int) error {
		_, err := chain.VerifyOrderFile(files[index], nil)
		return err
	})
}

func parseExport(input io.Reader, chain *record.Chain, subjects map[string]bool, now int64) ([]*Order, error) {
	lines, err := selectLines(input, subjects)
	if err != nil {
		return nil, fmt.Errorf("%w; export the file again", err)
	}
	return parallel.Map(lines, func(line exportLine) (*Order, error) { return verifyEnvelope(chain, line.Envelope, line.Payload, now) })
}

func selectLines(input io.Reader, subjects map[string]bool) (selected []exportLine, err error) {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxLineSize)
	orderCount, isComplete := 0, false
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		var line exportLine
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		} else if err := json.Unmarshal(scanner.Bytes(), &line); err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		isComplete = line.OrderCount != nil && *line.OrderCount == orderCount
		if orderCount++; subjects[line.Subject] {
			selected = append(selected, line)
		}
	}
	if err = scanner.Err(); err == nil && !isComplete {
		err = errors.New("the file is incomplete: its last line does not count the others")
	}
	return selected, err
}
