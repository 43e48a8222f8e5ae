package eventloop

import (
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

// rerunInChildProcess is for a test that changes the affinity of a whole process. It returns false in the child.
func rerunInChildProcess(t *testing.T) bool {
	if runtime.NumCPU() < 2 {
		t.Skip("pinning needs two cores")
	}
	const childVariable = "QUORATE_TEST_AFFINITY_CHILD"
	if os.Getenv(childVariable) == "" {
		t.Setenv(childVariable, "1")
		if output, err := exec.Command(os.Args[0], "-test.run", t.Name()).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return true
	}
	return false
}

func TestPinningKeepsLaterAffinityChange(t *testing.T) {
	if rerunInChildProcess(t) {
		return
	}
	threads := NewThreads(t.Context(), ThreadOptions{CoreCount: runtime.NumCPU(), PollerCount: 1, IsPinned: true})
	loop := threads.BindService()
	if output, err := exec.Command("taskset", "-apc", strconv.Itoa(threads.cores[0]), strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		t.Fatalf("taskset: %v\n%s", err, output)
	}
	loop.SetPlacement(OnExclusiveCore)
	var expected, actual unix.CPUSet
	expected.Set(threads.cores[0])
	if err := unix.SchedGetaffinity(0, &actual); err != nil || actual != expected {
		t.Errorf("affinity is %x (error %v), expected %x", actual[0], err, expected[0])
	}
}

func TestExclusivePollerCoresExcludeOtherThreads(t *testing.T) {
	if rerunInChildProcess(t) {
		return
	}
	threads := NewThreads(t.Context(), ThreadOptions{CoreCount: runtime.NumCPU(), PollerCount: 1, IsPinned: true})
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, isExclusive := range []bool{true, false} {
		threads.SetPollerCoresExclusive(isExclusive)
		var actual unix.CPUSet
		if err := unix.SchedGetaffinity(0, &actual); err != nil || actual.IsSet(threads.cores[0]) == isExclusive {
			t.Errorf("with isExclusive %t, the affinity is %x (error %v) and the poller's core is %d",
				isExclusive, actual[0], err, threads.cores[0])
		}
	}
}

func TestCloseReleasesConfinedThreads(t *testing.T) {
	if rerunInChildProcess(t) {
		return
	}
	options := ThreadOptions{CoreCount: runtime.NumCPU(), PollerCount: 1, IsPinned: true}
	threads := NewThreads(t.Context(), options)
	threads.mutex.Lock()
	threads.parking.isParking = true
	for !threads.isConfined {
		threads.spareCore.Store(int64(threads.cores[0]))
		threads.placeThreadsLocked()
	}
	threads.mutex.Unlock()
	threads.Close()
	for threadID := range threads.iterateThreadIDs {
		var actual unix.CPUSet
		if unix.SchedGetaffinity(threadID, &actual) == nil && actual != threads.initialAffinity {
			t.Errorf("affinity of thread %d is %x, expected %x", threadID, actual[0], threads.initialAffinity[0])
		}
	}
	if NewThreads(t.Context(), options).cores == nil {
		t.Error("NewThreads after Close binds no loop to a core")
	}
}
