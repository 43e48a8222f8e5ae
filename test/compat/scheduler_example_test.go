package compat

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestSchedulerExampleCompletesEachJobOnceDespiteKills(t *testing.T) {
	t.Parallel()
	const frameCount = 150
	program := filepath.Join(t.TempDir(), "scheduler")
	if output, err := exec.Command("go", "build", "-o", program, "quorate/examples/scheduler").CombinedOutput(); err != nil {
		t.Fatalf("build the example: %v\n%s", err, output)
	}
	c := cluster.Start(t, cluster.Options{ReplicaCount: 3})
	client := c.NewClient()
	endpoints := strings.Join(c.GetEndpoints(), ",")
	startGoProcess := func(name string, arguments ...string) *cluster.Process {
		return cluster.StartProgram(t, name, append([]string{program, "-endpoints", endpoints, "-ttl", "2s"}, arguments...)...)
	}
	startWorkers := func() []*cluster.Process {
		python := cluster.StartProgram(t, "python-worker", "env", "PYTHONPATH=../../python/src", debianPython,
			"../../examples/scheduler/worker.py", "-endpoints", endpoints, "-ttl", "2")
		workers := []*cluster.Process{python, startGoProcess("go-worker"), startGoProcess("go-worker")}
		for _, worker := range workers {
			worker.WaitForLog("rendered frame")
		}
		return workers
	}
	startScheduler := func(frameCount int) *cluster.Process {
		return startGoProcess("scheduler", "-frames", strconv.Itoa(frameCount))
	}

	// Each round's scheduler is killed as soon as it submits, and its successor submits the rest of the round's frames.
	for round := 1; round <= 3; round++ {
		first := startScheduler(round * frameCount / 3)
		cluster.WaitUntil(t, "the scheduler submits", func() error {
			response, err := client.Get(t.Context(), "film/submitted")
			if err == nil && len(response.Kvs) > 0 {
				if count, _ := strconv.Atoi(string(response.Kvs[0].Value)); count > (round-1)*frameCount/3 {
					return nil
				}
			}
			return fmt.Errorf("the counter is %v: %w", response, err)
		})
		first.Kill()
		startScheduler(round * frameCount / 3).WaitForLog("all frames are submitted")
		workers := startWorkers()
		leader := c.WaitForLeader()
		leader.Kill()
		for _, worker := range workers {
			worker.Kill()
		}
		leader.Start()
		leader.WaitUntilReady()
	}
	startGoProcess("go-worker")
	startGoProcess("go-worker")
	startGoProcess("go-worker")
	cluster.WaitForKeyCount(t, client, "film/frames/items/", 0)

	results := testutil.RequireResult(client.Get(t.Context(), "film/results/", clientv3.WithPrefix()))(t).Kvs
	for _, result := range results {
		if result.Version != 1 {
			t.Errorf("%s was written %d times, expected once", result.Key, result.Version)
		}
	}
	if len(results) != frameCount {
		t.Errorf("%d frames have a result, expected %d", len(results), frameCount)
	}
}
