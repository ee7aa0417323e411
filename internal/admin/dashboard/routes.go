package dashboard

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"strconv"
	"unicode/utf8"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/fleet"
	"marrowbasin.example/quorumcast/internal/metrics"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/record"
)

// maxMetricStationCount limits the silent stations that have a sample of their own.
const maxMetricStationCount = 1000

type routes struct {
	fleet       *fleet.Fleet
	peer        *client.Client
	isTemporary bool
}

// Overview is the answer of GET /v1/fleet.
type Overview struct {
	fleet.Summary
	// HasProposals is false for "quorumcast dashboard".
	HasProposals bool `json:"has_proposals"`
	// MaySurvey tells whether the caller may request surveys.
	MaySurvey bool `json:"may_survey"`
}

// OrderDetail has the whole payload as its text, unless the peer is down.
type OrderDetail struct {
	fleet.OrderState
	Signers []string         `json:"signers" jsonschema:"empty if the peer is down, or no longer has the signed record"`
	Version client.Timestamp `json:"version,omitzero" jsonschema:"set if the order ranks by another time than its issue"`
}

// SurveyAnswer counts the stations that will be asked.
type SurveyAnswer struct {
	StationCount int `json:"station_count"`
}

func (r *routes) addRoutes(server *console.Server) {
	const offset = "the index of the first element"
	selection := map[string]string{
		"region": "only the stations of this region", "device": "only the station with this name",
		"subject": "only this subject, and its stations", "order": "only the order with this ID, and its stations",
	}
	export := map[string]string{
		"search": "words of the name, region or serial number, or a version", "filter": "a condition, a state of an order, or lacks_ranks",
	}
	maps.Copy(export, selection)
	search := map[string]string{"offset": offset}
	maps.Copy(search, export)
	newRoute := func(pattern, summary string, query map[string]string) console.Route {
		return console.Route{Pattern: pattern, Summary: summary, Query: query, Role: console.RoleViewer}
	}
	console.HandleJSON(server, newRoute("GET /v1/fleet", "Count the stations by condition and region", selection), r.getOverview)
	console.HandleJSON(server, newRoute("GET /v1/stations", "List 100 stations, worst first", search), r.searchStations)
	console.HandleJSON(server, newRoute("GET /v1/stations/{id}", "Get what is in force at the station with this name, and its results", nil), r.getStation)
	console.HandleJSON(server, newRoute("GET /v1/orders", "List 50 orders with their results, newest first", map[string]string{
		"search": "a part of the subject, or a start of the ID", "offset": offset, "filter": "open: only those that need attention",
	}), r.searchOrders)
	console.HandleJSON(server, newRoute("GET /v1/orders/{id}", "Get an order with its whole text and its signers", nil), r.getOrder)
	survey := newRoute("POST /v1/surveys", "Ask the selected stations for their state; the results follow as events", nil)
	survey.Role = r.getSurveyRole()
	console.HandleJSON(server, survey, func(_ *http.Request, query fleet.Query) (answer SurveyAnswer, err error) {
		answer.StationCount, err = r.fleet.RequestSurvey(query)
		return answer, err
	})
	table, metrics := newRoute("GET /v1/state.csv", "Export every result of the selected stations", export), newRoute("GET /metrics", "Get the fleet's metrics for Prometheus", nil)
	table.MediaType, metrics.MediaType = "text/csv", "text/plain"
	server.Handle(table, r.serveTable)
	server.Handle(metrics, r.serveMetrics)
}

func (r *routes) getSurveyRole() console.Role {
	if r.isTemporary {
		return console.RoleViewer
	}
	return console.RoleOperator
}

func parseQuery(request *http.Request) fleet.Query {
	values := request.URL.Query()
	query := fleet.Query{Device: values.Get("device"), Subject: values.Get("subject"), OrderID: values.Get("order")}
	query.Search, query.Filter = values.Get("search"), values.Get("filter")
	if values.Has("region") {
		query.Region = new(values.Get("region"))
	}
	return query
}

func parseOffset(request *http.Request) (int, error) {
	text := request.URL.Query().Get("offset")
	offset, err := strconv.ParseUint(text, 10, 31)
	if err != nil && text != "" {
		return 0, client.NewError(client.CodeInvalidRequest, "offset is %.40q, expected an integer from 0", text)
	}
	return int(offset), nil
}

func (r *routes) getOverview(request *http.Request, _ struct{}) (Overview, error) {
	summary, err := r.fleet.Summarize(parseQuery(request))
	return Overview{summary, !r.isTemporary, r.isTemporary || console.GetCaller(request).Role != console.RoleViewer}, err
}

