package modbus

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/goburrow/serial"

	"marrowbasin.example/quorumcast/internal/admin/pointmap"
)

// parsePoints returns a point for each element of rows, which has the columns unit, write and read_back.
func parsePoints(t *testing.T, connection string, rows ...string) []*pointmap.Point {
	content := "subject,connection,values,unit,write,read_back\n"
	for index, row := range rows {
		content += fmt.Sprintf("gate/%02d,%s,off=0 on=1,%s\n", index, connection, row)
	}
	pointMap, err := pointmap.Parse([]byte(content))
	if err != nil {
		t.Fatal(err)
	}
	points, err := pointMap.SelectPoints("station")
	if err != nil {
		t.Fatal(err)
	}
	slices.SortFunc(points, func(a, b *pointmap.Point) int { return a.Line - b.Line })
	return points
}

// answerRequest returns the address of a register as its value, and accepts every write.
func answerRequest(pdu []byte) []byte {
	if pdu[0] <= functionReadDiscreteInputs {
		return []byte{pdu[0], 1, 0}
	} else if pdu[0] <= functionReadInputRegisters {
		return []byte{pdu[0], 2, pdu[1], pdu[2]}
	}
	return pdu[:writeReplySize]
}

// simulatedLine is a serial port in virtual time. Its replies keep their sequence, as through a radio modem.
type simulatedLine struct {
	// getDelay returns the time after the previous reply, or a negative one if the request gets none.
	getDelay func(unit uint8) time.Duration
	// isIgnored, unless it is nil, selects further requests that get no reply.
	isIgnored func(pdu []byte) bool
	replies   []timedFrame
	readErr   error
	isClosed  bool
}

type timedFrame struct {
	content []byte
	dueAt   time.Time
}

func (l *simulatedLine) addReply(delay time.Duration, unit uint8, pdu []byte) {
	dueAt := time.Now()
	if len(l.replies) > 0 && l.replies[len(l.replies)-1].dueAt.After(dueAt) {
		dueAt = l.replies[len(l.replies)-1].dueAt
	}
	frame := append([]byte{unit}, pdu...)
	l.replies = append(l.replies, timedFrame{binary.LittleEndian.AppendUint16(frame, computeCRC(frame)), dueAt.Add(delay)})
}

func (l *simulatedLine) Write(frame []byte) (int, error) {
	if delay := l.getDelay(frame[0]); delay >= 0 && (l.isIgnored == nil || !l.isIgnored(frame[1:])) {
		l.addReply(delay, frame[0], answerRequest(frame[1:len(frame)-2]))
	}
	return len(frame), nil
}

func (l *simulatedLine) Read(buffer []byte) (int, error) {
	if l.readErr != nil {
		return 0, l.readErr
	} else if len(l.replies) == 0 || time.Until(l.replies[0].dueAt) > serialReadTimeout {
		time.Sleep(serialReadTimeout)
		return 0, serial.ErrTimeout
	}
	time.Sleep(time.Until(l.replies[0].dueAt))
	count := copy(buffer, l.replies[0].content)
	l.replies = l.replies[1:]
	return count, nil
}

func (l *simulatedLine) Close() error {
	l.isClosed = true
	return nil
}

func connectLine(point *pointmap.Point, line *simulatedLine) *connection {
	c := newConnection(point.Connection)
	c.transport.(*rtuTransport).port = line
	return c
}

func writePoint(ctx context.Context, c *connection, point *pointmap.Point) (mayHaveWritten bool, err error) {
	err = c.runAfterRead(ctx, point, point.ReadBack, time.Now(), nil, func([]uint16, error) (err error) {
		mayHaveWritten, err = c.writeWords(point, []uint16{1}, func() error { return nil })
		return err
	})
	return mayHaveWritten, err
}

func TestCRCMatchesTheExampleOfTheSpecification(t *testing.T) {
	if crc := computeCRC([]byte{0x02, 0x07}); crc != 0x1241 {
		t.Errorf("CRC %#x, expected 0x1241", crc)
	}
}

