package modbus

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/pointmap"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

const quickReplyDelay = 10 * time.Millisecond

// parseUnitRows returns rowCount points of unit 1, whose read-backs are in table.
func parseUnitRows(t *testing.T, rowCount int, table string) []*pointmap.Point {
	var rows []string
	for index := range rowCount {
		rows = append(rows, fmt.Sprintf("1,holding %d,%s %d", index, table, index))
	}
	return parsePoints(t, "rtu:///dev/simulated", rows...)
}

func TestSilentRegistersHardlyDelayAWriteToTheirUnit(t *testing.T) {
	for _, test := range []struct {
		name, table string
		ignoresEcho bool
		maxDelay    time.Duration
	}{
		{"a read as the barrier", "input", true, 5 * time.Second},
		{"an echo as the barrier", "holding", false, 5 * time.Second},
		{"no barrier", "holding", true, 12 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				points := parseUnitRows(t, 9, test.table)
				c := connectLine(points[0], &simulatedLine{
					getDelay:  func(uint8) time.Duration { return quickReplyDelay },
					isIgnored: func(pdu []byte) bool { return pdu[2] != 0 || pdu[0] == functionDiagnostics && test.ignoresEcho },
				})
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
				var attempts sync.WaitGroup
				for _, point := range points[1:] {
					attempts.Go(func() {
						for ctx.Err() == nil {
							_, _ = writePoint(ctx, c, point)
							time.Sleep(8 * time.Second)
						}
					})
				}
				for range 10 {
					time.Sleep(20 * time.Second)
					startTime := time.Now()
					_, err := writePoint(ctx, c, points[0])
					for ; err != nil && ctx.Err() == nil; _, err = writePoint(ctx, c, points[0]) {
						time.Sleep(time.Second) // The first failure of an address is shared, and the peer retries the attempt.
					}
					if err != nil || time.Since(startTime) > test.maxDelay {
						t.Errorf("error %v after %s, expected a write within %s", err, time.Since(startTime), test.maxDelay)
					}
				}
				cancel()
				attempts.Wait()
			})
		})
	}
}

func TestLostFrameCostsOneTimeout(t *testing.T) {
	for _, table := range []string{"input", "holding"} {
		synctest.Test(t, func(t *testing.T) {
			point, requestCount := parseUnitRows(t, 1, table)[0], 0
			c := connectLine(point, &simulatedLine{
				getDelay:  func(uint8) time.Duration { return quickReplyDelay },
				isIgnored: func([]byte) bool { requestCount++; return requestCount%20 == 0 },
			})
			time.Sleep(point.Connection.ResponseTimeout)
			for range 100 {
				startTime := time.Now()
				if _, err := c.readValue(t.Context(), point, startTime); err != nil || time.Since(startTime) > 1200*time.Millisecond {
					t.Fatalf("error %v after %s, expected the value of %s within 1.2 s", err, time.Since(startTime), point.ReadBack)
				}
			}
		})
	}
}

func TestLostFrameCostsOneTimeoutAtAUnitWithoutTheEchoFunction(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		point, requestCount := parseUnitRows(t, 1, "holding")[0], 0
		c := connectLine(point, &simulatedLine{
			getDelay:  func(uint8) time.Duration { return quickReplyDelay },
			isIgnored: func(pdu []byte) bool { requestCount++; return requestCount%20 == 0 || pdu[0] == functionDiagnostics },
		})
		time.Sleep(point.Connection.ResponseTimeout)
		for range 100 {
			startTime := time.Now()
			if _, err := c.readValue(t.Context(), point, startTime); err != nil {
				t.Fatal(err)
			} else if time.Since(startTime) > 1200*time.Millisecond {
				violation = fmt.Errorf("a read took %s, expected at most 1.2 s", time.Since(startTime))
			}
		}
	})
	knownbug.ExpectFailure(t, "B3705", violation)
}

// Each delay is below minLateReplyFactor timeouts, and follows the previous reply. So a backlog can be much later than that.
func TestBarrierGivesNoReadTheReplyOfAnother(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			points := append(parseUnitRows(t, 4, "input"), parseUnitRows(t, 4, "holding")...)
			c := connectLine(points[0], &simulatedLine{
				getDelay: func(uint8) time.Duration {
					if random.IntN(8) == 0 {
						return time.Duration(random.IntN(2900)) * time.Millisecond
					}
					return quickReplyDelay
				},
				isIgnored: func(pdu []byte) bool { return random.IntN(8) == 0 || pdu[0] == functionDiagnostics && seed%2 == 0 },
			})
			for range 200 {
				point := points[random.IntN(len(points))]
				if value, err := c.readValue(t.Context(), point, time.Now()); err == nil && value != float64(point.ReadBack.Index) {
					t.Fatalf("seed %d: the read of %s has the value of register %g", seed, point.ReadBack, value)
				}
			}
		})
	}
}
