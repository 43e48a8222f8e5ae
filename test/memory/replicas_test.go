package memory

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"quorate/internal/kv/outcome"
	"quorate/internal/platform/memory"
	"quorate/internal/state/command"
	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/wire"
	"quorate/internal/wire/writesessionpb"
	"quorate/test/cluster"
)

var (
	limitMiB = flag.Int64("limit-mib", 0, "run every kind of state on replicas with this --memory-limit")
	wrapper  = flag.String("wrapper", "", "command prefix of each replica, which can set a hard limit of -limit-mib")
)

// clusterWriter sends requests to one replica, and repeats those that an overload refuses.
type clusterWriter struct {
	ctx        context.Context
	connection *grpc.ClientConn
}

var methodsByKind = map[command.Kind]string{
	command.KindPut:        pb.KV_Put_FullMethodName,
	command.KindTxn:        pb.KV_Txn_FullMethodName,
	command.KindLeaseGrant: pb.Lease_LeaseGrant_FullMethodName,
}

func (w clusterWriter) invokeMethod(ctx context.Context, method string, request, response proto.Message) error {
	for {
		err := w.connection.Invoke(ctx, method, request, response)
		if !outcome.IsOverload(err) {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (w clusterWriter) sendRequest(kind command.Kind, request proto.Message) error {
	method := methodsByKind[kind]
	if method == "" {
		method = batchrpc.Kind(kind).GetCommand().Method
	}
	return w.invokeMethod(w.ctx, method, request, new(emptypb.Empty))
}

func (w clusterWriter) callLock(name []byte, leaseID int64) error {
	// LockRequest has the encoding of these fields.
	request := new(emptypb.Empty)
	request.ProtoReflect().SetUnknown(wire.AppendInt(wire.AppendBytes(nil, 1, name), 2, leaseID))
	return w.invokeMethod(w.ctx, "/v3lockpb.Lock/Lock", request, new(emptypb.Empty))
}

func (w clusterWriter) putInNewSession(request *pb.PutRequest) error {
	var opened writesessionpb.OpenWriteSessionResponse
	open := &writesessionpb.OpenWriteSessionRequest{Secret: 1}
	if err := w.invokeMethod(w.ctx, writesessionpb.WriteSessions_Open_FullMethodName, open, &opened); err != nil {
		return err
	}
	// Sessions replace each other once they are idle, so the limit alone may never refuse one.
	if opened.SessionId == 0 || uint32(opened.SessionId) > 1<<15 {
		return errKindLimit
	}
	number := wire.WriteNumber{SessionID: opened.SessionId, Secret: open.Secret}
	ctx := metadata.AppendToOutgoingContext(w.ctx, wire.WriteNumberMetadataKey, number.FormatMetadata())
	return w.invokeMethod(ctx, pb.KV_Put_FullMethodName, request, new(emptypb.Empty))
}

// addBatchesUntilRefusal returns the first error of addBatch.
func addBatchesUntilRefusal(writer stateWriter, addBatch func(stateWriter, int64) error) error {
	const workerCount = 128
	var lastBatch atomic.Int64
	var firstErr atomic.Pointer[error]
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for firstErr.Load() == nil {
				if err := addBatch(writer, lastBatch.Add(1)); err != nil {
					firstErr.CompareAndSwap(nil, &err)
				}
			}
		})
	}
	workers.Wait()
	return *firstErr.Load()
}

// computePeakLimitBytes evaluates the formula with the sizes that replica has logged. It covers 16 connections.
func computePeakLimitBytes(t *testing.T, replica *cluster.Replica, limitBytes int64) int64 {
	if limitBytes < 512<<20 {
		// The formula does not apply, but the limit does.
		return limitBytes
	}
	readSize := func(name string) int64 {
		match := regexp.MustCompile(name + `=(\d+)`).FindStringSubmatch(replica.ReadLog())
		return testutil.RequireResult(strconv.ParseInt(match[1], 10, 64))(t)
	}
	outputBytes := min(limitBytes/16, 512<<20)
	return (readSize("quota")+readSize("historySize"))*129/100 + 4*readSize("snapshotLogSize") + outputBytes +
		256<<20 + 16*16<<10
}

func checkPeak(t *testing.T, replica *cluster.Replica, phase string, maxBytes int64) {
	t.Helper()
	process := testutil.RequireResult(procfs.NewProc(replica.GetPID()))(t)
	peakBytes := int64(testutil.RequireResult(process.NewStatus())(t).VmHWM)
	t.Logf("%s %s: %d of %d MiB", replica.Name, phase, peakBytes>>20, maxBytes>>20)
	if peakBytes > maxBytes {
		t.Errorf("the peak of %s %s is %d bytes, expected at most %d", replica.Name, phase, peakBytes, maxBytes)
	}
}

// requireLimitBytes returns -limit-mib, and skips the test without it.
func requireLimitBytes(t *testing.T) int64 {
	if memory.IsRaceBuild() {
		t.Skip("the race detector's shadow memory is outside the heap")
	}
	if *limitMiB == 0 {
		t.Skip("it takes half a minute per kind and GiB: pass -limit-mib")
	}
	return *limitMiB << 20
}

func buildOptions(limitBytes int64) cluster.Options {
	return cluster.Options{
		Flags:            []string{"--memory-limit", fmt.Sprint(limitBytes), "--election-timeout", "5s"},
		GetCommandPrefix: func(int) []string { return strings.Fields(*wrapper) },
	}
}

func TestFullReplicasStayWithinFormula(t *testing.T) {
	limitBytes := requireLimitBytes(t)
	for _, kind := range stateKinds {
		t.Run(kind.name, func(t *testing.T) { runFullReplicas(t, kind, limitBytes) })
	}
}

func runFullReplicas(t *testing.T, kind stateKind, limitBytes int64) {
	c := cluster.Start(t, buildOptions(limitBytes))
	leader := c.WaitForLeader()
	client := leader.NewClient()
	writer := clusterWriter{t.Context(), client.ActiveConnection()}
	overwrite := &pb.PutRequest{Key: []byte("overwritten"), Value: make([]byte, 1<<20)}
	testutil.RequireNoError(t, writer.sendRequest(command.KindPut, overwrite))
	err := addBatchesUntilRefusal(writer, kind.addBatch)
	if errors.Is(err, errKindLimit) {
		err = addBatchesUntilRefusal(writer, addKeys)
	}
	if !errors.Is(rpctypes.Error(err), rpctypes.ErrNoSpace) {
		t.Fatalf("the first refusal is %v, expected a full quota", err)
	}
	follower := c.ListReplicasExcept(leader)[0]
	formulaBytes := computePeakLimitBytes(t, follower, limitBytes)
	checkPeak(t, follower, "at a full quota", formulaBytes)
	follower.Kill()

	// The backup stalls during these writes. They fill the history, cause snapshots and exceed the retained log.
	backup := testutil.RequireResult(client.SnapshotWithVersion(t.Context()))(t).Snapshot
	defer backup.Close()
	maxLogBytes := 16*min(limitBytes/32, 128<<20) + 192<<20
	for range maxLogBytes / int64(len(overwrite.Value)) {
		// A full quota permits a put that shortens its value.
		overwrite.Value = overwrite.Value[1:]
		testutil.RequireNoError(t, writer.sendRequest(command.KindPut, overwrite))
	}
	testutil.RequireResult(io.Copy(io.Discard, backup))(t)
	follower.Start()
	follower.WaitForLog("installing a snapshot")
	follower.WaitUntilReady()
	for _, replica := range c.Replicas {
		checkPeak(t, replica, "after the backup and the rebuild", formulaBytes)
	}
}
