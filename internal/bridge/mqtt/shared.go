package mqtt

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"time"

	"marrowbasin.example/quorumcast/client"
)

// After a broker's crash, the bridges of several stations repair the same topics at once, and one of those stations may lag.

// recheckDelay lets every bridge that has read the broker's state before this one's repetition finish its own.
const recheckDelay = 2 * repairInterval

const (
	// maxFilterSize bounds, in bytes, the share of a SUBSCRIBE that the filter for one subject's markers takes.
	maxFilterSize    = 64
	maxSubscribeSize = 16 << 10
)

// scheduleRecheck follows the repetition of a setpoint.
func (s *session) scheduleRecheck(subject, id string) {
	if !s.isRechecked {
		s.repeatedIDs[subject], s.recheckTime = id, time.Now().Add(recheckDelay)
	}
}

// recheckRepetitions reads the broker's state once more, so that the repair replaces an older setpoint that followed a repetition.
func (s *session) recheckRepetitions(ctx context.Context) error {
	if len(s.repeatedIDs) == 0 || time.Now().Before(s.recheckTime) {
		return nil
	}
	repeatedIDs, earlierMarkers := s.repeatedIDs, s.otherMarkers
	s.repeatedIDs, s.isRechecked, s.revision = map[string]string{}, true, ""
	if s.isRetaining {
		if !s.usesMarkers {
			return nil
		}
		return s.readMarkers(s.buildRetainedMarkerPrefix())
	}
	err := s.readOtherMarkers()
	for subject, repeatedID := range repeatedIDs {
		for topic, id := range s.otherMarkers[path.Base(s.buildMarkerTopic(subject))] {
			if id != repeatedID && id != earlierMarkers[path.Base(topic)][topic] {
				if order, err := s.options.Peer.GetOrder(ctx, id); err == nil && order.Superseded {
					s.doubtfulSubjects[subject] = true
				}
			}
		}
	}
	return err
}

// readOtherMarkers fills otherMarkers.
func (s *session) readOtherMarkers() error { return s.readMatchingOtherMarkers(markerTopicRoot + "/#") }

// readOtherDoubtfulMarkers fills otherMarkers only for the doubtful subjects, if their filters fit into one SUBSCRIBE.
func (s *session) readOtherDoubtfulMarkers() error {
	if int64(len(s.doubtfulSubjects)*maxFilterSize) > min(cmp.Or(s.broker.maxPacketSize, maxSubscribeSize), maxSubscribeSize) {
		return s.readOtherMarkers()
	}
	var filters []string
	for subject := range s.doubtfulSubjects {
		filters = append(filters, markerTopicRoot+"/+/"+path.Base(s.buildMarkerTopic(subject)))
	}
	return s.readMatchingOtherMarkers(filters...)
}

func (s *session) readMatchingOtherMarkers(filters ...string) error {
	if s.otherMarkers = map[string]map[string]string{}; !s.usesMarkers || !s.otherSubscriptionRefusal.startConnection() {
		return nil
	}
	ids, err := s.broker.readMatchingIDs(filters)
	s.otherSubscriptionRefusal.recordRequest(err == nil)
	maps.DeleteFunc(ids, func(topic, _ string) bool { return path.Dir(topic) == s.buildMarkerPrefix() })
	for topic, id := range ids {
		digest := path.Base(topic)
		if s.otherMarkers[digest] == nil {
			s.otherMarkers[digest] = map[string]string{}
		}
		s.otherMarkers[digest][topic] = id
	}
	return err
}

// mayBeLagging reports whether the peer is not synchronized, and lacks a setpoint of subject that the marker of another bridge names.
func (s *session) mayBeLagging(ctx context.Context, subject string) bool {
	for _, id := range s.otherMarkers[path.Base(s.buildMarkerTopic(subject))] {
		if _, err := s.options.Peer.GetOrder(ctx, id); client.HasCode(err, client.CodeNotFound) || errors.Is(err, client.ErrUnavailable) {
			return !s.isPeerSynchronized(ctx)
		}
	}
	return false
}

// mayHideNewerOrder reports whether the peer is not synchronized, and neither a marker nor a read shows what the topic of subject retains.
func (s *session) mayHideNewerOrder(ctx context.Context, subject string) bool {
	_, isKnown := s.getRetainedID(subject)
	return !isKnown && s.orderSubscriptionRefusal.isRefused() && !s.isPeerSynchronized(ctx)
}

func (s *session) isPeerSynchronized(ctx context.Context) bool {
	status, err := s.options.Peer.GetStatus(ctx)
	return err == nil && status.Synchronized
}
