package audit

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"quorate/client"
	"quorate/test/lockcheck"
)

const (
	// RequestTimeout is that of each recorded request.
	RequestTimeout = 2 * time.Second
	retryInterval  = 50 * time.Millisecond
	// settleTimeout bounds each step of Start and Finish, which need a healthy cluster.
	settleTimeout = 60 * time.Second
)

// KeyPrefix starts every key of the workload.
const KeyPrefix = "/audit/"

// Config describes the service to record.
type Config struct {
	// Replicas and Proxies hold client addresses.
	Replicas, Proxies []string
	// BalancesAllClients makes every client use all Replicas, for a cluster whose members change.
	BalancesAllClients bool
	// TLS is nil for plaintext.
	TLS *tls.Config
	// Auth is nil if auth is disabled.
	Auth *AuthConfig
	// RequestInterval is the mean pause between the requests of one client.
	RequestInterval time.Duration
	// OperationTimeout, if set, replaces the timeout of 2 s for the reads and writes of registers.
	OperationTimeout time.Duration
	Coordination     CoordinationSupport
	// HasPrimitives adds the clients of lockcheck.CheckPrimitives. It needs CoordinationFull.
	HasPrimitives bool
}

// CoordinationSupport says when the endpoints serve the Coordination service.
type CoordinationSupport int

const (
	// CoordinationPartial means that some do before the end. Package client must then take some lock.
	CoordinationPartial CoordinationSupport = iota
	// CoordinationFull means that all do throughout. It adds the clients of package lockcheck.
	CoordinationFull
	// CoordinationAbsent is for etcd, and for a cluster version below 5.
	CoordinationAbsent
)

// endpoint is a stock client of one address, or of all replicas.
type endpoint struct {
	name string
	*clientv3.Client
}

// Recorder runs the workload and records its history.
type Recorder struct {
	config    Config
	prefix    string
	startTime time.Time
	// endpoints has one entry for each replica and then each proxy.
	endpoints []endpoint
	balanced  endpoint
	// libraries has a client of all replicas, and one of each proxy.
	libraries []*client.Client
	// longHolderLibrary is nil or the client of startLongHolders.
	longHolderLibrary *client.Client
	// primitiveLibraries are the clients of startPrimitiveWorkers.
	primitiveLibraries []*client.Client
	// blockedLease holds the blocked lock of package lockcheck.
	blockedLease clientv3.LeaseID
	// With auth, accessEndpoints is endpoints without a token, and rootEndpoints has root's client of each replica.
	accessEndpoints, rootEndpoints []endpoint
	guestToken                     string

	// Watchers outlive the other workers, to receive their last changes.
	stopWorkers, stopWatchers context.CancelFunc
	workers, watchers         sync.WaitGroup

	mutex           sync.Mutex
	history         History
	counts          map[string]int
	writtenRevision int64
	// failure is set if the history is incomplete through no fault of the service.
	failure error
}

