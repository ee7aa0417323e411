package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/parallel"
)

// reportEachFile calls report for every path, also after a failure. In text
// output, a heading separates the reports of several files.
func reportEachFile(output io.Writer, paths []string, isJSON bool, report func(output io.Writer, path string) error) error {
	return printInOrder(output, len(paths), func(output io.Writer, index int) error {
		if len(paths) > 1 && !isJSON {
			fmt.Fprintf(output, "==> %s\n", display.Escape(paths[index]))
		}
		return report(output, paths[index])
	})
}

// maxBufferedReportCount bounds the reports that printInOrder holds in memory.
const maxBufferedReportCount = 64

// printInOrder calls printItem concurrently for each index below count, writes
// the outputs in the order of the indexes, and returns all errors.
func printInOrder(output io.Writer, count int, printItem func(output io.Writer, index int) error) error {
	var failures []error
	for start := 0; start < count; start += maxBufferedReportCount {
		reports := make([]bytes.Buffer, min(maxBufferedReportCount, count-start))
		failures = append(failures, parallel.TryEach(len(reports), func(offset int) error { return printItem(&reports[offset], start+offset) })...)
		for offset := range reports {
			if _, err := reports[offset].WriteTo(output); err != nil {
				return err
			}
		}
	}
	return errors.Join(failures...)
}
