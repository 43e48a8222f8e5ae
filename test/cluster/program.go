package cluster

import (
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// StartProgram starts a program other than quorate. It is killed when the test ends.
func StartProgram(t testing.TB, name string, commandLine ...string) *Process {
	t.Helper()
	p := NewProcess(t, name)
	// The path of the test binary follows the prefix, so it becomes $0 and is not executed.
	p.CommandPrefix = []string{"sh", "-c", `unset ` + runMainVariable + `; exec "$@"`}
	p.Arguments = commandLine
	p.Start()
	return p
}

// WaitForKeyCount waits until exactly expectedCount keys start with prefix.
func WaitForKeyCount(t testing.TB, client *clientv3.Client, prefix string, expectedCount int64) {
	t.Helper()
	WaitUntil(t, fmt.Sprintf("%d keys start with %q", expectedCount, prefix), func() error {
		response, err := client.Get(t.Context(), prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		if err == nil && response.Count != expectedCount {
			err = fmt.Errorf("key count is %d", response.Count)
		}
		return err
	})
}
