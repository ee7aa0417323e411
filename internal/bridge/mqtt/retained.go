package mqtt

import (
	"fmt"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/paho"
)

const (
	// MQTT does not mark the last retained message, so the list ends after a pause of retainedQuietPeriod.
	retainedQuietPeriod = 200 * time.Millisecond
	// maxRetainedCount bounds the result of readRetainedIDs.
	maxRetainedCount = 1 << 16
)

// readRetainedIDs maps the topics below prefixes to the values of their markers. A topic that is
// missing may still have one, since a broker may refuse the subscription or withhold messages.
func (b *brokerConnection) readRetainedIDs(prefixes ...string) (map[string]string, error) {
	var mutex sync.Mutex
	ids, isComplete := map[string]string{}, false
	countIDs := func() int { mutex.Lock(); defer mutex.Unlock(); return len(ids) }
	defer func() { mutex.Lock(); defer mutex.Unlock(); isComplete = true }()
	b.AddOnPublishReceived(func(received paho.PublishReceived) (bool, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if message := received.Packet; !isComplete && message.Retain && message.Properties != nil && len(ids) < maxRetainedCount {
			if id := message.Properties.User.Get(idProperty); id != "" {
				ids[message.Topic] = id
			}
		}
		return true, nil
	})
	var filters []string
	var request paho.Subscribe
	for _, prefix := range prefixes {
		filters = append(filters, prefix+"/#")
		request.Subscriptions = append(request.Subscriptions, paho.SubscribeOptions{Topic: prefix + "/#"})
	}
	response, err := b.Subscribe(b.lifetime, &request)
	if response == nil {
		return nil, fmt.Errorf("%w did not answer the subscription to %q: %w", errBroker, filters, err)
	}
	if err := b.sendPing(); err != nil {
		return nil, err
	}
	for count := -1; count != countIDs(); time.Sleep(retainedQuietPeriod) {
		count = countIDs()
	}
	if _, err := b.Unsubscribe(b.lifetime, &paho.Unsubscribe{Topics: filters}); err != nil {
		return nil, fmt.Errorf("%w did not end the subscription to %q: %w", errBroker, filters, err)
	}
	return ids, nil
}
