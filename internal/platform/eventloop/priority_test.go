package eventloop

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyPollersLoseTheirPriorityWhileTheyShareCores(t *testing.T) {
	if runtime.NumCPU() < 2 || os.Geteuid() != 0 {
		t.Skip("pinning needs two cores, and a higher priority needs root")
	}
	// NewThreads configures a whole process, so the test runs in a child.
	const childVariable = "QUORATE_TEST_PRIORITY_CHILD"
	if os.Getenv(childVariable) == "" {
		t.Setenv(childVariable, "1")
		if output, err := exec.Command(os.Args[0], "-test.run", t.Name()).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	threads := NewThreads(t.Context(), ThreadOptions{CoreCount: runtime.NumCPU(), PollerCount: 1, IsPinned: true})
	services := make(chan *Loop)
	go func() {
		services <- threads.BindService()
		<-t.Context().Done()
	}()
	service := <-services
	poller := threads.BindPoller(0)
	readNice := func(loop *Loop) int32 {
		attributes, err := unix.SchedGetAttr(loop.threadID, 0)
		if err != nil {
			t.Fatal(err)
		}
		return attributes.Nice
	}
	initialNice := readNice(service)
	expectPollerNice := func(expected int32) {
		t.Helper()
		pollerNice := readNice(poller)
		serviceNice := readNice(service)
		if pollerNice != expected || serviceNice != initialNice {
			t.Errorf("nice is %d for the poller and %d for the service, expected %d and %d",
				pollerNice, serviceNice, expected, initialNice)
		}
	}
	expectPollerNice(initialNice)
	endFirstSharing := threads.SharePollerCores()
	endSecondSharing := threads.SharePollerCores()
	endFirstSharing()
	expectPollerNice(threads.nice)
	// A loop that returns from the Go scheduler configures its thread again.
	threads.assignThread(poller, poller.threadID)
	expectPollerNice(threads.nice)
	endSecondSharing()
	expectPollerNice(initialNice)
}
