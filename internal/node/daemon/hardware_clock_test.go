package daemon

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/record"
)

func TestOnlyTimeThatBothSystemClocksHaveMissedIsMeasured(t *testing.T) {
	const elapsed = time.Hour
	for name, test := range map[string]struct{ offset, hardwareStep, wallStep, expected time.Duration }{
		"resumed snapshot":          {0, time.Minute, 0, time.Minute},
		"local time":                {2 * time.Hour, 0, 0, 0},
		"snapshot with local time":  {2 * time.Hour, time.Minute, 0, time.Minute},
		"corrected real-time clock": {-time.Hour, time.Hour, 0, 0},
		"suspension":                {0, time.Minute, time.Minute, 0},
		"backward step":             {0, 0, -time.Minute, 0},
	} {
		wallTime := time.Unix(1_800_000_000, 0)
		reading := wallTime.Add(test.offset)
		clock := hardwareClock{readTime: func() (time.Time, error) { return reading, nil }}
		first, _ := clock.measureMissedTime(0, wallTime)
		reading, wallTime = reading.Add(elapsed+test.hardwareStep), wallTime.Add(elapsed+test.wallStep)
		second, _ := clock.measureMissedTime(elapsed, wallTime)
		if third, _ := clock.measureMissedTime(elapsed, wallTime); first != 0 || second != test.expected || third != 0 {
			t.Errorf("%s: missed %v, %v and %v, expected 0, %v and 0", name, first, second, third, test.expected)
		}
	}
}

func TestCommandThatWasDueBeforeAGapOfTheSystemClocksWaitsForTheWitnesses(t *testing.T) {
	t.Parallel()
	var gap atomic.Int64
	witness := enrollPeer(t, 1).start()
	station := enrollPeer(t, 2, witness)
	station.ReadHardwareClock = func() (time.Time, error) { return time.Now().Add(time.Duration(gap.Load())), nil }
	station.start().waitForOrderCount(0)
	_, err := station.client.OpenConsumer(t.Context(), "valve", client.ConsumerOptions{})
	requireSuccess(t, err)
	command := witness.issueOrder(record.Header{Subject: "gate", OneShot: true}, "dose")
	station.waitForOrderCount(1)
	station.waitForStatus("a due command", func(client.Status) bool {
		consumers, _ := station.client.ListConsumers(t.Context())
		return len(consumers) == 1 && consumers[0].WaitingCount == 1 && len(consumers[0].HeldCounts) == 0
	})
	witness.Config.Listen = witness.listenAddress
	witness.stop()
	gap.Store(int64(time.Minute))
	if delivery, isHandedOut, err := station.takeNext("valve"); err != nil || isHandedOut {
		t.Fatalf("delivery %+v and error %v, expected neither without a witness", delivery, err)
	}
	witness.start()
	station.waitForStatus("the handout after the registration", func(client.Status) bool {
		delivery, _, _ := station.takeNext("valve")
		return delivery.ID == command.ID.String()
	})
}

// No consumer asks, so only the check before packets and timers can begin the start.
func TestGapOrFailureOfTheRealTimeClockBeginsAStartWithoutAConsumer(t *testing.T) {
	t.Parallel()
	for name, readError := range map[string]error{"gap": nil, "failed read": os.ErrInvalid} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isResumed atomic.Bool
			witness := enrollPeer(t, 1).start()
			station := enrollPeer(t, 2, witness)
			station.ReadHardwareClock = func() (time.Time, error) {
				if isResumed.Load() {
					return time.Now().Add(time.Minute), readError
				}
				return time.Now(), nil
			}
			isConfirmed := func(client.Status) (isConfirmed bool) {
				station.Call(func(now time.Duration, core *peer.Peer) { isConfirmed = core.GetEvidence(now).IsConfirmed })
				return isConfirmed
			}
			station.start().waitForStatus("the confirmation", isConfirmed)
			witness.Config.Listen = witness.listenAddress
			witness.stop()
			isResumed.Store(true)
			// A request for the status would read the clock on behalf of the consumers.
			for deadline := time.Now().Add(liveDeadline); isConfirmed(client.Status{}); time.Sleep(5 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("no start has begun within %v", liveDeadline)
				}
			}
			witness.start()
			station.waitForStatus("its confirmation", isConfirmed)
		})
	}
}

func TestCoreReadsItsKeysFromTheKernel(t *testing.T) {
	t.Parallel()
	station := enrollPeer(t, 1)
	station.NewCore = func(now time.Duration, config peer.Config) (*peer.Peer, error) {
		if config.KeySource != (kernelRandomSource{}) {
			t.Errorf("KeySource is %T, expected a kernelRandomSource", config.KeySource)
		} else if first, second := config.KeySource.Uint64(), config.KeySource.Uint64(); first == second {
			t.Errorf("KeySource has returned %d twice", first)
		}
		return peer.New(now, config)
	}
	station.start()
}
