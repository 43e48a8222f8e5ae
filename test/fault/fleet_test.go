package fault

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quorate/internal/bench/report"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// fleetLoad is a `quorate-bench fleet` process, which checks its own answers.
type fleetLoad struct {
	t                   testing.TB
	command             *exec.Cmd
	logPath, resultPath string
	result              report.Result
}

// startFleet returns when the measurement has begun.
func startFleet(t testing.TB, connectionFlags []string) *fleetLoad {
	directory := t.TempDir()
	f := &fleetLoad{t: t, logPath: filepath.Join(directory, "fleet.log"), resultPath: filepath.Join(directory, "fleet.json")}
	f.command = buildChildCommand(runBenchVariable, slices.Concat([]string{
		"fleet", "--scale", fmt.Sprint(*fleetScale), "--json", f.resultPath,
		"--warmup", "0s", "--duration", "1000h", "--drain-timeout", cluster.Timeout.String(),
	}, connectionFlags, strings.Fields(*fleetFlags))...)
	logFile, err := os.Create(f.logPath)
	testutil.RequireNoError(t, err)
	defer logFile.Close()
	f.command.Stdout, f.command.Stderr = logFile, logFile
	testutil.RequireNoError(t, f.command.Start())
	t.Cleanup(func() { _, _ = f.command.Process.Kill(), f.command.Wait() })
	// The preload of a large scale may exceed one timeout.
	for log, progress := "", ""; strings.Count(progress, "\n") < 2; _, progress, _ = strings.Cut(log, "share started") {
		previous := log
		cluster.WaitUntil(t, "the fleet prints its next line", func() error {
			if log = f.readLog(); log == previous {
				return errors.New(log)
			}
			return nil
		})
	}
	return f
}

func (f *fleetLoad) readLog() string {
	log, err := os.ReadFile(f.logPath)
	testutil.RequireNoError(f.t, err)
	return string(log[max(len(log)-8000, 0):])
}

// stopAndCheck ends the load, and fails the test if the fleet saw a violation or lost a live lease.
func (f *fleetLoad) stopAndCheck() {
	if err := errors.Join(f.command.Process.Signal(os.Interrupt), f.command.Wait()); err != nil {
		f.t.Errorf("fleet: %v\n%s", err, f.readLog())
	}
	content, err := os.ReadFile(f.resultPath)
	testutil.RequireNoError(f.t, errors.Join(err, json.Unmarshal(content, &f.result)))
	f.t.Logf("fleet: %v", f.result.Counters)
	if lostCount := f.result.Counters["leases_lost"]; lostCount > 0 {
		f.t.Errorf("the fleet lost %d live leases, %d of them because the generator was late\n%s", lostCount, f.result.Counters["leases_unrenewed"], f.readLog())
	}
}
