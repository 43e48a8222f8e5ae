package command

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quorate/internal/bench/report"
	"quorate/internal/testutil"
)

func TestTopologiesServeFleetAndMeasureEveryProcess(t *testing.T) {
	t.Setenv(runMainVariable, "1")
	quoratePath := filepath.Join(t.TempDir(), "quorate")
	if output, err := exec.Command("go", "build", "-o", quoratePath, "quorate/cmd/quorate").CombinedOutput(); err != nil {
		t.Fatalf("build quorate: %v: %s", err, output)
	}
	for flags, expectedCounts := range map[string][]int{
		"direct":                      {1, 0, 0},
		"aggregated":                  {1, 2, 0},
		"aggregated --login password": {1, 2, 0},
		"deployed":                    {1, 2, 6},
		"deployed --proxies 0 --host-proxy relay": {1, 0, 6},
	} {
		t.Run(flags, func(t *testing.T) {
			directory := t.TempDir()
			output, err := runCommand(t, slices.Concat(
				[]string{"run-local", "-q", "--system", "a=" + quoratePath, "--output-dir", directory},
				strings.Fields("--replicas 1 --processes 2 --topology "+flags+" -- fleet --scale 0.002 --data-scale 0.0001 --shards 1 --warmup 0 --duration 500ms"))...)
			testutil.RequireNoError(t, err)
			path := filepath.Join(directory, "a-run1-workload1.json")
			// A process that two results name counts once.
			result := testutil.RequireResult(report.MergeFiles([]string{path, path}))(t)
			counts := []int{len(result.Servers), len(result.Proxies), len(result.HostProxies)}
			if !slices.Equal(counts, expectedCounts) || result.GetCount(report.Requests) == 0 || result.GetCount(report.Errors) > 0 || !strings.Contains(output, "mutual TLS, auth") {
				t.Fatalf("expected TLS, auth, no error, and %v replicas, rack proxies and host proxies:\n%s", expectedCounts, output)
			}
		})
	}
}
