package fault

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	benchcommand "quorate/internal/bench/command"
)

const (
	// These variables select the role of a child process of the test binary.
	runSuiteVariable      = "RUN_FAULT_SUITE"
	runBenchVariable      = "RUN_QUORATE_BENCH"
	runWriteCacheVariable = "RUN_WRITE_CACHE"
	// namespaceDirectory is where iproute2 keeps named network namespaces.
	namespaceDirectory = "/run/netns"
)

var (
	fleetScale      = flag.Float64("scale", 0.002, "--scale of the fleet load")
	fleetFlags      = flag.String("fleet-flags", "--shards 1", "further flags of the fleet load")
	serveFlags      = flag.String("serve-flags", "--snapshot-log-size 16MiB", "further flags of the replicas")
	processorCount  = flag.Int("replica-processors", 2, "GOMAXPROCS of each replica")
	rackCoreCount   = flag.Int("rack-cores", 1, "--cores of each rack proxy")
	pathDelay       = flag.Duration("delay", 0, "delay of every replica's packets; the scenarios with a slow machine do not support it")
	requestInterval = flag.Duration("request-interval", 20*time.Millisecond, "mean pause between the requests of one recording client")
	useTLS          = flag.Bool("tls", false, "use mutual TLS in every scenario")
	randomDuration  = flag.Duration("duration", 20*time.Second, "length of TestRandomFaults")
	useAuth         = flag.Bool("auth", false, "enable auth and mutual TLS in every scenario")
	otherBuildPath  = flag.String("other-build", "", "absolute path of a quorate binary that runs instead of this build in half of the replicas' starts")
	founderPath     = flag.String("founding-build", "", "absolute path of a release 0.4 binary that creates the cluster, whose upgrade is then not finalized")
	randomSeed      = flag.Uint64("seed", 1, "seed of the fault schedule of TestRandomFaults")
)

// clusterSlots limits the number of clusters that run at once.
var clusterSlots = make(chan struct{}, max(2, runtime.NumCPU()/2))

func TestMain(m *testing.M) {
	switch {
	case os.Getenv(runBenchVariable) != "":
		os.Exit(benchcommand.Execute(os.Args[1:]))
	case os.Getenv(runWriteCacheVariable) != "":
		if err := serveWriteCache(os.Args[1]); err != nil {
			fmt.Fprintln(os.Stderr, "write cache:", err)
			os.Exit(1)
		}
	case os.Getenv(runSuiteVariable) != "":
		setup := fmt.Sprintf("ip link set lo up && echo 1 >/proc/sys/net/ipv4/ip_forward && mkdir -p %[1]s && mount -t tmpfs none %[1]s", namespaceDirectory)
		if output, err := exec.Command("sh", "-c", setup).CombinedOutput(); err != nil {
			fmt.Printf("%s: %v: %s", setup, err, output)
			os.Exit(1)
		}
		os.Exit(m.Run())
	case os.Geteuid() != 0:
		fmt.Println("skipped: the fault suite needs root")
	default:
		runtime.LockOSThread() // Pdeathsig is tied to the parent thread.
		suite := buildChildCommand(runSuiteVariable, os.Args[1:]...)
		suite.Stdout, suite.Stderr = os.Stdout, os.Stderr
		suite.SysProcAttr.Unshareflags = syscall.CLONE_NEWNET | syscall.CLONE_NEWNS
		if err := suite.Run(); err != nil {
			fmt.Println("fault suite:", err)
			os.Exit(1)
		}
	}
}

// buildChildCommand returns a command that runs the test binary in the role that roleVariable selects.
func buildChildCommand(roleVariable string, arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	if err != nil {
		panic(fmt.Sprintf("find the test binary: %v", err))
	}
	command := exec.Command(executable, arguments...)
	command.Env = append(os.Environ(), roleVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// runCommand fails the test unless the command succeeds on the standard input input.
func runCommand(t testing.TB, input string, commandLine ...string) {
	t.Helper()
	command := exec.Command(commandLine[0], commandLine[1:]...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%q with input %q: %v: %s", commandLine, input, err, output)
	}
}