func TestSerialReplyCountsOnlyForItsRequest(t *testing.T) {
	const quick, lost = 60 * time.Millisecond, -1
	for name, delays := range map[string][]time.Duration{
		"one late reply":        {1500 * time.Millisecond},
		"one very late reply":   {2500 * time.Millisecond},
		"a pause of one minute": {time.Minute},
		"three late replies":    {2500 * time.Millisecond, 2500 * time.Millisecond, 2500 * time.Millisecond},
		"a lost request":        {lost},
		"two lost requests":     {lost, quick, lost},
		"late, then a pause":    {1500 * time.Millisecond, time.Minute},
		"lost and late":         {lost, 1200 * time.Millisecond, lost, lost, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				points := parsePoints(t, "rtu:///dev/simulated", "1,holding 1,input 1", "1,holding 2,input 2", "1,holding 3,input 3", "2,holding 4,input 4")
				c := connectLine(points[0], &simulatedLine{getDelay: func(uint8) (delay time.Duration) {
					if delay = quick; len(delays) > 0 {
						delay, delays = delays[0], delays[1:]
					}
					return delay
				}})
				const readCount = 200
				for index := range readCount {
					point := points[index%len(points)]
					if value, err := c.readValue(t.Context(), point, time.Now()); err == nil && value != float64(point.ReadBack.Index) {
						t.Fatalf("read %d of %s has the value of input %g", index, point.ReadBack, value)
					} else if err != nil && index >= readCount-len(points) {
						t.Errorf("the last read of %s has failed: %v", point.ReadBack, err)
					}
				}
			})
		})
	}
}

func TestSerialRequestWaitsBeyondNoiseAndTheReplyOfAnotherUnit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		point, line := parsePoints(t, "rtu:///dev/simulated", "1,holding 1,input 1")[0], new(simulatedLine)
		line.getDelay = func(uint8) time.Duration {
			line.addReply(time.Millisecond, 9, []byte{functionReadInputRegisters, 2, 0, 9})
			line.replies = append(line.replies, timedFrame{[]byte{1, functionReadInputRegisters, 0xFF}, time.Now()})
			return time.Millisecond
		}
		if _, err := writePoint(t.Context(), connectLine(point, line), point); err != nil {
			t.Error(err)
		}
	})
}

func TestSerialTimeoutExcludesTheTransmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		point := parsePoints(t, "rtu:///dev/simulated?baud=300", "1,holding 1,input 1")[0]
		c := connectLine(point, &simulatedLine{getDelay: func(uint8) time.Duration { return 1400 * time.Millisecond }})
		if _, err := writePoint(t.Context(), c, point); err != nil {
			t.Error(err)
		}
	})
}

func TestUnitThatAnswersGoesBeforeThoseThatHaveFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workingUnit = 11
		var rows []string
		for unit := 1; unit <= workingUnit; unit++ {
			rows = append(rows, fmt.Sprint(unit, ",holding 0,input 0"))
		}
		points := parsePoints(t, "rtu:///dev/simulated", rows...)
		c := connectLine(points[0], &simulatedLine{getDelay: func(unit uint8) time.Duration {
			return map[bool]time.Duration{true: time.Millisecond, false: -1}[unit == workingUnit]
		}})
		ctx, cancel := context.WithCancel(t.Context())
		var attempts sync.WaitGroup
		for _, point := range points[:workingUnit-1] {
			attempts.Go(func() {
				for ctx.Err() == nil {
					_, _ = writePoint(ctx, c, point)
				}
			})
		}
		// At first, no unit is known to have failed.
		for _, maxDelay := range []time.Duration{13 * time.Second, 2 * time.Second} {
			synctest.Wait()
			startTime := time.Now()
			if _, err := writePoint(ctx, c, points[workingUnit-1]); err != nil || time.Since(startTime) > maxDelay {
				t.Errorf("error %v after %s, expected a write within %s", err, time.Since(startTime), maxDelay)
			}
		}
		cancel()
		attempts.Wait()
	})
}

func TestIdleLineIsClosedAfterAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line := &simulatedLine{readErr: errors.New("input/output error")}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if connectLine(parsePoints(t, "rtu:///dev/simulated", "1,holding 0,input 0")[0], line).pollWhileIdle(ctx); !line.isClosed {
			t.Error("the line is open 1 s after its adapter was unplugged")
		}
	})
}

func FuzzSerialInput(f *testing.F) {
	f.Add([]byte{1, 4, 2, 0, 9, 0x79, 0x36})
	f.Add([]byte{0, 1, 0x84, 2, 0xC2, 0xC1})
	f.Fuzz(func(t *testing.T, input []byte) {
		line, read := &rtuTransport{input: input}, &request{pdu: []byte{functionReadInputRegisters, 0, 0, 0, 1}, replySize: 4}
		for _, pdu := line.takeFrame(); pdu != nil; _, pdu = line.takeFrame() {
			if words, err := read.parseReply(pdu); err == nil && len(words) != 1 {
				t.Errorf("the reply %x has the words %d, expected one", pdu, words)
			}
		}
	})
}