func (r *routes) searchStations(request *http.Request, _ struct{}) (fleet.StationPage, error) {
	offset, err := parseOffset(request)
	if err != nil {
		return fleet.StationPage{}, err
	}
	return r.fleet.SearchStations(parseQuery(request), request.URL.Query().Get("search"), request.URL.Query().Get("filter"), offset)
}

func (r *routes) getStation(request *http.Request, _ struct{}) (found fleet.Station, err error) {
	stations, err := r.fleet.ListStates(fleet.Query{Device: request.PathValue("id")})
	for found = range stations {
		break
	}
	for index := range found.Results {
		completeText(request.Context(), r.peer, &found.Results[index].Order)
	}
	return found, err
}

// completeText gives order its whole text, if that is cut. Without the peer's answer it stays cut, which the page shows.
func completeText(ctx context.Context, peer *client.Client, order *fleet.Order) {
	if order.Text == "" || len(order.Text) >= order.PayloadSize {
		return
	}
	if whole, err := peer.GetOrder(ctx, order.ID); err == nil && len(whole.Payload) == order.PayloadSize {
		order.Text = string(whole.Payload)
	}
}

func (r *routes) searchOrders(request *http.Request, _ struct{}) (fleet.OrderPage, error) {
	offset, err := parseOffset(request)
	filter := request.URL.Query().Get("filter")
	if filter != "" && filter != "open" {
		err = client.NewError(client.CodeInvalidRequest, "filter is %.40q, expected open or nothing", filter)
	}
	return r.fleet.SearchOrders(request.URL.Query().Get("search"), filter == "open", offset), err
}

// getOrder answers with what the console has while its peer is down, so that the page goes on working.
func (r *routes) getOrder(request *http.Request, _ struct{}) (detail OrderDetail, err error) {
	if detail.OrderState, err = r.fleet.GetOrder(request.PathValue("id")); err != nil {
		return detail, err
	}
	if detail, err = r.readDetail(request, detail); errors.Is(err, client.ErrUnavailable) {
		detail.Signers, err = []string{}, nil
	}
	return detail, err
}

// readDetail returns detail with the fields that only the peer has.
func (r *routes) readDetail(request *http.Request, detail OrderDetail) (OrderDetail, error) {
	order, err := r.peer.GetOrder(request.Context(), detail.ID)
	if err != nil {
		return detail, err
	}
	if utf8.Valid(order.Payload) {
		detail.Text = string(order.Payload)
	}
	if order.Version != order.IssuedAt.UnixMilli() {
		detail.Version = client.NewTimestamp(order.Version)
	}
	text, err := r.peer.GetChain(request.Context())
	if err != nil {
		return detail, err
	}
	chain, err := record.ParseChain(text)
	if err == nil {
		detail.Signers, err = console.ReadSigners(request.Context(), r.peer, chain, detail.ID)
	}
	return detail, err
}

func (r *routes) serveTable(writer http.ResponseWriter, request *http.Request) {
	stations, err := r.fleet.ListStates(parseQuery(request))
	if err != nil {
		console.WriteError(writer, err)
		return
	}
	writer.Header().Set("Content-Type", "text/csv; charset=utf-8")
	_ = fleet.WriteCSV(writer, stations) // The caller may have gone.
}

func (r *routes) serveMetrics(writer http.ResponseWriter, _ *http.Request) {
	summary, _ := r.fleet.Summarize(fleet.Query{}) // An empty query is valid.
	orders := r.fleet.SearchOrders("", true, 0)
	var page metrics.Page
	page.StartFamily("fleet_stations", "Stations of the roster, by condition.")
	for _, condition := range fleet.Conditions {
		page.AddSample(float64(summary.Counts[condition]), "condition", string(condition))
	}
	page.AddMetric("fleet_alarms", "Problems of the operator's peer, which make the other values outdated.", float64(len(summary.Alarms)))
	page.AddMetric("fleet_dark_stations", "Stations that have not answered their latest survey.", float64(summary.SilentCount))
	for _, fault := range []string{survey.FaultDrifted, survey.FaultUnreadable, survey.FaultUnmonitored} {
		page.AddMetric("fleet_"+fault+"_stations", "Stations with an applied setpoint whose equipment is "+fault+".", float64(summary.AlarmCounts[fault]))
	}
	page.AddMetric("fleet_open_orders", "Orders that need attention at some station.", float64(orders.OpenCount))
	page.AddMetric("fleet_failed_orders", "Orders that have failed or were skipped at some station.", float64(orders.FailedCount))
	page.StartFamily("fleet_watched_station_dark", "1 for each of up to 1000 watched stations that has not answered its latest survey.")
	for _, station := range r.fleet.ListDarkStations(maxMetricStationCount) {
		page.AddSample(1, "station", station)
	}
	page.WriteResponse(writer)
}
