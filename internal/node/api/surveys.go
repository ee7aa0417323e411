package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/httpjson"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/slicesx"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxSurveyRequestSize bounds a body, which is never in memory as a whole.
	maxSurveyRequestSize = 64 << 20
	// maxSurveyValueSize bounds each station, and each other field. It holds survey.MaxOrderCount IDs.
	maxSurveyValueSize = 128 << 10
	// MaxSurveyRequestCount bounds the requests that are queued or running.
	MaxSurveyRequestCount = 32
	// maxSurveyStationCount bounds the stations of all open requests together. Each takes about 200 bytes once it has answered.
	maxSurveyStationCount = 200_000
)

var errTooManyStations = fmt.Errorf("the open surveys would have more than %d stations", maxSurveyStationCount)

// newSurveyEndpoint refuses a surplus request or station before it has cost any memory.
// A stalled request loses its slot to a new one.
func (s *server) newSurveyEndpoint() endpoint {
	requestSlots, stationSlots := newConnectionPool(MaxSurveyRequestCount), semaphore.NewWeighted(maxSurveyStationCount)
	return func(writer http.ResponseWriter, request *http.Request) (any, error) {
		// A client that is still sending would see a broken connection instead of the refusal.
		defer func() { _, _ = io.CopyN(io.Discard, request.Body, maxSurveyRequestSize) }()
		ctx, cancel := context.WithTimeout(request.Context(), slotTimeout)
		defer cancel()
		if !requestSlots.acquire(ctx, getConnection(request)) {
			return nil, client.NewError(client.CodeRateLimited, "%v: %d requests are open, which is the limit; wait for one to end", survey.ErrRateLimited, MaxSurveyRequestCount)
		}
		defer requestSlots.release(getConnection(request))
		decoder := newSurveyDecoder(request.Body, stationSlots)
		parsed, err := decoder.decodeRequest(s.log.ResolveOrderID)
		defer stationSlots.Release(int64(len(decoder.stations)))
		if err != nil {
			return nil, err
		}
		return nil, s.serveSurvey(writer, request, parsed)
	}
}

// serveSurvey streams the updates of a survey as JSON Lines. The survey stops with the request.
func (s *server) serveSurvey(writer http.ResponseWriter, request *http.Request, parsed survey.Request) error {
	writer.Header().Set("Content-Type", "application/x-ndjson")
	controller, encoder := http.NewResponseController(writer), json.NewEncoder(writer)
	return s.surveys.RunSurvey(request.Context(), parsed, func(update client.SurveyUpdate) bool {
		return encoder.Encode(update) == nil && controller.Flush() == nil
	})
}

// newResultsEndpoint takes the body of a survey without stations. It reads the store for one request at a time, which bounds the memory.
func (s *server) newResultsEndpoint() endpoint {
	slots := newConnectionPool(1)
	return func(writer http.ResponseWriter, request *http.Request) (any, error) {
		if !slots.acquire(request.Context(), getConnection(request)) {
			return nil, request.Context().Err()
		}
		defer slots.release(getConnection(request))
		decoder := newSurveyDecoder(io.LimitReader(request.Body, maxSurveyValueSize), semaphore.NewWeighted(maxSurveyStationCount))
		parsed, err := decoder.decodeRequest(s.log.ResolveOrderID)
		if err != nil {
			return nil, err
		}
		saved, err := s.surveys.Store.ListResults(parsed.OrderIDs)
		if err != nil {
			return nil, err
		}
		return nil, httpjson.Write(writer, http.StatusOK, saved) // The slot covers the encoding too.
	}
}

func parseStationCursor(request *http.Request) (uint64, error) {
	text := cmp.Or(request.URL.Query().Get("after"), "0")
	cursor, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, client.NewError(client.CodeInvalidRequest, "after is %.40q, expected the cursor of an earlier response", text)
	}
	return cursor, nil
}

func (s *server) serveStationStates(_ http.ResponseWriter, request *http.Request) (any, error) {
	cursor, err := parseStationCursor(request)
	if err != nil {
		return nil, err
	}
	return s.surveys.ListStates(cursor)
}

func (s *server) serveStationRecords(_ http.ResponseWriter, request *http.Request) (any, error) {
	cursor, err := parseStationCursor(request)
	if err != nil {
		return nil, err
	}
	return s.surveys.ListRecords(cursor)
}

func (s *server) serveStationTargets(writer http.ResponseWriter, request *http.Request) (any, error) {
	stations, err := parseRecordBody(s, writer, request, decodeJSON[[]client.StationTargets])
	if err != nil {
		return nil, err
	}
	return struct{}{}, s.surveys.Store.SetTargets(stations)
}

func newSurveyDecoder(body io.Reader, stationSlots *semaphore.Weighted) *surveyDecoder {
	d := &surveyDecoder{body: io.LimitedReader{R: body, N: maxSurveyValueSize}, stationSlots: stationSlots}
	d.Decoder = json.NewDecoder(&d.body)
	d.DisallowUnknownFields()
	return d
}

