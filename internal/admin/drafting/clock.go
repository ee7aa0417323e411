package drafting

import (
	"context"
	"fmt"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxClockError is the distance from the peer's time that this machine's clock may have.
	maxClockError = 2 * time.Second
	statusTimeout = 10 * time.Second
)

// QueryPeer returns what this machine's clock lacks of the time that peer knows, and the reasons to doubt peer's orders.
// A true issue time matters although the version ranks an order: it decides the expiry, and whether a station's fence covers a command.
func QueryPeer(ctx context.Context, peer *client.Client) (clockOffset time.Duration, warnings []string) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	requestedAt := time.Now()
	status, err := peer.GetStatus(ctx)
	if err != nil {
		return 0, []string{"this peer is not running, so it may lack later orders"}
	} else if !status.Synchronized {
		warnings = append(warnings, "this peer is not synchronized, so it may lack later orders; see 'quorumcast status'")
	}
	if status.Evidence.EarliestTime.IsZero() {
		return 0, warnings
	}
	if lag := time.Until(status.Evidence.EarliestTime.Time); lag > maxClockError {
		clockOffset = lag
	} else if lead := requestedAt.Sub(status.Evidence.LatestTime.Time); lead > maxClockError {
		clockOffset = -lead
	} else {
		return 0, warnings
	}
	return clockOffset, append(warnings, fmt.Sprintf("this clock differs by %s from the time that the peer and its witnesses agree on, "+
		"which is used instead; correct the clock", clockOffset.Abs().Round(time.Second)))
}

// CheckTimes refuses a record that is issued in the future or has expired.
func CheckTimes(file *record.File, now time.Time) error {
	if header := file.Header(); header != nil && header.ExpiresAt != 0 && header.ExpiresAt <= now.UnixMilli() {
		return fmt.Errorf("the order expired at %s, and this clock shows %s; draft a new order, or correct the clock",
			client.NewTimestamp(header.ExpiresAt), client.NewTimestamp(now.UnixMilli()))
	}
	return file.CheckIssueTime(now)
}
