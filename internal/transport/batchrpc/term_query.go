package batchrpc

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quorate/internal/raft"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
	"quorate/internal/wire/termquerypb"
)

// TermQueryMethod is the unary method with which a proxy confirms speculative reads.
const TermQueryMethod = termquerypb.Terms_Query_FullMethodName

var (
	termQueryMethod     = rpc.NewMethod(TermQueryMethod)
	barrierQueryRequest = marshalMessage(&termquerypb.TermQueryRequest{RequiresBarrier: true})
)

// marshalMessage takes a message without strings, whose encoding cannot fail.
func marshalMessage(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic("encode a term query's message: " + err.Error())
	}
	return encoded
}

// DecodeTermQuery decodes the request of TermQueryMethod.
func DecodeTermQuery(request []byte) (requiresBarrier bool, err error) {
	var query termquerypb.TermQueryRequest
	if proto.Unmarshal(request, &query) != nil {
		return false, wire.ErrMalformed
	}
	return query.RequiresBarrier, nil
}

// EncodeTermAnswer returns the response of TermQueryMethod. quorum may be nil.
func EncodeTermAnswer(report raft.TermReport, quorum *raft.ReadQuorum) []byte {
	return marshalMessage(&termquerypb.TermQueryResponse{
		Incarnation: report.Incarnation[:], Term: report.Term, Quorum: encodeQuorum(quorum),
	})
}

func decodeTermAnswer(response []byte) (raft.TermReport, *raft.ReadQuorum, error) {
	var answer termquerypb.TermQueryResponse
	if proto.Unmarshal(response, &answer) != nil || len(answer.Incarnation) != len(raft.Incarnation{}) {
		return raft.TermReport{}, nil, errMalformed
	}
	report := raft.TermReport{Incarnation: raft.Incarnation(answer.Incarnation), Term: answer.Term}
	if answer.Quorum == nil {
		return report, nil, nil
	}
	quorum, err := decodeQuorum(answer.Quorum)
	return report, quorum, err
}

// encodeQuorum keeps a nil quorum nil.
func encodeQuorum(quorum *raft.ReadQuorum) *termquerypb.ReadQuorum {
	if quorum == nil {
		return nil
	}
	message := &termquerypb.ReadQuorum{
		Term: quorum.Term, Leader: quorum.Leader[:], RequiredCount: uint32(quorum.RequiredCount),
	}
	for index := range quorum.Voters {
		message.Voters = append(message.Voters, quorum.Voters[index][:])
	}
	return message
}

// decodeQuorum refuses a quorum that unverified replicas, or fewer than RequiredCount, could confirm.
func decodeQuorum(message *termquerypb.ReadQuorum) (*raft.ReadQuorum, error) {
	if message.Term == 0 || message.RequiredCount == 0 || len(message.Voters) > raft.MaxMembers ||
		len(message.Leader) != len(raft.Incarnation{}) {
		return nil, errMalformed
	}
	quorum := &raft.ReadQuorum{
		Term: message.Term, Leader: raft.Incarnation(message.Leader), RequiredCount: int(message.RequiredCount),
	}
	for _, voter := range message.Voters {
		if len(voter) != len(raft.Incarnation{}) || slices.Contains(quorum.Voters, raft.Incarnation(voter)) {
			return nil, errMalformed
		}
		quorum.Voters = append(quorum.Voters, raft.Incarnation(voter))
	}
	return quorum, nil
}

// appendQuorum appends a formQuorum, unless quorum already applies to the next response.
func (s *responseState) appendQuorum(message []byte, quorum *raft.ReadQuorum) []byte {
	if quorum == s.quorum {
		return message
	}
	s.quorum = quorum
	message = append(s.finishResponse(message), byte(formQuorum))
	return protowire.AppendBytes(message, marshalMessage(encodeQuorum(quorum)))
}

// readQuorum reads a formQuorum, if that is next.
func (s *responseState) readQuorum(scanner *wire.Scanner) (err error) {
	if len(scanner.Remaining) == 0 || scanner.Remaining[0] != byte(formQuorum) {
		return nil
	}
	scanner.ReadVarint()
	var message termquerypb.ReadQuorum
	switch encoded := scanner.ReadBytes(); {
	case scanner.IsMalformed || proto.Unmarshal(encoded, &message) != nil:
		err = errMalformed
	case len(encoded) == 0:
		s.quorum = nil
	default:
		s.quorum, err = decodeQuorum(&message)
	}
	return err
}
