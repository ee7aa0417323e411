package api

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"marrowbasin.example/quorumcast/client"
)

// The time for which a request for the next order waits, in seconds.
const (
	defaultWaitSeconds = 60
	maxWaitSeconds     = 3600
)

func (s *server) serveConsumerList(writer http.ResponseWriter, _ *http.Request) error {
	return writeJSON(writer, http.StatusOK, s.consumers.List())
}

func (s *server) serveConsumerOpen(writer http.ResponseWriter, request *http.Request) error {
	var options *client.ConsumerOptions
	if err := readJSON(request, &options); err != nil {
		return err
	}
	open := s.consumers.Resume
	if options != nil {
		open = func(name string) (client.ConsumerStatus, error) { return s.consumers.Open(name, *options) }
	}
	status, err := open(request.PathValue("name"))
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, status)
}

func (s *server) serveConsumerDelete(writer http.ResponseWriter, request *http.Request) error {
	if err := s.consumers.Delete(request.PathValue("name")); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

// serveConsumerShutdown accepts a report that no decision needs: a consumer shows its presence by its requests.
func (s *server) serveConsumerShutdown(writer http.ResponseWriter, request *http.Request) error {
	if _, err := getIntegerParameter(request, "epoch", 0); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *server) serveConsumerNext(writer http.ResponseWriter, request *http.Request) error {
	epoch, epochErr := getIntegerParameter(request, "epoch", 0)
	waitSeconds, waitErr := getIntegerParameter(request, "wait_s", defaultWaitSeconds)
	// The server notices a closed connection only after the body has been read.
	var body client.NextRequest
	bodyErr := readJSON(request, &body)
	if err := errors.Join(epochErr, waitErr, bodyErr); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), time.Duration(min(waitSeconds, maxWaitSeconds))*time.Second)
	defer cancel()
	delivery, isFound, err := s.consumers.NextAfter(ctx, request.PathValue("name"), epoch, body.ListAcknowledgements(), request.URL.Query()["busy_subject"]...)
	if err != nil {
		return err
	}
	if !isFound {
		writer.WriteHeader(http.StatusNoContent)
		return nil
	}
	// The header goes first: if it cannot be written, the client ended while the attempt was being saved.
	writer.Header().Set("Content-Type", "application/json")
	if http.NewResponseController(writer).Flush() == nil {
		_ = json.NewEncoder(writer).Encode(delivery) // The client may have read any part of it.
	} else {
		_ = s.consumers.Withdraw(request.PathValue("name"), delivery) // After a failure, the attempt counts.
	}
	return nil
}

func (s *server) serveSupersession(writer http.ResponseWriter, request *http.Request) error {
	epoch, epochErr := getIntegerParameter(request, "epoch", 0)
	waitSeconds, waitErr := getIntegerParameter(request, "wait_s", defaultWaitSeconds)
	includesCommands, commandsErr := getIntegerParameter(request, "commands", 0)
	if err := errors.Join(epochErr, waitErr, commandsErr); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), time.Duration(min(waitSeconds, maxWaitSeconds))*time.Second)
	defer cancel()
	state, err := s.consumers.WaitForSupersession(ctx, request.PathValue("name"), epoch, request.URL.Query().Get("id"), includesCommands != 0)
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, state)
}

func (s *server) serveConsumerSubjects(writer http.ResponseWriter, request *http.Request) error {
	epoch, err := getIntegerParameter(request, "epoch", 0)
	if err != nil {
		return err
	}
	var list client.SubjectList
	if name, query := request.PathValue("name"), request.URL.Query(); query.Has("subject") {
		list, err = s.consumers.GetSubject(name, epoch, query.Get("subject"))
	} else {
		list, err = s.consumers.ListSubjects(name, epoch, query.Get("revision"))
	}
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, list)
}

func (s *server) serveConsumerAcknowledge(writer http.ResponseWriter, request *http.Request) error {
	var acknowledgement struct {
		client.Acknowledgement
		Marker uint64 `json:"marker"` // Existing programs may send it.
	}
	epoch, err := getIntegerParameter(request, "epoch", 0)
	if err := errors.Join(err, readJSON(request, &acknowledgement)); err != nil {
		return err
	}
	if err := s.consumers.Acknowledge(request.PathValue("name"), epoch, acknowledgement.Acknowledgement); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

var heldReasons = []string{
	client.HeldStart, client.HeldClock, client.HeldIssueTime, client.HeldRecovery, client.HeldConfirmation,
	client.HeldUnsealed, client.HeldRepair, client.HeldBacklog,
}

func (p *metricsPage) addConsumers(consumers []client.ConsumerStatus) {
	addGauge := func(name, help string, getValue func(client.ConsumerStatus) float64) {
		p.startFamily(name, help)
		for _, consumer := range consumers {
			p.addSample(getValue(consumer), "consumer", consumer.Name)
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
	p.startFamily("consumer_held_orders", "Orders that wait for something other than the consumer.")
	for _, consumer := range consumers {
		for _, reason := range heldReasons {
			p.addSample(float64(consumer.HeldCounts[reason]), "consumer", consumer.Name, "reason", reason)
		}
	}
	p.startFamily("consumer_results_total", "Orders that the consumer applied, failed or skipped.")
	for _, consumer := range consumers {
		p.addSample(float64(consumer.AppliedCount), "consumer", consumer.Name, "result", string(client.ResultApplied))
		p.addSample(float64(consumer.FailedCount), "consumer", consumer.Name, "result", client.OutcomeFailed)
		p.addSample(float64(consumer.SkippedCount), "consumer", consumer.Name, "result", client.OutcomeSkipped)
	}
	p.startFamily("consumer_reported_skips_total", "Orders that a higher command overtook, and reports of fenced commands.")
	for _, consumer := range consumers {
		p.addSample(float64(consumer.OvertakenCount), "consumer", consumer.Name, "reason", client.OutcomeOvertaken)
		p.addSample(float64(consumer.FencedCount), "consumer", consumer.Name, "reason", client.OutcomeFenced)
	}
	p.startFamily("consumer_missed_commands_total", "One-shot commands that the consumer failed or skipped.")
	for _, consumer := range consumers {
		p.addSample(float64(consumer.FailedCommandCount), "consumer", consumer.Name, "result", client.OutcomeFailed)
		p.addSample(float64(consumer.SkippedCommandCount), "consumer", consumer.Name, "result", client.OutcomeSkipped)
	}
}
