package mqtt

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/eclipse/paho.golang/paho"

	"marrowbasin.example/quorumcast/client"
)

func buildMessage(delivery client.Delivery, options Options) (*paho.Publish, error) {
	message := &paho.Publish{
		QoS:     1,
		Topic:   options.TopicPrefix + "/" + escapeTopic(delivery.Subject),
		Retain:  options.Retain && !delivery.OneShot && !delivery.Superseded,
		Payload: delivery.Payload,
		Properties: &paho.PublishProperties{MessageExpiry: computeMessageExpiry(delivery.Order, time.Now()), User: paho.UserProperties{
			{Key: "id", Value: delivery.ID},
			{Key: "attempt", Value: strconv.FormatUint(uint64(delivery.Attempt), 10)},
		}},
	}
	if options.Raw {
		return message, nil
	}
	var err error
	message.Properties.ContentType = "application/json"
	message.Payload, err = json.Marshal(delivery)
	return message, err
}

// computeMessageExpiry returns the seconds until the order expires, or nil if it never does. If now is wrong,
// the result is still at most the order's whole lifetime. It is at least 1, since brokers take 0 for no expiry.
func computeMessageExpiry(order client.Order, now time.Time) *uint32 {
	if order.ExpiresAt.IsZero() {
		return nil
	}
	remaining := min(order.ExpiresAt.Sub(now), order.ExpiresAt.Sub(order.IssuedAt.Time))
	seconds := uint32(min(max(remaining/time.Second, 1), math.MaxInt32))
	return &seconds
}

// buildRemoval returns the message that deletes the retained message of topic (MQTT 5.0, 3.3.1.3).
// Connected subscribers get it too; its expiry keeps it out of the queues of the others.
func buildRemoval(topic string) *paho.Publish {
	return &paho.Publish{QoS: 1, Topic: topic, Retain: true, Properties: &paho.PublishProperties{MessageExpiry: paho.Uint32(1)}}
}

// escapeTopic percent-encodes '%', the wildcards and the unprintable characters,
// for which a broker may close the connection. Slashes remain level separators.
func escapeTopic(subject string) string {
	var topic strings.Builder
	for _, character := range subject {
		if unicode.IsPrint(character) && !strings.ContainsRune("%+#", character) {
			topic.WriteRune(character)
			continue
		}
		for _, encoded := range []byte(string(character)) {
			fmt.Fprintf(&topic, "%%%02X", encoded)
		}
	}
	return topic.String()
}
