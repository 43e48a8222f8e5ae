package proxy

import (
	"bytes"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

// A proxy repeats a write under its number after a failover.
func TestRepeatedLargeTransactionReturnsResponse(t *testing.T) {
	t.Parallel()
	const putCount = 2000
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{fmt.Sprint("--max-txn-ops=", putCount)}})
	request := new(pb.TxnRequest)
	for index := range putCount {
		put := &pb.PutRequest{Key: fmt.Append(nil, "key/", index)}
		request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	exchangeMessage := newMessageExchanger(t, c.NewClient().ActiveConnection())
	registration := exchangeMessage("", []byte{byte(batchrpc.KindRegister), 0}, (&wire.Registration{Secret: 7}).Encode())
	number := wire.WriteNumber{SessionID: uint64(registration[len(registration)-1]), Secret: 7}
	header := wire.AppendWriteNumber([]byte{byte(batchrpc.KindTxn), 0}, number)
	body := testutil.RequireResult(proto.Marshal(request))(t)
	for copyIndex := range 2 {
		if response := exchangeMessage("", header, body); bytes.Contains(response, []byte("response was lost")) {
			t.Errorf("copy %d of the transaction returned %q, expected its response", copyIndex, response)
		}
	}
}
