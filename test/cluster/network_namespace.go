package cluster

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// RerunInNetworkNamespace returns true after the test has run again in a new namespace, whose loopback interface serves 10.9.0.0/24.
func RerunInNetworkNamespace(t *testing.T) bool {
	const variable = "IS_IN_NETWORK_NAMESPACE"
	if os.Getenv(variable) != "" {
		return false
	}
	if _, err := exec.LookPath("ip"); err != nil || os.Geteuid() != 0 {
		t.Skip("a network namespace needs root and iproute2")
	}
	command := exec.Command("sh", "-c", `ip link set lo up && ip address add 10.9.0.254/24 dev lo && exec "$0" -test.v -test.run "^$1\$"`, os.Args[0], t.Name())
	command.Env, command.SysProcAttr = append(os.Environ(), variable+"=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	output, err := command.CombinedOutput()
	if t.Logf("\n%s", output); err != nil {
		t.Fatal(err)
	}
	return true
}
