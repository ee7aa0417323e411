package cli

import (
	"encoding/hex"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

func printField(output io.Writer, label, format string, values ...any) {
	fmt.Fprintf(output, "  %-13s %s\n", label, fmt.Sprintf(format, values...))
}

// printList writes one field for each item, which must need no escaping.
func printList[T any](output io.Writer, label string, items []T, isFull bool) {
	for index, item := range items {
		if index == maxListedItemCount && !isFull {
			fmt.Fprintf(output, "  TRUNCATED: %d more are signed but not shown; 'inspect --full' and 'sign --full' show them\n", len(items)-index)
			return
		}
		printField(output, label, "%v", item)
	}
}

// quoteText returns the escaped text in quotes, which the text cannot close.
func quoteText(text string) string {
	return `"` + strings.ReplaceAll(display.Escape(text), `"`, `\"`) + `"`
}

func joinEscaped(texts []string) string { return display.Escape(strings.Join(texts, ", ")) }

// formatFingerprint returns the first 128 bits of id in groups that can be read
// aloud. With fewer, an author could search for two records that share them.
func formatFingerprint(id record.Hash) string {
	return strings.Join(slicesx.Map(slices.Collect(slices.Chunk(id[:16], 2)), hex.EncodeToString), " ")
}

func formatTime(unixMilliseconds int64) string {
	return client.Timestamp{Time: time.UnixMilli(unixMilliseconds)}.String()
}

// formatAge relates instant to now.
func formatAge(instant, now time.Time) string {
	const day = 24 * time.Hour
	age, pattern := now.Sub(instant), "%s ago"
	if age < 0 {
		age, pattern = -age, "in %s"
	}
	if age >= 2*day {
		return fmt.Sprintf(pattern, fmt.Sprintf("%d days", age/day))
	}
	return fmt.Sprintf(pattern, age.Round(time.Second))
}

func formatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", count, noun)
}

var plainShellWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// quoteArguments formats values for a suggested command line, so that a shell
// reads each as one literal word.
func quoteArguments(values ...string) string {
	return strings.Join(slicesx.Map(values, func(value string) string {
		if plainShellWord.MatchString(value) {
			return value
		}
		return "'" + strings.ReplaceAll(display.Escape(value), "'", `'\''`) + "'"
	}), " ")
}
