package bench

import (
	"bytes"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/locks"
	"quorate/internal/bench/report"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func newSmallSemaphores(client locks.ClientKind) *locks.Config {
	config := newSmallLocks(client)
	config.Capacity = 2
	return config
}

// newSmallLockSet has more names than a client sends unasked.
func newSmallLockSet(client locks.ClientKind) *locks.Config {
	config := newSmallLocks(client)
	config.TakesAny = true
	config.LockCount = 40
	config.HoldTime = 50 * time.Millisecond
	return config
}

func newSmallQueue(client locks.ClientKind, itemCount int, jobsPerSecond float64) *locks.QueueConfig {
	config := locks.NewQueueConfig()
	config.Client = client
	config.WorkerCount = 6
	config.ClientCount = 2
	config.ItemCount = itemCount
	config.JobsPerSecond = jobsPerSecond
	config.HoldTime = time.Millisecond
	config.TTL = time.Minute
	return &config
}

func newSmallBarrier(client locks.ClientKind) *locks.BarrierConfig {
	config := locks.NewBarrierConfig()
	config.Client = client
	config.ParticipantCount = 12
	config.ClientCount = 3
	return &config
}

func TestPrimitivesPassWithBothClients(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	proxyAddress := c.StartProxy().ClientAddress
	for _, client := range locks.CoordinationClientKinds {
		workloads := map[string]driver.Workload{
			"semaphores":      newSmallSemaphores(client),
			"any":             newSmallLockSet(client),
			"waiting workers": newSmallQueue(client, 0, 200),
			"waiting items":   newSmallQueue(client, 300, 0),
			"barrier":         newSmallBarrier(client),
		}
		for name, workload := range workloads {
			t.Run(string(client)+" "+name, func(t *testing.T) {
				t.Parallel()
				runCleanWorkload(t, newLockOptions(client, c.GetEndpoints()...), workload, report.Acquisitions)
				runCleanWorkload(t, newLockOptions(client, proxyAddress), workload, report.Acquisitions)
			})
		}
	}
}

func TestWorkQueueSurvivesLossOfLeader(t *testing.T) {
	t.Parallel()
	workload := newSmallQueue(locks.LeanClient, 15, 0)
	workload.WorkerCount = 30
	workload.ClientCount = 6
	requireSurvivalOfLeaderLoss(t, workload)
}

// tamperJobs changes the job of each claim, in responses and in events.
func tamperJobs(change func(job *coordinationpb.Job)) *tamperer {
	return &tamperer{changeResponse: func(_ int, message proto.Message) {
		switch response := message.(type) {
		case interface{ GetJob() *coordinationpb.Job }:
			if job := response.GetJob(); job != nil {
				change(job)
			}
		case *pb.WatchResponse:
			for _, event := range response.Events {
				job := &coordinationpb.Job{}
				if proto.Unmarshal(event.Kv.Value, job) == nil && job.Item != nil {
					change(job)
					event.Kv.Value, _ = proto.Marshal(job)
				}
			}
		}
	}}
}

// repeatFirstItem gives every worker the first item that was claimed.
func repeatFirstItem() *tamperer {
	var first *coordinationpb.Item
	return tamperJobs(func(job *coordinationpb.Job) {
		if first == nil {
			first = job.Item
		}
		job.Item = first
	})
}

// tamperListedItems changes the first page of the final listing of a queue.
func tamperListedItems(change func(items []*mvccpb.KeyValue) []*mvccpb.KeyValue) *tamperer {
	return tamperResponses(func(_ int, response *pb.RangeResponse) {
		if len(response.Kvs) > 1 {
			response.Kvs = change(response.Kvs)
		}
	})
}

// starveFirstItems gives the items that are submitted before the load a lower priority.
func starveFirstItems() *tamperer {
	return tamperRequests(func(request *coordinationpb.SubmitRequest) {
		if len(request.Items) == 1 {
			request.Items[0].Priority = 1
		}
	})
}

// listOlderWaiter adds an older waiter of the set to the final listing.
func listOlderWaiter() *tamperer {
	return tamperResponses(func(_ int, response *pb.RangeResponse) {
		isWaiter := func(keyValue *mvccpb.KeyValue) bool { return bytes.Contains(keyValue.Key, []byte("/any-")) }
		if index := slices.IndexFunc(response.Kvs, isWaiter); index >= 0 {
			overtaken := &mvccpb.KeyValue{Key: append(bytes.Clone(response.Kvs[index].Key), '0'), CreateRevision: 1}
			response.Kvs = append(response.Kvs, overtaken)
		}
	})
}

// tamperKeyValues changes each put event whose key contains marker.
func tamperKeyValues(marker string, change func(keyValue *mvccpb.KeyValue)) *tamperer {
	return tamperEvents(marker, func(_, _ int, event *mvccpb.Event) []*mvccpb.Event {
		if event.Type == mvccpb.Event_PUT {
			change(event.Kv)
		}
		return []*mvccpb.Event{event}
	})
}

func tamperArrivals(change func(response *coordinationpb.ArriveResponse)) *tamperer {
	return tamperResponses(func(_ int, response *coordinationpb.ArriveResponse) { change(response) })
}

func tamperAdditions(change func(response *coordinationpb.AddResponse)) *tamperer {
	return tamperResponses(func(_ int, response *coordinationpb.AddResponse) { change(response) })
}

func TestEachPrimitiveCheckFailsOnItsFault(t *testing.T) {
	t.Parallel()
	const (
		lean  = locks.LeanClient
		never = 1 << 30
	)
	semaphores := newSmallSemaphores(lean)
	lockSet := newSmallLockSet(lean)
	// A contender that is releasing at the end of the load leaves, which could free a position among the holders.
	heldSemaphores := newSmallSemaphores(lean)
	heldSemaphores.HoldTime = time.Hour
	heldLockSet := newSmallLockSet(lean)
	heldLockSet.HoldTime = time.Hour
	waitingWorkers := newSmallQueue(lean, 0, 200)
	waitingItems := newSmallQueue(lean, 300, 0)
	oneWorker := newSmallQueue(lean, 10, 0)
	oneWorker.WorkerCount = 1
	oneWorker.ClientCount = 1
	barrier := newSmallBarrier(lean)
	counter := newSmallSingle("add")
	cases := []struct {
		name     string
		workload driver.Workload
		fault    *tamperer
		expected report.Violation
		// description is part of the violation's text, and tells the checks of one violation apart.
		description string
	}{
		{"exceeded capacity", semaphores, grantAtOnce(), report.LockExclusion, "while 2 others"},
		{"overtaken share", heldSemaphores, listOlderContender(), report.ArrivalOrder, "2 oldest contenders"},
		{"unused slot", semaphores, dropFirstGrant("/locks/"), report.OrphanedLock, "free slot"},

		{
			"held name", lockSet,
			tamperKeyValues("/any-", func(keyValue *mvccpb.KeyValue) { keyValue.Value[len(keyValue.Value)-1] = '0' }),
			report.LockExclusion, "held the lock",
		},
		{
			"name outside the set", lockSet,
			tamperKeyValues("/any-", func(keyValue *mvccpb.KeyValue) { keyValue.Value = []byte("other") }),
			report.WrongValue, "no lock of the set",
		},
		{"overtaken waiter of a set", heldLockSet, listOlderWaiter(), report.ArrivalOrder, "40 oldest contenders"},
		{"unused name", lockSet, dropFirstGrant("/any-"), report.OrphanedLock, "no holder"},
		{
			"event of another key", lockSet,
			tamperKeyValues("/any-", func(keyValue *mvccpb.KeyValue) { keyValue.Key = []byte("other") }),
			report.WrongValue, `delivered "other"`,
		},

		{"item with two workers", waitingItems, repeatFirstItem(), report.DuplicateJob, "another worker"},
		{"item after its completion", oneWorker, repeatFirstItem(), report.DuplicateJob, "claimed after"},
		{"two completions", oneWorker, repeatFirstItem(), report.DuplicateJob, "completed twice"},
		{
			"corrupt item", waitingWorkers, tamperJobs(func(job *coordinationpb.Job) { job.Item.Value[9]++ }),
			report.WrongValue, "wrong checksum",
		},
		{
			"wrong ID", waitingItems, tamperJobs(func(job *coordinationpb.Job) { job.Item.Id[0]++ }),
			report.WrongValue, "another ID",
		},
		{
			"uncounted attempt", waitingItems, tamperJobs(func(job *coordinationpb.Job) { job.Attempt = 0 }),
			report.TokenOrder, "attempt 0",
		},
		{
			"refused completion", waitingWorkers,
			tamperRequests(func(request *coordinationpb.CompleteRequest) { request.ItemRevision-- }),
			report.LockExclusion, "was lost",
		},
		{
			"new item as a duplicate", waitingWorkers,
			tamperResponses(func(_ int, response *coordinationpb.SubmitResponse) {
				response.DuplicateIndexes = []int32{0}
			}),
			report.WrongValue, "as duplicates",
		},
		{"lost claim", waitingWorkers, dropEvents("/queue/", 1, never), report.OrphanedJob, "workers waited"},
		{
			"lost item", waitingItems,
			tamperListedItems(func(items []*mvccpb.KeyValue) []*mvccpb.KeyValue { return items[1:] }),
			report.OrphanedJob, "neither completed",
		},
		{
			"copied item", waitingItems,
			tamperListedItems(func(items []*mvccpb.KeyValue) []*mvccpb.KeyValue {
				return slices.Insert(items, 0, items[0])
			}),
			report.DuplicateJob, "in the queue twice",
		},
		{"overtaken item", waitingItems, starveFirstItems(), report.ArrivalOrder, "never claimed"},

		{
			"early opening", barrier,
			tamperRequests(func(request *coordinationpb.ArriveRequest) { request.ParticipantCount-- }),
			report.EarlyBarrier, "11 of 12",
		},
		{"lost opening", barrier, dropEvents("/open", 1, never), report.StuckBarrier, ""},
		{
			"uncounted arrival", barrier,
			tamperArrivals(func(response *coordinationpb.ArriveResponse) { response.ArrivedCount = 0 }),
			report.WrongValue, "closed with 0",
		},
		{
			"excess arrivals", barrier,
			tamperArrivals(func(response *coordinationpb.ArriveResponse) { response.ArrivedCount = 12 }),
			report.WrongValue, "closed with 12",
		},
		{
			"skipped generation", barrier,
			tamperKeyValues("/open", func(keyValue *mvccpb.KeyValue) { keyValue.Value = []byte("99") }),
			report.WrongValue, `changed to "99"`,
		},
		{
			"remaining arrival", barrier, tamperResponses(func(_ int, response *pb.RangeResponse) { response.Count++ }),
			report.OrphanedLock, "remain after",
		},

		{
			"old sum", counter, tamperAdditions(func(response *coordinationpb.AddResponse) { response.Value = 1 }),
			report.CounterOrder, "was observed before",
		},
		{
			"repeated sum", counter,
			tamperAdditions(func(response *coordinationpb.AddResponse) {
				// Only the first two answers are equal. Concurrent requests allow both.
				response.Value = max(response.Value, 2)
			}),
			report.CounterOrder, "repeat another",
		},
		{
			"addition applied twice", counter,
			tamperRequests(func(request *coordinationpb.AddRequest) { request.Delta = 2 }),
			report.WrongValue, "counter ends",
		},
		{
			"lost addition", counter, tamperAdditions(func(response *coordinationpb.AddResponse) { response.Value++ }),
			report.WrongValue, "counter ends",
		},
	}
	replica := cluster.Start(t, cluster.Options{ReplicaCount: 1}).Replicas[0]
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			options := newLockOptions(lean, testCase.fault.startProxy(t, replica.ClientAddress))
			options.Duration = 200 * time.Millisecond
			requireViolation(t, options, testCase.workload, testCase.expected, testCase.description)
		})
	}
}

func TestCompactedSubmissionIsNoOrphanedJob(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	writer := c.NewClient()
	var revision int64
	for range 3 {
		revision = testutil.RequireResult(writer.Put(t.Context(), "other", ""))(t).Header.Revision
	}
	testutil.RequireResult(writer.Compact(t.Context(), revision))(t)
	var firstID []byte
	fault := tamperRequests(func(request *coordinationpb.SubmitRequest) {
		if firstID == nil {
			firstID = request.Items[0].Id
		}
		if bytes.Equal(request.Items[0].Id, firstID) {
			request.SinceRevision = 1
		}
	})
	options := newLockOptions(locks.LeanClient, fault.startProxy(t, c.Replicas[0].ClientAddress))
	workload := newSmallQueue(locks.LeanClient, 0, 200)
	result := testutil.RequireResult(driver.RunWorkload(t.Context(), "test", options, workload))(t)
	if result.GetViolationCount() > 0 {
		t.Errorf("expected no violation:\n%s", result.FormatSummary())
	}
}
