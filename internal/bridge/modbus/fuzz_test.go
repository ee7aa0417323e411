package modbus

import (
	"bytes"
	"testing"
)

func FuzzTCPReplyHasTheRequestedWordsOrIsRefused(f *testing.F) {
	f.Add([]byte{0, 1, 0, 0, 0, 7, 1, 3, 4, 0, 1, 0, 2})
	f.Add([]byte{0, 1, 0, 0, 0, 3, 1, 0x83, 2})
	f.Fuzz(func(t *testing.T, input []byte) {
		_, reply, err := readTCPFrame(bytes.NewReader(input))
		if err != nil {
			return
		}
		for wordCount, r := range []*request{
			{pdu: []byte{functionWriteRegister, 0, 1, 0, 9}, replySize: writeReplySize, confirm: func() error { return nil }},
			{pdu: []byte{functionReadCoils, 0, 1, 0, 1}, replySize: 3},
			{pdu: []byte{3, 0, 1, 0, 2}, replySize: 6},
		} {
			if words, err := r.parseReply(reply); err == nil && (len(words) != wordCount || reply[0] != r.pdu[0]) {
				t.Errorf("the reply %x to %x yields the words %v, expected %d", reply, r.pdu, words, wordCount)
			}
		}
	})
}
