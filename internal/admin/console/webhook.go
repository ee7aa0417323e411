package console

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/client"
)

const (
	webhookJob = "call the webhook"
	// webhookCursorKey has the cursor of the last event that was sent. It is empty while no webhook is configured.
	webhookCursorKey = "webhook_cursor"
	webhookTimeout   = 10 * time.Second
	// maxNotifiedNameCount limits the stations that notification.Text names.
	maxNotifiedNameCount = 5
)

// plainNamePattern matches a name that can be no markup, link or mention.
var plainNamePattern = regexp.MustCompile(`^[\pL\pN]+([ _-][\pL\pN]+)*$`)

// notification is the body of a webhook request.
type notification struct {
	// Text is the field that chat services show and interpret as markup, so it has no text of any user,
	// except station names that match plainNamePattern.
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
	text := fmt.Sprintf("Quorumcast: %s%s; see %s", event.Type, formatStations(event), s.GetURL())
	body, _ := json.Marshal(notification{text, event}) // It was decoded from JSON.
	ctx, cancel := context.WithTimeout(ctx, webhookTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.options.WebhookURL, bytes.NewReader(body))
	if err != nil {
		return errors.Unwrap(err)
	}
	request.Header.Set("Content-Type", "application/json")
	request.Close = true // A timeout ends only the stream of an HTTP/2 connection, so each retry would use a dead one again.
	response, err := (&http.Client{CheckRedirect: refuseRedirect}).Do(request)
	if err != nil {
		return errors.Unwrap(err)
	}
	_ = response.Body.Close()                                                                            // Only the status matters.
	if response.StatusCode >= http.StatusMultipleChoices && response.StatusCode != http.StatusSeeOther { // 303 follows a processed request (RFC 9110, 15.4.4).
		err = fmt.Errorf("event %s got HTTP status %d", event.Cursor, response.StatusCode)
	}
	switch s.SetProblem(webhookJob, err); response.StatusCode {
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		s.options.Logger.Warn("the webhook refuses an event, which is skipped", "error", err) // It must not block the later ones.
		return nil
	}
	return err
}

// formatStations returns text such as " at gate-1, gate-2 and 3 more" for an event of stations, and otherwise "".
func formatStations(event Event) string {
	var data struct {
		Stations     []string `json:"stations"`
		StationCount int      `json:"station_count"`
	}
	if event.DecodeData(&data) != nil {
		return ""
	}
	names := slices.DeleteFunc(data.Stations, func(name string) bool { return !plainNamePattern.MatchString(name) })
	if names = names[:min(len(names), maxNotifiedNameCount)]; len(names) == 0 {
		return ""
	} else if otherCount := data.StationCount - len(names); otherCount > 0 {
		return fmt.Sprintf(" at %s and %d more", strings.Join(names, ", "), otherCount)
	}
	return " at " + strings.Join(names, ", ")
}

func refuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
