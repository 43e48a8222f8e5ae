package compat

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"quorate/test/cluster"
)

func TestPrometheusAcceptsMetricsAndAlertRules(t *testing.T) {
	c := startCluster(t)
	requireSuccess(t, "promtool", "test", "rules", "testdata/alerts_test.yml")
	metrics := requireSuccess(t, "curl", "--silent", "--fail", "--noproxy", "*", c.WaitForLeader().GetURL("/metrics"))
	requireSuccess(t, "sh", "-c", `promtool check metrics < "$0"`, writeFile(t, filepath.Join(t.TempDir(), "metrics"), metrics+"\n"))
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`quorate_\w+`).FindAllString(string(rules), -1) {
		if !regexp.MustCompile(`\n` + name + `[ {]`).MatchString(metrics) {
			t.Errorf("an alert rule uses %s, which the leader does not export", name)
		}
	}
}

// TestPageInChromium stores a screenshot at the path in UI_SCREENSHOT, if that is set.
func TestPageInChromium(t *testing.T) {
	// The stalled watcher must not be cut off before the browser has started.
	c := startCluster(t, "--watch-stall-timeout=10m")
	leader := c.WaitForLeader()
	c.ListReplicasExcept(leader)[0].Kill()
	client := leader.NewClient()
	startCommand := func(arguments ...string) *cluster.Process {
		process := cluster.NewProcess(t, arguments[0], append(arguments, c.BuildClientFlags(leader.ClientAddress)...)...)
		process.Start()
		return process
	}
	const markup = "<img src=x onerror=alert(1)>"
	for _, name := range []string{"jobs/" + markup, "scheduler", "scheduler", "scheduler"} {
		startCommand("elect", name, "<b>host-1</b>")
	}
	cluster.WaitForKeyCount(t, client, "", 4)

	// A paused watcher stalls once the values have filled its buffers.
	watcher := startCommand("watch", "--prefix", "config/"+markup, "--after-revision", "1")
	putValue := func(key string, valueBytes int) {
		if _, err := client.Put(t.Context(), key, strings.Repeat("x", valueBytes)); err != nil {
			t.Fatal(err)
		}
	}
	putValue("config/"+markup, 1)
	watcher.WaitForLog("PUT")
	watcher.Pause()
	for range 40 {
		putValue("config/"+markup, 1<<20)
	}
	requireSuccess(t, "node", "testdata/node/ui_test.js", leader.GetURL(""), leader.Name, markup)
}
