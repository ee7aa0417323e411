package api

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"time"

	"marrowbasin.example/quorumcast/client"
)

// The time for which a request for the next order waits, in seconds.
const (
	defaultWaitSeconds = 60
	maxWaitSeconds     = 3600
)

func (s *server) serveConsumerList(http.ResponseWriter, *http.Request) (any, error) {
	return s.consumers.List(), nil
}

func (s *server) serveConsumerOpen(_ http.ResponseWriter, request *http.Request) (any, error) {
	var options *client.ConsumerOptions
	if err := readJSON(request, &options); err != nil {
		return nil, err
	} else if options == nil {
		return s.consumers.Resume(request.PathValue("name"))
	}
	return s.consumers.Open(request.PathValue("name"), *options)
}

func (s *server) serveConsumerDelete(_ http.ResponseWriter, request *http.Request) (any, error) {
	return noContent{}, s.consumers.Delete(request.PathValue("name"))
}

// serveConsumerShutdown accepts a report that no decision needs: a consumer shows its presence by its requests.
func (s *server) serveConsumerShutdown(_ http.ResponseWriter, request *http.Request) (any, error) {
	_, err := getIntegerParameter(request, "epoch", 0)
	return noContent{}, err
}

func (s *server) serveConsumerNext(writer http.ResponseWriter, request *http.Request) (any, error) {
	epoch, epochErr := getIntegerParameter(request, "epoch", 0)
	waitSeconds, waitErr := getIntegerParameter(request, "wait_s", defaultWaitSeconds)
	// The server notices a closed connection only after the body has been read.
	var body client.NextRequest
	bodyErr := readJSON(request, &body)
	if err := errors.Join(epochErr, waitErr, bodyErr); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), time.Duration(min(waitSeconds, maxWaitSeconds))*time.Second)
	defer cancel()
	delivery, isFound, err := s.consumers.NextAfter(ctx, request.PathValue("name"), epoch, body.ListAcknowledgements(), request.URL.Query()["busy_subject"]...)
	if err != nil || !isFound {
		return noContent{}, err
	}
	// The header goes first: if it cannot be written, the client ended while the attempt was being saved.
	writer.Header().Set("Content-Type", "application/json")
	if http.NewResponseController(writer).Flush() == nil {
		_ = json.NewEncoder(writer).Encode(delivery) // The client may have read any part of it.
	} else {
		_ = s.consumers.Withdraw(request.PathValue("name"), delivery) // After a failure, the attempt counts.
	}
	return nil, nil
}

func (s *server) serveSupersession(_ http.ResponseWriter, request *http.Request) (any, error) {
	epoch, epochErr := getIntegerParameter(request, "epoch", 0)
	waitSeconds, waitErr := getIntegerParameter(request, "wait_s", defaultWaitSeconds)
	includesCommands, commandsErr := getIntegerParameter(request, "commands", 0)
	if err := errors.Join(epochErr, waitErr, commandsErr); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), time.Duration(min(waitSeconds, maxWaitSeconds))*time.Second)
	defer cancel()
	return s.consumers.WaitForSupersession(ctx, request.PathValue("name"), epoch, request.URL.Query().Get("id"), includesCommands != 0)
}

func (s *server) serveHandoutCheck(_ http.ResponseWriter, request *http.Request) (any, error) {
	epoch, epochErr := getIntegerParameter(request, "epoch", 0)
	number, numberErr := getIntegerParameter(request, "handout", 0)
	if err := errors.Join(epochErr, numberErr); err != nil {
		return nil, err
	}
	return s.consumers.CheckHandout(request.PathValue("name"), epoch, request.URL.Query().Get("id"), uint32(min(number, math.MaxUint32)))
}

func (s *server) serveConsumerSubjects(_ http.ResponseWriter, request *http.Request) (any, error) {
	epoch, err := getIntegerParameter(request, "epoch", 0)
	if err != nil {
		return nil, err
	}
	name, query := request.PathValue("name"), request.URL.Query()
	if query.Has("subject") {
		return s.consumers.GetSubject(name, epoch, query.Get("subject"))
	}
	return s.consumers.ListSubjects(name, epoch, query.Get("revision"))
}

func (s *server) serveConsumerAcknowledge(_ http.ResponseWriter, request *http.Request) (any, error) {
	var acknowledgement struct {
		client.Acknowledgement
		Marker uint64 `json:"marker"` // Existing programs may send it.
	}
	epoch, err := getIntegerParameter(request, "epoch", 0)
	if err := errors.Join(err, readJSON(request, &acknowledgement)); err != nil {
		return nil, err
	}
	return noContent{}, s.consumers.Acknowledge(request.PathValue("name"), epoch, acknowledgement.Acknowledgement)
}

var heldReasons = []string{
	client.HeldStart, client.HeldClock, client.HeldIssueTime, client.HeldRecovery, client.HeldConfirmation,
	client.HeldUnsealed, client.HeldRepair, client.HeldBacklog,
}

func (p *metricsPage) addConsumers(consumers []client.ConsumerStatus) {
	addGauge := func(name, help string, getValue func(client.ConsumerStatus) float64) {
		p.StartFamily(name, help)
		for _, consumer := range consumers {
			p.AddSample(getValue(consumer), "consumer", consumer.Name)
		}
	}
	addGauge("consumer_unread_orders", "Orders that the consumer may still get, or has yet to acknowledge.",
		func(consumer client.ConsumerStatus) float64 { return float64(consumer.UnreadCount) })
	addGauge("consumer_retrying_orders", "Orders that failed and await another attempt.",
		func(consumer client.ConsumerStatus) float64 { return float64(consumer.RetryingCount) })
	addGauge("consumer_unresolved_orders", "Failed, skipped, fenced, overtaken and unverified orders that need attention.",
		func(consumer client.ConsumerStatus) float64 { return float64(len(consumer.Unresolved)) })
	addGauge("consumer_dead", "1 if orders wait for the consumer and no process requests them.",
		func(consumer client.ConsumerStatus) float64 { return convertBool(consumer.Dead) })
	p.StartFamily("consumer_held_orders", "Orders that wait for something other than the consumer.")
	for _, consumer := range consumers {
		for _, reason := range heldReasons {
			p.AddSample(float64(consumer.HeldCounts[reason]), "consumer", consumer.Name, "reason", reason)
		}
	}
	p.StartFamily("consumer_results_total", "Orders that the consumer applied, failed or skipped.")
	for _, consumer := range consumers {
		p.AddSample(float64(consumer.AppliedCount), "consumer", consumer.Name, "result", string(client.ResultApplied))
		p.AddSample(float64(consumer.FailedCount), "consumer", consumer.Name, "result", client.OutcomeFailed)
		p.AddSample(float64(consumer.SkippedCount), "consumer", consumer.Name, "result", client.OutcomeSkipped)
	}
	p.StartFamily("consumer_reported_skips_total", "Orders that a higher command overtook, and reports of fenced commands.")
	for _, consumer := range consumers {
		p.AddSample(float64(consumer.OvertakenCount), "consumer", consumer.Name, "reason", client.OutcomeOvertaken)
		p.AddSample(float64(consumer.FencedCount), "consumer", consumer.Name, "reason", client.OutcomeFenced)
	}
	p.StartFamily("consumer_missed_commands_total", "One-shot commands that the consumer failed or skipped.")
	for _, consumer := range consumers {
		p.AddSample(float64(consumer.FailedCommandCount), "consumer", consumer.Name, "result", client.OutcomeFailed)
		p.AddSample(float64(consumer.SkippedCommandCount), "consumer", consumer.Name, "result", client.OutcomeSkipped)
	}
}
