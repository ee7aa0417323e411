package process

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/courier"
	"marrowbasin.example/quorumcast/record"
)

func TestBundleHasTheSignedPredecessorsOfItsCommands(t *testing.T) {
	t.Parallel()
	c := startCourierCluster(t)
	issuedAt, prefixes := time.Now().Add(-time.Minute).UnixMilli(), map[string]uint64{}
	for index, row := range []struct{ payload, target, predecessor string }{
		{"replaced", "", ""},
		{"floor", "", "replaced"},
		{"first", "station-1", "floor"},
		{"second", "station-1", "first"},
		{"command", "", "second"},
		{"unrelated", "station-3", "command"},
		{"intermediate", "station-1", "command"},
		{"successor", "station-1", "intermediate"},
	} {
		header := record.Header{Subject: "gate", IssuedAt: issuedAt + int64(index), OneShot: row.payload == "command", Predecessor: prefixes[row.predecessor]}
		if row.target != "" {
			header.TargetGroups = []string{record.FormatDeviceTarget(row.target)}
		}
		prefixes[row.payload] = c.publishOrder(c.operator, c.Network.SignOrder(header, []byte(row.payload))).ID.Prefix()
	}
	for _, testCase := range []struct{ flags, expected []string }{
		{[]string{"--roster", c.rosterPath, "--device", "station-2"}, []string{"command", "first", "floor", "second", "successor"}},
		{nil, []string{"command", "first", "floor", "second", "successor", "unrelated"}},
	} {
		content, err := os.ReadFile(c.writeFile(c.operator, "orders for", append([]string{"pack"}, testCase.flags...)...))
		requireSuccess(t, err)
		_, files, err := courier.ParseBundle(bytes.NewReader(content))
		requireSuccess(t, err)
		var payloads []string
		for _, file := range files {
			payloads = append(payloads, string(file.Payload()))
		}
		if slices.Sort(payloads); !slices.Equal(payloads, testCase.expected) {
			t.Errorf("pack %q has %q, expected %q", testCase.flags, payloads, testCase.expected)
		}
	}
}

func TestDraftSignsNoPredecessorThatTheSealOmits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	issuedAt := time.Now().Add(-time.Minute).UnixMilli()
	sealed := c.Network.SignOrder(record.Header{Subject: "gate", IssuedAt: issuedAt, OneShot: true}, []byte("open"))
	unsealed := c.Network.SignOrder(record.Header{Subject: "gate", IssuedAt: issuedAt + 1, OneShot: true}, []byte("flush"))
	c.publishOrder(c.Peers[0], sealed)
	c.rotate()
	draftPath := filepath.Join(t.TempDir(), "draft")
	process := startProcess(t, exec.Command(executable, "order", "create", "--chain", writeConsoleFile(t, "chain", c.Network.Chain.Armor()),
		"--data", c.Peers[0].Directory, "--known", writeConsoleFile(t, "sealed", sealed.File.Armor()),
		"--known", writeConsoleFile(t, "unsealed", unsealed.File.Armor()),
		"--subject", "gate", "--one-shot", "--payload", writeConsoleFile(t, "payload", []byte("close")), "--out", draftPath))
	requireSuccess(t, process.waitForExit())
	output := process.errorOutput.String()
	content, err := os.ReadFile(draftPath)
	requireSuccess(t, err)
	draft, err := record.ParseFile(content)
	requireSuccess(t, err)
	if actual := draft.Header().Predecessor; actual != sealed.ID.Prefix() || !strings.Contains(output, "ignores 1 earlier order") {
		t.Errorf("predecessor %016x, expected the sealed order %s and a warning:\n%s", actual, sealed.ID, output)
	}
}
