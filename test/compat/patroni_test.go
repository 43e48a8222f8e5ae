package compat

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"quorate/test/cluster"
)

const patroniConfiguration = `scope: test
name: %[1]s
restapi: {listen: "%[2]s:18008", connect_address: "%[2]s:18008"}
etcd3: {hosts: "%[3]s"}
watchdog: {mode: "off"}
bootstrap:
  dcs: {ttl: 10, loop_wait: 1, retry_timeout: 4}
  initdb: [{auth: trust}, no-sync]
postgresql:
  listen: "%[2]s:15432"
  connect_address: "%[2]s:15432"
  data_dir: %[4]s/data
  bin_dir: %[5]s
  pgpass: %[4]s/pgpass
  basebackup: [{checkpoint: fast}]
  parameters: {unix_socket_directories: %[4]s}
  pg_hba: [local all all trust, host all all 127.0.0.0/8 trust, host replication all 127.0.0.0/8 trust]
  authentication: {superuser: {username: postgres}, replication: {username: replicator, password: test}}
`

// databaseNode is a Patroni process and its PostgreSQL server.
type databaseNode struct {
	patroni       *cluster.Process
	host          string
	binDirectory  string
	commandPrefix []string
	dataDirectory string
}

func startDatabaseNode(t *testing.T, c *cluster.Cluster, name, host string) *databaseNode {
	binDirectories, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	if len(binDirectories) == 0 {
		t.Fatal("PostgreSQL is not installed")
	}
	// The parent of t.TempDir is private to the test's user.
	directory, err := os.MkdirTemp("", "patroni")
	if err != nil {
		t.Fatal(err)
	}
	node := &databaseNode{host: host, binDirectory: binDirectories[0], dataDirectory: directory + "/data"}
	t.Cleanup(func() {
		node.stopDatabase()
		os.RemoveAll(directory)
	})
	node.commandPrefix = []string{"env", "--chdir", directory, "HOME=" + directory}
	if os.Geteuid() == 0 {
		// PostgreSQL refuses to run as root.
		requireSuccess(t, "chown", "postgres", directory)
		node.commandPrefix = append(node.commandPrefix, "setpriv", "--reuid=postgres", "--regid=postgres", "--init-groups", "--pdeathsig=keep")
	}
	configuration := writeFile(t, directory+"/patroni.yml",
		fmt.Sprintf(patroniConfiguration, name, host, strings.Join(c.GetEndpoints(), ","), directory, node.binDirectory))
	node.patroni = cluster.StartProgram(t, name, slices.Concat(node.commandPrefix, []string{"patroni", configuration})...)
	return node
}

func (n *databaseNode) stopDatabase() {
	// The command fails if the server has already stopped.
	_, _ = runProgram(n.commandPrefix[0], slices.Concat(n.commandPrefix[1:], []string{n.binDirectory + "/pg_ctl", "stop", "--mode=immediate", "-D", n.dataDirectory})...)
}

func (n *databaseNode) waitForResult(t *testing.T, statement, expected string) {
	t.Helper()
	cluster.WaitUntil(t, fmt.Sprintf("%q returns %q", statement, expected), func() error {
		output, err := runProgram(n.binDirectory+"/psql", "-XAt", "--host", n.host, "--port=15432", "--username=postgres", "--command", statement)
		if err == nil && output != expected {
			err = fmt.Errorf("result is %q", output)
		}
		return err
	})
}

func TestPatroniFailover(t *testing.T) {
	c := startCluster(t)
	primary := startDatabaseNode(t, c, "first", c.Replicas[0].Host)
	primary.patroni.WaitForLog("the leader with the lock")
	standby := startDatabaseNode(t, c, "second", c.Replicas[1].Host)
	primary.waitForResult(t, "CREATE TABLE jobs AS SELECT 1 AS id", "SELECT 1")
	standby.waitForResult(t, "SELECT count(*) FROM jobs", "1")

	// A failover of the store must not disturb the database.
	c.WaitForLeader().Kill()
	c.WaitUntilReady()
	primary.waitForResult(t, "INSERT INTO jobs VALUES (2)", "INSERT 0 1")
	standby.waitForResult(t, "SELECT count(*), pg_is_in_recovery() FROM jobs", "2|t")
	standby.patroni.WaitForLog("following a leader (first)")

	// The primary's machine dies, so only the expiry of its lease can release the leader key.
	primary.patroni.SendSignal(syscall.SIGKILL)
	primary.stopDatabase()
	standby.waitForResult(t, "INSERT INTO jobs VALUES (3)", "INSERT 0 1")
	standby.waitForResult(t, "SELECT count(*) FROM jobs", "3")
	response, err := c.NewClient().Get(t.Context(), "/service/test/leader")
	if err != nil || response.Count != 1 || string(response.Kvs[0].Value) != "second" {
		t.Fatalf("leader key is %v with error %v, expected the value second", response, err)
	}
}
