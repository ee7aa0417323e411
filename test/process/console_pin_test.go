package process

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/fleet"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

func TestConsoleShowsAnOrderAsAbandonedAfterAPin(t *testing.T) {
	t.Parallel()
	c := startConsoleCluster(t)
	p := c.startConsole(0)
	abandoned, rotation := c.Network.Rotate(credentials.RotationOptions{})
	pinned, _ := c.Network.Rotate(credentials.RotationOptions{Branch: "true"})
	c.publishFile(rotation)
	c.publishFile(abandoned.NewOrder("=gate", time.Now().UnixMilli(), []byte("close")).File)
	waitForStanding := func(expected string) {
		t.Helper()
		waitUntil(t, "the standing "+expected, func() bool {
			var page fleet.OrderPage
			requireSuccess(t, p.operator.Call(t.Context(), http.MethodGet, "/v1/orders", nil, &page))
			return len(page.Orders) == 1 && page.Orders[0].Standing == expected
		})
	}
	readTable := func() string {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, p.url+"/v1/state.csv?device=station-3", nil)
		requireSuccess(t, err)
		request.Header.Set("Authorization", "Bearer "+p.operator.Token)
		response, err := http.DefaultClient.Do(request)
		requireSuccess(t, err)
		defer func() { _ = response.Body.Close() }()
		content, err := io.ReadAll(response.Body)
		requireSuccess(t, err)
		return string(content)
	}
	waitForStanding("in force")
	if table := readTable(); strings.Count(table, "\n") != 2 || !strings.Contains(table, ",'=gate,") {
		t.Errorf("table %q, expected one row, whose subject is no formula", table)
	}
	_, err := p.peer.Client.PinChain(t.Context(), pinned.Chain.Armor())
	requireSuccess(t, err)
	waitForStanding("abandoned")
	if table := readTable(); strings.Contains(table, "gate") {
		t.Errorf("table %q, expected no abandoned order", table)
	}
}
