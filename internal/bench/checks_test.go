package bench

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/bench/driver"
	"quorate/internal/bench/fleet"
	"quorate/internal/bench/report"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// replayFirstValues answers each read of a configuration key with the first version seen, under a current header.
func replayFirstValues() *tamperer {
	firstValues := map[string]*mvccpb.KeyValue{}
	return tamperResponses(func(_ int, response *pb.RangeResponse) {
		for index, keyValue := range response.Kvs {
			if first := firstValues[string(keyValue.Key)]; first != nil {
				response.Kvs[index] = first
			} else if bytes.Contains(keyValue.Key, []byte("/host/")) {
				firstValues[string(keyValue.Key)] = keyValue
			}
		}
	})
}

// tamperEvents replaces each event of keys that contain marker with the result of change.
// number counts such events within the call, from 1.
func tamperEvents(marker string, change func(callID, number int, event *mvccpb.Event) []*mvccpb.Event) *tamperer {
	eventCounts := map[int]int{}
	return tamperResponses(func(callID int, response *pb.WatchResponse) {
		events := response.Events
		response.Events = nil
		for _, event := range events {
			if !bytes.Contains(event.Kv.Key, []byte(marker)) {
				response.Events = append(response.Events, event)
				continue
			}
			eventCounts[callID]++
			response.Events = append(response.Events, change(callID, eventCounts[callID], event)...)
		}
	})
}

// dropEvents drops the events whose number is in [first, last] from every stream.
func dropEvents(marker string, first, last int) *tamperer {
	return tamperEvents(marker, func(_, number int, event *mvccpb.Event) []*mvccpb.Event {
		if number >= first && number <= last {
			return nil
		}
		return []*mvccpb.Event{event}
	})
}

func duplicateEvents(marker string) *tamperer {
	return tamperEvents(marker, func(_, _ int, event *mvccpb.Event) []*mvccpb.Event { return []*mvccpb.Event{event, event} })
}

// replayHostEvents replaces each response with a host's events by the first one of its group of calls, byte for byte.
func replayHostEvents(getGroup func(callID int) int) *tamperer {
	firstResponses := map[int]*pb.WatchResponse{}
	return tamperResponses(func(callID int, response *pb.WatchResponse) {
		if len(response.Events) == 0 || !bytes.Contains(response.Events[0].Kv.Key, []byte("/host/")) {
			return
		}
		group := getGroup(callID)
		if firstResponses[group] == nil {
			firstResponses[group] = proto.CloneOf(response)
		}
		response.Header = firstResponses[group].Header
		response.Events = firstResponses[group].Events
	})
}

func corruptEvents(marker string) *tamperer {
	return tamperEvents(marker, func(_, _ int, event *mvccpb.Event) []*mvccpb.Event {
		event.Kv.Value[0]++
		return []*mvccpb.Event{event}
	})
}

// cancelFirstWatch replaces the first response with events for a host's prefix with a cancellation.
func cancelFirstWatch(compactRevision int64) *tamperer {
	isDone := false
	return tamperResponses(func(_ int, response *pb.WatchResponse) {
		if !isDone && len(response.Events) > 0 && bytes.Contains(response.Events[0].Kv.Key, []byte("/host/")) {
			isDone, response.Events, response.Canceled, response.CompactRevision = true, nil, true, compactRevision
		}
	})
}

// ignoreConditions removes the conditions of the transactions whose first operation satisfies isAffected.
func ignoreConditions(isAffected func(*pb.RequestOp) bool) *tamperer {
	return tamperRequests(func(request *pb.TxnRequest) {
		if isAffected(request.Success[0]) {
			request.Compare = nil
		}
	})
}

func isPut(operation *pb.RequestOp) bool    { return operation.GetRequestPut() != nil }
func isDelete(operation *pb.RequestOp) bool { return operation.GetRequestDeleteRange() != nil }

