package mqtt

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"

	"github.com/eclipse/paho.golang/paho"

	"marrowbasin.example/quorumcast/client"
)

// markerTopicRoot starts the topic of each marker. A marker is a retained message with the ID of a subject's last forwarded
// setpoint. The broker saves it with its queues, so it shows a bridge that retains no orders whether the broker has lost state.
const markerTopicRoot = "quorumcast-bridge"

// buildMarkerPrefix has one level for the client identifier, so that a single wildcard matches every bridge.
func (s *session) buildMarkerPrefix() string {
	return markerTopicRoot + "/" + strings.ReplaceAll(escapeTopic(s.options.ClientID), "/", "%2F")
}

// buildMarkerTopic uses a digest, so that no subscriber's filter for a subject matches a marker.
func (s *session) buildMarkerTopic(subject string) string {
	digest := sha256.Sum256([]byte(buildTopic(s.options.TopicPrefix, subject)))
	return fmt.Sprintf("%s/%x", s.buildMarkerPrefix(), digest[:16])
}

// writeMarker follows a setpoint that was forwarded without being retained. A failure can only cause a repetition.
func (s *session) writeMarker(delivery client.Delivery) {
	s.forwardedSubjects[delivery.Subject] = true
	if delete(s.doubtfulSubjects, delivery.Subject); !s.usesMarkers {
		return
	}
	_ = s.publishMarker(s.buildMarkerTopic(delivery.Subject), delivery.ID, nil)
}

// readMarkers adds the markers below prefixes to s.markers.
func (s *session) readMarkers(prefixes ...string) error {
	markers, err := s.broker.readRetainedIDs(prefixes...)
	s.markerSubscriptionRefusal.recordRequest(err == nil)
	maps.Copy(s.markers, markers)
	return err
}

func buildMarker(topic, value string, expiry *uint32) *paho.Publish {
	return &paho.Publish{QoS: 1, Topic: topic, Retain: true, Payload: []byte(value),
		Properties: &paho.PublishProperties{MessageExpiry: expiry, User: paho.UserProperties{{Key: idProperty, Value: value}}}}
}

// publishMarker deletes the marker if value is empty. With a nil expiry, the marker never expires.
func (s *session) publishMarker(topic, value string, expiry *uint32) error {
	err := s.broker.publishMessage(buildMarker(topic, value, expiry))
	s.markerRefusal.recordRequest(!isUnanswered(err))
	if err == nil || errors.Is(err, errNoSubscriber) {
		s.willRefusal.allowRetry()
		return nil
	}
	s.usesMarkers = isUnanswered(err) && !s.markerRefusal.isRefused()
	if s.isMarkerDenied = errors.Is(err, errBroker) && errors.Is(err, errRefused); s.isMarkerDenied {
		s.markerRefusal.recordRequest(false) // A failureCount above 0 keeps markerRetryDelay growing.
	}
	s.options.Logger.Warn("a marker was not stored, so a reconnection can repeat setpoints and overlook lost commands", "topic_prefix", s.buildMarkerPrefix(), "reason", err)
	return err
}

// findDoubtfulSubjects selects the subjects whose marker names another order, or is missing although this process forwarded one.
// For a setpoint that an earlier process has marked, a missing marker counts only if markers are readable. It returns only an errBroker.
func (s *session) findDoubtfulSubjects(subjects []client.SubjectStatus) error {
	probeMarkersOnce := sync.OnceValues(s.probeMarkers)
	for _, status := range subjects {
		markedID, exists := s.markers[s.buildMarkerTopic(status.Subject)]
		if markedID == status.ID {
			continue
		}
		if exists || s.forwardedSubjects[status.Subject] {
			s.doubtfulSubjects[status.Subject] = true
		} else if status.Marked && s.usesMarkers {
			if isReadable, err := probeMarkersOnce(); err != nil {
				return err
			} else if isReadable {
				s.doubtfulSubjects[status.Subject] = true
			}
		}
	}
	return nil
}
