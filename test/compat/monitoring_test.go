package compat

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// startArchiverAndStandby returns the URLs of their metrics.
func startArchiverAndStandby(t *testing.T, c *cluster.Cluster) []string {
	location, standby := t.TempDir(), cluster.New(t, cluster.Options{ReplicaCount: 1}).Replicas[0]
	archiverAddress, standbyAddress := standby.Host+":12382", standby.Host+":12381"
	standby.Arguments = append(standby.Arguments, "--standby-of", location, "--listen-health", standbyAddress)
	standby.Start()
	arguments := []string{"archive", "run", "--archive", location, "--listen-metrics", archiverAddress}
	cluster.NewProcess(t, "archiver", append(arguments, c.BuildClientFlags(c.GetEndpoints()...)...)...).Start()
	standby.WaitForLog("loaded a base")
	return []string{"http://" + archiverAddress + "/metrics", "http://" + standbyAddress + "/metrics"}
}

func TestPrometheusAcceptsMetricsAndAlertRules(t *testing.T) {
	c := startCluster(t)
	requireSuccess(t, "promtool", "test", "rules", "testdata/alerts_test.yml")
	var metrics string
	urls := append(startArchiverAndStandby(t, c), c.WaitForLeader().GetURL("/metrics"), c.StartProxy().GetURL("/metrics"))
	for _, url := range urls {
		text := requireSuccess(t, "curl", "--silent", "--fail", "--noproxy", "*", url) + "\n"
		requireSuccess(t, "sh", "-c", `promtool check metrics < "$0"`, writeFile(t, filepath.Join(t.TempDir(), "metrics"), text))
		metrics += text
	}
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`quorate_\w+`).FindAllString(string(rules), -1) {
		if !regexp.MustCompile(`\n` + name + `[ {]`).MatchString(metrics) {
			t.Errorf("an alert rule uses %s, which no process exports", name)
		}
	}
}

func TestPrometheusAnswersEveryDashboardQuery(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{UseTLS: true})
	var targets []string
	for _, replica := range c.Replicas {
		address := replica.Host + ":12381"
		replica.Arguments, targets = append(replica.Arguments, "--listen-health", address), append(targets, address)
	}
	c.StartAll()
	proxyTarget := c.Replicas[0].Host + ":12382"
	c.StartProxy("--listen-health", proxyTarget)
	directory, address := t.TempDir(), c.Replicas[0].Host+":19090"
	config := fmt.Sprintf("scrape_configs: [{job_name: quorate, scrape_interval: 1s, static_configs: [{targets: ['%s']}]}, "+
		"{job_name: quorate-proxies, scrape_interval: 1s, static_configs: [{targets: ['%s']}]}]", strings.Join(targets, "', '"), proxyTarget)
	cluster.StartProgram(t, "prometheus", "prometheus", "--web.listen-address="+address, "--storage.tsdb.path="+directory,
		"--config.file="+writeFile(t, filepath.Join(directory, "config.yml"), config))
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	testutil.RequireNoError(t, json.Unmarshal(testutil.RequireResult(os.ReadFile("../../deploy/grafana-dashboard.json"))(t), &dashboard))
	var queryCount int
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			query := strings.NewReplacer("$job", "quorate", "$proxy_job", "quorate-proxies", "$__rate_interval", "1m").Replace(target.Expr)
			cluster.WaitUntil(t, query+" has a result", func() error {
				output, err := runProgram("promtool", "query", "instant", "http://"+address, query)
				if err == nil && !strings.Contains(output, "=>") {
					return errors.New("the result is empty")
				}
				return err
			})
			queryCount++
		}
	}
	if queryCount == 0 {
		t.Error("the dashboard has no query")
	}
}

// TestPageInChromium stores a screenshot at the path in UI_SCREENSHOT, if that is set.
func TestPageInChromium(t *testing.T) {
	// The stalled watcher must not be cut off before the browser has started.
	c := startCluster(t, "--watch-stall-timeout=10m")
	leader := c.WaitForLeader()
	followers := c.ListReplicasExcept(leader)
	followers[0].Kill()
	joining := c.AddReplica("n6")
	joining.Start()
	client := leader.NewClient()
	// These keys precede those of the locks.
	for group := range 400 {
		var puts []clientv3.Op
		for index := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("data/", group, "/", index), ""))
		}
		testutil.RequireResult(client.Txn(t.Context()).Then(puts...).Commit())(t)
	}
	startCommand := func(arguments ...string) *cluster.Process {
		process := cluster.NewProcess(t, arguments[0], append(arguments, c.BuildClientFlags(leader.ClientAddress)...)...)
		process.Start()
		return process
	}
	const markup = "<img src=x onerror=alert(1)>"
	for index, name := range []string{"jobs/" + markup, "scheduler", "scheduler", "scheduler"} {
		startCommand("elect", name, fmt.Sprintf("<b>host-%d</b>", index))
		cluster.WaitForKeyCount(t, client, name+"/", int64(max(index, 1)))
	}
	lastWaiter := testutil.RequireResult(client.Get(t.Context(), "scheduler/", clientv3.WithLastCreate()...))(t)
	waiterKey := string(lastWaiter.Kvs[0].Key)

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
	requireSuccess(t, "node", "testdata/node/ui_test.js", leader.GetURL(""), leader.Name, markup, followers[1].GetURL(""), waiterKey,
		joining.GetURL(""), fmt.Sprint(leader.GetPID()), fmt.Sprint(followers[1].GetPID()), fmt.Sprint(followers[2].GetPID()))
}
