// Package release tests the binaries that a user gets, outside the checkout. It builds the committed HEAD.
package release

import (
	"context"
	"debug/elf"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"quorate/internal/state/fsm"
	"quorate/test/cluster"
	"quorate/test/docs"
)

func runProgram(t *testing.T, directory string, commandLine ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 10*cluster.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, commandLine[0], commandLine[1:]...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%q: %v\n%s", commandLine, err, output)
	}
	return strings.TrimSpace(string(output))
}

func TestBinariesServeOutsideCheckout(t *testing.T) {
	clone, extracted := t.TempDir(), t.TempDir()
	runProgram(t, clone, "git", "clone", "--quiet", "file://"+runProgram(t, ".", "git", "rev-parse", "--show-toplevel"), ".")
	t.Run("Clone", func(t *testing.T) {
		runProgram(t, clone, "make", "build")
		checkMainJob(t, filepath.Join(clone, "bin/quorate"))
	})
	t.Run("Archive", func(t *testing.T) {
		runProgram(t, clone, "make", "release", "VERSION=v9.9.9")
		runProgram(t, clone+"/dist", "sha256sum", "--check", "SHA256SUMS")
		for architecture, machine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
			name := "quorate-v9.9.9-linux-" + architecture
			runProgram(t, extracted, "tar", "-xf", filepath.Join(clone, "dist", name+".tar.gz"))
			checkStaticBinary(t, filepath.Join(extracted, name, "quorate"), machine)
			runProgram(t, filepath.Join(extracted, name), "ls", "CHANGELOG.md", "docs/operations.md", "python/pyproject.toml", "python/src/quorate/py.typed")
			for _, err := range docs.ListBrokenLinks(os.DirFS(filepath.Join(extracted, name)), "*.md", "docs/*.md") {
				t.Error(err)
			}
		}
		if err := os.RemoveAll(clone); err != nil {
			t.Fatal(err)
		}
		binary := filepath.Join(extracted, "quorate-v9.9.9-linux-"+runtime.GOARCH, "quorate")
		if version := runProgram(t, extracted, binary, "version"); !strings.HasPrefix(version, "quorate v9.9.9 ") {
			t.Errorf("version is %q, expected v9.9.9", version)
		}
		checkMainJob(t, binary)
		checkEarlierData(t, binary)
		checkSchedulerExample(t, filepath.Dir(binary))
	})
}

// checkEarlierData restores the backup and the data directories that each earlier release wrote. test/upgrade compares their content.
func checkEarlierData(t *testing.T, binary string) {
	for version := fsm.VersionInitial; version < fsm.NewestVersion; version++ {
		directory := t.TempDir()
		runProgram(t, ".", "tar", "-xzf", fmt.Sprintf("../upgrade/testdata/version%d.tar.gz", version), "-C", directory)
		for source, description := range map[string]string{"backup": "snapshot.txt", "snapshot": "snapshot.txt", "log-only": "log-only.txt"} {
			// The description lists the keys of locks separately, of which a restore keeps only the try-lock.
			const countKeys = `NR == 1 { count = $1 } $1 == "locks/try" { count++ } END { print "wrote", count, "keys" }`
			expected := runProgram(t, directory, "awk", countKeys, description)
			if output := runProgram(t, directory, binary, "snapshot", "restore", source, "--data-dir", source+".restored", "--restore-delay", "5m"); !strings.Contains(output, expected) {
				t.Errorf("restore of %s of version %d printed %q, expected %q", source, version, output, expected)
			}
		}
	}
}

func checkStaticBinary(t *testing.T, path string, expectedMachine elf.Machine) {
	file, err := elf.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	isDynamic := slices.ContainsFunc(file.Progs, func(segment *elf.Prog) bool { return segment.Type == elf.PT_INTERP })
	if isDynamic || file.Machine != expectedMachine {
		t.Errorf("%s has machine %v and isDynamic %t, expected a static binary for %v", path, file.Machine, isDynamic, expectedMachine)
	}
}

