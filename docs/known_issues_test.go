package docs_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	knownIssuePattern      = regexp.MustCompile(`(?m)^\| ([A-Z]\d+(?:, [A-Z]\d+)*) \|`)
	expectedFailurePattern = regexp.MustCompile(`knownbug\.\w+\([\w.]+, "([A-Z]\d+)"`)
)

func findSubmatches(t *testing.T, path string, pattern *regexp.Regexp) (submatches []string) {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range pattern.FindAllSubmatch(text, -1) {
		submatches = append(submatches, string(match[1]))
	}
	return submatches
}

func TestKnownIssuesAreThoseWithExpectedFailures(t *testing.T) {
	var listed, tested []string
	for _, rowIDs := range findSubmatches(t, "../README.md", knownIssuePattern) {
		listed = append(listed, strings.Split(rowIDs, ", ")...)
	}
	err := filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, "_test.go") {
			tested = append(tested, findSubmatches(t, path, expectedFailurePattern)...)
		}
		return err
	})
	slices.Sort(listed)
	slices.Sort(tested)
	if tested = slices.Compact(tested); err != nil || !slices.Equal(listed, tested) {
		t.Errorf("README.md lists the known issues %v, and the tests mark %v (error %v)", listed, tested, err)
	}
}
