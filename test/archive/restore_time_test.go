package archive

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/platform/clock"
	"quorate/internal/service/archive"
	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

const (
	// faultDuration exceeds archive.TimeTolerance, so that a restore which ignores a fault breaks its promise.
	faultDuration = 3500 * time.Millisecond
	// clockError is that of an archiver which takes the time from a replica: half of the longest round trip that it accepts.
	clockError = 250 * time.Millisecond
)

// recordedPut has a zero acknowledgmentTime while its outcome is unknown.
type recordedPut struct {
	key                          string
	sendTime, acknowledgmentTime time.Time
}

// putRecorder puts a new key at a time, and records what the client has seen.
type putRecorder struct {
	mutex sync.Mutex
	puts  []*recordedPut
}

func startPutRecorder(t *testing.T, client *clientv3.Client) (_ *putRecorder, stopPuts func()) {
	r := &putRecorder{}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for index := 0; clock.SleepUnlessDone(ctx, 20*time.Millisecond); index++ {
			put := &recordedPut{key: fmt.Sprint("key-", index), sendTime: time.Now()}
			r.mutex.Lock()
			r.puts = append(r.puts, put)
			r.mutex.Unlock()
			requestCtx, cancelRequest := context.WithTimeout(ctx, time.Second)
			if _, err := client.Put(requestCtx, put.key, ""); err == nil {
				r.mutex.Lock()
				put.acknowledgmentTime = time.Now()
				r.mutex.Unlock()
			}
			cancelRequest()
		}
	})
	stopPuts = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stopPuts)
	return r, stopPuts
}

// checkState requires each put that was acknowledged before minTime, and none that was sent after maxTime unless that is zero.
func (r *putRecorder) checkState(t *testing.T, description string, machine *fsm.Machine, minTime, maxTime time.Time) {
	t.Helper()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, put := range r.puts {
		_, isPresent, _ := machine.GetStore().GetLatest([]byte(put.key))
		if !isPresent && !put.acknowledgmentTime.IsZero() && minTime.Sub(put.acknowledgmentTime) > clockError {
			t.Fatalf("%s lacks %s, which was acknowledged %v before %v", description, put.key, minTime.Sub(put.acknowledgmentTime), minTime)
		}
		if isPresent && !maxTime.IsZero() && put.sendTime.Sub(maxTime) > clockError {
			t.Fatalf("%s has %s, which was sent %v after %v", description, put.key, put.sendTime.Sub(maxTime), maxTime)
		}
	}
}

var ambiguityPattern = regexp.MustCompile(`--to-revision (\d+) has no later write .* --to-revision (\d+) may have later ones`)

// checkRestoreToTime accepts only a right state, or a refusal whose two revisions enclose that state.
func (r *putRecorder) checkRestoreToTime(t *testing.T, source *archive.Archive, description string, instant time.Time) (isRestored bool) {
	t.Helper()
	follower, err := source.LoadState(t.Context(), archive.RestorePoint{Time: instant})
	if err == nil {
		if age := instant.Sub(follower.GetCompleteTime()); age > archive.TimeTolerance {
			t.Fatalf("%s is complete only up to %v before its time", description, age)
		}
		r.checkState(t, description, follower.Machine, follower.GetCompleteTime(), instant)
		return true
	}
	match := ambiguityPattern.FindStringSubmatch(err.Error())
	if match == nil {
		t.Fatalf("%s failed without naming the revisions around it: %v", description, err)
	}
	loadRevision := func(text string) *fsm.Machine {
		revision := testutil.RequireResult(strconv.ParseInt(text, 10, 64))(t)
		return testutil.RequireResult(source.LoadState(t.Context(), archive.RestorePoint{Revision: revision}))(t).Machine
	}
	r.checkState(t, "the revision before "+description, loadRevision(match[1]), time.Time{}, instant)
	r.checkState(t, "the revision after "+description, loadRevision(match[2]), instant.Add(-archive.TimeTolerance), time.Time{})
	return false
}

// readCompleteTime returns a time up to which a lag metric claims all writes.
func readCompleteTime(readLag func() float64) time.Time {
	now := time.Now()
	if lag := readLag(); !math.IsInf(lag, 1) {
		return now.Add(-time.Duration(lag * float64(time.Second)))
	}
	return time.Time{}
}

// checkPresentClaims compares both lag metrics, the end of the archive and a promotion with the record.
func (r *putRecorder) checkPresentClaims(t *testing.T, description string, archiver *localArchiver, source *archive.Archive, standby *archive.Standby) {
	t.Helper()
	completeTime := readCompleteTime(func() float64 { return archiver.readMetric("quorate_archive_lag_seconds") })
	follower := testutil.RequireResult(source.LoadState(t.Context(), archive.RestorePoint{}))(t)
	r.checkState(t, "by the archiver's lag, the end "+description, follower.Machine, completeTime, time.Time{})
	r.checkState(t, "the end "+description, follower.Machine, follower.GetCompleteTime(), time.Time{})

	options := archive.PromotionOptions{IsForced: true, AcceptsDataLoss: true}
	machine := testutil.RequireResult(standby.PreparePromotion(t.Context(), options, nil))(t)
	r.checkState(t, "the promotion "+description, machine, standby.GetStatus().CompleteTime, time.Time{})
	registry := prometheus.NewRegistry()
	standby.RegisterMetrics(registry)
	completeTime = readCompleteTime(func() float64 { return gatherMetric(t, registry, "quorate_standby_lag_seconds") })
	r.checkState(t, "by the standby's lag, the promotion "+description, machine, completeTime, time.Time{})
}

