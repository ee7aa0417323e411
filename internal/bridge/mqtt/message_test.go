package mqtt

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
)

func TestMessageExpiryIgnoresWrongDeviceClock(t *testing.T) {
	for _, clockError := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		now := time.Now()
		expiresAt := now.Add(10*time.Minute - clockError)
		order := client.Order{IssuedAt: client.Timestamp{Time: expiresAt.Add(-time.Hour)}, ExpiresAt: client.Timestamp{Time: expiresAt}}
		expiry := float64(*computeMessageExpiry(client.Delivery{Order: order, ExpiresInSeconds: new(600.0)}, now))
		if expiry > 600 || expiry < 599-time.Since(now).Seconds() {
			t.Errorf("clock error %s: message expiry %g s, expected 600 s", clockError, expiry)
		}
	}
}
