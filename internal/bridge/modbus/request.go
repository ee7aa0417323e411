package modbus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"marrowbasin.example/quorumcast/internal/admin/pointmap"
)

// The function codes, from "MODBUS Application Protocol" 1.1b3, section 6. A reply with exceptionFlag has an exception.
const (
	functionReadCoils            = 1
	functionReadDiscreteInputs   = 2
	functionReadHoldingRegisters = 3
	functionReadInputRegisters   = 4
	functionWriteCoil            = 5
	functionWriteRegister        = 6
	functionDiagnostics          = 8
	functionWriteCoils           = 15
	functionWriteRegisters       = 16
	exceptionFlag                = 0x80
)

// writeReplySize is the length of the reply to every write, which repeats the start of its request.
const writeReplySize = 5

var readFunctions = map[pointmap.Table]byte{
	pointmap.TableCoil: functionReadCoils, pointmap.TableDiscrete: functionReadDiscreteInputs,
	pointmap.TableHolding: functionReadHoldingRegisters, pointmap.TableInput: functionReadInputRegisters,
}

// exception is the code with which a unit or a gateway refuses a request, or reports its failure (section 7).
type exception byte

const (
	exceptionIllegalFunction exception = 1
	exceptionIllegalAddress  exception = 2
	exceptionIllegalValue    exception = 3
	exceptionDeviceFailure   exception = 4
	exceptionAcknowledge     exception = 5
	exceptionBusy            exception = 6
	exceptionMemoryParity    exception = 8
	exceptionNoGatewayPath   exception = 10
	exceptionNoTargetReply   exception = 11
)

var exceptionNames = map[exception]string{
	exceptionIllegalFunction: "illegal function", exceptionIllegalAddress: "illegal data address", exceptionIllegalValue: "illegal data value",
	exceptionDeviceFailure: "server device failure", exceptionAcknowledge: "acknowledge", exceptionBusy: "server device busy",
	exceptionMemoryParity: "memory parity error", exceptionNoGatewayPath: "gateway path unavailable",
	exceptionNoTargetReply: "gateway target device failed to respond",
}

func (e exception) Error() string {
	if name := exceptionNames[e]; name != "" {
		return "exception: " + name
	}
	return fmt.Sprintf("exception: code %d", byte(e))
}

// isUnitException reports whether err is a reply of the unit itself, and not of a gateway that has failed to reach it.
func isUnitException(err error) bool {
	code, isException := errors.AsType[exception](err)
	return isException && code != exceptionNoGatewayPath && code != exceptionNoTargetReply
}

// isPermanentRefusal reports whether err is an exception of the checks that precede the execution of a request.
func isPermanentRefusal(err error) bool {
	return errors.Is(err, exceptionIllegalFunction) || errors.Is(err, exceptionIllegalAddress) || errors.Is(err, exceptionIllegalValue)
}

// isRefusal reports whether err proves that the request was not executed.
func isRefusal(err error) bool {
	return isPermanentRefusal(err) || errors.Is(err, exceptionBusy) || errors.Is(err, exceptionNoGatewayPath)
}

// request is a protocol data unit with its destination.
type request struct {
	unit uint8
	// pdu starts with the function code. replySize is the length of that of a normal reply.
	pdu       []byte
	replySize int
	// confirm is nil for a read. A transport calls it after its last wait, and sends nothing if it fails.
	confirm func() error
	// point is nil, except for a read.
	point *pointmap.Point
}

func appendWords(data []byte, words ...uint16) []byte {
	for _, word := range words {
		data = binary.BigEndian.AppendUint16(data, word)
	}
	return data
}

func buildRead(point *pointmap.Point, address pointmap.Address) *request {
	wordCount := point.CountWords(address)
	pdu := appendWords([]byte{readFunctions[address.Table]}, address.Index, uint16(wordCount))
	r := &request{unit: point.Unit, pdu: pdu, replySize: 2 + 2*wordCount, point: point}
	if address.Table.HasBits() {
		r.replySize = 3
	}
	return r
}

// buildEchoRequest returns the subfunction "Return Query Data" (section 6.8.1), which has no effect.
func buildEchoRequest(unit uint8) *request {
	pdu := appendWords([]byte{functionDiagnostics}, 0, 0)
	return &request{unit: unit, pdu: pdu, replySize: len(pdu)}
}

// buildWrite uses the function for several coils or registers if usesMultiple is set, or if words needs it.
func buildWrite(point *pointmap.Point, words []uint16, usesMultiple bool, confirm func() error) *request {
	r, index := &request{unit: point.Unit, replySize: writeReplySize, confirm: confirm}, point.Write.Index
	switch isCoil := point.Write.Table == pointmap.TableCoil; {
	case isCoil && usesMultiple:
		r.pdu = append(appendWords([]byte{functionWriteCoils}, index, 1), 1, byte(words[0]))
	case isCoil:
		r.pdu = appendWords([]byte{functionWriteCoil}, index, words[0]*0xFF00)
	case usesMultiple || len(words) > 1:
		r.pdu = appendWords(append(appendWords([]byte{functionWriteRegisters}, index, uint16(len(words))), byte(2*len(words))), words...)
	default:
		r.pdu = appendWords([]byte{functionWriteRegister}, index, words[0])
	}
	return r
}

func (r *request) isWrite() bool { return r.confirm != nil }

// parseReply returns the words of a read, with 0 or 1 for a bit.
func (r *request) parseReply(reply []byte) (words []uint16, err error) {
	function := r.pdu[0]
	switch {
	case len(reply) == 2 && reply[0] == function|exceptionFlag:
		return nil, exception(reply[1])
	case r.isWrite() && bytes.Equal(reply, r.pdu[:writeReplySize]):
		return nil, nil
	case r.isWrite() || len(reply) != r.replySize || reply[0] != function || int(reply[1]) != len(reply)-2:
		return nil, fmt.Errorf("the reply %.16x does not fit the request %x", reply, r.pdu)
	case function == functionReadCoils || function == functionReadDiscreteInputs:
		return []uint16{uint16(reply[2] & 1)}, nil
	}
	for data := reply[2:]; len(data) > 0; data = data[2:] {
		words = append(words, binary.BigEndian.Uint16(data))
	}
	return words, nil
}