// replaceTTL grants leases with another TTL, and reports claimedSeconds to the client.
func replaceTTL(actualSeconds, claimedSeconds int64) *tamperer {
	fault := tamperRequests(func(request *pb.LeaseGrantRequest) { request.TTL = actualSeconds })
	fault.changeResponse = func(_ int, message proto.Message) {
		if response, isRenewal := message.(*pb.LeaseKeepAliveResponse); isRenewal && response.TTL > 0 {
			response.TTL = claimedSeconds
		}
	}
	return fault
}

func corruptRanges() *tamperer {
	return tamperResponses(func(_ int, response *pb.RangeResponse) {
		if len(response.Kvs) > 0 && !bytes.Contains(response.Kvs[0].Key, []byte("/loaded/")) {
			response.Kvs[0].Value[0]++
		}
	})
}

func newFleetWith(change func(*fleet.Config)) *fleet.Config {
	config := newSmallFleet()
	change(config)
	return config
}

func TestEachCheckFailsOnItsFault(t *testing.T) {
	t.Parallel()
	const never = 1 << 30
	cases := []struct {
		name     string
		workload driver.Workload
		fault    *tamperer
		expected report.Violation
		duration time.Duration
		// isFinalCheck means that the violation is found only after the measurement.
		isFinalCheck bool
	}{
		{name: "corrupt read", workload: newSmallFleet(), fault: corruptRanges(), expected: report.WrongValue},
		{name: "missing record", workload: newSmallFleet(), expected: report.WrongValue, fault: tamperResponses(func(_ int, response *pb.RangeResponse) {
			response.Kvs = slices.DeleteFunc(response.Kvs, func(keyValue *mvccpb.KeyValue) bool { return bytes.Contains(keyValue.Key, []byte("/rec/0")) })
		})},
		{name: "old value", workload: newSmallFleet(), fault: replayFirstValues(), expected: report.StaleRead},
		{name: "old header", workload: newSmallFleet(), expected: report.StaleRead, fault: tamperResponses(func(_ int, response *pb.RangeResponse) {
			response.Header.Revision--
		})},
		{name: "held lock read as free", workload: newSmallFleet(), expected: report.StaleRead, fault: tamperResponses(func(_ int, response *pb.RangeResponse) {
			response.Kvs = slices.DeleteFunc(response.Kvs, func(keyValue *mvccpb.KeyValue) bool { return keyValue.Lease != 0 })
		})},
		{name: "reused revision", workload: newSmallFleet(), expected: report.RevisionOrder, fault: tamperResponses(func(_ int, response *pb.PutResponse) {
			response.Header.Revision = 2
		})},
		{name: "unconditional acquisition", workload: newSmallFleet(), fault: ignoreConditions(isPut), expected: report.LockExclusion},
		{name: "unfenced delete", workload: newSmallFleet(), fault: ignoreConditions(isDelete), expected: report.Fencing},
		{name: "constant token", workload: newSmallFleet(), expected: report.RevisionOrder, fault: tamperResponses(func(_ int, response *pb.TxnResponse) {
			if response.Succeeded && response.Responses[0].GetResponsePut() != nil {
				response.Header.Revision = 2
			}
		})},
		{name: "duplicate event", workload: newSmallFleet(), fault: duplicateEvents("/host/"), expected: report.WatchOrder},
		{name: "repeated message", workload: newSmallFleet(), expected: report.WatchOrder,
			fault: replayHostEvents(func(callID int) int { return callID })},
		{name: "misrouted message", workload: newSmallFleet(), expected: report.WrongValue,
			fault: replayHostEvents(func(int) int { return 0 })},
		{name: "corrupt event", workload: newSmallFleet(), fault: corruptEvents("/host/"), expected: report.WrongValue},
		{name: "skipped lock event", workload: newSmallFleet(), fault: dropEvents("/lock/", 2, 2), expected: report.WatchGap},
		{name: "skipped lock tenure", workload: newSmallFleet(), fault: dropEvents("/lock/", 2, 3), expected: report.WatchGap},
		{name: "skipped version", workload: newSmallFleet(), expected: report.WatchGap, fault: tamperEvents("/host/", func(_, _ int, event *mvccpb.Event) []*mvccpb.Event {
			event.Kv.Version++
			return []*mvccpb.Event{event}
		})},
		{name: "silent configuration watch", workload: newSmallFleet(), fault: dropEvents("/host/", 1, never), expected: report.WatchIncomplete, isFinalCheck: true},
		{name: "silent lock watch", workload: newSmallFleet(), fault: dropEvents("/lock/", 1, never), expected: report.WatchIncomplete, isFinalCheck: true},
		{name: "cancellation without a revision", workload: newSmallFleet(), fault: cancelFirstWatch(0), expected: report.SilentCancel},
		{name: "early expiry", fault: replaceTTL(2, 60), expected: report.EarlyExpiry, duration: 4 * time.Second,
			workload: newFleetWith(func(c *fleet.Config) { c.TTL = time.Minute })},
		{name: "late expiry", fault: replaceTTL(60, 1), expected: report.LateExpiry, duration: 5 * time.Second,
			workload: newFleetWith(func(c *fleet.Config) { c.Scenario, c.ScenarioDelay, c.ExpiryTolerance = "mass-expiry", 0, 0 })},

		{name: "broadcast gap in all streams", workload: newSmallBroadcast(), fault: dropEvents("/all/", 5, 5), expected: report.WatchIncomplete, isFinalCheck: true},
		{name: "broadcast gap in some streams", workload: newSmallBroadcast(), expected: report.WatchGap, fault: func() *tamperer {
			isDone := false
			return tamperEvents("/all/", func(_, number int, event *mvccpb.Event) []*mvccpb.Event {
				if number == 5 && !isDone {
					isDone = true
					return nil
				}
				return []*mvccpb.Event{event}
			})
		}()},
		{name: "broadcast duplicate", workload: newSmallBroadcast(), fault: duplicateEvents("/all/"), expected: report.WatchOrder},
		{name: "broadcast corruption", workload: newSmallBroadcast(), fault: corruptEvents("/all/"), expected: report.WrongValue},
		{name: "broadcast silence", workload: newSmallBroadcast(), fault: dropEvents("/all/", 5, never), expected: report.WatchIncomplete, isFinalCheck: true},

		{name: "get corruption", workload: newSmallSingle("get"), fault: corruptRanges(), expected: report.WrongValue},
		{name: "unconditional swap", workload: newSmallSingle("txn"), fault: ignoreConditions(isPut), expected: report.Fencing},
		{name: "catch-up gap", workload: newSmallSingle("watch-catch-up"), fault: dropEvents("/history/", 5, 5), expected: report.WatchGap},
		{name: "Lock without exclusion", workload: newSmallSingle("lock"), expected: report.LockExclusion, isFinalCheck: true, fault: tamperRequests(func(request *v3lockpb.LockRequest) {
			request.Name = append(request.Name, byte('a'+request.Lease%16))
		})},
		{name: "renewal of an ended lease", workload: newSmallSingle("keepalive"), expected: report.EarlyExpiry, fault: tamperResponses(func(_ int, response *pb.LeaseKeepAliveResponse) {
			response.TTL = 0
		})},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			result := runWithFault(t, testCase.workload, testCase.fault, max(testCase.duration, time.Second), testCase.isFinalCheck)
			// A run can end before the fault has had an effect.
			for duration := 2 * time.Second; testCase.isFinalCheck && result.GetViolationCount() == 0 && duration <= maxDoubledDuration; duration *= 2 {
				result = runWithFault(t, testCase.workload, testCase.fault, duration, true)
			}
			if result.Violations[testCase.expected] == 0 {
				t.Fatalf("expected a violation of %s:\n%s", testCase.expected, result.FormatSummary())
			}
		})
	}
}

