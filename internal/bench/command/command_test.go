package command

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/bench/report"
)

// runMainVariable makes the test binary act as quorate-bench, because compare executes its own program.
const runMainVariable = "RUN_QUORATE_BENCH_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		os.Exit(Execute(os.Args[1:]))
	}
	os.Exit(m.Run())
}

func runCommand(t *testing.T, arguments ...string) (string, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&output)
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

func TestCompareAlternatesSystemsAndMeasuresServers(t *testing.T) {
	t.Setenv(runMainVariable, "1")
	directory := t.TempDir()
	output, err := runCommand(t, "compare", "-q", "--system", "a=echo-server", "--system", "b=echo-server --goroutines",
		"--replicas", "2", "--repeats", "2", "--output-dir", directory, "--", "echo", "--duration", "300ms", "--warmup", "0", "--clients", "4", "--connections", "4")
	if err != nil {
		t.Fatal(err)
	}
	rest := output
	for _, expected := range []string{"== a, run 1", "== b, run 1", "== a, run 2", "== b, run 2", "| a |", "| b |"} {
		var isFound bool
		if _, rest, isFound = strings.Cut(rest, expected); !isFound {
			t.Fatalf("output lacks %q, or has it out of order:\n%s", expected, output)
		}
	}
	result, err := report.MergeFiles([]string{filepath.Join(directory, "b-run2-workload1.json")})
	if err != nil {
		t.Fatal(err)
	}
	if cost := result.ComputeCost(result.Servers); len(result.Servers) != 2 || cost.MicrosecondsPerRequest == 0 || cost.MaxResidentMiB == 0 {
		t.Fatalf("expected the usage of 2 servers:\n%s", result.FormatSummary())
	}
}

func TestInvalidArgumentsAreRejectedBeforeConnecting(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"fleet --scale 0":                          "scale 0",
		"fleet --scenario unknown":                 "scenario is",
		"fleet --process-index 1":                  "process index",
		"broadcast --hosts 0":                      "must be positive",
		"fleet --skew 1":                           "skew is 1",
		"fleet --topology star":                    "--topology is",
		"fleet --topology direct --auth":           "need --ca-dir",
		"compare --proxies 1 --processes 2 -- put": "--proxies is 1",
		"put --value-size 3":                       "value size",
		"keepalive --client json":                  "does not support",
		"compare -- unknown":                       "does not start with a workload",
		"compare -- put + get --unknown":           "unknown flag",
		"compare --system a=/nonexistent -- put":   "system a",
	} {
		arguments := strings.Fields(commandLine)
		if arguments[0] != "compare" {
			arguments = append(arguments, "--endpoints", "unix:"+filepath.Join(t.TempDir(), "absent"))
		}
		if _, err := runCommand(t, arguments...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s returned %v, expected an error with %q", commandLine, err, expected)
		}
	}
}
