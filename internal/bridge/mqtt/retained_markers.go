package mqtt

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"marrowbasin.example/quorumcast/client"
)

// A bridge keeps no subscription to the topics of orders: the broker would then accept other bridges' orders that no application gets.
// Instead, each change of a retained order is followed by a marker, which all bridges with that topic prefix share.
// A marker can therefore lag behind its topic. That hides no order, and updateRetainedMarkers corrects it before a repair.

// emptyMarker is the value for a topic whose retained order was deleted. Any other value is the ID of that order.
// A bridge of an earlier release writes no markers, so it may have retained an order since.
const emptyMarker = "none"

// buildRetainedMarkerPrefix has a level that escapeTopic returns for no client identifier.
func (s *session) buildRetainedMarkerPrefix() string {
	digest := sha256.Sum256([]byte(s.options.TopicPrefix))
	return fmt.Sprintf("%s/%%retained/%x", markerTopicRoot, digest[:8])
}

func (s *session) buildRetainedMarkerTopic(subject string) string {
	digest := sha256.Sum256([]byte(subject))
	return fmt.Sprintf("%s/%x", s.buildRetainedMarkerPrefix(), digest[:16])
}

// getRetainedID returns "" if the topic of subject has no retained order, or if that is unknown.
func (s *session) getRetainedID(subject string) (id string, isKnown bool) {
	if id, isKnown = s.markers[s.buildRetainedMarkerTopic(subject)]; id == emptyMarker {
		return "", true
	}
	return id, isKnown
}

func (s *session) hasRetainedOrder() bool {
	prefix := s.buildRetainedMarkerPrefix()
	for topic, value := range s.markers {
		if value != emptyMarker && strings.HasPrefix(topic, prefix) {
			return true
		}
	}
	return false
}

// writeRetainedMarker follows a change of the retained order of subject, and takes the expiry of its message.
func (s *session) writeRetainedMarker(subject, value string, expiry *uint32) {
	topic := s.buildRetainedMarkerTopic(subject)
	s.emptiedSubjects[subject] = value == emptyMarker
	if s.markers[topic] = value; s.usesMarkers {
		_ = s.publishMarker(topic, value, expiry) // The next connection finds the earlier marker, and repairs the topic.
	}
}

// updateRetainedMarkers reads the topics that a repair may change, unless this connection has read or changed them.
// A marker can be missing or outdated after a lost connection, or if an earlier release has retained the order. It returns only an errBroker.
func (s *session) updateRetainedMarkers(statuses []client.SubjectStatus) error {
	var subjects, topics []string
	for _, status := range statuses {
		id, _ := s.getRetainedID(status.Subject)
		_, isChanged := s.emptiedSubjects[status.Subject]
		mayChange := status.State == client.SubjectAcknowledged || status.HasPredecessor || status.HasLaterCommand || id != ""
		if mayChange && id != status.ID && !isChanged && !s.readSubjects[status.Subject] && !isUndecided(status) && !s.isRepairDeferred(status.Subject) {
			subjects, topics = append(subjects, status.Subject), append(topics, buildTopic(s.options.TopicPrefix, status.Subject))
		}
	}
	if len(topics) == 0 || s.orderSubscriptionRefusal.isRefused() {
		return nil
	}
	messages, err := s.broker.readRetainedOrders(topics)
	if s.orderSubscriptionRefusal.recordRequest(err == nil); err != nil {
		return err
	}
	for index, subject := range subjects {
		s.readSubjects[subject] = true
		markedID, _ := s.getRetainedID(subject)
		if message, isFound := messages[topics[index]]; isFound && message.id != markedID {
			s.writeRetainedMarker(subject, message.id, message.expiry)
		}
	}
	return nil
}

// removeEmptyMarker precedes a retained order, which an emptyMarker would hide after a crash. It returns only an errBroker.
func (s *session) removeEmptyMarker(subject string) error {
	topic := s.buildRetainedMarkerTopic(subject)
	if s.markers[topic] != emptyMarker || !s.usesMarkers {
		return nil
	}
	if err := s.publishMarker(topic, "", nil); errors.Is(err, errBroker) {
		return err
	}
	return nil
}
