package wire

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// BenchmarkDecodeTryLock compares this package with the generated code on a lock acquisition.
func BenchmarkDecodeTryLock(b *testing.B) {
	key := []byte("/fleet/locks/job-004711")
	message := marshalMessage(b, &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: []byte("worker-12345"), Lease: 1 << 62}}}},
	})
	var reused TxnRequest
	for name, decode := range map[string]func() error{
		"wire":      func() error { return reused.Decode(message) },
		"generated": func() error { return proto.Unmarshal(message, new(pb.TxnRequest)) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := decode(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
