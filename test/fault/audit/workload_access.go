package audit

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// AuthConfig describes a service with auth enabled.
type AuthConfig struct {
	// User and Password identify the main workload, which needs read and write permission on KeyPrefix.
	User, Password string
	// GuestUser is the common name in Config.TLS. It has the same Password, and no permission.
	GuestUser string
	// RootTLS has the certificate of a user with the root role.
	RootTLS *tls.Config
}

const (
	// grantDuration is the time from a grant to its revocation, and revokedDuration the time for which the attempts go on.
	grantDuration   = time.Second
	revokedDuration = 3 * time.Second
	// grantLeaseTTL outlasts the attempts of a grant.
	grantLeaseTTL = 5 * time.Minute
	// rootRequestTimeout is short, so that accesses are granted and revoked while some replicas are faulty.
	rootRequestTimeout = 500 * time.Millisecond
	accessWorkerCount  = 2
	grantPassword      = "password"
)

// grantHolder selects the user of a Grant.
type grantHolder int

const (
	// guestWithToken makes a proxy share upstream streams between valid and revoked grants.
	guestWithToken grantHolder = iota
	guestWithCertificate
	newUser
)

// revocation is a way to end a Grant.
type revocation struct {
	name        string
	holder      grantHolder
	sendRequest func(ctx context.Context, root endpoint, g *grantWorker) error
}

var revocations = []revocation{
	{"revoked permission", guestWithToken, func(ctx context.Context, root endpoint, g *grantWorker) error {
		return getError(root.RoleRevokePermission(ctx, g.role, g.record.Key, ""))
	}},
	{"revoked role of a certificate", guestWithCertificate, func(ctx context.Context, root endpoint, g *grantWorker) error {
		return getError(root.UserRevokeRole(ctx, g.user, g.role))
	}},
	{"changed password", newUser, func(ctx context.Context, root endpoint, g *grantWorker) error {
		return getError(root.UserChangePassword(ctx, g.user, "changed"))
	}},
	{"deleted role", guestWithToken, func(ctx context.Context, root endpoint, g *grantWorker) error {
		return getError(root.RoleDelete(ctx, g.role))
	}},
	{"deleted user", newUser, func(ctx context.Context, root endpoint, g *grantWorker) error {
		return getError(root.UserDelete(ctx, g.user))
	}},
}

// repeatedRevocationErrors mean that an earlier attempt of the revocation took effect.
var repeatedRevocationErrors = []error{rpctypes.ErrPermissionNotGranted, rpctypes.ErrRoleNotGranted, rpctypes.ErrRoleNotFound, rpctypes.ErrUserNotFound}

func getError[Response any](_ Response, err error) error { return err }

// isDenial reports whether err, a status, an error of the stock client or a watch's cancel reason, refuses the caller.
func isDenial(err error) bool {
	denials := []error{rpctypes.ErrPermissionDenied, rpctypes.ErrInvalidAuthToken, rpctypes.ErrUserEmpty, rpctypes.ErrAuthFailed, rpctypes.ErrAuthOldRevision}
	return err != nil && slices.ContainsFunc(denials, func(denial error) bool { return strings.Contains(err.Error(), denial.Error()) })
}

// recordDenial must see the errors of the main workload, whose credentials stay valid.
func (r *Recorder) recordDenial(request string, err error) {
	if isDenial(err) {
		r.updateHistory(func(history *History) {
			history.Denials = append(history.Denials, fmt.Sprintf("%s at %v: %v", request, r.ReadClock(), err))
		})
	}
}

// interceptCall sees each attempt, also one after which the stock client fetches a new token.
func (r *Recorder) interceptCall(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	err := invoke(ctx, method, request, response, connection, options...)
	r.recordDenial(method+" on "+connection.Target(), err)
	return err
}

func (r *Recorder) fetchToken(user string) (token string, err error) {
	err = retryRequest("fetch a token of "+user, func(ctx context.Context) error {
		response, err := r.balanced.Authenticate(ctx, user, r.config.Auth.Password)
		if err == nil {
			token = response.Token
		}
		return err
	})
	return token, err
}