// decodeRequest reads a client.SurveyRequest. Its errors are of type *client.Error.
func (d *surveyDecoder) decodeRequest(resolveOrderID func(string) (record.OrderID, error)) (parsed survey.Request, err error) {
	switch err := d.readRequest(); {
	case d.body.N <= 0 || errors.Is(err, errTooManyStations) && len(d.stations) == maxSurveyStationCount:
		return parsed, client.NewError(client.CodeTooLarge, "the request exceeds %d bytes, %d bytes in one value, or %d stations; survey the roster in parts",
			maxSurveyRequestSize, maxSurveyValueSize, maxSurveyStationCount)
	case errors.Is(err, errTooManyStations):
		return parsed, client.NewError(client.CodeRateLimited, "%v; wait for one to end", err)
	case err != nil:
		return parsed, client.NewError(client.CodeInvalidRequest, "request body: %.200s", err.Error())
	}
	if d.seconds < 0 || d.seconds > survey.MaxDuration.Seconds() {
		return parsed, client.NewError(client.CodeInvalidRequest, "the survey's duration is %g s, expected at most %g s", d.seconds, survey.MaxDuration.Seconds())
	}
	if d.orderID != "" {
		d.orderIDs = append(d.orderIDs, d.orderID)
	}
	duration := cmp.Or(time.Duration(d.seconds*float64(time.Second)), survey.DefaultDuration)
	if d.isState && len(d.orderIDs) == 0 {
		return survey.Request{OrderIDs: []record.OrderID{survey.StateID}, Stations: d.stations, Duration: duration, IsShared: d.isShared}, nil
	} else if d.isState || d.isShared {
		return parsed, client.NewError(client.CodeInvalidRequest, "state excludes order_id and order_ids, and shared requires state")
	}
	if len(d.orderIDs) == 0 || len(d.orderIDs) > survey.MaxOrderCount {
		return parsed, client.NewError(client.CodeInvalidRequest, "order_id and order_ids name %d orders, expected 1 to %d", len(d.orderIDs), survey.MaxOrderCount)
	}
	ids, err := slicesx.MapOrFail(d.orderIDs, resolveOrderID)
	survey.SortOrderIDs(ids)
	return survey.Request{OrderIDs: slices.Compact(ids), Stations: d.stations, Duration: duration}, err
}

// surveyDecoder converts the stations one at a time, since their text takes three times the memory.
type surveyDecoder struct {
	*json.Decoder
	body io.LimitedReader
	// valueOffset is where the current value starts in the body.
	valueOffset int64
	// The decoder acquires one of stationSlots for each of stations, and releases none.
	stationSlots *semaphore.Weighted

	isState, isShared bool

	orderID  string
	orderIDs []string
	seconds  float64
	stations []survey.Station
}

func (d *surveyDecoder) readRequest() error {
	if err := d.readContainer('{', d.readField); err != nil {
		return err
	}
	// The server notices a closed connection only after the body has been read.
	_, err := io.Copy(io.Discard, &d.body)
	return err
}

// readContainer calls readElement for each element of the object or array that starts with opening.
func (d *surveyDecoder) readContainer(opening json.Delim, readElement func() error) error {
	if token, err := d.Token(); err != nil || token == nil {
		return err
	} else if token != opening {
		return fmt.Errorf("found %v, expected %v", token, opening)
	}
	for d.More() {
		offset := min(d.InputOffset(), maxSurveyRequestSize)
		d.body.N, d.valueOffset = d.body.N+offset-d.valueOffset, offset
		if err := readElement(); err != nil {
			return err
		}
	}
	_, err := d.Token()
	return err
}

func (d *surveyDecoder) readField() error {
	name, err := d.Token()
	if err != nil {
		return err
	}
	switch strings.ToLower(fmt.Sprint(name)) {
	case "order_id":
		return d.Decode(&d.orderID)
	case "order_ids":
		return d.Decode(&d.orderIDs)
	case "state":
		return d.Decode(&d.isState)
	case "shared":
		return d.Decode(&d.isShared)
	case "duration_s":
		return d.Decode(&d.seconds)
	case "stations":
		return d.readContainer('[', d.readStation)
	}
	return fmt.Errorf("unknown field %q", name)
}

func (d *surveyDecoder) readStation() error {
	var decoded client.SurveyStation
	if err := d.Decode(&decoded); err != nil {
		return err
	}
	station := survey.Station{Serial: decoded.Serial}
	if decoded.AwaitsResult {
		station.Goal = survey.GoalResult
	} else if decoded.AwaitsConsumers {
		station.Goal = survey.GoalSettled
	}
	if err := station.Key.UnmarshalText([]byte(decoded.DeviceKey)); err != nil {
		return fmt.Errorf("device_key of serial %d: %w", station.Serial, err)
	}
	if !d.stationSlots.TryAcquire(1) {
		return errTooManyStations
	}
	d.stations = append(d.stations, station)
	return nil
}