// StartRecorder starts the workload under a new key prefix. The caller must call Close.
func StartRecorder(config Config) (*Recorder, error) {
	r := &Recorder{config: config, prefix: fmt.Sprintf("%s%08x/", KeyPrefix, rand.Uint32()), startTime: time.Now(), counts: map[string]int{}}
	var workerContext, watcherContext context.Context
	workerContext, r.stopWorkers = context.WithCancel(context.Background())
	watcherContext, r.stopWatchers = context.WithCancel(context.Background())
	startRevision, err := r.connectClients()
	if err == nil {
		err = r.startLongHolders(workerContext)
	}
	if err == nil && config.Coordination == CoordinationFull {
		r.history.Coordination.Names = r.getLockNames()
		err = r.startCoordinationWorkers(workerContext)
	}
	if err == nil && config.HasPrimitives {
		err = r.startPrimitiveWorkers(workerContext)
		r.startTenureWorkers(workerContext)
		r.startBarrierResetWorkers(workerContext)
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	r.startWatchers(watcherContext, workerContext, startRevision)
	r.startKeyWorkers(workerContext)
	r.startLeaseWorkers(workerContext)
	r.startLockWorkers(workerContext)
	r.startRoundWorkers(workerContext)
	if config.Auth != nil {
		r.startAccessWorkers(workerContext)
	}
	return r, nil
}

// connectClients returns a revision that precedes the workload's changes.
func (r *Recorder) connectClients() (revision int64, err error) {
	config := clientv3.Config{Endpoints: r.config.Replicas, TLS: r.config.TLS, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(r.interceptCall)}}
	auth := r.config.Auth
	if auth != nil {
		config.Username, config.Password = auth.User, auth.Password
	}
	if r.balanced, err = dialEndpoint("balanced", config); err != nil {
		return 0, err
	}
	if auth != nil {
		// The balanced client logs in for each stream. The others share one token, which they never replace.
		config.Username, config.Password = "", ""
		if config.Token, err = r.fetchToken(auth.User); err != nil {
			return 0, err
		}
	}
	for _, address := range slices.Concat(r.config.Replicas, r.config.Proxies) {
		if !r.config.BalancesAllClients {
			config.Endpoints = []string{address}
		}
		target, err := dialEndpoint(address, config)
		if err != nil {
			return 0, err
		}
		r.endpoints = append(r.endpoints, target)
	}
	if auth != nil {
		if err := r.connectAccessClients(); err != nil {
			return 0, err
		}
	}
	if err := r.connectLibraries(); err != nil {
		return 0, err
	}
	err = retryRequest("read the initial revision", func(ctx context.Context) error {
		response, err := r.balanced.Get(ctx, r.prefix)
		if err == nil {
			revision = response.Header.Revision
		}
		return err
	})
	return revision, err
}

func (r *Recorder) buildLibraryConfig(ttl time.Duration) client.Config {
	config := client.Config{TLS: r.config.TLS, TTL: ttl}
	if auth := r.config.Auth; auth != nil {
		config.Username, config.Password = auth.User, auth.Password
	}
	return config
}

func (r *Recorder) connectLibraries() error {
	config := r.buildLibraryConfig(liveTTL)
	for _, config.Endpoints = range slices.AppendSeq([][]string{r.config.Replicas}, slices.Chunk(r.config.Proxies, 1)) {
		library, err := client.New(config)
		if err != nil {
			return err
		}
		r.libraries = append(r.libraries, library)
	}
	return nil
}

func dialEndpoint(name string, config clientv3.Config) (endpoint, error) {
	reconnection := grpc.ConnectParams{Backoff: backoff.DefaultConfig, MinConnectTimeout: RequestTimeout}
	reconnection.Backoff.BaseDelay, reconnection.Backoff.MaxDelay = retryInterval, 4*retryInterval
	config.Logger, config.DialOptions = zap.NewNop(), append(slices.Clip(config.DialOptions), grpc.WithConnectParams(reconnection))
	client, err := clientv3.New(config)
	return endpoint{name: name, Client: client}, err
}

// retryRequest calls send until it succeeds or settleTimeout has passed.
func retryRequest(description string, send func(context.Context) error) error {
	for deadline := time.Now().Add(settleTimeout); ; time.Sleep(retryInterval) {
		ctx, cancel := context.WithTimeout(context.Background(), 5*RequestTimeout)
		err := send(ctx)
		cancel()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%s: %w", description, err)
		}
	}
}

// GetKeyPrefix returns the prefix of the keys whose changes the history holds.
func (r *Recorder) GetKeyPrefix() string { return r.prefix }

// GetQueuedLockName returns a lock for which the workers of every queued style contend without pausing.
func (r *Recorder) GetQueuedLockName() string { return r.prefix + sparsePrefix + "1-false" }

// ReadClock returns the current time in the history's terms.
func (r *Recorder) ReadClock() time.Duration { return time.Since(r.startTime) }

func (r *Recorder) updateHistory(update func(*History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.history)
}

