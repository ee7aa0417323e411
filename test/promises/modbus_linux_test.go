package promises

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

const (
	modbusHeaderSize                       = 7
	functionReadHolding, functionWriteMany = 3, 16
	exceptionFlag, exceptionBusy           = 0x80, 6
	// plcFaultProbability is that of each of three faults: a read without a reply, a refused write, and a write without a reply.
	plcFaultProbability = 0.03
)

// plc is a Modbus TCP server with one uint32 for each of subjects. It reports each write as the action of the order with that number.
type plc struct {
	peer     *peer
	subjects []string
	mutex    sync.Mutex
	values   map[int]uint32 // by index in subjects
}

func (p *peer) createModbusServices() []*service {
	unit := &plc{peer: p, subjects: listDeploymentSubjects(), values: map[int]uint32{}}
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	p.run.requireSuccess(err)
	go p.run.serveConnections(listener, unit.serveRequests)
	rows := []string{"subject,connection,write,type,word_order,min,max"}
	for index, subject := range unit.subjects {
		rows = append(rows, fmt.Sprintf("%s,tcp://%s,holding %d,uint32,high_first,1,1000000000", subject, listener.Addr(), 2*index))
	}
	mapPath := filepath.Join(p.bridge.directory, "points.csv")
	p.run.requireSuccess(os.WriteFile(mapPath, []byte(strings.Join(rows, "\n")), 0o600))
	return []*service{p.createBridgeService("modbus", "--map", mapPath)}
}

// serveConnections calls serve for each connection, and closes that afterwards. The end of the run closes all, and listener.
func (r *run) serveConnections(listener net.Listener, serve func(net.Conn)) {
	context.AfterFunc(r.ctx, func() { _ = listener.Close() })
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			ctx, cancel := context.WithCancel(r.ctx)
			defer cancel()
			context.AfterFunc(ctx, func() { _ = connection.Close() })
			serve(connection)
		}()
	}
}

func (u *plc) serveRequests(connection net.Conn) {
	for header := make([]byte, modbusHeaderSize); ; {
		if _, err := io.ReadFull(connection, header); err != nil {
			return
		}
		request := make([]byte, binary.BigEndian.Uint16(header[4:])-1)
		if _, err := io.ReadFull(connection, request); err != nil {
			return
		}
		response := u.executeRequest(request)
		if response == nil || rand.Float64() < plcFaultProbability {
			return
		}
		binary.BigEndian.PutUint16(header[4:], uint16(len(response)+1))
		_, _ = connection.Write(slices.Concat(header, response)) // After a failure, the next read fails too.
	}
}

// executeRequest returns nil after a request that the map cannot have caused, which aborts the run.
func (u *plc) executeRequest(request []byte) (response []byte) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	function, address, count := request[0], int(binary.BigEndian.Uint16(request[1:])), binary.BigEndian.Uint16(request[3:])
	index := address / 2
	switch {
	case address%2 != 0 || index >= len(u.subjects) || count != 2 || function != functionReadHolding && function != functionWriteMany:
		u.peer.run.abort(fmt.Errorf("the PLC of peer %d got the request %x, expected a read or a write of one point", u.peer.index, request))
		return nil
	case function == functionReadHolding:
		return binary.BigEndian.AppendUint32([]byte{function, 4}, u.values[index])
	case rand.Float64() < plcFaultProbability:
		return []byte{function | exceptionFlag, exceptionBusy}
	}
	u.values[index] = binary.BigEndian.Uint32(request[6:])
	written := entry{ID: fmt.Sprint(u.values[index]), Subject: u.subjects[index]} // The rule "authentic" refuses it.
	for _, value := range u.peer.run.orders.Range {
		if issued := value.(order); issued.number == int64(u.values[index]) && issued.Subject == u.subjects[index] {
			written = entry{ID: issued.ID, PayloadHash: issued.PayloadHash}
		}
	}
	u.peer.recordEvent(event{Kind: kindActed, Entry: written})
	return request[:5]
}
