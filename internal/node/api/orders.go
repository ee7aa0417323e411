package api

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"math"
	"net/http"
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/record"
)

const jsonLinesType = "application/x-ndjson"

// lineBufferSize lets about a hundred small orders share one system call.
const lineBufferSize = 64 << 10

// maxStreamedOrderCount bounds the orders that streams are encoding or writing. Each takes up to 300 KiB.
const maxStreamedOrderCount = 32

// limitMemory holds a slot of s.streamedOrders while each order is read and used. Streams take turns after each order.
func (s *server) limitMemory(request *http.Request, orders iter.Seq[client.Order]) iter.Seq[client.Order] {
	return func(yield func(client.Order) bool) {
		c, hasSlot := getConnection(request), false
		releaseSlot := func() {
			if hasSlot {
				s.streamedOrders.release(c)
			}
		}
		renewSlot := func() {
			releaseSlot()
			if hasSlot = s.streamedOrders.acquire(request.Context(), c); !hasSlot {
				abortOnError(request.Context().Err())
			}
		}
		defer releaseSlot()
		renewSlot()
		for order := range orders {
			if !yield(order) {
				return
			}
			renewSlot()
		}
	}
}

func (s *server) serveOrders(writer http.ResponseWriter, request *http.Request) (any, error) {
	afterSequence, err := s.log.ResolveCursor(request.URL.Query().Get("after"))
	if err != nil {
		return nil, err
	}
	limit, err := getIntegerParameter(request, "limit", math.MaxUint64)
	if err != nil {
		return nil, err
	}
	writeOrderLines(writer, s.limitMemory(request, s.log.ReadOrders(afterSequence)), limit)
	return nil, nil
}

func (s *server) serveCurrentOrders(writer http.ResponseWriter, request *http.Request) (any, error) {
	if s.peer.IsRecovering() {
		return nil, client.NewError(client.CodeUnavailable, "this peer is recovering, so its log may lack the current orders; try again when 'quorumcast status' shows that it is synchronized")
	}
	gapUntil := s.peer.FindGapUntil() // This precedes the read, since the missing orders may arrive in between.
	orders, err := s.log.ReadCurrentOrders(request.URL.Query()["subject"])
	if err != nil {
		return nil, err
	}
	if !gapUntil.IsZero() {
		writer.Header().Set(client.GapUntilHeader, gapUntil.String())
		writer.Header().Set("Content-Type", jsonLinesType)
		writer.WriteHeader(http.StatusNonAuthoritativeInfo)
	}
	writeOrderLines(writer, s.limitMemory(request, orders), math.MaxUint64)
	return nil, nil
}

func (s *server) serveHeads(writer http.ResponseWriter, request *http.Request) (any, error) {
	heads := s.peer.ListHeads(request.URL.Query()["subject"])
	if request.URL.Query().Get("incomplete") == "true" {
		heads = slices.DeleteFunc(heads, s.log.IsStored)
	}
	if targets := request.URL.Query()["target"]; len(targets) > 0 {
		heads = selectDeviceHeads(heads, targets)
	}
	writeOrderLines(writer, s.limitMemory(request, s.log.ReadKnownOrders(heads)), math.MaxUint64)
	return nil, nil
}

// selectDeviceHeads omits the heads that name only devices outside targets, except the last of each subject.
func selectDeviceHeads(heads []store.Entry, targets []string) (selected []store.Entry) {
	slices.Sort(targets)
	mayOverlap := func(target string) bool {
		_, isNamed := slices.BinarySearch(targets, target)
		return isNamed || !record.IsDeviceTarget(target)
	}
	for index := range heads {
		isHighest := index+1 == len(heads) || heads[index+1].Subject != heads[index].Subject
		if isHighest || len(heads[index].TargetGroups) == 0 || slices.ContainsFunc(heads[index].TargetGroups, mayOverlap) {
			selected = append(selected, heads[index])
		}
	}
	return selected
}

// writeOrderLines streams up to limit orders as JSON Lines.
func writeOrderLines(writer http.ResponseWriter, orders iter.Seq[client.Order], limit uint64) {
	writer.Header().Set("Content-Type", jsonLinesType)
	buffer := bufio.NewWriterSize(writer, lineBufferSize)
	encoder := json.NewEncoder(buffer)
	for order := range orders {
		if limit == 0 {
			break
		}
		limit--
		abortOnError(encoder.Encode(order))
	}
	abortOnError(buffer.Flush())
}

// serveEvents follows the log as server-sent events. An event's ID is its cursor.
func (s *server) serveEvents(writer http.ResponseWriter, request *http.Request) (any, error) {
	// A reconnecting EventSource repeats its first URL, so the header wins.
	sequence, err := s.log.ResolveCursor(cmp.Or(request.Header.Get("Last-Event-ID"), request.URL.Query().Get("after")))
	if err != nil {
		return nil, err
	}
	writer.Header().Set("Content-Type", "text/event-stream")
	writer.Header().Set("Cache-Control", "no-store")
	controller, encoder := http.NewResponseController(writer), json.NewEncoder(writer)
	for controller.Flush() == nil && s.log.WaitForEntry(request.Context(), sequence) {
		for order := range s.limitMemory(request, s.log.ReadOrders(sequence)) {
			fmt.Fprintf(writer, "id: %s\ndata: ", order.Cursor)
			abortOnError(encoder.Encode(order))
			fmt.Fprintln(writer)
			sequence = order.Sequence
		}
	}
	return nil, nil
}

// abortOnError breaks the connection, so that a partial stream cannot pass for
// a complete one.
func abortOnError(err error) {
	if err != nil {
		panic(http.ErrAbortHandler)
	}
}

func (s *server) serveOrder(_ http.ResponseWriter, request *http.Request) (any, error) {
	return s.log.GetOrder(request.PathValue("id"))
}

func (s *server) serveOrderRecord(_ http.ResponseWriter, request *http.Request) (any, error) {
	stored, err := s.log.ReadRecord(request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	chain := s.peer.GetChain()
	envelope, err := record.DecodeEnvelope(chain.NetworkID(), stored.Envelope)
	if err != nil {
		return nil, err
	}
	file, err := chain.ExportOrder(envelope, stored.Payload)
	if err != nil {
		return nil, err
	}
	return file.Armor(), nil
}
