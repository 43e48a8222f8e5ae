package sim

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/test/lockcheck"
)

// lockNames follows batchPrefix, so that one pending range delete can cover batchKeys and contenders.
const lockNames lockcheck.Names = "contended/"

// lockWarmupDuration precedes the faults, so that they hit a cluster with queues, marks and guards.
const lockWarmupDuration = 5 * time.Second

var errCallTimeout = errors.New("the simulated client timed out")

// commandKinds is indexed by the name of a request's message.
var commandKinds = map[string]command.Kind{
	"AcquireRequest":     command.KindAcquire,
	"ReleaseRequest":     command.KindRelease,
	"ProclaimRequest":    command.KindProclaim,
	"TransferRequest":    command.KindTransfer,
	"BreakRequest":       command.KindBreak,
	"RaiseEpochRequest":  command.KindRaiseEpoch,
	"AcquireAllRequest":  command.KindAcquireAll,
	"AcquireAnyRequest":  command.KindAcquireAny,
	"SubmitRequest":      command.KindSubmit,
	"ClaimRequest":       command.KindClaim,
	"CompleteRequest":    command.KindComplete,
	"ArriveRequest":      command.KindArrive,
	"AddRequest":         command.KindAdd,
	"RenewRequest":       command.KindLeaseRenew,
	"TxnRequest":         command.KindTxn,
	"LeaseRevokeRequest": command.KindLeaseRevoke,
}

// lockEnvironment implements lockcheck.Environment for a client that runs as a coroutine.
type lockEnvironment struct {
	*cluster
	endTime  time.Duration
	maxPause time.Duration
	// isReliable sends each request to a member, without a delay and with a long timeout.
	isReliable bool
	// suspend returns when resume is called, or at once after the run.
	suspend func(struct{}) bool
	resume  func() (struct{}, bool)
	// waitCount identifies the current wait, so that a late response ends no later one.
	waitCount int
}

// startLockClients returns the function that ends their coroutines.
func (c *cluster) startLockClients(duration time.Duration) (finishClients func()) {
	runContenders := func(client *lockcheck.Client) { client.RunContenders(false) }
	runs := append(slices.Repeat([]func(*lockcheck.Client){runContenders}, 2+c.random.IntN(3)),
		(*lockcheck.Client).RunTryLocks,
		(*lockcheck.Client).RunClientKeys,
		func(client *lockcheck.Client) { client.RunBreaks(batchPrefix) })
	if c.config.hasPrimitives {
		runs = lockcheck.ListPrimitiveRuns(false, batchPrefix)
	}
	var finishFunctions []func()
	for index, run := range runs {
		maxPause := drawElement(c.random, 10*time.Millisecond, 40*time.Millisecond, 200*time.Millisecond)
		e := &lockEnvironment{cluster: c, endTime: c.now + duration, maxPause: maxPause}
		finishFunctions = append(finishFunctions, e.startClient(index, run))
	}
	return func() {
		for _, finish := range finishFunctions {
			finish()
		}
	}
}

// startClient returns the function that ends the client's coroutine.
func (e *lockEnvironment) startClient(clientID int, run func(*lockcheck.Client)) (finish func()) {
	client := &lockcheck.Client{Environment: e, Names: lockNames, Random: e.deriveRandom(), ID: clientID}
	e.resume, finish = iter.Pull(func(yield func(struct{}) bool) {
		e.suspend = yield
		run(client)
	})
	e.resume()
	return finish
}

// drainQueues follows the recovery, and gives a worker livenessTimeout for the remaining items.
func (c *cluster) drainQueues() {
	e := &lockEnvironment{cluster: c, endTime: c.now + livenessTimeout, maxPause: time.Millisecond, isReliable: true}
	isDone := false
	defer e.startClient(0, func(client *lockcheck.Client) {
		client.DrainQueues()
		isDone = true
	})()
	for !isDone {
		c.runFor(pollInterval)
	}
	c.checkRecovery()
}

// waitForCompletion calls start, and reports whether its argument was called within timeout.
func (e *lockEnvironment) waitForCompletion(timeout time.Duration, start func(complete func())) (isComplete bool) {
	waitID := e.waitCount
	scheduleEnd := func(delay time.Duration, hasCompleted bool) {
		e.scheduleAfter(delay, func() {
			if e.waitCount == waitID {
				e.waitCount++
				isComplete = hasCompleted
				e.resume()
			}
		})
	}
	scheduleEnd(timeout, false)
	start(func() { scheduleEnd(e.drawTransitTime(), true) })
	if !e.suspend(struct{}{}) {
		e.endTime = 0
	}
	return isComplete
}

// drawTransitTime returns the delay between a client and a replica, which sometimes exceeds the client's timeout.
func (e *lockEnvironment) drawTransitTime() time.Duration {
	if !e.isReliable && e.drawChance(0.03) {
		return e.drawDuration(2 * e.config.electionTimeout)
	}
	return e.drawDuration(time.Millisecond)
}