// runWithFault measures for minDuration. Unless isFinalCheck, it then continues until there is a violation.
func runWithFault(t *testing.T, workload driver.Workload, fault *tamperer, minDuration time.Duration, isFinalCheck bool) *report.Result {
	replica := cluster.Start(t, cluster.Options{ReplicaCount: 1}).Replicas[0]
	options := newOptions(fault.startProxy(t, replica.ClientAddress))
	options.Duration, options.DrainTimeout = minDuration, time.Second
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if !isFinalCheck {
		var elapsed time.Duration
		options.Duration, options.Progress = cluster.Timeout, progressHook(func(line string) {
			if elapsed += time.Second; elapsed >= minDuration && strings.Contains(line, "VIOLATIONS") {
				cancel()
			}
		})
	}
	return testutil.RequireResult(driver.RunWorkload(ctx, "test", options, workload))(t)
}

func TestPermittedFailuresAreCountedWithoutViolation(t *testing.T) {
	t.Parallel()
	for _, counter := range []report.Counter{report.WatchCutoffs, report.LeasesLost} {
		t.Run(counter.String(), func(t *testing.T) {
			t.Parallel()
			var isMeasuring atomic.Bool
			fault := cancelFirstWatch(2)
			if counter == report.LeasesLost {
				fault = &tamperer{changeRequest: func(request proto.Message) bool {
					_, isRenewal := request.(*pb.LeaseKeepAliveRequest)
					return !isRenewal || !isMeasuring.Load()
				}}
			}
			replica := cluster.Start(t, cluster.Options{ReplicaCount: 1}).Replicas[0]
			options := newOptions(fault.startProxy(t, replica.ClientAddress))
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			options.Duration, options.Progress = cluster.Timeout, progressHook(func(line string) {
				if isMeasuring.Store(true); strings.Contains(line, counter.String()) && !strings.Contains(line, report.LeasesUnrenewed.String()) {
					cancel()
				}
			})
			result := testutil.RequireResult(driver.RunWorkload(ctx, "test", options, newFleetWith(func(c *fleet.Config) { c.TTL = 2 * time.Second })))(t)
			if result.GetCount(counter) == 0 || result.GetViolationCount() > 0 || len(result.ObjectiveMisses) == 0 {
				t.Fatalf("expected %s, a missed objective and no violation:\n%s", counter, result.FormatSummary())
			}
			if counter == report.LeasesLost && (len(result.LeaseLosses) == 0 || result.GetCount(report.LeasesUnrenewed) == result.GetCount(counter)) {
				t.Fatalf("expected the losses to be charged to the server:\n%s", result.FormatSummary())
			}
		})
	}
}

