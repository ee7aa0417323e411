package console

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"marrowbasin.example/quorumcast/client"
)

const (
	webhookJob = "call the webhook"
	// webhookCursorKey has the cursor of the last event that was sent. It is empty while no webhook is configured.
	webhookCursorKey = "webhook_cursor"
	webhookTimeout   = 10 * time.Second
)

// notification is the body of a webhook request.
type notification struct {
	// Text is the field that chat services show and interpret as markup, so it has no text of any user.
	Text string `json:"text"`
	Event
}

func checkWebhookURL(text string) error {
	if parsed, err := url.Parse(text); text != "" && (err != nil || parsed.Host == "" || parsed.Scheme != "https" && parsed.Scheme != "http") {
		return errors.New("the webhook is not an https:// or http:// URL")
	}
	return nil
}

// prepareWebhook makes a newly configured webhook start at the end of the stream.
func (s *Server) prepareWebhook() error {
	if hasWebhook, hasCursor := s.options.WebhookURL != "", len(s.LoadState(webhookCursorKey)) > 0; hasWebhook && !hasCursor {
		return s.EmitWithState(webhookCursorKey, []byte(s.getLastCursor()))
	} else if !hasWebhook && hasCursor {
		return s.EmitWithState(webhookCursorKey, nil)
	}
	return nil
}

// deliverNotifications sends each event with Notify at least once, in sequence.
func (s *Server) deliverNotifications(ctx context.Context) error {
	savedAt := time.Now()
	sendEvents := func(events []Event) error {
		for index, event := range events {
			if event.Notify {
				if err := s.sendNotification(ctx, event); err != nil {
					return err
				}
			} else if index < len(events)-1 || time.Since(savedAt) < heartbeatInterval {
				continue
			}
			savedAt = time.Now()
			if err := s.EmitWithState(webhookCursorKey, []byte(event.Cursor)); err != nil {
				return err
			}
		}
		return nil
	}
	err := s.followEvents(ctx, string(s.LoadState(webhookCursorKey)), sendEvents)
	if client.HasCode(err, client.CodeCursorMismatch) {
		s.options.Logger.Warn("events were deleted before the webhook got them")
		err = s.followEvents(ctx, "", sendEvents)
	}
	return err
}

// sendNotification returns an error if a repetition may succeed. No message has the URL, which is often a secret.
func (s *Server) sendNotification(ctx context.Context, event Event) error {
	body, _ := json.Marshal(notification{fmt.Sprintf("Quorumcast: %s; see %s", event.Type, s.GetURL()), event}) // It was decoded from JSON.
	ctx, cancel := context.WithTimeout(ctx, webhookTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.options.WebhookURL, bytes.NewReader(body))
	if err != nil {
		return errors.Unwrap(err)
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := (&http.Client{CheckRedirect: refuseRedirect}).Do(request)
	if err != nil {
		return errors.Unwrap(err)
	}
	_ = response.Body.Close() // Only the status matters.
	if response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("event %s got HTTP status %d", event.Cursor, response.StatusCode)
	}
	switch s.SetProblem(webhookJob, err); response.StatusCode {
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		s.options.Logger.Warn("the webhook refuses an event, which is skipped", "error", err) // It must not block the later ones.
		return nil
	}
	return err
}

func refuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
