package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv"
	"quorate/internal/platform/clock"
	"quorate/internal/service/largeread"
	"quorate/internal/service/node"
	"quorate/internal/service/usage"
	"quorate/internal/state/auth"
	"quorate/internal/state/mvcc"
	"quorate/internal/transport/rpc"
)

const (
	// MeasureTrafficMethod reports this replica's requests. It needs the root role, because it names every user.
	MeasureTrafficMethod rpc.JSONMethod[UsageRequest, usage.TrafficReport] = "/quorate.v1.Usage/MeasureTraffic"
	// MeasureStorageMethod reports the keys under a prefix, which the caller must be permitted to read.
	MeasureStorageMethod rpc.JSONMethod[UsageRequest, usage.StorageReport] = "/quorate.v1.Usage/MeasureStorage"

	minUsageDuration = 10 * time.Millisecond
	maxUsageDuration = time.Minute
	// maxExactKeyCount keys take about as long as the samples of 8 million. See journal/operator-tools.md.
	maxExactKeyCount = 500_000
)

// UsageRequest asks for the requests, or the growth, of the next Duration.
type UsageRequest struct {
	usage.Grouping
	Duration time.Duration `json:"duration"`
	// IsExact makes MeasureStorageMethod read every key, even if there are over maxExactKeyCount.
	IsExact bool `json:"isExact"`
}

// Validate returns an InvalidArgument error for values outside their limits.
func (r UsageRequest) Validate() error {
	if r.Duration < minUsageDuration || r.Duration > maxUsageDuration {
		return status.Errorf(codes.InvalidArgument, "duration is %v, expected %v to %v", r.Duration, minUsageDuration, maxUsageDuration)
	}
	if err := r.Grouping.Validate(); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return nil
}

func (s *Service) measureTraffic(ctx context.Context, request UsageRequest) (usage.TrafficReport, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	return runAuthorized(ctx, s, (*auth.User).IsRoot, func() (usage.TrafficReport, error) {
		return s.sampler.MeasureTraffic(ctx, request.Grouping, request.Duration)
	})
}

func (s *Service) measureStorage(ctx context.Context, request UsageRequest) (report usage.StorageReport, err error) {
	if err := request.Validate(); err != nil {
		return report, err
	}
	key, end := []byte(max(string(request.Prefix), "\x00")), []byte(clientv3.GetPrefixRangeEnd(string(request.Prefix)))
	return runAuthorized(ctx, s, func(user *auth.User) bool { return user.CanRead(key, end) }, func() (usage.StorageReport, error) {
		return s.scanStorage(ctx, request, key, end)
	})
}

// runAuthorized checks isPermitted before and after measure, so that a report holds nothing from after a revocation.
func runAuthorized[Report any](ctx context.Context, s *Service, isPermitted func(*auth.User) bool, measure func() (Report, error)) (empty Report, _ error) {
	caller, err := s.access.ConfirmCall(ctx)
	checkPermission := func() error {
		user, err := s.node.Machine.GetAuthState().ResolveUser(caller.Identity)
		if err == nil && !isPermitted(user) {
			return rpctypes.ErrGRPCPermissionDenied
		}
		return err
	}
	if err := cmp.Or(err, checkPermission()); err != nil {
		return empty, err
	}
	report, err := measure()
	if err := cmp.Or(err, checkPermission()); err != nil {
		return empty, err
	}
	return report, nil
}

func (s *Service) scanStorage(ctx context.Context, request UsageRequest, key, end []byte) (report usage.StorageReport, err error) {
	firstRevision := s.node.Store.GetRevision() + 1
	if !clock.SleepUnlessDone(ctx, request.Duration) {
		return report, ctx.Err()
	}
	scan := storageScan{store: s.node.Store, Read: s.largeReads.NewRead(rpc.GetCallInfo(ctx), func() bool { return ctx.Err() != nil }), table: usage.NewStorageTable(request.Grouping)}
	scan.usesSamples = !request.IsExact && s.countKeys(key, end) > maxExactKeyCount
	defer scan.ReleaseMemory()
	if err := scan.ReserveMemory(usage.StorageTableBytes); err != nil {
		return report, err
	}
	lastRevision := s.node.Store.GetRevision()
	scan.WaitForCore()
	defer scan.ReleaseCore()
	scan.addEvents(firstRevision, lastRevision)
	for key != nil && scan.err == nil {
		key = scan.addKeys(key, end)
	}
	return scan.table.BuildReport(), node.ConvertError(scan.err)
}

// countKeys returns 0 if no view can be opened, which the scan then reports.
func (s *Service) countKeys(key, end []byte) int64 {
	view, err := s.node.Store.OpenView(0)
	if err != nil {
		return 0
	}
	defer view.Close()
	return view.Count(key, end)
}

// storageScan fills a table in the time slices of a large read.
type storageScan struct {
	*largeread.Read
	store       *mvcc.Store
	table       *usage.StorageTable
	usesSamples bool
	err         error
}

func (s *storageScan) addEvents(firstRevision, lastRevision int64) {
	var eventCount int
	if err := s.store.ReadHistory(firstRevision, lastRevision, nil, func(event *kv.Event) bool {
		s.table.AddEvent(event)
		if eventCount++; eventCount%largeread.TimeSliceCost == 0 {
			s.err = s.YieldCore()
		}
		return s.err == nil
	}); err != nil {
		s.err = err
	}
}

// addKeys reads one time slice from a view of its own, so that a long scan retains no history. It returns the first unread key, or nil.
func (s *storageScan) addKeys(key, end []byte) (nextKey []byte) {
	view, err := s.store.OpenView(0)
	if s.err = err; err != nil {
		return nil
	}
	var keyCount int
	if s.usesSamples {
		view.SetSummarizer(func(samples []kv.KeyValue, summarizedCount int64) bool {
			keyCount += len(samples)
			return keyCount <= largeread.TimeSliceCost && s.table.AddSamples(samples, summarizedCount)
		})
	}
	view.Scan(key, end, func(keyValue kv.KeyValue) bool {
		if keyCount++; keyCount > largeread.TimeSliceCost {
			nextKey = slices.Clone(keyValue.Key)
		} else {
			s.table.AddKey(&keyValue)
		}
		return nextKey == nil
	})
	view.Close()
	s.err = s.YieldCore()
	return nextKey
}
