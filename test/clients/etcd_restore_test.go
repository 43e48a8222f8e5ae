package clients

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// applyHistory takes steps that are separated by spaces: KEY=VALUE, -KEY or compact. It returns the state of the prefix c/.
func applyHistory(t *testing.T, store *clientv3.Client, history string) (revision int64, values map[string]string) {
	for step := range strings.FieldsSeq(history) {
		if key, value, isPut := strings.Cut(step, "="); isPut {
			revision = testutil.RequireResult(store.Put(t.Context(), key, value))(t).Header.Revision
		} else if step == "compact" {
			testutil.RequireResult(store.Compact(t.Context(), revision))(t)
		} else {
			revision = testutil.RequireResult(store.Delete(t.Context(), step[1:]))(t).Header.Revision
		}
	}
	values = map[string]string{}
	for _, keyValue := range testutil.RequireResult(store.Get(t.Context(), "c/", clientv3.WithPrefix()))(t).Kvs {
		values[string(keyValue.Key)] = string(keyValue.Value)
	}
	return revision, values
}

var errWatchContinued = errors.New("the watch has continued")

// checkEtcdReplacement moves a cache and a watch from an etcd with formerHistory to one with nextHistory and the same cluster ID.
func checkEtcdReplacement(t *testing.T, formerHistory, nextHistory string, expectedErr error) {
	const backupHistory = "c/a=0 c/b=0"
	former, next := startEtcdWithFixedID(t), startEtcdWithFixedID(t)
	startRevision, _ := applyHistory(t, former, backupHistory)
	upstream := former
	endpoint, restartServer := startRestartableServer(t, func() *grpc.Server { return newRelayServer(upstream, nil) })
	ctx, store := testutil.NewContext(t), openLibrary(t, client.Config{Endpoints: []string{endpoint}})
	cache := testutil.RequireResult(store.NewCache(ctx, "c/"))(t)
	var reachedRevision atomic.Int64
	watchCtx, endWatch := context.WithCancelCause(ctx)
	go func() {
		endWatch(store.Watch(ctx, "c/", "c0", startRevision, func(events []*mvccpb.Event, revision int64) error {
			if reachedRevision.Store(revision); slices.ContainsFunc(events, func(event *mvccpb.Event) bool { return string(event.Kv.Key) == "c/last" }) {
				return errWatchContinued
			}
			return nil
		}))
	}()
	revision, values := applyHistory(t, former, formerHistory)
	waitForCache(t, cache, revision, values)
	cluster.WaitUntil(t, "the watch has reached the last revision", func() error {
		if actual := reachedRevision.Load(); actual != revision {
			return fmt.Errorf("its revision is %d, expected %d", actual, revision)
		}
		return nil
	})
	revision, values = applyHistory(t, next, backupHistory+" "+nextHistory+" c/last=1")
	restartServer(func() { upstream = next })
	<-watchCtx.Done()
	if err := context.Cause(watchCtx); !errors.Is(err, expectedErr) {
		t.Errorf("Watch returned %q, expected %q", err, expectedErr)
	}
	waitForCache(t, cache, revision, values)
}

// startEtcdWithFixedID advertises a constant peer URL, from which etcd derives its cluster ID. A single member never dials it.
func startEtcdWithFixedID(t *testing.T) *clientv3.Client {
	const advertisedURL = "unix://unused:1"
	host := cluster.ReserveSubnet(t) + ".1"
	clientURL := fmt.Sprintf("http://%s:%d", host, cluster.ClientPort)
	cluster.StartProgram(t, "etcd", cluster.BuildTool(t, "etcd"), "--data-dir", t.TempDir(), "--unsafe-no-fsync",
		"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL, "--listen-peer-urls", fmt.Sprintf("http://%s:%d", host, cluster.PeerPort),
		"--initial-advertise-peer-urls", advertisedURL, "--initial-cluster", "default="+advertisedURL,
	).WaitForLog("serving client traffic")
	store := testutil.RequireResult(clientv3.NewFromURL(clientURL))(t)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func TestLibraryDetectsEtcdRestoreAtHigherRevision(t *testing.T) {
	t.Parallel()
	for name, histories := range map[string][2]string{
		"LostPut":           {"c/a=1", "other=1"},
		"OtherValue":        {"c/a=1", "c/a=2"},
		"OtherDeletion":     {"-c/a", "-c/b"},
		"LostTemporaryKey":  {"c/a=1 c/c=1 -c/c", "other=1 other=2 other=3"},
		"UndeliveredPut":    {"other=1", "c/a=1"},
		"UndeliveredDelete": {"other=1", "-c/a"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkEtcdReplacement(t, histories[0], histories[1], client.ErrClusterChanged)
		})
	}
}

