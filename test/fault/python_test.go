package fault

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"quorate/internal/launcher"
	"quorate/internal/testutil"
	"quorate/internal/transport/certs"
	"quorate/test/cluster"
	"quorate/test/fault/audit"
)

// pythonReport is one line of testdata/python_worker.py, which gets the history's time in reply.
type pythonReport struct {
	Acquisition *audit.Acquisition
	LockRound   *audit.LockRound
	// Operation replaces an earlier one with the same value. RefusedValue names one that the package reported as not applied.
	Operation           *audit.Operation
	RefusedValue        string
	Cache               *cacheSnapshot
	SessionEnd, Failure string
	// IsHolder is true between the acquisition of the shared lock and the fenced write.
	IsHolder bool
}

type cacheSnapshot struct {
	Revision int64
	Values   map[string]string
}

type pythonWorker struct {
	name    string
	process *os.Process
	// stopWorker ends the process, and waits for its last report.
	stopWorker func()
	// shouldPause stops the process when it next holds the shared lock.
	shouldPause atomic.Bool

	mutex        sync.Mutex
	acquisitions []audit.Acquisition
	lockRounds   []audit.LockRound
	operations   map[string]audit.Operation
	snapshots    []cacheSnapshot
	sessionEnd   string
}

func (h *harness) startPythonWorker(name string, ttl time.Duration, endpoints ...string) *pythonWorker {
	t, files := h.t, certs.GetClientFiles(h.Certificates.Directory, "guest")
	config := testutil.RequireResult(json.Marshal(map[string]any{
		"name": name, "prefix": h.recorder.GetKeyPrefix(), "lock_name": h.recorder.GetQueuedLockName(), "endpoints": endpoints, "ttl": ttl.Seconds(),
		"ca_file": files.TrustedCA, "cert_file": files.Certificate, "key_file": files.Key, "username": "worker", "password": userPassword,
	}))(t)
	command := launcher.BindToParent(exec.Command("../../bin/python/bin/python", "testdata/python_worker.py", string(config)))
	command.Env, command.Stderr = []string{"PYTHONPATH=" + testutil.RequireResult(filepath.Abs("../../python/src"))(t)}, t.Output()
	input, output := testutil.RequireResult(command.StdinPipe())(t), testutil.RequireResult(command.StdoutPipe())(t)
	if err := command.Start(); err != nil {
		t.Fatalf("%v: `make bin/python` installs it", err)
	}
	w := &pythonWorker{name: name, process: command.Process, operations: map[string]audit.Operation{}}
	var reader sync.WaitGroup
	reader.Go(func() {
		for decoder := json.NewDecoder(output); decoder.More(); {
			var report pythonReport
			if err := decoder.Decode(&report); err != nil || report.Failure != "" {
				t.Errorf("%s reported the failure %q, decoding error %v", name, report.Failure, err)
				return
			}
			receiveTime := h.recorder.ReadClock()
			if w.recordReport(report); report.IsHolder && w.shouldPause.Swap(false) {
				_ = w.process.Signal(syscall.SIGSTOP)
			}
			fmt.Fprintln(input, int64(receiveTime))
		}
	})
	w.stopWorker = sync.OnceFunc(func() {
		input.Close()
		_ = w.process.Signal(syscall.SIGCONT)
		reader.Wait()
		testutil.RequireNoError(t, command.Wait())
	})
	t.Cleanup(w.stopWorker)
	w.waitForProgress(h)
	return w
}

func (w *pythonWorker) recordReport(report pythonReport) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case report.Acquisition != nil:
		w.acquisitions = append(w.acquisitions, *report.Acquisition)
	case report.LockRound != nil:
		w.lockRounds = append(w.lockRounds, *report.LockRound)
	case report.Operation != nil:
		w.operations[report.Operation.Value] = *report.Operation
	case report.Cache != nil:
		w.snapshots = append(w.snapshots, *report.Cache)
	}
	delete(w.operations, report.RefusedValue)
	w.sessionEnd += report.SessionEnd
}

