package process

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// waitForText is waitForOutput with a resolution of 1 ms.
func (s *signerProcess) waitForText(text string) {
	for deadline := time.Now().Add(liveDeadline); !strings.Contains(s.output.String(), text); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("timeout after %s waiting for %q", liveDeadline, text)
		}
	}
}

// BenchmarkConsole prints the time of the console's commands and routes for each of timedFleets, beside its floor.
func BenchmarkConsole(b *testing.B) {
	for _, f := range timedFleets {
		b.Run(f.name, func(b *testing.B) {
			p := &timedConsole{timedFleet: f.start(b)}
			p.console = p.startConsoleWithRoster(0, p.roster)
			p.printMedian("console, until it lists the orders", p.processStart+p.rosterWork, runCount, func(int) {
				p.console.kill()
				p.console.start()
				p.waitForOrders()
			})
			p.timeDraftsFrom("--console", p.console.url, "--token-file", p.console.tokenPath)
			p.timeProposals()
			p.timeRoutes()
		})
	}
}

type timedConsole struct {
	*timedFleet
	console *consoleProcess
}

func (p *timedConsole) call(method, path string, request, response any) {
	requireSuccess(p.b, p.console.operator.Call(p.b.Context(), method, path, request, response))
}

// waitForOrders returns the ID of the newest order.
func (p *timedConsole) waitForOrders() (id string) {
	waitUntil(p.b, "the console's orders", func() bool {
		var page struct{ Orders []struct{ ID string } }
		if p.call(http.MethodGet, "/v1/orders", nil, &page); len(page.Orders) > 0 {
			id = page.Orders[0].ID
		}
		return id != ""
	})
	return id
}

// timeProposals times the way of each proposal to the last of three signers' screens, and from their answers until two other peers have every order.
func (p *timedConsole) timeProposals() {
	signers, number := p.startSigners(p.console), 0
	propose := []string{"propose", "--console", p.console.url, "--token-file", p.console.tokenPath}
	for _, orderCount := range []int{1, record.MaxBatchOrderCount} {
		verification, list := time.Duration(orderCount*credentials.Threshold)*p.verify, console.ProposalList{}
		timeProposal := func(name string, flags ...string) {
			number++
			p.printMedian(fmt.Sprintf("%s, %d, until signers show it", name, orderCount), p.processStart+verification+p.sync, 1, func(int) {
				p.runCommand(append(propose, flags...)...)
				for _, signer := range signers {
					signer.waitForText(fmt.Sprintf("Waiting: %d.", number))
				}
			})
			p.call(http.MethodGet, "/v1/proposals?state=open", nil, &list)
			p.printMedian(fmt.Sprintf("sign --console, %d, until published", orderCount), 2*verification+3*p.sync, 1, func(int) {
				for _, signer := range signers {
					signer.typeLine(fmt.Sprint("sign ", number))
				}
				p.console.readEvents(list.Cursor, "proposal.published", func(console.Event) bool { return true })
			})
		}
		for range runCount {
			timeProposal("propose", "--from", p.writeSheet(orderCount))
		}
		timeProposal("propose --cancel", "--cancel", list.Proposals[0].ID)
	}
	p.printRefusalMedian("propose, 10,000 rows: refusal", "1000", append(propose, "--from", p.writeSheet(10_000))...)
	for _, signer := range signers {
		signer.typeLine("quit")
	}
	p.printMedian("propose, 1,000, with up to 20 such open", p.processStart+record.MaxBatchOrderCount*credentials.Threshold*p.verify, 20, func(int) {
		p.runCommand(append(propose, "--from", p.writeSheet(record.MaxBatchOrderCount))...)
	})
	p.printMedian("propose, 1, with those open", p.processStart+credentials.Threshold*p.verify+p.sync, runCount, func(int) {
		p.runCommand(append(propose, "--from", p.writeSheet(1))...)
	})
}

func (p *timedConsole) timeRoutes() {
	token, err := os.ReadFile(p.console.tokenPath)
	requireSuccess(p.b, err)
	var list console.ProposalList
	p.call(http.MethodGet, "/v1/proposals", nil, &list)
	orderID := p.waitForOrders()
	for _, path := range []string{
		"/v1/console", "/v1/openapi.json", "/v1/proposals", "/v1/proposals/" + list.Proposals[runCount].ID,
		"/v1/fleet", "/v1/fleet?region=region-7", "/v1/fleet?subject=" + p.formatSubject(7, "gate"), "/v1/fleet?order=" + orderID,
		"/v1/stations", "/v1/stations?search=station-7", "/v1/stations/" + timedStation,
		"/v1/orders", "/v1/orders?search=pump&filter=open", "/v1/orders/" + orderID, "/v1/state.csv", "/metrics",
	} {
		p.printMedian(fmt.Sprintf("GET %.40s: curl", path), p.curlStart, runCount, func(int) {
			p.runExecutable("curl", "-fsS", "-H", "Authorization: Bearer "+strings.TrimSpace(string(token)), p.console.url+path)
		})
	}
	p.printMedian("GET /v1/events, from the start", 0, runCount, func(int) {
		p.console.readEvents("", "", func(event console.Event) bool { return strings.Contains(event.Summary, list.Proposals[0].ID[:12]) })
	})
	p.printMedian("POST /v1/surveys", 0, runCount, func(int) { p.call(http.MethodPost, "/v1/surveys", struct{}{}, &struct{}{}) })
}
