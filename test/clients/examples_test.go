package clients

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestReadmeWorkerBuildsOutsideCheckoutAndRuns(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	checkout, directory := testutil.RequireResult(filepath.Abs("../.."))(t), t.TempDir()
	readFile := func(name string) string {
		return string(testutil.RequireResult(os.ReadFile(filepath.Join(checkout, name)))(t))
	}
	_, source, _ := strings.Cut(readFile("README.md"), "```go\n")
	source, _, _ = strings.Cut(source, "```")
	// The checkout's requirements stand in for `go mod tidy`, which needs the network.
	for name, content := range map[string]string{
		"main.go": strings.Replace(source, "127.0.0.1:2379", c.GetEndpoints()[0], 1),
		"go.mod":  strings.Replace(readFile("go.mod"), "module quorate", "module worker", 1) + fmt.Sprintf("require quorate v0.0.0\nreplace quorate => %q\n", checkout),
		"go.sum":  readFile("go.sum"),
	} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	if output, err := exec.Command("go", "build", "-C", directory).CombinedOutput(); err != nil {
		t.Fatalf("build the worker: %v\n%s", err, output)
	}
	client := c.NewClient()
	testutil.RequireResult(client.Put(t.Context(), "config/mode", "fast"))(t)
	testutil.RequireResult(callLock(t.Context(), client, "jobs/a", grantLease(t, client)))(t)
	testutil.RequireResult(tryLock(t.Context(), client, "jobs/c", grantLease(t, client)))(t)
	expectExit(t, cluster.StartProgram(t, "worker", filepath.Join(directory, "worker")), 0, ".* jobs/b token 5 error <nil>")
	if keyValues := testutil.RequireResult(client.Get(t.Context(), "results/jobs/b"))(t).Kvs; len(keyValues) != 1 || string(keyValues[0].Value) != "fast" {
		t.Fatalf("result is %v, expected the value fast", keyValues)
	}
	requireKeyCount(t, t.Context(), client, "jobs/b", 0)
}

func TestExamples(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	if output, err := exec.Command("go", "build", "-o", directory, "quorate/examples/...").CombinedOutput(); err != nil {
		t.Fatalf("build the examples: %v\n%s", err, output)
	}
	c := cluster.Start(t, cluster.Options{})
	client := c.NewClient()
	startExample := func(t *testing.T, name string, arguments ...string) *cluster.Process {
		commandLine := []string{filepath.Join(directory, name), "-endpoints", strings.Join(c.GetEndpoints(), ",")}
		return cluster.StartProgram(t, name, append(commandLine, arguments...)...)
	}

	t.Run("FencedWorker", func(t *testing.T) {
		var workers []*cluster.Process
		for range 4 {
			workers = append(workers, startExample(t, "fenced-worker", "-jobs", "25"))
		}
		for _, worker := range workers {
			expectExit(t, worker, 0, `(counter=\d+ token=\d+\n?){25}`)
		}
		if counter := testutil.RequireResult(client.Get(t.Context(), "counter"))(t).Kvs[0].Value; string(counter) != "100" {
			t.Fatalf("counter is %s, expected 100", counter)
		}
	})

	t.Run("LeaderElection", func(t *testing.T) {
		first := startExample(t, "leader-election", "-name", "first", "-ttl", "3")
		first.WaitForLog("first leads")
		second := startExample(t, "leader-election", "-name", "second")
		first.Kill()
		second.WaitForLog("second leads")
		second.SendSignal(syscall.SIGTERM)
		expectExit(t, second, 0, `second leads with token \d+`)
		cluster.WaitForKeyCount(t, client, "scheduler/", 0)
	})

	t.Run("ConfigWatcher", func(t *testing.T) {
		testutil.RequireResult(client.Put(t.Context(), "config/a", "1"))(t)
		watcher := startExample(t, "config-watcher")
		watcher.WaitForLog("map[config/a:1]")
		testutil.RequireResult(client.Put(t.Context(), "config/b", "2"))(t)
		watcher.WaitForLog("map[config/a:1 config/b:2]")

		// The restart ends the paused watcher's stream, and the compaction removes its resume revision.
		watcher.Pause()
		for _, replica := range c.Replicas {
			replica.Kill()
		}
		c.StartAll()
		client := c.NewClient()
		testutil.RequireResult(client.Delete(t.Context(), "config/", clientv3.WithPrefix()))(t)
		revision := testutil.RequireResult(client.Put(t.Context(), "config/c", "3"))(t).Header.Revision
		testutil.RequireResult(client.Compact(t.Context(), revision))(t)
		// A linearizable read on every replica ensures that each has applied the compaction.
		c.WaitUntilReady()
		watcher.Resume()
		watcher.WaitForLog("map[config/c:3]")
		if !slices.ContainsFunc(c.Replicas, func(replica *cluster.Replica) bool {
			return regexp.MustCompile(`quorate_watch_cut_offs_total{reason="compacted"} [1-9]`).Match(replica.FetchPage("/metrics"))
		}) {
			t.Error("no replica cut off a watch, expected the watcher to list the keys again after that")
		}
	})
}