func TestLibraryContinuesOnEtcdWithSameHistory(t *testing.T) {
	t.Parallel()
	for _, history := range []string{"c/c=1 -c/a c/b=1 other=1 compact", "c/c=1 -c/a other=1", "-c/a compact"} {
		t.Run(history, func(t *testing.T) {
			t.Parallel()
			checkEtcdReplacement(t, strings.TrimSuffix(history, "compact"), history, errWatchContinued)
		})
	}
}

// pageCountingStream counts the Range requests that have a limit.
type pageCountingStream struct {
	grpc.ServerStream
	pageCount *atomic.Int64
}

func (s pageCountingStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	var request etcdserverpb.RangeRequest
	err := proto.Unmarshal(message.(proto.Message).ProtoReflect().GetUnknown(), &request)
	if request.Limit > 0 {
		s.pageCount.Add(1)
	}
	return err
}

// etcd counts all remaining keys for each page, so pages of a constant size take quadratic time.
func TestResumptionOnEtcdReadsBoundedPageCount(t *testing.T) {
	t.Parallel()
	const keyCount, transactionKeyCount, maxPageCount = 20_000, 100, 8
	upstream, ctx := startEtcdWithFixedID(t), testutil.NewContext(t)
	var puts []clientv3.Op
	for index := range keyCount {
		puts = append(puts, clientv3.OpPut(fmt.Sprint("c/", index), ""))
	}
	for operations := range slices.Chunk(puts, transactionKeyCount) {
		testutil.RequireResult(upstream.Txn(ctx).Then(operations...).Commit())(t)
	}
	var pageCount atomic.Int64
	endpoint, restartServer := startRestartableServer(t, func() *grpc.Server {
		return newRelayServer(upstream, func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handleCall grpc.StreamHandler) error {
			if info.FullMethod == etcdserverpb.KV_Range_FullMethodName {
				stream = pageCountingStream{stream, &pageCount}
			}
			return handleCall(service, stream)
		})
	})
	store := openLibrary(t, client.Config{Endpoints: []string{endpoint}})
	cache := testutil.RequireResult(store.NewCache(ctx, "c/"))(t)
	startRevision, _ := applyHistory(t, upstream, "other=1")
	watchResults := make(chan error, 3)
	go func() {
		watchResults <- store.Watch(ctx, "c/", "c0", startRevision, func(events []*mvccpb.Event, _ int64) error {
			if len(events) > 0 {
				watchResults <- nil
			}
			return nil
		})
	}()
	checkDelivery := func(history string) {
		revision, values := applyHistory(t, upstream, history)
		testutil.RequireNoError(t, <-watchResults)
		waitForCache(t, cache, revision, values)
	}
	checkDelivery("c/a=1")
	restartServer(func() { pageCount.Store(0) })
	checkDelivery("c/a=2")
	if actual := pageCount.Load(); actual == 0 || actual > 2*maxPageCount {
		t.Errorf("the watch and the cache read %d pages, expected 1 to %d each", actual, maxPageCount)
	}
}

func TestKnownIssueWatchMissesEtcdRestoreThatRepeatsLastEvent(t *testing.T) {
	testutil.ExpectFailure(t)
	checkEtcdReplacement(t, "c/a=1 c/b=1", "c/a=2 c/b=1", client.ErrClusterChanged)
}
