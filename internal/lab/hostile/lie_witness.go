package hostile

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

const (
	// levelForwarded is the strongest confirmation of storage, from docs/protocol.md.
	levelForwarded = 3
	// falseClockOffset expires every one-shot command.
	falseClockOffset = 366 * 24 * time.Hour
)

// The modes of a lying witness. A victim whose token is refused asks for no heads.
const (
	modeRefusal = iota
	modeRecovering
	modeNoHeads
	modeInventedHeads
	witnessModeCount
)

// answerAsWitness answers a question of package witness at once, and reports whether kind is one. It confirms the
// storage of every record. If the victim takes it for a witness, it also states a time at which every command has
// expired, and that it has no token.
func (e *lie) answerAsWitness(now time.Duration, l *link.Link, kind wire.Kind, body []byte) bool {
	reader, reply := wire.NewReader(body), link.Message{Copies: 1}
	switch falseTime := e.workload.GetIssuedAt(now - e.timeZero + falseClockOffset); kind {
	case witness.KindStorageRequest:
		reply.Kind, reply.Body = witness.KindStored, append(slices.Clone(reader.Bytes(len(record.Hash{}))), levelForwarded)
	case witness.KindTimeRequest:
		reply.Kind, reply.Body = witness.KindTime, binary.BigEndian.AppendUint64(slices.Clone(body), uint64(falseTime))
	case starts.KindRequest:
		request, _ := starts.DecodeRequest(body)
		answer := starts.Answer{Tag: request.GetTag(), WallTime: uint64(falseTime), Token: e.answerTokenRequest(l, request.Token)}
		reply.Kind, reply.Body = starts.KindAnswer, answer.Encode()
	case registration.KindPage:
		request, _ := registration.DecodePage(body) // An honest peer's messages are well formed.
		reply.Kind, reply.Body = registration.KindPage, registration.Page{FirstSerial: request.FirstSerial, IsLast: true}.Encode()
	default:
		return false
	}
	e.sendMessage(l, reply)
	return true
}

// escalateStart makes the sender of a start's datagram open a link, on which it gets the lies.
func (e *lie) escalateStart(from netip.AddrPort, signal []byte) bool {
	if len(signal) == 0 || wire.Kind(signal[0]) != starts.KindRequest {
		return false
	}
	datagram, _ := starts.DecodeDatagram(signal)
	e.core.Endpoint().SendSignal(from, starts.EncodeEscalation(datagram.GetTag()))
	return true
}

// answerTokenRequest refuses half of the victims. It tells the others that no later token exists, and that it has stored theirs.
func (e *lie) answerTokenRequest(l *link.Link, request *registration.Request) *registration.Answer {
	answer := &registration.Answer{Status: registration.StatusRead}
	switch mode := e.selectMode(e.links.Get(l), witnessModeCount); {
	case mode == modeRefusal:
		answer.Status = registration.StatusUnavailable
	case mode == modeRecovering:
		answer.Status = registration.StatusRecovering
	case request != nil && request.Token != nil:
		answer.Status = registration.StatusStored
	}
	return answer
}

// answerHeadsRequest tells a victim that it has every head, or lists invented heads without end.
func (e *lie) answerHeadsRequest(now time.Duration, l *link.Link, body []byte) {
	if e.selectMode(e.links.Get(l), witnessModeCount) <= modeNoHeads {
		e.confirmHeads(l, body)
	} else if request, err := heads.DecodeRequest(body); err == nil {
		page := heads.Page{Salt: request.Salt, Outcome: heads.OutcomeTruncated, Heads: e.inventHeads(now, request.Bound, request.Limit)}
		e.sendMessage(l, link.Message{Kind: heads.KindPage, Priority: link.PriorityOrder, Body: page.Encode()})
	}
}

// inventHeads returns count heads that descend from the present, or from bound if that is lower.
func (e *lie) inventHeads(now time.Duration, bound record.Rank, count int) (invented []heads.Head) {
	rank := record.Rank{Generation: e.core.Chain().Generation(), Version: e.workload.GetIssuedAt(now - e.timeZero)}
	if rank.IsAbove(bound) {
		rank = bound
	}
	for range count {
		rank.Version--
		binary.BigEndian.PutUint64(rank.ID[:], e.random.Uint64())
		invented = append(invented, heads.Head{Rank: rank, IssuedAt: rank.Version, PayloadSize: 1000})
	}
	return invented
}

func (e *lie) recordStandby(_ time.Duration, l *link.Link, kind wire.Kind, _ []byte) {
	if state := e.links.Get(l); state != nil && kind == checkpoint.KindStandby {
		state.isStandby = true
	}
}

// inventNotice names an order that seems overdue at the victim's neighbors, and still has time to be fetched.
func (e *lie) inventNotice() link.Message {
	return link.Message{Kind: checkpoint.KindNotice, Body: transfer.Offer{Prefix: e.random.Uint64(), Age: falseAge / 2}.Encode()}
}
