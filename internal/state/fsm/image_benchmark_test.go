package fsm

import (
	"math/rand/v2"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// BenchmarkBuildImage measures the cost of each snapshot that does not depend on the written bytes.
func BenchmarkBuildImage(b *testing.B) {
	m := newTestMachine(b)
	for range 600_000 {
		m.applyRequest(&pb.LeaseGrantRequest{ID: rand.Int64(), TTL: 10})
	}
	b.ReportAllocs()
	for b.Loop() {
		m.Capture().BuildImage()
	}
}
