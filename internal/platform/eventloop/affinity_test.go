package eventloop

import (
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

func TestPinningKeepsLaterAffinityChange(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("pinning needs two cores")
	}
	// The affinity of a whole process changes, so the test runs in a child.
	const childVariable = "QUORATE_TEST_AFFINITY_CHILD"
	if os.Getenv(childVariable) == "" {
		t.Setenv(childVariable, "1")
		if output, err := exec.Command(os.Args[0], "-test.run", t.Name()).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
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
