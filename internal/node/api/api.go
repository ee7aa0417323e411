// Package api serves a peer's local HTTP/JSON API. Package client defines its
// JSON types, and docs/api.md its endpoints.
package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/httpjson"
	"marrowbasin.example/quorumcast/internal/node/delivery"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/node/surveys"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxConcurrentRequests applies separately to streams, surveys, reads of the log, waiting consumers, publications and all other
	// requests, so that no kind can displace another. A further request gets status 503 after slotTimeout.
	maxConcurrentRequests = 256
	slotTimeout           = 4 * stallTimeout
	// logReadSlotTimeout is longer, because a reader that never reads is noticed only after it has had one of
	// maxStreamedOrderCount slots. It lets every stream and every read of the log have one.
	logReadSlotTimeout = slotTimeout + 2*maxConcurrentRequests/maxStreamedOrderCount*stallTimeout
	// publicationSlotTimeout is longer still, because publications end by themselves, unlike streams.
	publicationSlotTimeout = 2 * time.Minute
	// maxJSONRequestSize bounds every request body other than a record.
	maxJSONRequestSize = 16 << 10
)

// Peer is the running peer behind the API.
type Peer interface {
	// Publish returns once the record is on disk.
	Publish(context.Context, *record.File) (client.PublishResult, error)
	PublishRotation(context.Context, *record.File, chain.RotationOptions) (client.PublishResult, error)
	// PublishOrders is Publish for each of the files in sequence, with shared syncs.
	PublishOrders(context.Context, []*record.File) ([]client.PublishResult, []error)
	// Confirm returns once other peers have the records, or their transfer makes no more progress.
	Confirm(context.Context, []record.Hash) ([]client.PublishStatus, error)
	FindEffect(record.Hash) client.Effect
	// ListHeads returns the headers of the heads of every target, by subject and then by ascending rank.
	ListHeads(subjectPatterns []string) []store.Entry
	GetStatus() client.Status
	IsRecovering() bool
	// FindGapUntil returns the value of client.GapUntilHeader, or the zero value.
	FindGapUntil() client.Timestamp
	CloseRecovery() error
	CompareWitnesses(context.Context) (client.WitnessComparison, error)
	GetChain() *record.Chain
	// PinChain returns once the pinned chain is on disk.
	PinChain(context.Context, *record.Chain) error
	// ImportChain returns once the chain, pages and amendments of a courier are on disk.
	ImportChain(context.Context, *chain.Import) error
	// ApplyBundle stores the result of client.EncodeBundle as one transaction.
	ApplyBundle(context.Context, io.Reader) (client.BundleResult, error)
}

type server struct {
	peer      Peer
	log       *delivery.Log
	consumers *delivery.Consumers
	surveys   *surveys.Scheduler

	streamedOrders *connectionPool
	largeRecords   *connectionPool
}

// endpoint returns an error without writing, or a response: []byte for text, noContent, nil if it has
// written the response itself, or a value for JSON.
type endpoint func(http.ResponseWriter, *http.Request) (response any, err error)

// noContent is the response with status 204.
type noContent struct{}

