package mqtt

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/paho"
)

// A bridge that reads the retained orders is a subscriber meanwhile, so the broker accepts other bridges' orders that nobody else
// gets. It therefore announces each read, and the others pause.

const (
	// readerGracePeriod lets the messages that are in flight at an announcement arrive before the read.
	readerGracePeriod = 200 * time.Millisecond
	// readerTimeout ends the read of a bridge that has stopped. An order waits for at most maxReaderWait.
	readerTimeout      = 3 * time.Second
	maxReaderWait      = 4 * time.Second
	readerPollInterval = 10 * time.Millisecond
	// The payloads of an announcement. An empty one ends the read.
	readerPreparing = "preparing"
	readerReading   = "reading"
)

var errConcurrentRead = errors.New("another bridge was subscribed, so the order may have reached no other subscriber")

// readerSet has the other bridges that have announced a read. It is safe for concurrent use.
type readerSet struct {
	mutex   sync.Mutex
	readers map[string]reader
	// lastReadTime is the last time at which a reader was known to be subscribed.
	lastReadTime time.Time
}

type reader struct {
	deadline  time.Time
	isReading bool
}

func (r *readerSet) recordAnnouncement(topic, payload string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.readers[topic].isReading {
		r.lastReadTime = time.Now()
	}
	if delete(r.readers, topic); payload != "" && len(r.readers) < maxRetainedCount {
		r.readers[topic] = reader{time.Now().Add(readerTimeout), payload == readerReading}
	}
}

// getState reports whether a read is announced, and whether one has been in progress since startTime.
func (r *readerSet) getState(startTime time.Time) (isAnnounced, hasRead bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.readers, func(_ string, other reader) bool { return time.Now().After(other.deadline) })
	for _, other := range r.readers {
		hasRead = hasRead || other.isReading
	}
	return len(r.readers) > 0, hasRead || r.lastReadTime.After(startTime)
}

func (s *session) waitForReaders() {
	for deadline := time.Now().Add(maxReaderWait); time.Now().Before(deadline) && s.broker.lifetime.Err() == nil; time.Sleep(readerPollInterval) {
		if isAnnounced, _ := s.readers.getState(deadline); !isAnnounced {
			return
		}
	}
}

func (s *session) buildReaderPrefix() string {
	digest := sha256.Sum256([]byte(s.options.TopicPrefix))
	return fmt.Sprintf("%s/readers-%x/", markerTopicRoot, digest[:8])
}

func (s *session) buildReaderTopic() string {
	return s.buildReaderPrefix() + escapeTopic(s.options.ClientID)
}

// watchReaders subscribes to the announcements for the rest of the connection.
func (s *session) watchReaders() error {
	if !s.announcesReads {
		return nil
	}
	prefix, ownTopic := s.buildReaderPrefix(), s.buildReaderTopic()
	s.broker.AddOnPublishReceived(func(received paho.PublishReceived) (bool, error) {
		if topic := received.Packet.Topic; topic != ownTopic && strings.HasPrefix(topic, prefix) {
			s.readers.recordAnnouncement(topic, string(received.Packet.Payload))
		}
		return true, nil
	})
	response, err := s.broker.Subscribe(s.broker.lifetime, &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: prefix + "#"}}})
	if s.readerRefusal.recordRequest(response != nil); response == nil {
		return fmt.Errorf("%w did not answer the subscription to %q: %w", errBroker, prefix+"#", err)
	}
	return nil
}

// announceRead returns only an errBroker. It pauses after readerPreparing if another bridge has got that.
func (s *session) announceRead(payload string) error {
	if !s.announcesReads {
		return nil
	}
	err := s.broker.publishMessage(&paho.Publish{QoS: 1, Topic: s.buildReaderTopic(), Retain: true, Payload: []byte(payload),
		Properties: &paho.PublishProperties{MessageExpiry: paho.Uint32(uint32(readerTimeout / time.Second))}})
	if errors.Is(err, errBroker) {
		s.readerRefusal.recordRequest(false)
		return err
	} else if err == nil && payload == readerPreparing {
		time.Sleep(readerGracePeriod)
	}
	return nil
}

// readRetainedOrders adds the retained orders to retainedIDs.
func (s *session) readRetainedOrders() error {
	for _, payload := range []string{readerPreparing, readerReading} {
		if err := s.announceRead(payload); err != nil {
			return err
		}
	}
	if err := s.addRetainedIDs(s.options.TopicPrefix, &s.orderSubscriptionRefusal); err != nil {
		return err
	}
	return s.announceRead("")
}