// connectAccessClients disables the stock client's retries, so that each recorded attempt is one request.
func (r *Recorder) connectAccessClients() (err error) {
	if r.guestToken, err = r.fetchToken(r.config.Auth.GuestUser); err != nil {
		return err
	}
	for index, owner := range r.endpoints {
		config := clientv3.Config{Endpoints: []string{owner.name}, TLS: r.config.TLS, MaxUnaryRetries: 1}
		target, err := dialEndpoint(owner.name, config)
		if r.accessEndpoints = append(r.accessEndpoints, target); err == nil && index < len(r.config.Replicas) {
			config.TLS = r.config.Auth.RootTLS
			target, err = dialEndpoint(owner.name, config)
			r.rootEndpoints = append(r.rootEndpoints, target)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// chooseRootEndpoint returns a client of one replica. A balanced one would meet a faulty replica in every sequence of requests.
func (r *Recorder) chooseRootEndpoint() endpoint {
	return r.rootEndpoints[rand.IntN(len(r.rootEndpoints))]
}

// retryAsRoot repeats send on random replicas until it succeeds. The timeout grows, because bcrypt is slow on a busy machine.
func (r *Recorder) retryAsRoot(description string, send func(context.Context, endpoint) error) error {
	var timeout time.Duration
	return retryRequest(description, func(ctx context.Context) error {
		timeout += rootRequestTimeout
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return send(ctx, r.chooseRootEndpoint())
	})
}

// grantWorker gives a user access to one key, uses that access on every endpoint, and revokes it.
// Each has its own key and role, so a delayed request of unknown outcome cannot restore a revoked access.
type grantWorker struct {
	recorder          *Recorder
	revocation        revocation
	user, role, token string
	leaseID           clientv3.LeaseID
	// firstRevision precedes the changes of the key.
	firstRevision int64

	mutex  sync.Mutex
	record Grant
}

func (r *Recorder) startAccessWorkers(ctx context.Context) {
	for index := range accessWorkerCount {
		r.workers.Go(func() { r.runAccessWorker(ctx, index) })
	}
}

func (r *Recorder) runAccessWorker(ctx context.Context, workerIndex int) {
	for revokedCount := workerIndex * len(revocations) / accessWorkerCount; sleepFor(ctx, retryInterval); {
		name := fmt.Sprintf("%saccess/%016x", r.prefix, rand.Uint64())
		g := &grantWorker{recorder: r, revocation: revocations[revokedCount%len(revocations)], user: name, role: name}
		g.record = Grant{Key: name, Revocation: g.revocation.name, RevokeEnd: math.MaxInt64, RevokedRevision: math.MaxInt64}
		if g.grantAccess(ctx) != nil {
			continue
		}
		attemptContext, stopAttempts := context.WithCancel(ctx)
		attempts := g.startAttempts(attemptContext)
		sleepFor(ctx, grantDuration)
		g.revokeAccess()
		revokedCount++
		r.workers.Go(func() {
			sleepFor(ctx, revokedDuration)
			stopAttempts()
			attempts.Wait()
			r.updateHistory(func(history *History) { history.Grants = append(history.Grants, g.record) })
		})
	}
}

func (g *grantWorker) createUser() error {
	r := g.recorder
	err := r.retryAsRoot("add a user", func(ctx context.Context, root endpoint) error {
		if _, err := root.UserAdd(ctx, g.user, grantPassword); !errors.Is(err, rpctypes.ErrUserAlreadyExist) {
			return err
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.retryAsRoot("log in", func(ctx context.Context, target endpoint) error {
		response, err := target.Authenticate(ctx, g.user, grantPassword)
		if r.recordDenial("login of "+g.user, err); err == nil {
			g.token = response.Token
		}
		return err
	})
}

// grantAccess sends each change once, because a delayed copy could follow the revocation.
func (g *grantWorker) grantAccess(ctx context.Context) error {
	r, root := g.recorder, g.recorder.chooseRootEndpoint()
	switch g.revocation.holder {
	case guestWithToken:
		g.user, g.token = r.config.Auth.GuestUser, r.guestToken
	case guestWithCertificate:
		g.user = r.config.Auth.GuestUser
	case newUser:
		if err := g.createUser(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	lease, err := root.Grant(ctx, int64(grantLeaseTTL/time.Second))
	if err != nil {
		return err
	}
	g.leaseID, g.firstRevision = lease.ID, lease.Revision
	return errors.Join(
		getError(root.Put(ctx, g.record.Key, "", clientv3.WithLease(g.leaseID))),
		getError(root.RoleAdd(ctx, g.role)),
		getError(root.RoleGrantPermission(ctx, g.role, g.record.Key, "", clientv3.PermissionType(clientv3.PermReadWrite))),
		getError(root.UserGrantRole(ctx, g.user, g.role)),
	)
}

// revokeAccess leaves RevokeEnd and RevokedRevision unbounded if the cluster does not answer.
func (g *grantWorker) revokeAccess() {
	r := g.recorder
	g.updateRecord(func(grant *Grant) { grant.RevokeStart = r.ReadClock() })
	err := r.retryAsRoot("revoke the access", func(ctx context.Context, root endpoint) error {
		if err := g.revocation.sendRequest(ctx, root, g); !slices.Contains(repeatedRevocationErrors, err) {
			return err
		}
		return nil
	})
	if err != nil {
		return
	}
	g.updateRecord(func(grant *Grant) { grant.RevokeEnd = r.ReadClock() })
	// The write is the first event that the open watches must not deliver.
	_ = r.retryAsRoot("write after the revocation", func(ctx context.Context, root endpoint) error {
		response, err := root.Put(ctx, g.record.Key, "", clientv3.WithIgnoreLease())
		if err == nil {
			g.updateRecord(func(grant *Grant) { grant.RevokedRevision = response.Header.Revision })
			r.incrementCount(g.revocation.name)
		}
		return err
	})
}

func (g *grantWorker) updateRecord(update func(*Grant)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	update(&g.record)
}

func (g *grantWorker) startAttempts(ctx context.Context) *sync.WaitGroup {
	if g.token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, g.token)
	}
	var attempts sync.WaitGroup
	for _, target := range g.recorder.accessEndpoints {
		for _, attemptAccess := range []func(context.Context, endpoint){g.attemptRead, g.attemptWrite, g.attemptRenewals, g.attemptWatch} {
			attempts.Go(func() {
				for attemptAccess(ctx, target); g.pauseAttempts(ctx); attemptAccess(ctx, target) {
				}
			})
		}
	}
	return &attempts
}

func (g *grantWorker) pauseAttempts(ctx context.Context) bool {
	return sleepFor(ctx, rand.N(20*g.recorder.config.RequestInterval+1))
}

// recordAttempt calls send and records its outcome.
func (g *grantWorker) recordAttempt(kind OperationKind, target endpoint, value string, send func() error) error {
	r := g.recorder
	isProxied := slices.Contains(r.config.Proxies, target.name)
	attempt := AccessAttempt{Kind: kind, Endpoint: target.name, Value: value, IsAnonymous: isProxied && g.token == "", Start: r.ReadClock()}
	err := send()
	attempt.End, attempt.IsAllowed, attempt.IsDenied = r.ReadClock(), err == nil, isDenial(err)
	g.updateRecord(func(grant *Grant) { grant.Attempts = append(grant.Attempts, attempt) })
	if attempt.IsAllowed || attempt.IsDenied {
		r.incrementCount(formatAccessCounter(kind, attempt.IsAllowed, isProxied))
	}
	return err
}

func formatAccessCounter(kind OperationKind, isAllowed, isProxied bool) string {
	return fmt.Sprintf("%s %s %s", map[bool]string{true: "allowed", false: "denied"}[isAllowed], map[bool]string{true: "proxied", false: "direct"}[isProxied], kind)
}

// listAccessCounters returns the counters that show that the access checker has input.
func (r *Recorder) listAccessCounters() (names []string) {
	for _, revocation := range revocations {
		names = append(names, revocation.name)
	}
	for _, kind := range []OperationKind{Get, Put, Renew, ReadRevision} {
		for _, isProxied := range []bool{false, len(r.config.Proxies) > 0} {
			names = append(names, formatAccessCounter(kind, true, isProxied), formatAccessCounter(kind, false, isProxied))
		}
	}
	return names
}

func (g *grantWorker) attemptRead(ctx context.Context, target endpoint) {
	_ = g.recordAttempt(Get, target, "", func() error { return getError(target.Get(ctx, g.record.Key)) })
}

func (g *grantWorker) attemptWrite(ctx context.Context, target endpoint) {
	value := strconv.FormatUint(rand.Uint64(), 36)
	_ = g.recordAttempt(Put, target, value, func() error { return getError(target.Put(ctx, g.record.Key, value, clientv3.WithIgnoreLease())) })
}

// attemptRenewals keeps one stream until it fails, so the revocation meets a stream that is open.
func (g *grantWorker) attemptRenewals(ctx context.Context, target endpoint) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := etcdserverpb.NewLeaseClient(target.ActiveConnection()).LeaseKeepAlive(ctx)
	for err == nil && g.pauseAttempts(ctx) {
		err = g.recordAttempt(Renew, target, "", func() error {
			// Recv reports the stream's error if Send fails.
			_ = stream.Send(&etcdserverpb.LeaseKeepAliveRequest{ID: int64(g.leaseID)})
			return getError(stream.Recv())
		})
	}
}

// attemptWatch follows the key, from its first or the current revision, until the stream fails.
func (g *grantWorker) attemptWatch(ctx context.Context, target endpoint) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := etcdserverpb.NewWatchClient(target.ActiveConnection()).Watch(ctx)
	if err != nil {
		return
	}
	err = g.recordAttempt(ReadRevision, target, "", func() error {
		create := &etcdserverpb.WatchCreateRequest{Key: []byte(g.record.Key), StartRevision: rand.Int64N(2) * g.firstRevision}
		_ = stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: create}})
		response, err := stream.Recv()
		if response.GetCanceled() {
			return errors.New(response.CancelReason)
		}
		return err
	})
	for err == nil {
		var response *etcdserverpb.WatchResponse
		response, err = stream.Recv()
		for _, event := range response.GetEvents() {
			g.updateRecord(func(grant *Grant) {
				grant.LastDeliveredRevision = max(grant.LastDeliveredRevision, event.Kv.ModRevision)
			})
		}
	}
}
