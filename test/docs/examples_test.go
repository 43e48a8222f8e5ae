package docs

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// listCodeBlocks returns the fenced blocks of a language in the pages that match patterns.
func listCodeBlocks(t *testing.T, language string, patterns ...string) []string {
	t.Helper()
	return findCaptures(t, "(?s)```"+language+"\n(.*?)```", readFiles(t, patterns...))
}

// runScript runs script in bash, which stops at the first failure, and returns its standard output.
func runScript(t *testing.T, script string, environment ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*cluster.Timeout)
	defer cancel()
	var errorOutput strings.Builder
	command := exec.CommandContext(ctx, "bash", "-e", "-o", "pipefail", "-c", script)
	command.Env = append(os.Environ(), environment...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		t.Fatalf("script failed: %v\n%s\n%s%s", err, script, output, errorOutput.String())
	}
	return string(output)
}

// goSnippetHeader precedes a block that has only declarations.
const goSnippetHeader = `package main

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
	"quorate/client"
)

var _, _, _, _ = context.Cause, fmt.Sprint, clientv3.OpPut, client.New

`

func TestGoExamplesCompile(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	replacements := map[string]string{}
	var packages []string
	for index, source := range listCodeBlocks(t, "go", "README.md", "docs/*.md") {
		if !strings.HasPrefix(source, "package main") {
			source = goSnippetHeader + source
		}
		name := fmt.Sprint("snippet", index)
		sourcePath := filepath.Join(directory, name+".go")
		testutil.RequireNoError(t, os.WriteFile(sourcePath, []byte(strings.Replace(source, "main", name, 1)), 0o600))
		replacements[filepath.Join(name, "snippet.go")] = sourcePath
		packages = append(packages, "./"+name)
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	overlay := testutil.RequireResult(json.Marshal(map[string]any{"Replace": replacements}))(t)
	testutil.RequireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	runScript(t, "go build -overlay "+overlayPath+" "+strings.Join(packages, " "))
}

// python/tests runs the first example of docs/python.md.
func TestPythonExamplesCompile(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	for _, source := range listCodeBlocks(t, "python", "docs/*.md") {
		runScript(t, `python3 -c 'import sys; compile(sys.argv[1], "example", "exec")' "$SOURCE"`, "SOURCE="+source)
	}
}

func TestShellExamplesParse(t *testing.T) {
	for _, source := range listCodeBlocks(t, "sh", "README.md", "docs/*.md") {
		runScript(t, `bash -n -v -c "$SOURCE"`, "SOURCE="+source)
	}
}

// The comment lines of each block are its expected output.
func TestStartPageRunsAgainstDevCluster(t *testing.T) {
	t.Parallel()
	if cluster.RerunInNetworkNamespace(t) { // The page uses the default ports.
		return
	}
	dev := cluster.NewProcess(t, "dev", "dev", "--", "--witness-dir", testutil.MakeMemoryDirectory(t))
	dev.Start()
	dev.WaitForLog("ready: ")
	defer dev.Stop()

	quorate := cluster.BuildCommand(t.Context(), nil)
	directory := t.TempDir()
	testutil.RequireNoError(t, os.Symlink(quorate.Path, filepath.Join(directory, "quorate")))
	// The long timeouts keep a busy machine from failing a call or losing a lock.
	environment := append(slices.Clone(quorate.Env),
		"PATH="+directory+":"+os.Getenv("PATH"),
		fmt.Sprint("QUORATE_TIMEOUT=", cluster.Timeout),
		fmt.Sprint("QUORATE_TTL=", cluster.Timeout),
	)
	for _, script := range listCodeBlocks(t, "sh", "docs/start.md") {
		expected := strings.Join(findCaptures(t, `(?m)^# (.*)$`, script), "\n")
		if output := strings.TrimSpace(runScript(t, script, environment...)); output != expected {
			t.Fatalf("output is %q, expected %q, for:\n%s", output, expected, script)
		}
	}
}
