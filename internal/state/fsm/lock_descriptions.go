package fsm

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/wire"
)

// appendDescriptions adds a wire.ContenderField for each contender in the range of request that is not a plain lock's.
// It reads only the fields of a contender that never change.
func (q *Query) appendDescriptions(request *wire.RangeRequest) {
	e := &q.executor
	for _, contender := range q.leases.granted {
		if !e.chargeCost(1) {
			return
		}
		isPlain := contender.Share.IsExclusive() &&
			(contender.Form == coord.FormCoordination || contender.Form == coord.FormServiceCall)
		if isPlain || !kv.IsKeyInRange(contender.Key, request.Key, request.End) || !e.reserveResponse(len(contender.Key)) {
			continue
		}
		encoded, err := proto.Marshal(&coordinationpb.Contender{
			Key: contender.Key, Token: contender.Token, Form: contender.Form, Share: describeShare(contender.Share),
		})
		if err != nil {
			panic(fmt.Sprintf("encode contender %q: %v", contender.Key, err))
		}
		e.response = wire.AppendBytes(e.response, wire.ContenderField, encoded)
	}
}