// RecordLease adds a lease of another client for the checkers of expiry. Its key must start with GetKeyPrefix.
func (r *Recorder) RecordLease(lease Lease) {
	r.updateHistory(func(history *History) { history.Leases = append(history.Leases, lease) })
}

// RecordIsolation adds an interval for the minority-refusal checker.
func (r *Recorder) RecordIsolation(isolation Isolation) {
	r.updateHistory(func(history *History) { history.Isolations = append(history.Isolations, isolation) })
}

func (r *Recorder) recordOperation(operation Operation, err error) {
	operation.End, operation.IsAcknowledged = r.ReadClock(), err == nil
	r.recordDenial(string(operation.Kind)+" on "+operation.Endpoint, err)
	r.updateHistory(func(history *History) {
		history.Operations = append(history.Operations, operation)
		switch {
		case err != nil:
			r.counts["errors"]++
		case operation.HasChanged:
			r.writtenRevision = max(r.writtenRevision, operation.Revision)
			r.counts[WriteCounter]++
			r.counts[FormatWriteCounter(operation.Endpoint)]++
		case operation.Kind == Renew:
			r.counts["renewals"]++
		default:
			r.counts["reads"]++
		}
	})
}

// Names of counters.
const (
	WriteCounter      = "writes"
	staleWriteCounter = "stale writes"
	expiryCounter     = "lease ends"
)

// FormatWriteCounter returns the name of the counter of the writes that address acknowledged.
func FormatWriteCounter(address string) string { return "writes at " + address }

func (r *Recorder) incrementCount(name string) { r.updateHistory(func(*History) { r.counts[name]++ }) }

// GetCounts returns the number of events of each kind so far.
func (r *Recorder) GetCounts() (counts map[string]int) {
	r.updateHistory(func(*History) { counts = maps.Clone(r.counts) })
	return counts
}

// CountLockOutcomes is GetCounts for the clients of package lockcheck. It takes time linear in the history.
func (r *Recorder) CountLockOutcomes() (counts map[string]int) {
	r.updateHistory(func(history *History) { counts = history.addLockEvents(history.Coordination).CountOutcomes() })
	return counts
}

// Progress summarizes the history so far.
type Progress struct {
	WriteCount, AcquisitionCount int
	// WrittenRevision is the highest revision of an acknowledged write, and WatchedRevision that of the last of History.Changes.
	WrittenRevision, WatchedRevision int64
}

// GetProgress returns the current Progress.
func (r *Recorder) GetProgress() (progress Progress) {
	r.updateHistory(func(history *History) {
		progress = Progress{WriteCount: r.counts[WriteCounter], AcquisitionCount: len(history.Acquisitions), WrittenRevision: r.writtenRevision}
		if count := len(history.Changes); count > 0 {
			progress.WatchedRevision = history.Changes[count-1].Revision
		}
	})
	return progress
}

// SetEndpoints replaces the addresses of all clients. It needs Config.BalancesAllClients.
func (r *Recorder) SetEndpoints(addresses []string) {
	for _, target := range append([]endpoint{r.balanced}, r.endpoints...) {
		target.SetEndpoints(addresses...)
	}
}

// CheckCoverage returns an error while some checker has had nothing to check.
func (r *Recorder) CheckCoverage() error {
	required := []string{WriteCounter, "reads", "renewals", "deliveries", staleWriteCounter, expiryCounter, failedLockCallCounter}
	if len(r.config.Proxies) > 0 {
		required = append(required, proxiedRoundCounter)
	}
	for _, style := range lockStyles {
		if style != Library {
			required = append(required, string(style))
		}
	}
	if r.config.Coordination != CoordinationAbsent {
		required = append(required, string(Library), libraryRoundCounter)
	}
	if r.config.Auth != nil {
		required = append(required, r.listAccessCounters()...)
	}
	counts := r.GetCounts()
	if r.config.Coordination == CoordinationFull {
		required = slices.Concat(required, coordinationCounters, []string{blockedCallCounter})
		maps.Copy(counts, r.CountLockOutcomes())
	}
	if r.config.HasPrimitives {
		required = slices.Concat(required, libraryPrimitiveCounters, tenureCounters, barrierResetCounters, lockcheck.PrimitiveCases)
		// The count takes seconds after a long run, so it must not hold the mutex. The workers only append.
		var snapshot History
		r.updateHistory(func(history *History) { snapshot = *history })
		maps.Copy(counts, snapshot.CountPrimitiveCases())
	}
	if missing := slices.DeleteFunc(required, func(name string) bool { return counts[name] > 0 }); len(missing) > 0 {
		return fmt.Errorf("the history has no %q", missing)
	}
	return nil
}

