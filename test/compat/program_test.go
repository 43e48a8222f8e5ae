// Package compat runs unmodified etcd clients against five replicas. The script run installs them.
package compat

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"quorate/test/cluster"
)

const programTimeout = 3 * time.Minute

func startCluster(t *testing.T, flags ...string) *cluster.Cluster {
	t.Parallel()
	return cluster.Start(t, cluster.Options{ReplicaCount: 5, Flags: flags})
}

// runProgram returns the combined output of a program, which the error also holds.
func runProgram(name string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), programTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, name, arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s %q: %w\n%s", name, arguments, err, output)
	}
	return strings.TrimSpace(string(output)), err
}

func requireSuccess(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, err := runProgram(name, arguments...)
	if err != nil {
		t.Fatal(err)
	}
	return output
}

func writeFile(t *testing.T, path, content string) string {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}
