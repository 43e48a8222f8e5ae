package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/test/lockcheck"
)

// Names of counters.
const (
	// ResumptionCounter counts the holders that went on working after a suspension.
	ResumptionCounter = "resumed holders"
	// SuspensionLossCounter counts the holders that lost their locks while they were suspended.
	SuspensionLossCounter = "holders lost during a suspension"

	libraryShareCounter      = "shares and groups of package client"
	libraryAnyLockCounter    = "LockAny of package client"
	librarySubmissionCounter = "submissions of package client"
	libraryCompletionCounter = "completions of package client"
	libraryOpeningCounter    = "barriers passed by package client"
)

// suspendableHoldDuration is the work of one suspendable holder.
const suspendableHoldDuration = shortTTL

var libraryPrimitiveCounters = []string{
	libraryShareCounter, libraryAnyLockCounter, librarySubmissionCounter, libraryCompletionCounter,
	libraryOpeningCounter,
}

// primitiveEnvironment is lockEnvironment for History.Primitives.
type primitiveEnvironment struct{ lockEnvironment }

// UpdateRecord implements lockcheck.Environment.
func (e primitiveEnvironment) UpdateRecord(update func(*lockcheck.Record)) {
	e.updateHistory(func(history *History) { update(&history.Primitives) })
}

func (r *Recorder) getPrimitiveNames() lockcheck.Names {
	return lockcheck.Names(r.prefix + "primitives/")
}

func (e primitiveEnvironment) newClient(clientID int) *lockcheck.Client {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	return &lockcheck.Client{Environment: e, Names: e.getPrimitiveNames(), Random: random, ID: clientID}
}

// libraryUser runs the primitives through one client of package client.
type libraryUser struct {
	primitiveEnvironment
	library *client.Client
	// weight is that of all its shares, because the checkers read it from the library's Owner.
	weight int64
}

// startPrimitiveWorkers starts the clients of package lockcheck, and two of package client for each kind of endpoint.
func (r *Recorder) startPrimitiveWorkers(ctx context.Context) error {
	e := primitiveEnvironment{lockEnvironment{r, ctx}}
	r.history.Primitives.Names = r.getPrimitiveNames()
	runs := lockcheck.ListPrimitiveRuns(true, string(r.getPrimitiveNames()))
	for _, endpoints := range slices.AppendSeq([][]string{r.config.Replicas}, slices.Chunk(r.config.Proxies, 1)) {
		for _, ttl := range []time.Duration{shortTTL, liveTTL} {
			weight := int64(len(r.primitiveLibraries)) % (lockcheck.MaxWeight + 1)
			user := libraryUser{primitiveEnvironment: e, weight: weight}
			config := r.buildLibraryConfig(ttl)
			config.Endpoints = endpoints
			config.Owner = lockcheck.FormatOwner("package client", user.weight)
			var err error
			if user.library, err = client.New(config); err != nil {
				return err
			}
			r.primitiveLibraries = append(r.primitiveLibraries, user.library)
			runs = append(runs, user.runShares, user.runJobs)
			if ttl == shortTTL {
				runs = append(runs, user.runSuspendableHolds)
			} else {
				runs = append(runs, user.runSubmissions, user.runArrivalsAndAdditions)
			}
		}
	}
	for index, run := range runs {
		r.workers.Go(func() { run(e.newClient(index)) })
	}
	return nil
}

// drawContext sometimes ends before, during or after a call's write, and otherwise outlasts a failover.
func (u libraryUser) drawContext() (context.Context, context.CancelFunc) {
	if rand.IntN(2) == 0 {
		return context.WithTimeout(u.ctx, drawCallTimeout())
	}
	return context.WithTimeout(u.ctx, liveTTL)
}

func (u libraryUser) runShares(c *lockcheck.Client) {
	for c.PauseClient() {
		ctx, cancel := u.drawContext()
		lock, counter, err := u.acquireNames(ctx, c)
		cancel()
		if err == nil {
			u.incrementCount(counter)
			u.holdLibraryLock(c, lock)
		}
	}
}

