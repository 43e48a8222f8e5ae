package proxy

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// A datagram socket and a shell function stand in for systemd and systemctl.
func TestUnitReloadReportsTheOutcomeOfTheReplacement(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	for _, tier := range []string{"host", "rack"} {
		unit := testutil.RequireResult(os.ReadFile("../../deploy/quorate-" + tier + "-proxy.service"))(t)
		script := strings.NewReplacer("$$", "$", "/usr/local/bin/quorate", `"$0"`).Replace(string(regexp.MustCompile(`ExecReload=/bin/sh -c '(.*)'`).FindSubmatch(unit)[1]))
		directory := testutil.MakeMemoryDirectory(t)
		notifications := testutil.RequireResult(net.ListenPacket("unixgram", filepath.Join(directory, "notify")))(t)
		defer notifications.Close()
		predecessor, address := c.startReplaceableProxy(c.Replicas[0].ClientAddress)
		startReload := func(extraFlags string) (wait func() error) {
			command := cluster.BuildCommand(newContext(t), []string{"sh", "-c", "systemctl() { cat main-pid; }; " + script})
			command.Dir = directory
			command.Env = append(command.Env, "NOTIFY_SOCKET="+notifications.LocalAddr().String(), "PROXY_FLAGS="+strings.Join(predecessor.Arguments[1:], " ")+extraFlags)
			testutil.RequireNoError(t, command.Start())
			return command.Wait
		}
		if startReload(" --cores 0")() == nil {
			t.Error("a reload with an invalid flag succeeded")
		}

		waitForReload, message := startReload(""), make([]byte, 64)
		testutil.RequireNoError(t, notifications.SetDeadline(time.Now().Add(cluster.Timeout)))
		messageBytes, _, err := notifications.ReadFrom(message)
		testutil.RequireNoError(t, err)
		var mainPID int
		testutil.RequireResult(fmt.Sscanf(string(message[:messageBytes]), "MAINPID=%d", &mainPID))(t)
		t.Cleanup(func() { testutil.RequireNoError(t, syscall.Kill(mainPID, syscall.SIGKILL)) })
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "main-pid"), fmt.Append(nil, mainPID), 0o600))
		testutil.RequireNoError(t, waitForReload())
		requireExitCode(t, predecessor, 0)
		testutil.RequireNoError(t, buildPut(t, dialWithoutRetries(t, address))())
	}
}
