package surveys

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/record"
)

// A file holds one survey: a header and then chunks. Each is a line of JSON after its CRC-32 in 8 hexadecimal digits.
const (
	checksumSize = 8
	// stationIDSize covers the serial number and a prefix of the device key, so that a spare inherits no result.
	stationIDSize = 4 + client.KeyPrefixSize
)

type stationID [stationIDSize]byte

func newStationID(serial uint32, key record.DeviceKey) (id stationID) {
	binary.BigEndian.PutUint32(id[:], serial)
	copy(id[4:], key[:])
	return id
}

func (id stationID) describe() client.SavedStation {
	return client.SavedStation{Serial: binary.BigEndian.Uint32(id[:]), KeyPrefix: fmt.Sprintf("%x", id[4:])}
}

type header struct {
	// OrderIDs is in ascending order.
	OrderIDs []record.OrderID `json:"order_ids"`
}

// chunk holds the receipts of one update.
type chunk struct {
	// Sequence orders the chunks of all files, whatever the clock does.
	Sequence   uint64           `json:"sequence"`
	ReceivedAt client.Timestamp `json:"received_at"`
	Groups     []group          `json:"groups"`
}

// group holds the stations that have signed the same results.
type group struct {
	Results []client.OrderResult `json:"results"`
	// Stations is a concatenation of stationID values.
	Stations []byte `json:"stations"`
}

func (g *group) isValid(orderCount int) bool {
	for _, result := range g.Results {
		if result.Count <= 0 || result.Count > orderCount {
			return false
		}
		orderCount -= result.Count
	}
	return orderCount == 0 && len(g.Stations)%stationIDSize == 0
}

func formatChecksum(text []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(text)) }

func appendLine(content []byte, value any) []byte {
	text, _ := json.Marshal(value) // No field of header or chunk can fail.
	return fmt.Appendf(content, "%s%s\n", formatChecksum(text), text)
}

func decodeLine(line []byte, value any) (isValid bool) {
	if line = bytes.TrimSuffix(line, []byte("\n")); len(line) < checksumSize {
		return false
	}
	text := line[checksumSize:]
	return string(line[:checksumSize]) == formatChecksum(text) && json.Unmarshal(text, value) == nil
}

// decodeHeader returns no IDs for a damaged line.
func decodeHeader(line []byte) []record.OrderID {
	var decoded header
	if !decodeLine(line, &decoded) || len(decoded.OrderIDs) > survey.MaxOrderCount {
		return nil
	}
	return decoded.OrderIDs
}

// decodeFile omits the chunks that are damaged or torn. An earlier result then remains, with its own time.
func decodeFile(content []byte) (orderIDs []record.OrderID, chunks []chunk, isDamaged bool) {
	first, rest, _ := bytes.Cut(content, []byte("\n"))
	if orderIDs = decodeHeader(first); len(orderIDs) == 0 {
		return nil, nil, true
	}
	for line := range bytes.Lines(rest) {
		var decoded chunk
		isValid := decodeLine(line, &decoded)
		for index := range decoded.Groups {
			isValid = isValid && decoded.Groups[index].isValid(len(orderIDs))
		}
		if isValid {
			chunks = append(chunks, decoded)
		}
		isDamaged = isDamaged || !isValid
	}
	return orderIDs, chunks, isDamaged || len(chunks) == 0
}