func (u libraryUser) acquireNames(
	ctx context.Context, c *lockcheck.Client,
) (lock *client.Lock, counter string, err error) {
	if rand.IntN(3) == 0 {
		lock, err = u.library.LockAny(ctx, c.DrawNameSet()...)
		return lock, libraryAnyLockCounter, err
	}
	var resources []client.Resource
	for _, name := range c.DrawNames() {
		resource := client.Resource{Name: name}
		if capacity := c.Names.GetCapacity(name); u.weight > 0 {
			resource.IsShared = capacity == 0
			resource.Capacity = capacity
			resource.Weight = min(u.weight, capacity)
		}
		resources = append(resources, resource)
	}
	lock, err = u.library.Acquire(ctx, resources...)
	return lock, libraryShareCounter, err
}

// runSuspendableHolds holds an exclusive lock that nobody breaks. A suspended holder works until its deadline.
func (u libraryUser) runSuspendableHolds(c *lockcheck.Client) {
	for c.PauseClient() {
		lock, err := u.library.Lock(u.ctx, c.Names.GetExclusiveName())
		if err != nil {
			continue
		}
		periodCount := 0
		err = lock.RunSuspendable(u.ctx, func(ctx context.Context) error {
			periodCount++
			if periodCount > 1 {
				u.incrementCount(ResumptionCounter)
			}
			hold := startHold(c, lock)
			sleepFor(ctx, suspendableHoldDuration)
			// This read keeps the work from ending during an outage.
			_, err := lock.Commit(ctx)
			if err != nil {
				sleepFor(u.ctx, lock.GetRemainingTTL())
			}
			c.RecordHold(hold, c.ReadClock()+lock.GetRemainingTTL())
			return err
		})
		if err != nil && u.ctx.Err() == nil {
			u.incrementCount(SuspensionLossCounter)
		}
		// After an error, the release continues in the background.
		_ = lock.Unlock()
	}
}

// recordLibraryCall ends call. Every error other than ErrOutcomeUnknown promises that nothing has changed.
func recordLibraryCall(c *lockcheck.Client, call lockcheck.Call, err error) {
	call.End = c.ReadClock()
	if err != nil {
		call.Response = nil
		call.IsRefused = !errors.Is(err, client.ErrOutcomeUnknown)
	}
	c.RecordCall(call)
}

func (u libraryUser) runSubmissions(c *lockcheck.Client) {
	queue := u.library.Queue(c.Names.GetQueue())
	queue.MaxAttempts = lockcheck.MaxAttempts
	// The longer pause lets the workers keep up.
	for sleepFor(u.ctx, 2*u.config.RequestInterval) {
		item := c.CreateItem()
		response := &coordinationpb.SubmitResponse{}
		request := &coordinationpb.SubmitRequest{Items: []*coordinationpb.Item{item}}
		call := lockcheck.Call{Request: request, Response: response, Start: c.ReadClock()}
		ctx, cancel := u.drawContext()
		submitted := client.Item{ID: string(item.Id), Value: string(item.Value), Priority: item.Priority}
		if rand.IntN(2) == 0 {
			// The package chooses one, and then reads no revision.
			submitted.ID = ""
		}
		submissions, err := queue.Submit(ctx, submitted)
		cancel()
		if err == nil {
			item.Id = []byte(submissions[0].ID)
			u.incrementCount(librarySubmissionCounter)
		}
		if err == nil && submissions[0].IsDuplicate {
			response.DuplicateIndexes = []int32{0}
		}
		recordLibraryCall(c, call, err)
	}
}

