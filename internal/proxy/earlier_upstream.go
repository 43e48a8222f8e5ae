package proxy

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/transport/batchrpc"
)

// getRequestFor returns the request of a dedicated stream on l. Such a read must be linearizable, because nothing
// compares its response with this proxy's writes. An upstream ensures that itself from batchrpc.Version2 on.
func (c *forwardedCall) getRequestFor(l *link) []byte {
	if c.method == changeProbeMethod {
		return nil
	}
	if l.GetVersion() >= batchrpc.Version2 {
		return c.request
	}
	var request proto.Message
	switch {
	case c.method == rangeMethod || c.method.path == pb.KV_RangeStream_FullMethodName:
		request = new(pb.RangeRequest)
	case c.method == readTxnMethod:
		request = new(pb.TxnRequest)
	}
	// The upstream reports a malformed request.
	if request == nil || proto.Unmarshal(c.request, request) != nil {
		return c.request
	}
	clearSerializable(request)
	encoded, _ := proto.Marshal(request) // These messages have no field that can be invalid.
	return encoded
}

func clearSerializable(request proto.Message) {
	if read, isRange := request.(*pb.RangeRequest); isRange && read != nil {
		read.Serializable = false
	} else if txn, isTxn := request.(*pb.TxnRequest); isTxn {
		for _, operation := range slices.Concat(txn.GetSuccess(), txn.GetFailure()) {
			clearSerializable(operation.GetRequestRange())
			clearSerializable(operation.GetRequestTxn())
		}
	}
}
