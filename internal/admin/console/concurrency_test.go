package console

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/record"
)

func TestProposalsShareTheirRequestsAndNoneWaitsForAnother(t *testing.T) {
	const proposalCount = 5
	const expectedCount = proposalCount + sharedSlotCount
	requests := make(chan struct{}, proposalCount*peerRequestCount)
	f := &sequenceFixture{t: t, Server: openServerWithPeer(t, map[string]http.HandlerFunc{
		"POST /v1/records": func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			requests <- struct{}{}
			<-request.Context().Done()
		},
	})}
	for number := range proposalCount {
		var orders []*record.File
		for row := range peerRequestCount {
			orders = append(orders, newSequencedOrder(fmt.Sprint("pump/", number, "/", row), "north", "open", time.Now().UnixMilli()))
		}
		f.insertSigned(time.Hour, orders...)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var publisher sync.WaitGroup
	defer publisher.Wait()
	defer cancel()
	publisher.Go(func() { f.runPublications(ctx) })
	for count := range expectedCount {
		select {
		case <-requests:
		case <-ctx.Done():
			t.Fatalf("%d requests are in progress, expected %d", count, expectedCount)
		}
	}
	select {
	case <-requests:
		t.Errorf("over %d requests are in progress", expectedCount)
	case <-time.After(200 * time.Millisecond):
	}
}