// runJobs also stops Work at random times.
func (u libraryUser) runJobs(c *lockcheck.Client) {
	queue := u.library.Queue(c.Names.GetQueue())
	work := queue.Work
	if u.weight == 0 {
		work = queue.WorkSuspendable
	}
	for c.PauseClient() {
		ctx, cancel := u.drawContext()
		deadline, _ := ctx.Deadline()
		stop := lockcheck.WorkerStop{Time: deadline.Sub(u.startTime)}
		// Work always returns an error.
		_ = work(ctx, func(ctx context.Context, job *client.Job) error {
			stop.Token = job.Token
			return u.runJob(ctx, c, job)
		})
		cancel()
		if u.ctx.Err() != nil {
			// The workload has ended at an unknown time.
			stop.Time = 0
		}
		u.UpdateRecord(func(record *lockcheck.Record) { record.WorkerStops = append(record.WorkerStops, stop) })
	}
}

func (u libraryUser) runJob(ctx context.Context, c *lockcheck.Client, job *client.Job) error {
	hold := startHold(c, job.Lock)
	c.PauseClient()
	c.RecordHold(hold, c.ReadClock()+job.GetRemainingTTL())
	if rand.IntN(3) == 0 {
		return errors.New("the job has failed")
	}
	call := lockcheck.Call{
		Request: &coordinationpb.CompleteRequest{Token: job.Token}, Response: &coordinationpb.CompleteResponse{},
		Start: c.ReadClock(),
	}
	err := job.Complete(ctx, clientv3.OpPut(c.Names.GetResultKey(job.ID), fmt.Sprint(job.Token)))
	recordLibraryCall(c, call, err)
	if err == nil {
		u.incrementCount(libraryCompletionCounter)
	}
	// An error would make WorkSuspendable complete the claim again, and the checkers expect one call for each.
	return nil
}

func (u libraryUser) runArrivalsAndAdditions(c *lockcheck.Client) {
	barrier := u.library.Barrier(c.Names.GetBarrier(), lockcheck.ParticipantCount)
	for c.PauseClient() {
		ctx, cancel := u.drawContext()
		u.addToCounter(ctx, c)
		u.passBarrier(ctx, c, barrier)
		cancel()
	}
}

func (u libraryUser) addToCounter(ctx context.Context, c *lockcheck.Client) {
	request := &coordinationpb.AddRequest{Delta: c.CreateDelta()}
	call := lockcheck.Call{Request: request, Start: c.ReadClock()}
	sum, err := u.library.Add(ctx, c.Names.GetCounter(), request.Delta)
	call.Response = &coordinationpb.AddResponse{Value: sum}
	recordLibraryCall(c, call, err)
}

// passBarrier waits for the first generation that a read does not show as open.
func (u libraryUser) passBarrier(ctx context.Context, c *lockcheck.Client, barrier client.Barrier) {
	open, err := u.library.Get(ctx, c.Names.GetBarrier()+"/open")
	if err != nil {
		return
	}
	request := &coordinationpb.ArriveRequest{Participant: c.DrawParticipant()}
	if len(open.Kvs) > 0 {
		// The checkers report a value that is no number.
		_, _ = fmt.Sscan(string(open.Kvs[0].Value), &request.Generation)
	}
	call := lockcheck.Call{Request: request, Start: c.ReadClock()}
	if barrier.Wait(ctx, string(request.Participant), request.Generation) == nil {
		call.Response = &coordinationpb.ArriveResponse{IsOpen: true}
		u.incrementCount(libraryOpeningCounter)
	}
	call.End = c.ReadClock()
	c.RecordCall(call)
}

// drainPrimitives completes the remaining jobs, and waits for the end of all contenders. The clients of package client
// stay open meanwhile. The checkers report what remains after settleTimeout.
func (r *Recorder) drainPrimitives() {
	ctx, cancel := context.WithTimeout(context.Background(), settleTimeout)
	defer cancel()
	const clientID = 99
	c := primitiveEnvironment{lockEnvironment{r, ctx}}.newClient(clientID)
	c.DrainQueues()
	hasContenders := func(name string) bool {
		response, err := r.balanced.Get(ctx, name+"/", clientv3.WithPrefix(), clientv3.WithCountOnly())
		return err != nil || response.Count > 0
	}
	for slices.ContainsFunc(append(c.Names.ListAll(), c.Names.GetExclusiveName()), hasContenders) && c.PauseClient() {
	}
}
