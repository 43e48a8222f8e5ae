package archive

import (
	"context"
	"errors"
	"io"
	"iter"
	"log/slog"
	"path"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quorate/internal/platform/clock"
	"quorate/internal/service/archive"
	"quorate/internal/storage/objectstore"
	"quorate/internal/testutil"
)

type storeFault int32

const (
	storeWorks storeFault = iota
	// storeStalls holds each write, storeIsFull fails each write, and storeFails fails every call.
	storeStalls
	storeIsFull
	storeFails
)

// faultStore injects faults into a real store, and counts the names that its listings yield.
type faultStore struct {
	objectstore.Store
	fault       atomic.Int32
	listedCount atomic.Int64
	// stalledDirectories has the directory of each write that storeStalls has held.
	stalledDirectories sync.Map
}

var errStoreDown = errors.New("the store is down")

func (s *faultStore) setFault(fault storeFault) { s.fault.Store(int32(fault)) }

// applyFault takes an empty writtenName for a read.
func (s *faultStore) applyFault(ctx context.Context, writtenName string) error {
	isWrite := writtenName != ""
	for isWrite && storeFault(s.fault.Load()) == storeStalls {
		s.stalledDirectories.Store(path.Dir(writtenName), true)
		if !clock.SleepUnlessDone(ctx, 10*time.Millisecond) {
			return ctx.Err()
		}
	}
	switch fault := storeFault(s.fault.Load()); {
	case fault == storeFails:
		return errStoreDown
	case fault == storeIsFull && isWrite:
		return syscall.ENOSPC
	}
	return nil
}

func (s *faultStore) CreateObject(ctx context.Context, name string, content []byte) error {
	if err := s.applyFault(ctx, name); err != nil {
		return err
	}
	return s.Store.CreateObject(ctx, name, content)
}

func (s *faultStore) WriteObject(ctx context.Context, name string, content io.Reader, size int64) error {
	if err := s.applyFault(ctx, name); err != nil {
		return err
	}
	return s.Store.WriteObject(ctx, name, content, size)
}

func (s *faultStore) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	if err := s.applyFault(ctx, ""); err != nil {
		return nil, err
	}
	return s.Store.OpenObject(ctx, name)
}

func (s *faultStore) VisitObjects(ctx context.Context, directory, afterName string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		if err := s.applyFault(ctx, ""); err != nil {
			yield("", err)
			return
		}
		for name, err := range s.Store.VisitObjects(ctx, directory, afterName) {
			s.listedCount.Add(1)
			if !yield(name, err) {
				return
			}
		}
	}
}

func (s *faultStore) VisitVersions(ctx context.Context, directory, afterName string) iter.Seq2[objectstore.ObjectVersion, error] {
	return func(yield func(objectstore.ObjectVersion, error) bool) {
		if err := s.applyFault(ctx, ""); err != nil {
			yield(objectstore.ObjectVersion{}, err)
			return
		}
		for object, err := range s.Store.VisitVersions(ctx, directory, afterName) {
			s.listedCount.Add(1)
			if !yield(object, err) {
				return
			}
		}
	}
}

func openFaultStore(t *testing.T, location string) *faultStore {
	return &faultStore{Store: testutil.RequireResult(objectstore.Open(location))(t)}
}

// runOnBothStores calls run with the location of a directory, and with that of a bucket in a real S3 service.
func runOnBothStores(t *testing.T, run func(t *testing.T, location string)) {
	t.Parallel()
	t.Run("directory", func(t *testing.T) {
		t.Parallel()
		run(t, t.TempDir())
	})
	t.Run("bucket", func(t *testing.T) {
		t.Parallel()
		_, address := startSeaweedFS(t)
		run(t, "s3://backups/archive?region=us-east-1&endpoint=http://"+address)
	})
}

// localArchiver runs an archiver in the test's process, with a faultStore and a wall clock that the test can shift.
type localArchiver struct {
	t           *testing.T
	options     archive.ArchiverOptions
	store       *faultStore
	clockOffset atomic.Int64
	registry    atomic.Pointer[prometheus.Registry]
	// stopArchiver waits for the end of the latest start.
	stopArchiver func()
}

// newLocalArchiver has the defaults of `quorate archive run`.
func newLocalArchiver(t *testing.T, location string, endpoints ...string) *localArchiver {
	a := &localArchiver{t: t, store: openFaultStore(t, location)}
	a.options = archive.ArchiverOptions{
		Store: a.store, Endpoints: endpoints, Timeout: 2 * time.Second, BaseInterval: time.Hour, Retention: 24 * time.Hour,
		Logger:       slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
		ReadWallTime: func() time.Time { return clock.ReadWallTime().Add(time.Duration(a.clockOffset.Load())) },
		Connect: func(_ context.Context, endpoint string, _ func(int)) (*grpc.ClientConn, error) {
			return grpc.NewClient("passthrough:///"+endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()))
		},
	}
	return a
}

func (a *localArchiver) startArchiver() {
	archiver, registry := archive.NewArchiver(a.options), prometheus.NewRegistry()
	archiver.RegisterMetrics(registry)
	a.registry.Store(registry)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := archiver.Run(ctx); err != nil && ctx.Err() == nil {
			a.t.Errorf("the archiver has ended: %v", err)
		}
	})
	a.stopArchiver = func() {
		cancel()
		running.Wait()
	}
	a.t.Cleanup(a.stopArchiver)
}

func (a *localArchiver) readMetric(name string) float64 {
	return gatherMetric(a.t, a.registry.Load(), name)
}

func gatherMetric(t *testing.T, registry *prometheus.Registry, name string) float64 {
	for _, family := range testutil.RequireResult(registry.Gather())(t) {
		if family.GetName() == name {
			return family.Metric[0].GetGauge().GetValue() + family.Metric[0].GetCounter().GetValue()
		}
	}
	t.Fatalf("the registry has no metric %s", name)
	return 0
}