// startDevCluster starts five replicas.
func startDevCluster(t *testing.T, directory, binary string) (dev *cluster.Process, basePort int) {
	// The range lies below the ephemeral ports, and above those of the other tests.
	basePort = 31000 + 50*rand.IntN(30)
	dev = cluster.StartProgram(t, "dev", "env", "--chdir", directory, binary, "dev", "--base-port", strconv.Itoa(basePort))
	dev.WaitForLog("ready: ")
	return dev, basePort
}

func stopDevCluster(t *testing.T, dev *cluster.Process) {
	dev.SendSignal(syscall.SIGINT)
	if exitCode := dev.WaitForExit(); exitCode != 0 {
		t.Errorf("exit code of dev is %d, expected 0", exitCode)
	}
}

// checkSchedulerExample runs the recipe of docs/recipes.md with only the unpacked archive in releaseDirectory.
// The Go worker is built in another module, as docs/go.md says.
func checkSchedulerExample(t *testing.T, releaseDirectory string) {
	module, binary := t.TempDir(), filepath.Join(releaseDirectory, "quorate")
	runProgram(t, releaseDirectory, "go", "build", "./...")
	runProgram(t, module, "cp", filepath.Join(releaseDirectory, "examples/scheduler/main.go"), filepath.Join(releaseDirectory, "go.sum"), ".")
	runProgram(t, module, "go", "mod", "init", "worker")
	runProgram(t, module, "go", "mod", "edit", "-require", "quorate@v0.0.0", "-replace", "quorate="+releaseDirectory)
	// Unlike `go mod tidy`, this downloads no modules for the tests of dependencies.
	runProgram(t, module, "go", "build", "-mod=mod")

	dev, basePort := startDevCluster(t, module, binary)
	endpoint := fmt.Sprintf("127.0.0.1:%d", basePort)
	for frame, worker := range [][]string{
		{filepath.Join(module, "worker")},
		{"env", "--chdir", releaseDirectory, "PYTHONPATH=python/src", "/usr/bin/python3", "examples/scheduler/worker.py"},
	} {
		runProgram(t, releaseDirectory, "go", "run", "./examples/scheduler", "-frames", strconv.Itoa(frame+1), "-endpoints", endpoint)
		process := cluster.StartProgram(t, "worker", append(worker, "-endpoints", endpoint)...)
		process.WaitForLog(fmt.Sprintf("rendered frame %d", frame))
		process.SendSignal(syscall.SIGINT)
		process.WaitForExit()
	}
	for key, expected := range map[string]string{"film/results/0": "scene 0 by Go", "film/results/1": "scene 0 by Python"} {
		if value := runProgram(t, module, binary, "get", key, "--endpoints", endpoint); value != expected {
			t.Errorf("%s is %q, expected %q", key, value, expected)
		}
	}
	stopDevCluster(t, dev)
}

// checkMainJob checks a lock, a fenced write, a read, a watch and an expiry.
func checkMainJob(t *testing.T, binary string) {
	directory := t.TempDir()
	dev, basePort := startDevCluster(t, directory, binary)
	for index, step := range []struct {
		arguments []string
		expected  string
	}{
		{[]string{"lock", "job", "--", binary, "put", "result", "done"}, "3"},
		{[]string{"get", "result"}, "done"},
		{[]string{"put", "worker", "idle", "--ttl", "2s"}, "5"},
		{[]string{"watch", "worker", "--after-revision", "1", "--count", "2"}, "5\tPUT\tworker\tidle\n6\tDELETE\tworker"},
	} {
		environment := fmt.Sprintf("QUORATE_ENDPOINTS=127.0.0.1:%d", basePort+10*index)
		if output := runProgram(t, directory, slices.Concat([]string{"env", environment, binary}, step.arguments)...); output != step.expected {
			t.Errorf("output of %q is %q, expected %q", step.arguments, output, step.expected)
		}
	}
	stopDevCluster(t, dev)
}