// Finish stops the workload, reads the final state from every endpoint and returns the history.
// The faults must have ended. With an error, the history lacks the final state of some endpoints, or is nil.
func (r *Recorder) Finish() (*History, error) {
	r.stopWorkers()
	r.workers.Wait()
	if r.config.Coordination == CoordinationFull {
		r.waitForBlockedQueue()
	}
	if r.config.HasPrimitives {
		r.drainPrimitives()
	}
	var finalRevision int64
	// Every watcher's range includes the marker, and each stops when it receives it.
	err := retryRequest("write the end marker", func(ctx context.Context) error {
		response, err := r.balanced.Put(ctx, r.getEndMarker(), "")
		if err == nil {
			finalRevision = response.Header.Revision
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	timer := time.AfterFunc(settleTimeout, r.stopWatchers)
	r.watchers.Wait()
	timer.Stop()
	if r.failure != nil {
		return nil, r.failure
	}
	history := &r.history
	// An attempt that reported an error may have written the marker first.
	if index := slices.IndexFunc(history.Changes, func(change Change) bool { return change.Key == r.getEndMarker() }); index >= 0 {
		finalRevision = history.Changes[index].Revision
		history.Changes = history.Changes[:index+1]
	}
	history.FinalRevision, history.FinalStates = finalRevision, map[string]map[string]KeyState{}
	for _, target := range r.endpoints {
		state, readErr := r.readState(target, finalRevision)
		if err = errors.Join(err, readErr); readErr == nil {
			history.FinalStates[target.name] = state
		}
	}
	return history, err
}

func (r *Recorder) getEndMarker() string { return r.prefix + sparsePrefix + "end" }

func (r *Recorder) readState(target endpoint, revision int64) (map[string]KeyState, error) {
	const pageKeyCount = 20_000
	state := map[string]KeyState{}
	for key, hasMore := r.prefix, true; hasMore; {
		err := retryRequest("read the final state from "+target.name, func(ctx context.Context) error {
			response, err := target.Get(ctx, key, clientv3.WithRange(clientv3.GetPrefixRangeEnd(r.prefix)), clientv3.WithRev(revision), clientv3.WithLimit(pageKeyCount))
			if err != nil {
				return err
			}
			for _, keyValue := range response.Kvs {
				state[string(keyValue.Key)] = convertKeyValues(keyValue)
				key = string(keyValue.Key) + "\x00"
			}
			hasMore = response.More
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return state, nil
}

// Close stops all clients.
func (r *Recorder) Close() {
	r.stopWorkers()
	r.stopWatchers()
	for _, library := range slices.Concat(r.libraries, r.primitiveLibraries) {
		library.Close()
	}
	for _, target := range slices.Concat(r.endpoints, r.accessEndpoints, r.rootEndpoints, []endpoint{r.balanced}) {
		if target.Client != nil {
			target.Close()
		}
	}
	r.workers.Wait()
	r.watchers.Wait()
	if r.longHolderLibrary != nil {
		r.longHolderLibrary.Close()
	}
}

// sleepFor returns false as soon as ctx ends.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// pauseClient waits for a random time whose mean is the request interval.
func (r *Recorder) pauseClient(ctx context.Context) bool {
	return sleepFor(ctx, rand.N(2*r.config.RequestInterval+1))
}

func (r *Recorder) chooseEndpoint() endpoint { return r.endpoints[rand.IntN(len(r.endpoints))] }
