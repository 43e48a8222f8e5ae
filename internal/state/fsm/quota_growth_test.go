package fsm

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
)

func buildPutOfSize(key string, valueBytes int) *pb.PutRequest {
	return &pb.PutRequest{Key: []byte(key), Value: make([]byte, valueBytes)}
}

func TestWriteThatFreesMoreThanItAddsFitsAFullDatabase(t *testing.T) {
	m := newLockMachine(t)
	m.applyRequest(buildPutOfSize("large", 1000))
	deletion := buildDelete("large", "")
	withFailurePut := buildTxn(deletion, buildPutOfSize("other", 10))
	withFailurePut.Failure = withFailurePut.Success[1:]
	for name, test := range map[string]struct {
		request  proto.Message
		addsData bool
	}{
		"smaller value":       {buildPutOfSize("large", 999), false},
		"equal value":         {buildPutOfSize("large", 1000), true},
		"new key":             {buildPutOfSize("other", 0), true},
		"kept value":          {&pb.PutRequest{Key: []byte("large"), IgnoreValue: true}, true},
		"delete and put":      {buildTxn(buildDelete("l", "m"), buildPutOfSize("other", 900)), false},
		"overlapping deletes": {buildTxn(deletion, buildDelete("l", "m"), buildPutOfSize("other", 1500)), true},
		"nested delete":       {buildTxn(buildTxn(deletion), buildPutOfSize("other", 10)), true},
		"put on failure":      {withFailurePut, true},
	} {
		var c command.Decoded
		c.Decode(m.buildCommand(test.request))
		requireEqual(t, "AddsData of "+name, m.AddsData(c.Kind, c.Request, auth.Identity{}), test.addsData)
	}
	m.changeAuth(
		auth.Change{Operation: auth.AddUser, User: auth.RootName},
		auth.Change{Operation: auth.GrantRole, User: auth.RootName, Role: auth.RootName},
		auth.Change{Operation: auth.AddUser, User: "alice"},
		auth.Change{Operation: auth.Enable, SigningKey: []byte("key")},
	)
	request := marshalMessage(t, buildPutOfSize("large", 0))
	requireEqual(t, "AddsData without permission", m.AddsData(command.KindPut, request, auth.Identity{Name: "alice"}), true)
}
