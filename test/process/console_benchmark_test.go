package process

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/roster"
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

// BenchmarkConsole times proposals with a roster of 60,000 stations: from the draft to the last of three
// signers' screens, and from their answers until two other peers have confirmed every order.
func BenchmarkConsole(b *testing.B) {
	c := startConsoleCluster(b)
	fleet, err := c.BuildRoster()
	requireSuccess(b, err)
	for serial := 4; serial <= 60_000; serial++ {
		certificate := c.Network.Enroll(record.Certificate{Serial: uint32(serial), Name: fmt.Sprint("station-", serial), Link: c.Peers[0].Certificate.Link}).Certificate
		requireSuccess(b, fleet.Put(roster.Device{Certificate: *certificate, Issued: certificate}))
	}
	p := c.startConsoleWithRoster(0, fleet)
	signers, number := c.startSigners(p), 0
	for _, orderCount := range []int{1, 1000} {
		b.Run(fmt.Sprint("orders=", orderCount), func(b *testing.B) {
			var shown, published []time.Duration
			for b.Loop() {
				number++
				sheet := "subject,payload,devices\n"
				for index := range orderCount {
					sheet += fmt.Sprintf("gate/%d,open %d%%,station-%d\n", index, number, index+3)
				}
				var draft console.Draft
				startTime := time.Now()
				requireSuccess(b, p.operator.Call(b.Context(), http.MethodPost, "/v1/drafts", console.DraftRequest{Sheet: []byte(sheet)}, &draft))
				requireSuccess(b, p.operator.Call(b.Context(), http.MethodPost, "/v1/proposals", console.ProposalRequest{Record: draft.Record}, &console.Proposal{}))
				for _, signer := range signers {
					signer.waitForText(fmt.Sprintf("Waiting: %d.", number))
				}
				shown = append(shown, time.Since(startTime))
				var list console.ProposalList
				requireSuccess(b, p.operator.Call(b.Context(), http.MethodGet, "/v1/proposals?state=open", nil, &list))
				startTime = time.Now()
				for _, signer := range signers {
					signer.typeLine(fmt.Sprint("sign ", number))
				}
				p.readEvents(list.Cursor, "proposal.published", func(console.Event) bool { return true })
				published = append(published, time.Since(startTime))
			}
			b.ReportMetric(slices.Max(shown).Seconds(), "max-s-to-signers")
			b.ReportMetric(slices.Max(published).Seconds(), "max-s-to-published")
		})
	}
}
