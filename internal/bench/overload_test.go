package bench

import (
	"bytes"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/bench/driver"
	"quorate/internal/bench/overload"
	"quorate/internal/bench/report"
	"quorate/test/cluster"
)

func newSmallBulk() *overload.BulkConfig {
	workers := overload.WorkerConfig{HostCount: 2, WorkersPerHost: 2, TTL: time.Minute, Timeout: cluster.Timeout, PutFraction: 0.5}
	return &overload.BulkConfig{WorkerConfig: workers, LightRate: 200, WritersPerHost: 1, PutCount: 2, ValueBytes: 100, KeyCount: 100}
}

func newStockOptions(endpoint string) driver.Options {
	options := newOptions(endpoint)
	options.Client = driver.StockClient
	return options
}

func TestBulkPassesAndChecksItsReads(t *testing.T) {
	t.Parallel()
	address := cluster.Start(t, cluster.Options{ReplicaCount: 1}).Replicas[0].ClientAddress
	runCleanWorkload(t, newStockOptions(address), newSmallBulk(), report.Offered, report.BulkBytes)
	if result := runWorkload(t, newStockOptions(corruptRanges().startProxy(t, address)), newSmallBulk()); result.Violations[report.WrongValue] == 0 {
		t.Fatalf("expected a violation of %s:\n%s", report.WrongValue, result.FormatSummary())
	}
}

func TestWorkersCountTimeoutsAndLostSessions(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	delayFirstPut := sync.OnceFunc(func() { time.Sleep(timeout) })
	fault := &tamperer{changeRequest: func(request proto.Message) bool {
		if put, _ := request.(*pb.PutRequest); bytes.HasPrefix(put.GetKey(), []byte(driver.KeyPrefix+"workers/")) {
			delayFirstPut()
		}
		_, isRenewal := request.(*pb.LeaseKeepAliveRequest)
		return !isRenewal
	}}
	address := cluster.Start(t, cluster.Options{ReplicaCount: 1}).Replicas[0].ClientAddress
	options, workload := newStockOptions(fault.startProxy(t, address)), newSmallBulk()
	// etcd's client ends a session whose first renewal is unanswered for 5 s.
	options.Duration, workload.TTL, workload.Timeout = 8*time.Second, 2*time.Second, timeout
	result := runWorkload(t, options, workload)
	if result.GetCount(report.LeasesLost) < int64(workload.HostCount*workload.WorkersPerHost) || result.GetCount(report.Timeouts) == 0 || result.GetViolationCount() > 0 {
		t.Fatalf("expected timeouts, a lost lease of each worker and no violation:\n%s", result.FormatSummary())
	}
}
