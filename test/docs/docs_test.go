package docs

import (
	"flag"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quorate/internal/cli"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

var (
	repository   = os.DirFS("../..")
	shouldUpdate = flag.Bool("update", false, "generate docs/flags.txt")
)

// readFiles returns the concatenated content of the files that match patterns.
func readFiles(t *testing.T, patterns ...string) string {
	t.Helper()
	var content strings.Builder
	for _, filePath := range listFiles(t, patterns...) {
		content.Write(testutil.RequireResult(fs.ReadFile(repository, filePath))(t))
	}
	return content.String()
}

func listFiles(t *testing.T, patterns ...string) (filePaths []string) {
	t.Helper()
	for _, pattern := range patterns {
		filePaths = append(filePaths, testutil.RequireResult(fs.Glob(repository, pattern))(t)...)
	}
	return filePaths
}

// findCaptures returns the first group of each match of pattern, and requires that there is one.
func findCaptures(t *testing.T, pattern, text string) (captures []string) {
	t.Helper()
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		captures = append(captures, match[1])
	}
	if len(captures) == 0 {
		t.Fatalf("pattern %s has no match in %.100q", pattern, text)
	}
	return captures
}

func TestFlagReferenceIsCurrent(t *testing.T) {
	t.Setenv("GOMAXPROCS", "") // It would set the default of `proxy --cores`.
	reference := cli.FormatFlagReference()
	if *shouldUpdate {
		testutil.RequireNoError(t, os.WriteFile("../../docs/flags.txt", []byte(reference), 0o644))
	}
	if readFiles(t, "docs/flags.txt") != reference {
		t.Error("docs/flags.txt differs from the commands; run `go test ./test/docs -update`")
	}
}

func TestHelpEndsWithItsDetails(t *testing.T) {
	for _, filePath := range listFiles(t, "internal/cli/help/*") {
		arguments := strings.SplitN(strings.TrimSuffix(path.Base(filePath), ".txt"), "-", 2)
		help := testutil.RequireResult(cluster.RunQuorate(append(arguments, "--help")...))(t)
		if !strings.HasSuffix(help, readFiles(t, filePath)) {
			t.Errorf("help of %q does not end with %s", arguments, filePath)
		}
	}
}

func TestManualStaysShort(t *testing.T) {
	for pattern, maxWordCount := range map[string]int{"README.md": 1199, "docs/*.md": 20000} {
		if wordCount := len(strings.Fields(readFiles(t, pattern))); wordCount > maxWordCount {
			t.Errorf("%s has %d words, expected at most %d; move details to a doc.go or a command's help", pattern, wordCount, maxWordCount)
		}
	}
}

func TestArchitectureNamesEveryPackage(t *testing.T) {
	names := findCaptures(t, "`(\\w+)`", readFiles(t, "docs/architecture.md"))
	for _, filePath := range listFiles(t, "internal/*/*.go", "internal/*/*/*.go") {
		if directory := path.Dir(filePath); !strings.HasPrefix(directory, "internal/bench/") && !slices.Contains(names, path.Base(directory)) {
			t.Fatalf("docs/architecture.md does not name %s", directory)
		}
	}
}
