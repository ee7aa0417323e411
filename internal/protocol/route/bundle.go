package route

import (
	"os"
	"strconv"
	"time"
)

func Knob(name string, fallback int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return fallback
}

const MaxConnectionCount = 16
const reportType = 0xff

var KN, KMode, KBase, KMax, KTotal = Knob("N", 8), Knob("MODE", 1), Knob("BASE", 50), Knob("MAXU", 100), Knob("TOTAL", 24)

type connection struct {
	state                                    state
	sentCount, confirmedCount, receivedCount uint8
	waitingSince                             time.Duration
}

// Bundle is
type Bundle struct {
	connections [MaxConnectionCount]connection
	bulkBytes   int
	bulkAt      time.Duration
	next        int
}

func (b *Bundle) Open(index int)  { b.connections[index] = connection{state: stateOpen} }
func (b *Bundle) Close(index int) { b.connections[index] = connection{} }
func (b *Bundle) CountOpen() (count int) {
	for _, c := range b.connections {
		if c.state == stateOpen {
			count++
		}
	}
	return count
}

func (b *Bundle) record(now time.Duration, size int) {
	if now > b.bulkAt+5*time.Second {
		b.bulkAt, b.bulkBytes = now, 0
	}
	b.bulkBytes += size
}

func (b *Bundle) NextDial(limit int) (int, bool) {
	if b.bulkBytes < Knob("BULK", 6000) {
		return 0, false
	}
	for index := range limit {
		if b.connections[index].state == stateClosed {
			b.connections[index].state = stateDialing
			return index, true
		}
	}
	return 0, false
}

func (b *Bundle) Encode(now time.Duration, datagram []byte, hasRoom func(int) bool) (index int, message []byte) {
	b.record(now, len(datagram))
	index, best := -1, time.Duration(1<<62)
	b.next++
	last := 0
	for j := range b.connections {
		i := j
		c := &b.connections[i]
		if c.state != stateOpen {
			continue
		}
		last = i
		count := time.Duration(c.sentCount - c.confirmedCount)
		cost := count
		switch KMode {
		case 0:
			cost = time.Duration((b.next*2654435761>>7 ^ i*40503) * 2654435761 >> 9 & 1023)
		case 1:
			cost = count * (now - c.waitingSince + time.Duration(KBase)*time.Millisecond)
		case 3:
			cost = min(count, 1)*(now-c.waitingSince) + count*time.Duration(KBase)*time.Millisecond
		case 4: // sticky
			cost = min(count, 1)*max(now-c.waitingSince-150*time.Millisecond, 0)*100 + count/time.Duration(KBase)
		}
		if cost < best {
			index, best = i, cost
		}
	}
	c := &b.connections[index]
	if !hasRoom(index) || b.CountOpen() > 1 && len(datagram) > 300 && int(c.sentCount-c.confirmedCount) >= KMax {
		return -1, nil
	}
	if c.sentCount == c.confirmedCount {
		c.waitingSince = now
	}
	c.sentCount++
	if b.CountOpen() > 1 {
		message = append(message, reportType, byte(last+1))
		for _, c := range b.connections[:last+1] {
			message = append(message, c.receivedCount)
		}
	} else {
		c.confirmedCount = c.sentCount
	}
	return index, append(message, datagram...)
}

func (b *Bundle) Decode(now time.Duration, index int, message []byte) []byte {
	b.record(now, len(message))
	b.connections[index].receivedCount++
	if message[0] != reportType {
		return message
	}
	for i, count := range message[2 : 2+message[1]] {
		if c := &b.connections[i]; count != c.confirmedCount && count-c.confirmedCount <= c.sentCount-c.confirmedCount {
			c.confirmedCount, c.waitingSince = count, now
		}
	}
	return message[2+message[1]:]
}

func (r *Router) GetConnectionLimit() int {
	n := max(r.countOutbound()[stateOpen], 1)
	return min((KTotal+n-1)/n, KN)
}
