package compat

import (
	"strconv"
	"testing"

	"quorate/test/cluster"
)

// debianPython is the interpreter that sees Debian's python3-* packages.
const debianPython = "/usr/bin/python3"

func TestNodeEtcd3(t *testing.T) {
	requireSuccess(t, "node", append([]string{"testdata/node/etcd3_test.js"}, startCluster(t).GetEndpoints()...)...)
}

func TestNodeUsesCoordinationThroughGeneratedStubs(t *testing.T) {
	requireSuccess(t, "node", "testdata/node/coordination_test.js", startCluster(t).GetEndpoints()[0])
}

func TestPythonLibraries(t *testing.T) {
	c := startCluster(t)
	follower := c.ListReplicasExcept(c.WaitForLeader())[0]
	for _, script := range []string{"etcd3_test.py", "etcd3gw_test.py"} {
		t.Run(script, func(t *testing.T) {
			requireSuccess(t, debianPython, "testdata/python/"+script, follower.Host, strconv.Itoa(cluster.ClientPort))
		})
	}
}
