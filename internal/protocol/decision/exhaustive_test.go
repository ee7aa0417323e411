package decision_test

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
)

var isFullCheck = flag.Bool("full", false, "explore more orders and starts, which takes many minutes")

var reducedEnvironments = []environment{
	{name: "intact disk", orderCount: 2, maxStartCount: 2, hasLateBodies: true},
	{name: "wipes", orderCount: 2, maxStartCount: 2, hasWipes: true},
	{name: "images", orderCount: 2, maxStartCount: 2, hasImages: true},
	{name: "old images", orderCount: 1, maxStartCount: 3, hasImages: true, hasWipes: true},
	{name: "expiry", orderCount: 2, maxStartCount: 1, hasExpiry: true},
	{name: "expiry after a restart", orderCount: 1, maxStartCount: 2, hasExpiry: true},
	{name: "postdating", orderCount: 1, maxStartCount: 3, hasWipes: true, hasPostdating: true},
	{name: "renames", orderCount: 2, maxStartCount: 1, hasRenames: true},
	{name: "invalidation", orderCount: 2, maxStartCount: 1, hasInvalidation: true},
	{name: "groups and renames", orderCount: 2, maxStartCount: 1, hasGroups: true, hasRenames: true},
	{name: "groups", orderCount: 2, maxStartCount: 1, hasGroups: true},
}

var fullEnvironments = []environment{
	{name: "late bodies", orderCount: 3, maxStartCount: 1, hasLateBodies: true},
	{name: "renames", orderCount: 3, maxStartCount: 1, hasRenames: true},
	{name: "invalidation", orderCount: 3, maxStartCount: 1, hasInvalidation: true},
	{name: "groups", orderCount: 3, maxStartCount: 1, hasGroups: true},
	{name: "wipes", orderCount: 3, maxStartCount: 2, hasWipes: true},
	{name: "wipes and late bodies", orderCount: 2, maxStartCount: 3, hasWipes: true, hasLateBodies: true},
	{name: "wipes and expiry", orderCount: 2, maxStartCount: 3, hasWipes: true, hasExpiry: true},
	{name: "wipes and postdating", orderCount: 2, maxStartCount: 3, hasWipes: true, hasPostdating: true},
	{name: "wipes and renames", orderCount: 2, maxStartCount: 2, hasWipes: true, hasRenames: true},
	{name: "restarts and invalidation", orderCount: 2, maxStartCount: 2, hasInvalidation: true},
	{name: "restarts and groups", orderCount: 2, maxStartCount: 2, hasGroups: true},
	{name: "wipes and groups", orderCount: 2, maxStartCount: 2, hasWipes: true, hasGroups: true},
	{name: "images and postdating", orderCount: 2, maxStartCount: 2, hasImages: true, hasPostdating: true},
	{name: "images and wipes", orderCount: 2, maxStartCount: 3, hasImages: true, hasWipes: true},
}

// listHistories returns every mix of kinds, every sequence of issue times and every choice of the marked order.
func listHistories(e environment) []history {
	histories := []history{{environment: e}}
	for rank := uint8(1); rank <= e.orderCount; rank++ {
		var extended []history
		for _, h := range histories {
			for choice := range 3 * e.orderCount {
				if slot := 1 + choice/3; !slices.Contains(h.issueSlots[:rank], slot) {
					h.kinds[rank], h.issueSlots[rank] = decision.Kind(choice%3), slot
					extended = append(extended, h)
				}
			}
		}
		histories = extended
	}
	if !e.hasExpiry && !e.hasPostdating && !e.hasInvalidation && !e.hasGroups {
		return histories
	}
	var marked []history
	for _, h := range histories {
		for h.markedRank = 1; h.markedRank <= e.orderCount; h.markedRank++ {
			marked = append(marked, h)
		}
	}
	return marked
}

type node struct {
	state       state
	parentIndex int32
}

// exploreStates visits every reachable state breadth first, and returns the shortest trace of each violation.
func (h *history) exploreStates() (stateCount int, traces map[string]string) {
	initial := state{disk: disk{needsFence: true, isNeverRun: true}}
	nodes, visited, traces := []node{{initial, -1}}, map[state]struct{}{initial: {}}, map[string]string{}
	for index := int32(0); int(index) < len(nodes); index++ {
		h.listTransitions(nodes[index].state, func(label string, next state, violation string) {
			if violation != "" {
				if traces[violation] == "" {
					traces[violation] = h.formatTrace(nodes, index) + ", " + label
				}
				return
			}
			h.normalizeState(&next)
			if _, isVisited := visited[next]; !isVisited {
				visited[next], nodes = struct{}{}, append(nodes, node{next, index})
			}
		})
	}
	return len(nodes), traces
}

func (h *history) formatTrace(nodes []node, index int32) string {
	parentIndex := nodes[index].parentIndex
	if parentIndex < 0 {
		return fmt.Sprintf("kinds %v, issue slots %v, marked order %d", h.kinds[1:h.orderCount+1], h.issueSlots[1:h.orderCount+1], h.markedRank)
	}
	var step string
	h.listTransitions(nodes[parentIndex].state, func(label string, next state, _ string) {
		if h.normalizeState(&next); step == "" && next == nodes[index].state {
			step = label
		}
	})
	return h.formatTrace(nodes, parentIndex) + ", " + step
}

func TestEveryReachableStateKeepsTheInvariants(t *testing.T) {
	environments := reducedEnvironments
	if *isFullCheck {
		environments = fullEnvironments
	} else if testing.Short() {
		environments = environments[len(environments)-1:]
	}
	for _, e := range environments {
		t.Run(e.name, func(t *testing.T) {
			var group errgroup.Group
			var mutex sync.Mutex
			group.SetLimit(runtime.GOMAXPROCS(0))
			totalCount, allTraces := 0, map[string]string{}
			for _, h := range listHistories(e) {
				group.Go(func() error {
					stateCount, traces := h.exploreStates()
					mutex.Lock()
					defer mutex.Unlock()
					totalCount += stateCount
					maps.Copy(allTraces, traces)
					return nil
				})
			}
			_ = group.Wait() // No function returns an error.
			t.Logf("%d states", totalCount)
			for violation, trace := range allTraces {
				if !strings.HasPrefix(violation, excusedPrefix) || !e.hasImages {
					t.Errorf("%s: %s", violation, trace)
				}
			}
		})
	}
}