// waitForProgress waits until the worker has held the shared lock and has updated its cache, both after this call.
func (w *pythonWorker) waitForProgress(h *harness) {
	revision := h.recorder.GetProgress().WrittenRevision
	testutil.WaitUntil(h.t, w.name+" makes progress", func() bool {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return slices.ContainsFunc(w.acquisitions, func(held audit.Acquisition) bool { return held.Token > revision && held.HoldEnd != 0 }) &&
			slices.ContainsFunc(w.snapshots, func(snapshot cacheSnapshot) bool { return snapshot.Revision > revision })
	})
}

// checkSnapshots checks that the cache's revision never decreased, and that it always showed the exact state at that revision.
func (w *pythonWorker) checkSnapshots(t testing.TB, history *audit.History, prefix string) {
	expected, changes, previousRevision := map[string]string{}, history.Changes, int64(0)
	for _, snapshot := range w.snapshots {
		for ; len(changes) > 0 && changes[0].Revision <= snapshot.Revision; changes = changes[1:] {
			if strings.HasPrefix(changes[0].Key, prefix) {
				expected[changes[0].Key] = changes[0].Value
			}
		}
		if snapshot.Revision < previousRevision || !maps.Equal(snapshot.Values, expected) {
			t.Fatalf("the cache of %s showed %+v after revision %d, expected %v", w.name, snapshot, previousRevision, expected)
		}
		previousRevision = snapshot.Revision
	}
}

// The Python workers contend for the lock of the recorder's Go workers.
func TestPythonWorkers(t *testing.T) {
	runScenarioWithOptions(t, scenarioOptions{useAuth: true}, func(h *harness) {
		const liveTTL, pausedTTL = 10 * time.Second, 2 * time.Second
		backends := []*cluster.Backend{{Address: h.proxy.ClientAddress}, {Address: h.proxy.ClientAddress}}
		live := []*pythonWorker{h.startPythonWorker("direct", liveTTL, h.GetEndpoints()...), h.startPythonWorker("proxied", liveTTL, cluster.StartBalancer(h.t, backends...))}
		paused := h.startPythonWorker("paused", pausedTTL, h.GetEndpoints()...)
		workers := slices.Concat(live, []*pythonWorker{paused})
		// The proxied worker's next writes are applied, but it leaves the connection before their responses arrive.
		backends[0].ResponseDelay.Store(int64(cluster.Timeout))
		time.AfterFunc(3*electionTimeout, func() { backends[0].ResponseDelay.Store(0) })
		live[1].waitForProgress(h)
		for index, injectFault := range []faultFunc{(*harness).pauseAndResume, (*harness).disconnectHosts, (*harness).partitionBothWays, (*harness).killAndRestart} {
			paused.shouldPause.Store(true)
			testutil.WaitUntil(h.t, "a holder is paused", func() bool { return !paused.shouldPause.Load() })
			// A worker uses a random replica, so the first three faults together hit every one.
			injectFault(h, 3*electionTimeout, h.Replicas[2*index%replicaCount], h.Replicas[(2*index+1)%replicaCount])
			testutil.RequireNoError(h.t, paused.process.Signal(syscall.SIGCONT))
			paused.waitForProgress(h)
		}
		h.restartProxies()
		for _, worker := range workers {
			worker.waitForProgress(h)
		}
		for _, worker := range workers {
			worker.stopWorker()
		}
		h.checkScenario = func(history *audit.History) {
			for _, worker := range workers {
				history.Acquisitions, history.LockRounds = append(history.Acquisitions, worker.acquisitions...), append(history.LockRounds, worker.lockRounds...)
				history.Operations = slices.AppendSeq(history.Operations, maps.Values(worker.operations))
				worker.checkSnapshots(h.t, history, h.recorder.GetKeyPrefix()+"python/")
				h.logStep("%s reported %d acquisitions, %d lock rounds and %d writes", worker.name, len(worker.acquisitions), len(worker.lockRounds), len(worker.operations))
				if (worker.sessionEnd != "") != (worker == paused) {
					h.t.Errorf("the session of %s ended with %q, expected an end only after a pause", worker.name, worker.sessionEnd)
				}
			}
			for _, violation := range audit.CheckHistory(history) {
				h.t.Errorf("with the Python workers: %s: %s", violation.Checker, violation.Description)
			}
		}
	})
}
