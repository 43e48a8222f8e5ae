package command

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/bench/endurance"
	"quorate/internal/bench/report"
	"quorate/internal/launcher"
	"quorate/internal/testutil"
)

func countLogMatches(t *testing.T, pathPattern, linePattern string) (count int) {
	for _, path := range testutil.RequireResult(filepath.Glob(pathPattern))(t) {
		count += len(regexp.MustCompile(linePattern).FindAllString(launcher.ReadLog(path), -1))
	}
	return count
}

func TestEnduranceInjectsEachFaultWithoutViolation(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the stalled disk needs root")
	}
	t.Setenv(runMainVariable, "1")
	directory := t.TempDir()
	program := filepath.Join(directory, "quorate")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", program, "quorate/cmd/quorate")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build quorate: %v: %s", err, output)
	}
	output, err := runCommand(t, "run-local", "-q", "--system", "q="+program, "--output-dir", directory,
		"--replicas", "3", "--proxies", "4", "--processes", "2", "--",
		"endurance", "--scale", "0.001", "--shards", "1", "--warmup", "0", "--duration", "12s",
		"--fault-duration", "4s", "--expiry-tolerance", "1m", "--drain-timeout", "1m")
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	result := testutil.RequireResult(report.MergeFiles([]string{filepath.Join(directory, "q-run1-workload1.json")}))(t)
	plot := string(testutil.RequireResult(os.ReadFile(filepath.Join(directory, "q-run1-workload1.svg")))(t))
	for name, minSeconds := range map[string]float64{
		endurance.RestartReplicas: 0, endurance.RestartProxies: 0, endurance.Backup: 0, endurance.DestroyReplica: 0,
		endurance.FreezeLeader: 4, endurance.StallDisk: 4, endurance.LoseHosts: 1,
	} {
		isInjected := slices.ContainsFunc(result.Endurance.Faults, func(fault report.Fault) bool {
			return fault.Name == name && fault.EndSeconds-fault.StartSeconds >= minSeconds
		})
		if !isInjected || !strings.Contains(plot, name) {
			t.Errorf("the result or the plot lacks fault %s of at least %g s:\n%s", name, minSeconds, output)
		}
	}
	for _, evidence := range []struct {
		filePattern, linePattern string
		minCount                 int
	}{
		{"q-run1-n*.log", "shutting down", 3},
		{"*-rack*.log", "serving clients", 2 * 4},
		{"q-run1-n*.log", "action=snapshot.save", 1},
		// Each replica starts empty, and the destroyed one does so again.
		{"q-run1-n*.log", "no witness matches the disk", 3 + 1},
		// The restart ends term 1, and the frozen leader is replaced.
		{"q-run1-n*.log", `leader elected.* term=([3-9]|\d\d)`, 1},
	} {
		count := countLogMatches(t, filepath.Join(directory, evidence.filePattern), evidence.linePattern)
		if count < evidence.minCount {
			t.Errorf("the logs have %d matches, expected %+v", count, evidence)
		}
	}
	hasSuccess := func(second report.SecondOutcomes) bool { return second.Requests > second.Failed }
	if len(result.Endurance.Seconds) < 12 || !slices.ContainsFunc(result.Endurance.Seconds, hasSuccess) {
		t.Errorf("expected the requests of each second, got %+v", result.Endurance.Seconds)
	}
}

func TestEnduranceRejectsInvalidArguments(t *testing.T) {
	absentEndpoint := " --endpoints unix:" + filepath.Join(t.TempDir(), "absent")
	for commandLine, expected := range map[string]string{
		"endurance" + absentEndpoint:                                          "needs --fault-command",
		"endurance --fault-command /nonexistent" + absentEndpoint:             "--fault-command:",
		"endurance --fault-command true --fault-duration 0s" + absentEndpoint: "--fault-duration is 0s",
		"run-local --system e=echo-server -- endurance":                       "is not Quorate",
		"run-local --system q=true --replicas 2 -- endurance":                 "--replicas is 2",
	} {
		_, err := runCommand(t, strings.Fields(commandLine)...)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s returned %v, expected an error with %q", commandLine, err, expected)
		}
	}
}

func TestFaultCommandGetsNameAndSeconds(t *testing.T) {
	program := filepath.Join(t.TempDir(), "inject")
	testutil.RequireNoError(t, os.WriteFile(program, []byte("#!/bin/sh\ntest \"$*\" = 'freeze-leader 12'\n"), 0o700))
	injectFault := testutil.RequireResult(endurance.NewCommandInjector(program))(t)
	testutil.RequireNoError(t, injectFault(t.Context(), endurance.FreezeLeader, 12*time.Second))
	if injectFault(t.Context(), endurance.StallDisk, 12*time.Second) == nil {
		t.Error("a program that exits with 1 caused no error")
	}
}
