package mqtt

import (
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"marrowbasin.example/quorumcast/client"
)

func TestMessageExpiryIgnoresWrongDeviceClock(t *testing.T) {
	for _, clockError := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		now := time.Now()
		expiresAt := now.Add(10*time.Minute - clockError)
		order := client.Order{IssuedAt: client.Timestamp{Time: expiresAt.Add(-time.Hour)}, ExpiresAt: client.Timestamp{Time: expiresAt}}
		expiry := float64(*computeMessageExpiry(&client.Delivery{Order: order, ExpiresInSeconds: new(600.0)}, now))
		if expiry > 600 || expiry < 599-time.Since(now).Seconds() {
			t.Errorf("clock error %s: message expiry %g s, expected 600 s", clockError, expiry)
		}
	}
}

func TestRawMessageStatesUnknownExpiry(t *testing.T) {
	for isUnknown, expected := range map[bool]string{true: "true", false: ""} {
		message, err := buildMessage(&client.Delivery{Order: client.Order{ExpiryUnknown: isUnknown}}, time.Now(), &Options{Raw: true})
		if err != nil || getUserProperty(message, "expiry_unknown") != expected {
			t.Errorf("message %v, error %v, expected the property expiry_unknown to be %q", message, err, expected)
		}
	}
}

func getUserProperty(message *packets.Publish, key string) string {
	for _, property := range message.Properties.User {
		if property.Key == key {
			return property.Value
		}
	}
	return ""
}
