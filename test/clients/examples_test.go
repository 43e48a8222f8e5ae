package clients

import (
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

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
			expectExit(t, worker, 0, `(counter=\d+ token=\d+\n){25}`)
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
		watcher.WaitForLog("watch cut off, listing again\nmap[config/c:3]")
	})
}
