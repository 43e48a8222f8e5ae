package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"quorate/internal/service/api"
	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// previousRelease is the last commit that supports only cluster version 1.
const previousRelease = "237f258"

var buildDirectory string

func TestMain(m *testing.M) {
	m.Run()
	os.RemoveAll(buildDirectory)
}

// buildPreviousRelease builds from git history, and returns the binary's path.
var buildPreviousRelease = sync.OnceValues(func() (_ string, err error) {
	if buildDirectory, err = os.MkdirTemp("", "quorate-release-"); err != nil {
		return "", err
	}
	const script = `git -C ../.. archive "$0" | tar -x -C "$1" && go -C "$1" build -buildvcs=false ./cmd/quorate`
	if output, err := exec.Command("sh", "-c", script, previousRelease, buildDirectory).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build commit %s, which a shallow clone lacks: %w\n%s", previousRelease, err, output)
	}
	return filepath.Join(buildDirectory, "quorate"), nil
})

// getPreviousReleasePrefix returns the Process.CommandPrefix that runs the previous release instead of the test binary.
func getPreviousReleasePrefix(t *testing.T) []string {
	return []string{"sh", "-c", `shift; exec "$0" "$@"`, testutil.RequireResult(buildPreviousRelease())(t)}
}

func startPreviousRelease(t *testing.T, options cluster.Options) *cluster.Cluster {
	options.GetCommandPrefix = func(int) []string { return getPreviousReleasePrefix(t) }
	return cluster.Start(t, options)
}

// waitForVersion waits until `quorate status` shows every member healthy and at the expected cluster version.
func waitForVersion(t *testing.T, c *cluster.Cluster, expected fsm.Version) {
	t.Helper()
	cluster.WaitUntil(t, fmt.Sprint("the cluster version is ", expected), func() error {
		output, err := c.RunQuorate("status", "--json")
		if err != nil {
			return err
		}
		var members []api.VersionInfo
		testutil.RequireNoError(t, json.Unmarshal([]byte(output), &members))
		for index := range c.Replicas {
			if members[index].ClusterVersion != expected || members[index].Release == "" {
				return fmt.Errorf("members are %+v", members)
			}
		}
		return nil
	})
}
