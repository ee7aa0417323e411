// Package docs_test checks the manual.
package docs_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^```.*?^```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func listPages(t *testing.T, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) == 0 {
		t.Fatalf("glob %s: %d matches, error %v", pattern, len(paths), err)
	}
	return paths
}

// listLinks returns the destinations of the Markdown links outside code.
func listLinks(t *testing.T, path string) (destinations []string) {
	t.Helper()
	text := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(readFile(t, path), ""), "")
	for _, match := range linkPattern.FindAllStringSubmatch(text, -1) {
		destinations = append(destinations, match[1])
	}
	return destinations
}

// listAnchors returns the fragment identifiers that GitHub derives from the headings.
func listAnchors(t *testing.T, path string) (anchors []string) {
	t.Helper()
	for _, match := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(readFile(t, path), ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, page := range slices.Concat(listPages(t, "../*.md"), listPages(t, "*.md"), listPages(t, "../journal/*.md"), listPages(t, "../journal/bugs/*.md")) {
		for _, destination := range listLinks(t, page) {
			if strings.Contains(destination, "://") {
				continue
			}
			relativePath, anchor, hasAnchor := strings.Cut(destination, "#")
			path := page
			if relativePath != "" {
				path = filepath.Join(filepath.Dir(page), relativePath)
			}
			if _, err := os.Stat(path); err != nil {
				t.Errorf("%s: link to %s: %v", page, destination, err)
			} else if hasAnchor && !slices.Contains(listAnchors(t, path), anchor) {
				t.Errorf("%s: link to %s: no heading has the anchor %q", page, destination, anchor)
			}
		}
	}
}

func TestReadmeLinksToEveryPage(t *testing.T) {
	destinations := listLinks(t, "../README.md")
	for _, page := range listPages(t, "*.md") {
		if !slices.Contains(destinations, "docs/"+page) {
			t.Errorf("README.md has no link to docs/%s; add it to the table under \"Manual\"", page)
		}
	}
}
