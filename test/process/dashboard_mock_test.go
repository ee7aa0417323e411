package process

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/node/surveys"
	"marrowbasin.example/quorumcast/internal/osutil/unixsocket"
	"marrowbasin.example/quorumcast/record"
)

// mockPeer serves the part of the local API that the dashboard uses, with conditions that are slow or impossible to cause at real peers.
type mockPeer struct {
	t                     *testing.T
	directory, rosterPath string

	// mutex guards the fields below. Running surveys repeat receipts, whose single result stands for every order.
	mutex       sync.Mutex
	status      client.Status
	orders      []client.Order
	receipts    []client.Receipt
	surveyError error
	surveyCount int
	saved       *surveys.Store
	// The first historyCount orders are in the log when a dashboard starts. The others arrive after that.
	historyCount int
	// findResult, if set, replaces the results of receipts, and makes each survey end with its first update.
	findResult func(serial uint32, order client.Order) client.OrderResult
}

// startMockPeer has stationCount stations in two regions, which have applied every order. Their names start with namePrefix.
func startMockPeer(t *testing.T, stationCount int, namePrefix string) *mockPeer {
	t.Helper()
	m := &mockPeer{t: t, directory: t.TempDir(), rosterPath: filepath.Join(t.TempDir(), "roster.csv"), status: client.Status{Generation: 2, DeviceName: namePrefix}}
	m.saved = &surveys.Store{Directory: t.TempDir(), MaxSize: surveys.MaxStoreSize}
	fleet := new(roster.Roster)
	for serial := uint32(1); int(serial) <= stationCount; serial++ {
		requireSuccess(t, fleet.Put(roster.Device{Certificate: record.Certificate{
			Serial: serial, Name: fmt.Sprint(namePrefix, serial), Region: namePrefix + []string{"east", "west"}[serial%2], DeviceKey: deriveMockKey(serial),
		}}))
		m.receipts = append(m.receipts, client.Receipt{Serial: serial, Generation: 2, Version: "1.0", Results: []client.OrderResult{{State: client.ReceiptApplied}}})
	}
	requireSuccess(t, os.WriteFile(m.rosterPath, fleet.Encode(), 0o600))
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/status", func(writer http.ResponseWriter, _ *http.Request) {
		m.runLocked(func() { _ = json.NewEncoder(writer).Encode(m.status) })
	})
	mux.HandleFunc("GET /v1/orders", func(writer http.ResponseWriter, _ *http.Request) {
		m.runLocked(func() {
			for _, order := range m.orders[:m.historyCount] {
				_ = json.NewEncoder(writer).Encode(order)
			}
		})
	})
	mux.HandleFunc("GET /v1/orders/{id}", func(writer http.ResponseWriter, request *http.Request) {
		m.runLocked(func() {
			_ = json.NewEncoder(writer).Encode(m.getOrder(request.PathValue("id")))
		})
	})
	mux.HandleFunc("GET /v1/events", m.serveEvents)
	mux.HandleFunc("POST /v1/results", m.serveSavedResults)
	mux.HandleFunc("POST /v1/surveys", m.serveSurvey)
	listener, err := unixsocket.Listen(filepath.Join(m.directory, "api.sock"))
	requireSuccess(t, err)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: liveDeadline}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return m
}

func deriveMockKey(serial uint32) record.DeviceKey { return sha256.Sum256(fmt.Append(nil, serial)) }

func (m *mockPeer) runLocked(function func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	function()
}

// streamLines calls writeLines repeatedly, with the mutex held, until ctx ends.
func (m *mockPeer) streamLines(ctx context.Context, writer http.ResponseWriter, writeLines func(*json.Encoder)) {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		m.runLocked(func() { writeLines(json.NewEncoder(writer)) })
		_ = http.NewResponseController(writer).Flush()
	}
}

func (m *mockPeer) serveEvents(writer http.ResponseWriter, request *http.Request) {
	var index int
	m.runLocked(func() { index = m.historyCount })
	m.streamLines(request.Context(), writer, func(encoder *json.Encoder) {
		for ; index < len(m.orders); index++ {
			_ = encoder.Encode(m.orders[index])
		}
	})
}

