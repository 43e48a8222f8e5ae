package bench

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/locks"
	"quorate/internal/bench/report"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

const grantedState = coordinationpb.ContenderState_CONTENDER_STATE_GRANTED

// newSmallLocks returns 3 locks of 4 contenders on 2 clients, so each client needs 2 leases.
func newSmallLocks(client locks.ClientKind) *locks.Config {
	config := locks.NewConfig()
	config.Client = client
	config.LockCount = 3
	config.WaiterCount = 3
	config.ClientCount = 2
	config.HoldTime = time.Millisecond
	config.TTL = time.Minute
	return &config
}

func newLockOptions(client locks.ClientKind, endpoints ...string) driver.Options {
	options := newOptions(endpoints...)
	options.Duration = 500 * time.Millisecond
	if client != locks.LeanClient {
		options.Client = driver.StockClient
	}
	return options
}

func TestQueuedLocksPassWithEveryClient(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	proxyAddress := c.StartProxy().ClientAddress
	for _, client := range locks.ClientKinds {
		t.Run(string(client), func(t *testing.T) {
			workload := newSmallLocks(client)
			runCleanWorkload(t, newLockOptions(client, c.GetEndpoints()...), workload, report.Acquisitions)
			workload.Skew = 0.99
			runCleanWorkload(t, newLockOptions(client, proxyAddress), workload, report.Acquisitions)
		})
	}
}

func TestLeanLocksOutliveTheirTTL(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	workload := newSmallLocks(locks.LeanClient)
	workload.TTL = 4 * time.Second
	options := newLockOptions(locks.LeanClient, c.GetEndpoints()...)
	options.Duration = workload.TTL + time.Second
	requireCleanResult(t, runWorkload(t, options, workload), report.Acquisitions)
}

func TestQueuedLocksReportTheirCosts(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--pprof"}})
	workload := newSmallLocks(locks.LeanClient)
	workload.WaiterCount = 999
	workload.HoldTime = 20 * time.Millisecond
	workload.Rejoins = false
	options := newLockOptions(locks.LeanClient, c.GetEndpoints()...)
	options.Duration = time.Second
	result := runWorkload(t, options, workload)
	requireCleanResult(t, result, report.Acquisitions)
	costs := result.Locks
	handoverCount := result.GetLatency(report.Handover).Count
	if costs.JoinedCount != 3000 || costs.LeaseCount != 1000 || costs.BytesPerContender <= 0 || costs.EntryCount == 0 ||
		costs.EventCount == 0 || costs.EventCount > 3000 || handoverCount+3 < result.GetCount(report.Acquisitions) {
		t.Fatalf("expected 3000 contenders on 1000 leases, costs and timed handovers:\n%s", result.FormatSummary())
	}
}

func TestQueuedLocksSurviveLossOfLeader(t *testing.T) {
	t.Parallel()
	workload := newSmallLocks(locks.LeanClient)
	workload.ClientCount = 6
	requireSurvivalOfLeaderLoss(t, workload)
}

func requireSurvivalOfLeaderLoss(t *testing.T, workload driver.Workload) {
	t.Helper()
	c := cluster.Start(t, cluster.Options{})
	leader := c.WaitForLeader()
	options := newLockOptions(locks.LeanClient, c.GetEndpoints()...)
	options.Duration = 2 * time.Second
	isKilled := false
	options.Progress = progressHook(func(string) {
		if !isKilled {
			leader.Kill()
		}
		isKilled = true
	})
	result := runWorkload(t, options, workload)
	if result.GetViolationCount() > 0 || result.GetCount(report.Reconnects) == 0 {
		t.Fatalf("expected reconnections and no violation:\n%s", result.FormatSummary())
	}
}

// grantAtOnce reports every new contender as granted.
func grantAtOnce() *tamperer {
	return tamperResponses(func(_ int, response *coordinationpb.AcquireResponse) {
		response.Contender.State = grantedState
	})
}

// tamperTokens replaces the token that the Lock service returns.
func tamperTokens(change func(token int64) int64) *tamperer {
	return tamperResponses(func(_ int, response *v3lockpb.LockResponse) {
		response.Header.Revision = change(response.Header.Revision)
	})
}

// hideOlderContenders makes concurrency.Mutex find no predecessor.
func hideOlderContenders() *tamperer {
	return tamperRequests(func(request *pb.RangeRequest) {
		request.MaxCreateRevision = min(request.MaxCreateRevision, 1)
	})
}

// listOlderContender adds an older key of the first lock to the final listing.
func listOlderContender() *tamperer {
	return tamperResponses(func(_ int, response *pb.RangeResponse) {
		if len(response.Kvs) > 0 {
			overtaken := &mvccpb.KeyValue{Key: append(response.Kvs[0].Key, '0'), CreateRevision: 1}
			response.Kvs = append(response.Kvs, overtaken)
		}
	})
}