func TestExpiryDuringCutOffOfPresenceWatchIsSeen(t *testing.T) {
	t.Parallel()
	fault := tamperResponses(func(_ int, response *pb.WatchResponse) {
		if slices.ContainsFunc(response.Events, func(event *mvccpb.Event) bool {
			return event.Type == mvccpb.Event_DELETE && bytes.Contains(event.Kv.Key, []byte("/worker/"))
		}) {
			response.Events, response.Canceled, response.CompactRevision = nil, true, 2
		}
	})
	replica := cluster.Start(t, cluster.Options{ReplicaCount: 1}).Replicas[0]
	options := newOptions(fault.startProxy(t, replica.ClientAddress))
	options.Duration = cluster.Timeout
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := errors.New("no host was lost")
	workload := newFleetWith(func(c *fleet.Config) {
		c.Scale, c.TTL = 0.004, 2*time.Second
		c.InjectFaults = func(ctx context.Context, loseHosts func(context.Context) error) {
			err = loseHosts(ctx)
			cancel()
		}
	})
	result := testutil.RequireResult(driver.RunWorkload(ctx, "test", options, workload))(t)
	if err != nil || result.GetCount(report.WatchCutoffs) == 0 {
		t.Fatalf("the loss of hosts returned %v, expected nil after a cut-off:\n%s", err, result.FormatSummary())
	}
}
