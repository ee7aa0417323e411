package promises

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

// The station has the orders of one subject. Its second disk, if it has one, begins at 100 s.
func TestCheckerJudgesTheSequenceOfASubject(t *testing.T) {
	const station = witnessCount
	orders := map[string]entry{}
	for index, id := range []string{"prime", "run", "stop"} {
		orders[id] = entry{ID: id, Subject: "pump", Generation: 1, IssuedAt: time.Unix(int64(index), 0), OneShot: id != "run", Targeted: true}
	}
	type step struct {
		seconds    int
		action, id string
	}
	for _, testCase := range []struct {
		name     string
		steps    []step
		expected []string
	}{
		{"in sequence", []step{{1, "log", "stop"}, {2, "log", "run"}, {3, "actuate", "run"}, {4, "actuate", "stop"}}, nil},
		{"late setpoint skipped", []step{{1, "log", "stop"}, {2, "actuate", "stop"}, {3, "log", "run"}}, nil},
		{"late setpoint handed out", []step{{1, "log", "stop"}, {2, "actuate", "stop"}, {3, "log", "run"}, {4, "actuate", "run"}}, []string{ruleReverted}},
		{"unread setpoint overtaken", []step{{1, "log", "stop"}, {2, "log", "run"}, {3, "actuate", "stop"}}, []string{ruleSkipped}},
		{"late command", []step{{1, "log", "stop"}, {2, "actuate", "stop"}, {3, "log", "prime"}, {4, "actuate", "prime"}}, nil},
		{"unread command overtaken", []step{{1, "log", "stop"}, {2, "log", "prime"}, {3, "actuate", "stop"}, {4, "actuate", "prime"}}, []string{ruleReverted}},
		{"recovered command", []step{{1, "log", "stop"}, {2, "actuate", "stop"}, {101, "log", "run"}, {102, "log", "stop"}}, nil},
		{"recovered command undone", []step{{1, "log", "stop"}, {2, "actuate", "stop"}, {101, "log", "run"}, {102, "actuate", "run"}, {103, "log", "stop"}}, []string{ruleReverted}},
		{"recovered setpoint overtaken", []step{{101, "log", "run"}, {102, "log", "stop"}, {103, "actuate", "stop"}}, []string{ruleSkipped}},
		{"command that never arrived", []step{{101, "log", "run"}}, []string{ruleSkipped}},
	} {
		var events []event
		for _, order := range orders {
			events = append(events, event{Kind: kindSigned, Entry: order})
			for witness := range witnessCount {
				events = append(events, event{Kind: kindFollowed, Peer: witness, Entry: order})
			}
		}
		final := event{Kind: kindFinalLog, Peer: station, Time: 200 * time.Second}
		events = append(events, event{Kind: kindOnline, Peer: station})
		for _, s := range testCase.steps {
			if s.seconds > 100 && final.Disk == 0 {
				final.Disk, final.Log = 1, nil
				for _, kind := range []eventKind{kindDiskReplaced, kindCursorRefused, kindStarted, kindOnline, kindResumed} {
					events = append(events, event{Kind: kind, Peer: station, Disk: 1, Time: 100 * time.Second, WallTime: time.Unix(100, 0), Detail: diskEmpty})
				}
			}
			at := time.Duration(s.seconds) * time.Second
			observed := event{Kind: kindHanded, Peer: station, Disk: final.Disk, Time: at, RequestedAt: at, Entry: orders[s.id], Detail: actuatorConsumer}
			if observed.Entry.Attempt, observed.Entry.Sequence = 1, len(final.Log)+1; s.action == "log" {
				final.Log, observed.Detail = append(final.Log, observed.Entry), archiveConsumer
				followed := observed
				followed.Kind = kindFollowed
				events = append(events, followed)
			}
			events = append(events, observed)
		}
		slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.Time, b.Time) })
		found := slices.DeleteFunc(checkHistory(append(events, final)).violations, func(v violation) bool { return v.rule != ruleReverted && v.rule != ruleSkipped })
		if !slices.EqualFunc(found, testCase.expected, func(v violation, rule string) bool { return v.rule == rule }) {
			t.Errorf("%s: violations %+v, expected the rules %q", testCase.name, found, testCase.expected)
		}
	}
}