// sendToAnyNode reports whether submit has called complete before the client's timeout.
func (e *lockEnvironment) sendToAnyNode(submit func(n *node, complete func())) bool {
	if e.isReliable {
		return e.waitForCompletion(2*e.config.electionTimeout, func(complete func()) {
			if n := e.getNode(drawElement(e.random, e.checker.membership...).ID); n.isRunning() {
				submit(n, complete)
			}
		})
	}
	timeout := e.drawDuration(e.config.electionTimeout)
	return e.waitForCompletion(timeout, func(complete func()) {
		e.scheduleAfter(e.drawTransitTime(), func() {
			if n := drawElement(e.random, e.nodes...); n.isRunning() && e.now < e.endTime {
				submit(n, complete)
			}
		})
	})
}

// PauseClient implements lockcheck.Environment.
func (e *lockEnvironment) PauseClient() bool {
	e.waitForCompletion(e.drawDuration(e.maxPause), func(func()) {})
	return e.now < e.endTime
}

// ReadClock implements lockcheck.Environment.
func (e *lockEnvironment) ReadClock() time.Duration { return e.now }

// UpdateRecord implements lockcheck.Environment.
func (e *lockEnvironment) UpdateRecord(update func(*lockcheck.Record)) { update(&e.checker.lockRecord) }

// GrantLease implements lockcheck.Environment.
func (e *lockEnvironment) GrantLease() int64 {
	var leaseID int64
	isGranted := e.sendToAnyNode(func(n *node, complete func()) {
		n.submitGrant(int64(lockcheck.TTL/time.Second), func(lease *leaseRecord) {
			leaseID = lease.id
			complete()
		})
	})
	if !isGranted {
		return 0
	}
	return leaseID
}

// SendRequest implements lockcheck.Environment.
func (e *lockEnvironment) SendRequest(request, response proto.Message) error {
	var o *operation
	isComplete := e.sendToAnyNode(func(n *node, complete func()) {
		o = n.submitLockRequest(request)
		o.onCompletion = complete
	})
	if !isComplete {
		return errCallTimeout
	}
	if o.err == nil {
		o.decodeResponse(response)
	}
	return o.err
}

func (n *node) submitLockRequest(request proto.Message) *operation {
	checker := &n.cluster.checker
	messageName := string(proto.MessageName(request).Name())
	description := fmt.Sprintf("%s %q", messageName, encodeRequest(request))
	checkSuccess := func(o *operation) { checker.checkRevisionBounds(o, o.minRevision) }
	switch request := request.(type) {
	case *coordinationpb.ListContendersRequest:
		return n.submitQuery(&operation{
			description: description,
			evaluate: func(query *fsm.Query, options *fsm.QueryOptions) ([]byte, error) {
				return query.ReadContenders(options, request)
			},
			checkSuccess: checkSuccess,
		})
	case *coordinationpb.ListQueuesRequest:
		return n.submitQuery(&operation{
			description: description,
			evaluate: func(query *fsm.Query, options *fsm.QueryOptions) ([]byte, error) {
				return query.ReadQueues(options, request)
			},
			checkSuccess: checkSuccess,
		})
	case *coordinationpb.RenewRequest:
		checkSuccess = func(o *operation) {
			var response coordinationpb.RenewResponse
			o.decodeResponse(&response)
			// The TTL 0 does not show the end of a lease, which Break may have made unrenewable.
			if response.TtlSeconds > 0 {
				checker.leases[request.Lease].recordRenewal(o.sendTime, response.TtlSeconds)
			}
		}
	case *pb.LeaseRevokeRequest:
		checker.leases[request.ID].isRevokeRequested = true
	}
	return n.submitCommand(description, commandKinds[messageName], request, checkSuccess)
}

// recordLockEvents returns the part of a new revision that the other checkers must explain.
func (k *checker) recordLockEvents(changes []change) (remaining []change) {
	for _, c := range changes {
		if !lockNames.HasKey(c.key) {
			remaining = append(remaining, c)
			continue
		}
		k.lockRecord.Events = append(k.lockRecord.Events, lockcheck.Event{
			Key: c.key, Value: c.current.value, Revision: c.revision, Token: c.current.createRevision,
			Lease: c.current.lease, State: coordinationpb.ContenderState(c.state), Time: k.cluster.now,
		})
	}
	if slices.ContainsFunc(changes, func(c change) bool { return strings.HasPrefix(c.key, sessionPrefix) }) {
		return changes
	}
	return remaining
}

// checkLockRecord must follow the end of the clients.
func (k *checker) checkLockRecord() {
	if k.cluster.config.hasPrimitives {
		maps.Copy(k.cluster.counters, lockcheck.CheckPrimitives(&k.lockRecord, reportViolation))
	} else {
		lockcheck.CheckRecord(&k.lockRecord, reportViolation)
	}
	for name, count := range k.lockRecord.CountOutcomes() {
		k.cluster.counters[name] += count
	}
}