func (m *mockPeer) serveSurvey(writer http.ResponseWriter, request *http.Request) {
	var surveyed client.SurveyRequest
	err := json.NewDecoder(request.Body).Decode(&surveyed)
	m.runLocked(func() {
		if m.surveyCount++; m.surveyError != nil {
			err = m.surveyError
		}
	})
	if err != nil {
		writer.WriteHeader(http.StatusTooManyRequests)
		_ = json.NewEncoder(writer).Encode(err)
		return
	}
	ctx, finish := context.WithCancel(request.Context())
	defer finish()
	m.streamLines(ctx, writer, func(encoder *json.Encoder) {
		for index, receipt := range m.receipts {
			if receipt.Results[0].Count = len(surveyed.OrderIDs); m.findResult != nil {
				m.receipts[index].Results = m.listResults(receipt.Serial, surveyed.OrderIDs)
			}
		}
		if m.findResult != nil {
			m.saveResults(surveyed.OrderIDs)
		}
		_ = encoder.Encode(client.SurveyUpdate{Nonce: "1", Finished: m.findResult != nil, Earlier: new(client.EarlierOrders), Receipts: m.receipts})
		if m.findResult != nil {
			finish()
		}
	})
}

func parseOrderIDs(texts []string) []record.OrderID {
	ids := make([]record.OrderID, len(texts))
	for index, text := range texts {
		ids[index], _ = record.ParseOrderID(text)
	}
	return ids
}

func (m *mockPeer) serveSavedResults(writer http.ResponseWriter, request *http.Request) {
	var requested client.SurveyRequest
	_ = json.NewDecoder(request.Body).Decode(&requested)
	saved, _ := m.saved.ListResults(parseOrderIDs(requested.OrderIDs))
	_ = json.NewEncoder(writer).Encode(saved)
}

// saveResults, getOrder and listResults require the mutex.
func (m *mockPeer) saveResults(orderIDs []string) {
	var entries []surveys.Entry
	for _, receipt := range m.receipts {
		entries = append(entries, surveys.Entry{Serial: receipt.Serial, Key: deriveMockKey(receipt.Serial), Results: receipt.Results})
	}
	writer := m.saved.NewWriter(parseOrderIDs(orderIDs))
	_ = writer.Append(time.Now(), entries)
	_ = writer.Close()
}

func (m *mockPeer) getOrder(id string) client.Order {
	return m.orders[slices.IndexFunc(m.orders, func(order client.Order) bool { return order.ID == id })]
}

func (m *mockPeer) listResults(serial uint32, orderIDs []string) (results []client.OrderResult) {
	for _, id := range orderIDs {
		result := m.findResult(serial, m.getOrder(id))
		result.Count = 1
		results = append(results, result)
	}
	return results
}

func (m *mockPeer) setFinalResults(findResult func(serial uint32, order client.Order) client.OrderResult) {
	m.runLocked(func() { m.findResult = findResult })
}

// addBatch gives the orders their IDs and, unless they have their own, one time of issue and arrival.
func (m *mockPeer) addBatch(orders ...client.Order) {
	m.runLocked(func() {
		issuedAt := client.NewTimestamp(int64(1000 * (len(m.orders) + 1)))
		for _, order := range orders {
			order.Sequence, order.Cursor, order.IssuedAt = uint64(len(m.orders)+1), strconv.Itoa(len(m.orders)), cmp.Or(order.IssuedAt, issuedAt)
			order.DeliveredAt = cmp.Or(order.DeliveredAt, issuedAt)
			rank := record.Rank{Generation: order.Generation, Version: cmp.Or(order.Version, order.IssuedAt.UnixMilli()), ID: sha256.Sum256([]byte(order.Cursor))}
			order.ID, order.Version, order.Rank = rank.ID.String(), rank.Version, rank.String()
			m.orders = append(m.orders, order)
		}
	})
}

func (m *mockPeer) openDashboard() (*process, *browser) {
	dashboard := startProcess(m.t, exec.Command(executable, "dashboard", "--data", m.directory, "--roster", m.rosterPath))
	return dashboard, openPage(m.t, dashboard.waitForDashboardURL())
}