// NewHandler returns the handler of every endpoint.
func NewHandler(peer Peer, log *delivery.Log, consumers *delivery.Consumers, scheduler *surveys.Scheduler) http.Handler {
	s := &server{
		peer: peer, log: log, consumers: consumers, surveys: scheduler,
		streamedOrders: newConnectionPool(maxStreamedOrderCount), largeRecords: newConnectionPool(1),
	}
	mux := http.NewServeMux()
	newRequestClass := func(timeout time.Duration) func(string, endpoint, ...string) {
		slots := newConnectionPool(maxConcurrentRequests)
		return func(pattern string, serve endpoint, parameters ...string) {
			mux.Handle(pattern, wrapEndpoint(serve, parameters, slots, timeout))
		}
	}
	add, addStream, addLogRead := newRequestClass(slotTimeout), newRequestClass(slotTimeout), newRequestClass(logReadSlotTimeout)
	addWaiting, addPublishing := newRequestClass(slotTimeout), newRequestClass(publicationSlotTimeout)
	addPublishing("POST /v1/records", s.servePublish, "wait")
	addPublishing("POST /v1/batches", s.serveStoreOrders)
	addPublishing("POST /v1/rotations", s.servePublishRotation, "wait")
	addPublishing("POST /v1/confirmations", s.serveConfirmations)
	add("POST /v1/effects", s.serveEffects)
	addPublishing("POST /v1/courier/bundle", s.serveBundle)
	addPublishing("POST /v1/courier/chain", s.serveChainImport)
	add("POST /v1/courier/results", s.serveOwnResults)
	add("POST /v1/courier/signatures", s.serveCourierSignatures)
	add("POST /v1/courier/receipts", s.serveCourierReceipt)
	add("GET /v1/status", s.serveStatus)
	add("POST /v1/recovery/close", s.serveRecoveryClose)
	addPublishing("POST /v1/witnesses/compare", s.serveWitnessComparison)
	add("GET /v1/chain", s.serveChain)
	add("POST /v1/chain/pin", s.servePin)
	addLogRead("GET /v1/orders", s.serveOrders, "after", "limit")
	add("GET /v1/orders/{id}", s.serveOrder)
	add("GET /v1/orders/{id}/record", s.serveOrderRecord)
	addStream("GET /v1/events", s.serveEvents, "after")
	newRequestClass(slotTimeout)("POST /v1/surveys", s.newSurveyEndpoint())
	add("POST /v1/results", s.newResultsEndpoint())
	add("GET /v1/states", s.serveStationStates, "after")
	add("GET /v1/stations", s.serveStationRecords, "after")
	add("POST /v1/stations/targets", s.serveStationTargets)
	addLogRead("GET /v1/current", s.serveCurrentOrders, "subject")
	addLogRead("GET /v1/heads", s.serveHeads, "subject", "target", "incomplete")
	add("GET /v1/consumers", s.serveConsumerList)
	add("PUT /v1/consumers/{name}", s.serveConsumerOpen)
	add("DELETE /v1/consumers/{name}", s.serveConsumerDelete)
	add("DELETE /v1/consumers/{name}/process", s.serveConsumerShutdown, "epoch")
	addWaiting("POST /v1/consumers/{name}/next", s.serveConsumerNext, "epoch", "wait_s", "busy_subject")
	newRequestClass(slotTimeout)("GET /v1/consumers/{name}/supersession", s.serveSupersession, "epoch", "id", "wait_s", "commands")
	add("GET /v1/consumers/{name}/handout", s.serveHandoutCheck, "epoch", "id", "handout")
	add("GET /v1/consumers/{name}/subjects", s.serveConsumerSubjects, "epoch", "revision", "subject")
	add("POST /v1/consumers/{name}/ack", s.serveConsumerAcknowledge, "epoch")
	mux.Handle("GET /metrics", NewMetricsHandler(peer, consumers))
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		writeError(writer, client.NewError(client.CodeNotFound,
			"no endpoint %s %.200q; check the method and the path", request.Method, request.URL.Path))
	})
	return mux
}

// wrapEndpoint adds the concurrency limit, a check of the query and the response.
func wrapEndpoint(serve endpoint, parameters []string, slots *connectionPool, timeout time.Duration) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), timeout)
		defer cancel()
		if !slots.waitForSlot(ctx) {
			writeError(writer, fmt.Errorf("%d requests are in progress, which is the limit; close unused streams", maxConcurrentRequests))
			return
		}
		c := getConnection(request)
		if timeout == publicationSlotTimeout && c.requestWaitStart.Load() != nil { // The wait for the slot was not the client's.
			c.requestWaitStart.Store(new(time.Now()))
		}
		slots.addHolder(c)
		defer slots.release(c)
		if err := httpjson.CheckQuery(request.URL.RawQuery, parameters); err != nil {
			writeError(writer, err)
		} else if response, err := serve(writer, request); err != nil {
			writeError(writer, err)
		} else {
			writeResponse(writer, response)
		}
	}
}

func (s *server) serveStatus(http.ResponseWriter, *http.Request) (any, error) {
	return s.peer.GetStatus(), nil
}

func (s *server) serveRecoveryClose(http.ResponseWriter, *http.Request) (any, error) {
	err := s.peer.CloseRecovery()
	return s.peer.GetStatus(), err
}

func (s *server) serveWitnessComparison(_ http.ResponseWriter, request *http.Request) (any, error) {
	return s.peer.CompareWitnesses(request.Context())
}

func (s *server) serveChain(http.ResponseWriter, *http.Request) (any, error) {
	return s.peer.GetChain().Armor(), nil
}

func (s *server) servePin(writer http.ResponseWriter, request *http.Request) (any, error) {
	chain, err := parseRecordBody(s, writer, request, record.ParseChain)
	if err == nil {
		err = s.peer.PinChain(request.Context(), chain)
	}
	return s.peer.GetStatus(), err
}

// getIntegerParameter returns defaultValue if the query lacks the parameter.
func getIntegerParameter(request *http.Request, name string, defaultValue uint64) (uint64, error) {
	query := request.URL.Query()
	if !query.Has(name) {
		return defaultValue, nil
	}
	value, err := strconv.ParseUint(query.Get(name), 10, 64)
	if err != nil {
		return 0, client.NewError(client.CodeInvalidRequest, "%s is %.40q, expected a non-negative integer", name, query.Get(name))
	}
	return value, nil
}