// isGrantEvent is false for the deletions and creations that an idle watch delivers.
func isGrantEvent(event *mvccpb.Event) bool {
	return wire.FindEventState(event.Kv.ProtoReflect().GetUnknown()) == grantedState
}

// dropFirstGrant drops the first grant of a key that contains marker from every stream.
func dropFirstGrant(marker string) *tamperer {
	isDropped := map[int]bool{}
	return tamperEvents(marker, func(callID, _ int, event *mvccpb.Event) []*mvccpb.Event {
		if isDropped[callID] || !isGrantEvent(event) {
			return []*mvccpb.Event{event}
		}
		isDropped[callID] = true
		return nil
	})
}

// ignoreWaitersReleases answers the release of a contender that was never granted without deleting its key.
func ignoreWaitersReleases() *tamperer {
	isGranted := map[int64]bool{}
	fault := tamperRequests(func(request *coordinationpb.ReleaseRequest) {
		if !isGranted[request.Token] {
			request.Token = 1
		}
	})
	fault.changeResponse = func(_ int, message proto.Message) {
		switch response := message.(type) {
		case *coordinationpb.AcquireResponse:
			if response.Contender.State == grantedState {
				isGranted[response.Contender.Token] = true
			}
		case *pb.WatchResponse:
			for _, event := range response.Events {
				if isGrantEvent(event) {
					isGranted[event.Kv.CreateRevision] = true
				}
			}
		}
	}
	return fault
}

// reportLeaseEnded denies the lease of one Acquire.
func reportLeaseEnded() *tamperer {
	acquireCount := 0
	return tamperRequests(func(request *coordinationpb.AcquireRequest) {
		acquireCount++
		if acquireCount == 1 {
			request.Lease = 1
		}
	})
}

func TestEachLockCheckFailsOnItsFault(t *testing.T) {
	t.Parallel()
	const largeToken = 1 << 40
	cases := []struct {
		name     string
		client   locks.ClientKind
		fault    *tamperer
		expected report.Violation
		// description is part of the violation's text, and tells the checks of one violation apart.
		description string
	}{
		{"two holders", locks.LeanClient, grantAtOnce(), report.LockExclusion, "held the lock"},
		{"two holders of a mutex", locks.MutexClient, hideOlderContenders(), report.LockExclusion, "held the lock"},
		{
			"holder is not granted", locks.LeanClient,
			tamperResponses(func(_ int, response *coordinationpb.ReleaseResponse) { response.PreviousState = 0 }),
			report.LockExclusion, "was lost",
		},
		{
			"decreasing tokens", locks.ServiceClient,
			tamperTokens(func(token int64) int64 { return largeToken - token }),
			report.TokenOrder, "",
		},
		{
			"position before arrival", locks.ServiceClient, tamperTokens(func(token int64) int64 { return token / 2 }),
			report.ArrivalOrder, "was requested after",
		},
		{"overtaken waiter", locks.LeanClient, listOlderContender(), report.ArrivalOrder, "oldest contender"},
		{"lost grant", locks.LeanClient, dropFirstGrant("/locks/"), report.OrphanedLock, "no holder"},
		{"abandoned key", locks.LeanClient, ignoreWaitersReleases(), report.OrphanedLock, "remain after"},
		{"ended lease", locks.LeanClient, reportLeaseEnded(), report.EarlyExpiry, ""},
		{"duplicate grant", locks.LeanClient, duplicateEvents("/locks/"), report.WatchOrder, ""},
		{"foreign event", locks.LeanClient, tamperEvents("/locks/", changeCreateRevision), report.WrongValue, ""},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			replica := cluster.Start(t, cluster.Options{ReplicaCount: 1}).Replicas[0]
			options := newLockOptions(testCase.client, testCase.fault.startProxy(t, replica.ClientAddress))
			requireViolation(t, options, newSmallLocks(testCase.client), testCase.expected, testCase.description)
		})
	}
}

// requireViolation doubles the duration while it is too short for the fault to show.
func requireViolation(
	t *testing.T, options driver.Options, workload driver.Workload, expected report.Violation, description string,
) {
	t.Helper()
	options.DrainTimeout = time.Second
	for ; ; options.Duration *= 2 {
		result := runWorkload(t, options, workload)
		if hasViolation(result, expected, description) {
			return
		}
		if options.Duration > maxDoubledDuration {
			t.Fatalf("expected %s with %q:\n%s", expected, description, result.FormatSummary())
		}
	}
}

func changeCreateRevision(_, _ int, event *mvccpb.Event) []*mvccpb.Event {
	event.Kv.CreateRevision++
	return []*mvccpb.Event{event}
}

func hasViolation(result *report.Result, violation report.Violation, description string) bool {
	return slices.ContainsFunc(result.Examples, func(example string) bool {
		return strings.HasPrefix(example, string(violation)) && strings.Contains(example, description)
	})
}
