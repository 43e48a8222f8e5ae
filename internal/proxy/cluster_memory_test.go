package proxy

import (
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"quorate/internal/proxy/route"
	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
)

// stateFixture loads the clusterMemory of successive processes of one proxy.
type stateFixture struct {
	t      *testing.T
	config Config
}

func newStateFixture(t *testing.T) *stateFixture {
	f := &stateFixture{t: t, config: Config{StateDirectory: t.TempDir()}}
	f.config.Logger = slog.New(slog.DiscardHandler)
	testutil.RequireNoError(t, f.config.deriveNames(&net.UnixAddr{Net: "unix", Name: filepath.Join(t.TempDir(), "socket")}))
	t.Cleanup(func() { _ = os.Remove(f.getPaths().volatilePath) })
	return f
}

func (f *stateFixture) getPaths() statePaths { return f.config.getStatePaths(&net.UnixAddr{}) }

func (f *stateFixture) loadMemory() *clusterMemory {
	f.t.Helper()
	return testutil.RequireResult(loadClusterMemory(&f.config, &net.UnixAddr{}, clusterIDs{}))(f.t)
}

func (f *stateFixture) requireSavedCluster(expectedID uint64) {
	f.t.Helper()
	if actualID := f.loadMemory().current.Load().ClusterID; actualID != expectedID {
		f.t.Fatalf("the next process has cluster %d, expected %d", actualID, expectedID)
	}
}

func recordCluster(m *clusterMemory, options route.Options) {
	router := route.New(0, nil, options)
	router.Status = new(batchrpc.Status)
	router.Status.Header.ClusterID = options.ClusterID
	m.recordRouter(router)
}

func TestOnlyProcessThatServesAddressSavesItsCluster(t *testing.T) {
	f := newStateFixture(t)
	predecessor := f.loadMemory()
	predecessor.acquireFiles()
	recordCluster(predecessor, route.Options{ClusterID: 1})
	successor := f.loadMemory()
	recordCluster(successor, route.Options{ClusterID: 2})
	f.requireSavedCluster(1)
	successor.acquireFiles()
	f.requireSavedCluster(2)
	predecessor.releaseFiles()
	recordCluster(predecessor, route.Options{ClusterID: 3})
	f.requireSavedCluster(2)
}

func TestClusterOutlastsUnwritableStateDirectory(t *testing.T) {
	f := newStateFixture(t)
	m := f.loadMemory()
	m.acquireFiles()
	recordCluster(m, route.Options{ClusterID: 1})
	// Permissions would not stop root.
	movedDirectory := filepath.Join(t.TempDir(), "moved")
	testutil.RequireNoError(t, os.Rename(f.config.StateDirectory, movedDirectory))
	recordCluster(m, route.Options{ClusterID: 2})
	testutil.RequireNoError(t, os.Rename(movedDirectory, f.config.StateDirectory))
	f.requireSavedCluster(2)
	m = f.loadMemory()
	m.acquireFiles()
	if state, path, err := f.getPaths().readState(); state.ClusterID != 2 || path != f.getPaths().durablePath {
		t.Errorf("readState returned %+v, %s and %v, expected cluster 2 in the durable file", state, path, err)
	}
	recordCluster(m, route.Options{ClusterID: 3})
	f.requireSavedCluster(3)
}

func TestFallbackFileOfOtherUserIsIgnored(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file to another user")
	}
	f := newStateFixture(t)
	testutil.RequireNoError(t, writeStateFile(f.getPaths().volatilePath, savedState{clusterIDs: clusterIDs{ClusterID: 2}}))
	testutil.RequireNoError(t, os.Chown(f.getPaths().volatilePath, 65534, 65534))
	f.requireSavedCluster(0)
	m := f.loadMemory()
	m.acquireFiles()
	recordCluster(m, route.Options{ClusterID: 1})
	f.requireSavedCluster(1)
}

func TestUnwritableStateDirectoryIsUsedForReading(t *testing.T) {
	// Not even root can create a file in /proc.
	for _, directory := range []string{"", "/proc"} {
		t.Chdir("/proc")
		config := Config{StateDirectory: directory}
		if err := config.createStateDirectory(); err != nil || config.StateDirectory == "" {
			t.Errorf("--state-dir %q gives the directory %q and %v, expected a directory", directory, config.StateDirectory, err)
		}
	}
	if err := (&Config{StateDirectory: "/proc/missing"}).createStateDirectory(); err == nil {
		t.Error("a --state-dir that cannot be created is accepted")
	}
}

func TestStandbySiteIsSavedUntilEndpointsChange(t *testing.T) {
	f := newStateFixture(t)
	f.config.Endpoints, f.config.StandbyEndpoints = []string{"first:1"}, []string{"second:1"}
	m := f.loadMemory()
	m.acquireFiles()
	recordCluster(m, route.Options{ClusterID: 2, IsAtStandbySite: true})
	if !f.loadMemory().current.Load().IsAtStandbySite {
		t.Error("the next process starts at the first site, expected the standby site")
	}
	f.config.Endpoints, f.config.StandbyEndpoints = f.config.StandbyEndpoints, f.config.Endpoints
	if f.loadMemory().current.Load().IsAtStandbySite {
		t.Error("after the lists were swapped, the next process starts at --standby-endpoints, expected --endpoints")
	}
}

func TestStandbySiteOutlastsChangesOfOtherAddresses(t *testing.T) {
	saved := savedState{Endpoints: []string{"a:1"}, StandbyEndpoints: []string{"b:1", "b:2"}, IsAtStandbySite: true}
	for _, test := range []struct {
		endpoints, standbyEndpoints []string
		isExpected                  bool
	}{
		{[]string{"a:2"}, []string{"b:1", "b:2"}, true},
		{[]string{"a:1", "a:2"}, []string{"b:2", "b:3"}, true},
		{[]string{"a:1"}, []string{"b:3"}, true},
		{[]string{"b:1"}, []string{"b:2"}, false},
		{[]string{"b:3"}, []string{"c:1"}, false},
		{[]string{"a:1"}, nil, false},
	} {
		var options Options
		options.Endpoints, options.StandbyEndpoints = test.endpoints, test.standbyEndpoints
		if isActual := newClusterMemory(&options, saved).current.Load().IsAtStandbySite; isActual != test.isExpected {
			t.Errorf("%+v: IsAtStandbySite is %v", test, isActual)
		}
	}
}
