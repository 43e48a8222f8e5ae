package proxysim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/state/fsm"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed")
	seedCount = flag.Uint64("seeds", 40, "number of seeds")
	tracesRun = flag.Bool("trace-run", false, "print every fault, call and proxy log line")
)

const (
	faultPhaseDuration = 12 * time.Second
	hostCount          = 2
	workersPerHost     = 4
)

func TestMain(m *testing.M) {
	// A run allocates much and retains little.
	debug.SetGCPercent(400)
	m.Run()
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), now: time.Second}
	w.keyCount = 1
	w.renewalTimesByLease = map[int64]time.Duration{}
	w.cluster = newCluster(w, pickRandom(w, fsm.VersionContenders, fsm.NewestVersion, fsm.NewestVersion))
	w.firstBackup = w.cluster.saveImage()
	upstreams := w.listUpstreams()
	if w.drawChance(60) {
		w.racks = []*proxyMachine{w.addProxy("rack0", upstreams), w.addProxy("rack1", upstreams)}
		upstreams = w.listUpstreams()[replicaCount:]
	}
	for index := range hostCount {
		w.hosts = append(w.hosts, w.addProxy(fmt.Sprint("host", index), upstreams))
		for range workersPerHost {
			w.hosts[index].addWorker()
		}
	}
	return w
}

func (w *world) newMachine(address string) *machine {
	return &machine{world: w, address: address, delay: w.drawDuration(time.Millisecond)}
}

func (w *world) listWorkers() (workers []*worker) {
	for _, host := range w.hosts {
		workers = append(workers, host.workers...)
	}
	return workers
}

func runSeed(t *testing.T, seed uint64) *world { return runWorld(newWorld(t, seed)) }

func runWorld(w *world) *world {
	meanInterval, cancelPercent, largeValuePercent := pickRandom(w, 15, 60)*int(time.Millisecond), pickRandom(w, 0, 10, 50), pickRandom(w, 0, 0, 10, 50)
	for _, k := range w.listWorkers() {
		k.meanInterval, k.cancelPercent, k.largeValuePercent = time.Duration(meanInterval), cancelPercent, largeValuePercent
		k.runCalls()
	}
	maxResponseDelay, refusalPercent := pickRandom(w, 0, 30*time.Millisecond), pickRandom(w, 0, 5)
	for _, r := range w.cluster.replicas {
		r.maxResponseDelay, r.refusalPercent, r.applyLag = maxResponseDelay, refusalPercent, pickRandom(w, 0, 0, 10*time.Millisecond)
	}
	w.runFaults(w.selectFaults(longFaults), recoveryTime, w.now+faultPhaseDuration)
	w.runFaults(w.selectFaults(shortFaults), 200*time.Millisecond, w.now+faultPhaseDuration)
	w.advanceTime(faultPhaseDuration)
	w.checkLiveness()
	return w
}

func TestRandomSeeds(t *testing.T) {
	const maxFailureCount = 10
	var failureCount atomic.Int64
	for index := range *seedCount {
		t.Run(fmt.Sprint(*firstSeed+index), func(t *testing.T) {
			if t.Parallel(); failureCount.Load() >= maxFailureCount {
				t.SkipNow()
			}
			t.Cleanup(func() {
				if t.Failed() {
					failureCount.Add(1)
				}
			})
			w, successCount := runSeed(t, *firstSeed+index), 0
			for _, c := range w.calls {
				if c.kind == "put" && c.err == nil {
					successCount++
				}
			}
			if t.Logf("%d calls, %d successful puts, late across a restore: %q", len(w.calls), successCount, w.lateCallAcrossRestore); successCount < 100 {
				t.Error("the faults leave too few puts to check")
			}
		})
	}
}

// In these seeds a call exceeded maxLatency while a read's wait for writes shrank the window of the reads.
func TestSlowWritesLeaveWindowOfReads(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{87, 116, 4100272, 4101184} {
		runSeed(t, seed)
	}
}

func TestFormerlyLateSeedsMeetLatencyBound(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{4100411, 4100832, 4101212, 4101422} {
		if lateCall := runSeed(t, seed).lateCallAcrossRestore; lateCall != "" {
			t.Errorf("seed %d: %s, expected at most %v", seed, lateCall, maxLatency)
		}
	}
}

func TestSeedDeterminesRun(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		if first, second := runSeed(t, seed), runSeed(t, seed); first.traceChecksum != second.traceChecksum {
			t.Errorf("two runs of seed %d differ", seed)
		}
	}
}

func TestExpiryOfIdleSessionFailsNoWrite(t *testing.T) {
	w := newWorld(t, 0)
	k := w.hosts[0].workers[0]
	for k.tryConnect(); len(w.calls) < 6; expireSessions(w, 0) {
		k.startWrite(0)
		k.startWrite(0)
		w.advanceTime(time.Second)
	}
	for _, c := range w.calls {
		if !c.hasEnded || c.err != nil {
			t.Errorf("%v has ended: %t, with %v", c, c.hasEnded, c.err)
		}
	}
}
