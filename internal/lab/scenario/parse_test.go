package scenario

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const minimalScenario = `{"duration_s": 10,
 "groups": [{"name": "a", "count": 4, "seed_count": 1, "link": {"up_kbit": 9.6, "down_kbit": 100, "delay_ms": 5}}],
 "events": [{"at_s": 1, "type": "stop", "groups": ["a"]}]}`

func listSamplePaths(t testing.TB) []string {
	t.Helper()
	paths, err := filepath.Glob("../../../scenarios/*.json")
	if err != nil || len(paths) == 0 {
		t.Fatalf("sample scenarios: %d files, error %v", len(paths), err)
	}
	return paths
}

func TestSamplesExpandAndSurviveEncoding(t *testing.T) {
	for _, path := range listSamplePaths(t) {
		loaded, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Expand(loaded.Scale(0.1)); err != nil {
			t.Errorf("%s: %v", path, err)
		}
		encoded, err := json.Marshal(loaded)
		if err != nil {
			t.Fatal(err)
		}
		if decoded, err := Parse(encoded); err != nil || !reflect.DeepEqual(decoded, loaded) {
			t.Errorf("%s changed when encoded and parsed again: error %v", path, err)
		}
	}
}

func TestParseFillsDefaults(t *testing.T) {
	parsed, err := Parse([]byte("\ufeff" + strings.ReplaceAll(minimalScenario, "\n", "\r\n")))
	if err != nil {
		t.Fatal(err)
	}
	group, event := parsed.Groups[0], parsed.Events[0]
	actual := []any{parsed.WarmupSeconds, group.Link.QueueMilliseconds, group.Link.MTU, group.VerifyMilliseconds, group.FsyncMilliseconds, group.Behavior, event.Percent}
	if expected := []any{300.0, 500.0, 1280, 0.07, 5.0, BehaviorHonest, 100.0}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("defaults are %v, expected %v", actual, expected)
	}
}

func TestParseErrorNamesKey(t *testing.T) {
	const stop = `"type": "stop", "groups": ["a"]`
	for _, test := range []struct{ original, replacement, expected string }{
		{`"duration_s": 10`, `"duration_s": 10, "durations": 1`, "durations: unknown key"},
		{`"duration_s": 10`, `"Duration_S": 10`, "Duration_S: unknown key"},
		{`"duration_s": 10`, `"duration_s": 10, "duration_s": 20`, "duration_s: key appears twice"},
		{`"duration_s": 10`, `"duration_s": null`, "duration_s: value is `null`, expected a number"},
		{`"duration_s": 10`, `"duration_s": 10, "a\u001b": 1`, `a\x1b: unknown key`},
		{`"duration_s": 10`, `"duration_s": 10, "loss": {"percent": 101}`, "loss.percent: value is 101, expected 0 to 100"},
		{`"duration_s": 10`, `"duration_s": 10, "history": {"days": 1, "count": 1, "from": "a"}`, "history.from: unknown key"},
		{`"duration_s": 10`, `"duration_s": 10, "history": {"days": 1, "count": 1}`, "history.sizes: expected at least one"},
		{`"delay_ms": 5`, `"delay": 5`, "groups[0].link.delay: unknown key"},
		{`, "delay_ms": 5`, ``, "groups[0].link.delay_ms: required key is missing"},
		{`"delay_ms": 5`, `"delay_ms": 5, "mtu": 575`, "groups[0].link.mtu: value is 575"},
		{`"count": 4`, `"count": 4.5`, "groups[0].count: value is `4.5`, expected an integer"},
		{`"count": 4`, `"count": 4, "behavior": "lazy"`, `groups[0].behavior: value is "lazy"`},
		{`"count": 4`, `"count": 4, "nat_symmetric": true`, "groups[0].nat_symmetric: requires nat"},
		{`"count": 4`, `"count": 4, "behavior": "drop", "target": "b"`, `groups[0].target: no group is named "b"`},
		{`"seed_count": 1`, `"seed_count": 0`, "no group has a seed_count"},
		{stop, `"type": "explode"`, `events[0].type: value is "explode"`},
		{stop, `"type": "heal", "groups": ["a"]`, "events[0].groups: unknown key"},
		{stop, `"type": "stop", "groups": ["b"]`, `events[0].groups: no group is named "b"`},
		{stop, `"type": "stop", "groups": "a"`, "events[0].groups: value is `\"a\"`, expected a list"},
		{stop, `"type": "partition", "sides": [["a"], ["a"]]`, `events[0].sides: group "a" appears twice`},
		{stop, `"type": "publish", "count": 1, "per_minute": 1, "from": "a", "sizes": [{"bytes": 65537, "weight": 1}]`, "events[0].sizes[0].bytes"},
		{stop, `"type": "churn", "groups": ["a"], "until_s": 1e8, "mean_up_s": 0.01, "mean_down_s": 0.01`, "outages, above the limit"},
		{`"events"`, `events`, "line 3:"},
	} {
		_, err := Parse([]byte(strings.Replace(minimalScenario, test.original, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error is %v, expected it to contain %q", test.replacement, err, test.expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(minimalScenario))
	for _, path := range listSamplePaths(f) {
		text, err := os.ReadFile(path)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		parsed, err := Parse(text)
		if err != nil {
			return
		}
		encoded, err := json.Marshal(parsed)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := Parse(encoded); err != nil {
			t.Fatalf("an accepted scenario is refused after encoding: %v", err)
		}
	})
}
