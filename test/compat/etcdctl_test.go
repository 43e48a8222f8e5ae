package compat

import (
	"regexp"
	"strings"
	"syscall"
	"testing"

	"quorate/test/cluster"
)

func TestEtcdctl(t *testing.T) {
	c := startCluster(t)
	etcdctl := cluster.BuildTool(t, "etcdctl")
	endpoints := "--endpoints=" + strings.Join(c.GetEndpoints(), ",")
	expectOutput := func(pattern string, arguments ...string) []string {
		t.Helper()
		output := requireSuccess(t, etcdctl, append([]string{endpoints}, arguments...)...)
		match := regexp.MustCompile(pattern).FindStringSubmatch(output)
		if match == nil {
			t.Fatalf("output of etcdctl %q is %q, expected a match of %q", arguments, output, pattern)
		}
		return match
	}
	startEtcdctl := func(name string, arguments ...string) *cluster.Process {
		return cluster.StartProgram(t, name, append([]string{etcdctl, endpoints}, arguments...)...)
	}

	expectOutput(`^OK$`, "put", "config/a", "1")
	expectOutput(`^OK\nconfig/a\n1$`, "put", "config/a", "2", "--prev-kv")
	expectOutput(`^OK$`, "put", "config/b", "3")
	expectOutput(`^config/b\n3\nconfig/a\n2$`, "get", "config/", "--prefix", "--order=DESCEND")
	expectOutput(`^config/a\n1$`, "get", "config/a", "--rev=2")
	startEtcdctl("watch", "watch", "config/", "--prefix", "--rev=3").WaitForLog("PUT\nconfig/a\n2\nPUT\nconfig/b\n3")
	expectOutput(`^2$`, "del", "config/", "--prefix")
	expectOutput(`^compacted revision 4$`, "compact", "4")

	lease := expectOutput(`^lease (\w+) granted with TTL\(60s\)$`, "lease", "grant", "60")[1]
	expectOutput(`^OK$`, "put", "worker", "idle", "--lease", lease)
	expectOutput(`keepalived with TTL\(60\)`, "lease", "keep-alive", "--once", lease)
	expectOutput(`attached keys\(\[worker\]\)`, "lease", "timetolive", "--keys", lease)
	expectOutput(`revoked$`, "lease", "revoke", lease)
	expectOutput(`^$`, "get", "worker")

	expectOutput(`^(\w+, started, n\d, http://\S+, http://\S+, false\n?){5}$`, "member", "list")
	expectOutput(`^(\S+ is healthy.*\n?){5}$`, "endpoint", "health", "--cluster")
	expectOutput(`^(\S+, \w+, 3\.7\..*\n?){5}$`, "endpoint", "status")

	holder := startEtcdctl("holder", "lock", "job")
	holder.WaitForLog("job/")
	waiter := startEtcdctl("waiter", "lock", "job", "echo", "acquired")
	cluster.WaitForKeyCount(t, c.NewClient(), "job/", 2)
	if output := waiter.ReadLog(); output != "" {
		t.Fatalf("output of the waiter is %q while the lock is held, expected none", output)
	}
	holder.SendSignal(syscall.SIGINT)
	waiter.WaitForLog("acquired")

	observer := startEtcdctl("observer", "elect", "--listen", "scheduler")
	first := startEtcdctl("first", "elect", "scheduler", "first")
	observer.WaitForLog("first")
	second := startEtcdctl("second", "elect", "scheduler", "second")
	cluster.WaitForKeyCount(t, c.NewClient(), "scheduler/", 2)
	c.WaitForLeader().Kill()
	c.WaitUntilReady()
	first.SendSignal(syscall.SIGINT)
	second.WaitForLog("second")
	observer.WaitForLog("second")
}