// loadStandby returns a standby that has a state, and reads the archive further only for a promotion.
func loadStandby(t *testing.T, location string) *archive.Standby {
	standby := archive.NewStandby(openFaultStore(t, location), slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(t.Context())
	var following sync.WaitGroup
	following.Go(func() { standby.FollowArchive(ctx) })
	defer following.Wait()
	defer cancel()
	cluster.WaitUntil(t, "the standby has a state", func() error {
		if status := standby.GetStatus(); status.Problem != "" {
			return fmt.Errorf("its status is %+v", status)
		}
		return nil
	})
	return standby
}

type archiveFault struct {
	name                 string
	beginFault, endFault func()
	// hidesTimes means that no archiver reaches the cluster, so that restores to its times may be refused.
	hidesTimes bool
}

func listArchiveFaults(c *cluster.Cluster, archiver *localArchiver, link *cluster.Backend) []archiveFault {
	setFault := func(fault storeFault) func() { return func() { archiver.store.setFault(fault) } }
	setClock := func(offset time.Duration) func() { return func() { archiver.clockOffset.Store(int64(offset)) } }
	stopArchiver := func() { archiver.stopArchiver() }
	return []archiveFault{
		{"a stalled store", setFault(storeStalls), setFault(storeWorks), false},
		{"a failing store", setFault(storeFails), setFault(storeWorks), false},
		{"a full store", setFault(storeIsFull), setFault(storeWorks), false},
		{"a clock that is ahead", setClock(48 * time.Hour), setClock(0), false},
		{"a clock that is behind", setClock(-time.Hour), setClock(0), false},
		{"a start with a wrong clock", func() {
			stopArchiver()
			setClock(48 * time.Hour)()
			archiver.startArchiver()
		}, setClock(0), false},
		{"a slow link", func() { link.ResponseDelay.Store(int64(200 * time.Millisecond)) }, func() { link.ResponseDelay.Store(0) }, false},
		{"a stopped archiver", stopArchiver, archiver.startArchiver, true},
		{"a stopped cluster", c.Replicas[0].Kill, c.StartAll, true},
	}
}

func TestRestoresToTimesAndPromotionsEqualRecordAfterFaults(t *testing.T) {
	runOnBothStores(t, func(t *testing.T, location string) {
		c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
		link := &cluster.Backend{Address: c.Replicas[0].ClientAddress}
		archiver := newLocalArchiver(t, location, cluster.StartBalancer(t, link))
		archiver.options.BaseInterval = 5 * time.Second
		archiver.startArchiver()
		waitUntilArchived(t, c, location)
		source, standby := testutil.RequireResult(openArchive(t.Context(), location))(t), loadStandby(t, location)
		firstBase := testutil.RequireResult(source.ListBases(t.Context()))(t)[0]
		recorder, stopPuts := startPutRecorder(t, c.NewClient())

		faults := listArchiveFaults(c, archiver, link)
		rand.Shuffle(len(faults), func(left, right int) { faults[left], faults[right] = faults[right], faults[left] })
		var beginTimes []time.Time
		for _, fault := range faults {
			t.Log("begin", fault.name)
			fault.beginFault()
			beginTimes = append(beginTimes, time.Now())
			time.Sleep(faultDuration)
			recorder.checkPresentClaims(t, "during "+fault.name, archiver, source, standby)
			fault.endFault()
			waitUntilArchived(t, c, location)
		}
		stopPuts()
		putAndArchive(t, c, location, "last")
		archiver.stopArchiver()

		if bases := testutil.RequireResult(source.ListBases(t.Context()))(t); bases[0] != firstBase || len(bases) < 3 {
			t.Errorf("the bases are %v, expected %v and at least two later ones", bases, firstBase)
		}
		var refusedNames []string
		for index, fault := range faults {
			// The last time of a fault is the hardest one.
			offsets := []time.Duration{rand.N(faultDuration), rand.N(faultDuration), rand.N(faultDuration), faultDuration - 2*clockError}
			refusedCount := len(slices.DeleteFunc(offsets, func(offset time.Duration) bool {
				return recorder.checkRestoreToTime(t, source, fmt.Sprintf("the restore to %v into %s", offset, fault.name), beginTimes[index].Add(offset))
			}))
			if refusedCount > 0 && !fault.hidesTimes {
				refusedNames = append(refusedNames, fault.name)
			}
		}
		// A machine that stalls for seconds hides times too.
		if len(refusedNames) > 2 {
			t.Errorf("restores were refused during %s, although the archiver reached the cluster", strings.Join(refusedNames, ", "))
		}
	})
}

func TestRestoreToTimeNamesRevisionsAroundDowntime(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	location := t.TempDir()
	archiver := startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	putAndArchive(t, c, location, "archived")
	archiver.Stop()
	testutil.RequireResult(c.NewClient().Put(testutil.NewContext(t), "late", ""))(t)
	testutil.RequireResult(cluster.RunQuorate("lock", "job", "--endpoints", c.GetEndpoints()[0], "--", "true"))(t)
	lastRevision := testutil.RequireResult(c.NewClient().Get(testutil.NewContext(t), "late"))(t).Header.Revision
	time.Sleep(archive.TimeTolerance + time.Second)
	restoreTime := time.Now()
	time.Sleep(time.Second)
	archiver.Start()
	waitUntilArchived(t, c, location)
	_, err := restoreKeys(t, location, "--to-time", archive.FormatTime(restoreTime))
	requireErrorText(t, err, "has no later write", fmt.Sprintf("--to-revision %d may", lastRevision))
	history := testutil.RequireResult(cluster.RunQuorate("locks", "--history", "job", "--archive", location))(t)
	if !strings.Contains(history, "times may be late") {
		t.Errorf("the history is %q, expected a mark on the holder of the downtime", history)
	}
}
