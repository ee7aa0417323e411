package dashboard

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/admin/fleet"
	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/admin/roster"
)

// maxLocalOrderCount limits LocalState.Orders.
const maxLocalOrderCount = 100

// LocalState is the answer of GET /v1/local.
type LocalState struct {
	Status     client.Status `json:"status"`
	Orders     []LocalOrder  `json:"orders"`
	MatchCount int           `json:"match_count"`
}

// LocalOrder is an order of the peer's log, and what its device has done with it.
type LocalOrder struct {
	fleet.Order
	Targeted    bool           `json:"targeted"`
	Superseded  bool           `json:"superseded"`
	State       coverage.State `json:"state"`
	Detail      string         `json:"detail"`
	Explanation string         `json:"explanation"`
}

// localView reads the log again only when it or the chain has changed.
type localView struct {
	peer     *client.Client
	mutex    sync.Mutex
	revision string
	orders   []LocalOrder
}

// ServeLocal is ServeTemporary for the page of one peer's own log. It needs no roster and no operator certificate.
func ServeLocal(ctx context.Context, dataDirectory, address string, onReady func(url string)) error {
	options := console.Options{DataDirectory: dataDirectory, Address: address, GetRoster: func() *roster.Roster { return new(roster.Roster) }}
	return runWithTemporaryToken(&options, func(token string) error {
		server, err := openPageServer(ctx, options)
		if err != nil {
			return err
		}
		console.HandleJSON(server, console.Route{
			Pattern: "GET /v1/local", Role: console.RoleViewer, Summary: "List 100 orders of the peer, its own current ones first",
			Query: map[string]string{"search": "a part of the subject"},
		}, (&localView{peer: client.New(dataDirectory)}).getState)
		onReady(server.GetURL() + "/local.html#token=" + token)
		return server.Serve(ctx)
	})
}

// readLocalOrders returns the peer's log. The peer tells only which of its own orders are superseded; another device's
// order is if higher ones name all its targets.
func readLocalOrders(ctx context.Context, peer *client.Client) (orders []LocalOrder, err error) {
	var ranked []*inforce.Order
	for delivered, err := range peer.ReadOrders(ctx, "") {
		if err != nil {
			return nil, err
		}
		orders = append(orders, LocalOrder{Order: fleet.DescribeOrder(delivered), Targeted: delivered.Targeted, Superseded: delivered.Superseded})
		if converted, err := inforce.ConvertOrder(&delivered); err == nil && !delivered.Abandoned {
			converted.Payload, ranked = nil, append(ranked, converted)
		}
	}
	isHead := map[string]bool{}
	for _, subjectOrders := range inforce.GroupBySubject(ranked) {
		for _, head := range inforce.SelectHeads(subjectOrders, nil) {
			isHead[head.Rank.ID.String()] = true
		}
	}
	for index := range orders {
		if order := &orders[index]; !order.Targeted {
			order.Superseded = !isHead[order.ID]
		}
	}
	return orders, nil
}

func (v *localView) readOrders(ctx context.Context, revision string) ([]LocalOrder, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if revision != v.revision {
		orders, err := readLocalOrders(ctx, v.peer)
		if err != nil {
			return nil, err
		}
		var own, others, superseded []LocalOrder
		for _, order := range orders {
			switch {
			case order.Unavailable == client.PayloadPruned:
			case order.Superseded && order.Targeted:
				superseded = append(superseded, order)
			case order.Targeted:
				own = append(own, order)
			default:
				others = append(others, order)
			}
		}
		v.revision, v.orders = revision, slices.Concat(others, superseded, own)
		slices.Reverse(v.orders)
	}
	return v.orders, nil
}

func (v *localView) getState(request *http.Request, _ struct{}) (state LocalState, err error) {
	ctx, search := request.Context(), strings.ToLower(strings.TrimSpace(request.URL.Query().Get("search")))
	if state.Status, err = v.peer.GetStatus(ctx); err != nil {
		return state, err
	}
	orders, err := v.readOrders(ctx, state.Status.Cursor+state.Status.ChainHead)
	var ids []string
	for _, order := range orders {
		if !strings.Contains(strings.ToLower(order.Subject), search) {
			continue
		} else if state.MatchCount++; state.MatchCount <= maxLocalOrderCount {
			completeText(ctx, v.peer, &order.Order)
			state.Orders, ids = append(state.Orders, order), append(ids, order.ID)
		}
	}
	results, resultErr := v.peer.ListOwnResults(ctx, ids)
	for index, result := range results {
		if order := &state.Orders[index]; order.Targeted {
			order.State, order.Detail = coverage.InterpretResult(&result)
			order.Explanation = coverage.ExplainReason(order.Detail)
		}
	}
	return state, cmp.Or(err, resultErr)
}
