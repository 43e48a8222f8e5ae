// Package docs tests that the manual refers only to files, headings, tests and flags that exist.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

var repository = os.DirFS("../..")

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

func TestLinksResolve(t *testing.T) {
	linkPattern, punctuation := regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`), regexp.MustCompile(`[^\w -]`)
	for _, page := range listFiles(t, "*.md", "docs/*.md", "journal/*.md") {
		for _, link := range linkPattern.FindAllStringSubmatch(readFiles(t, page), -1) {
			target, anchor := page, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(page), link[1])
			}
			hasAnchor := func(heading string) bool {
				return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-") == anchor
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("link in %s: %v", page, err)
			} else if anchor != "" && !slices.ContainsFunc(findCaptures(t, `(?m)^#+ (.+)$`, readFiles(t, target)), hasAnchor) {
				t.Errorf("link in %s: %s has no heading #%s", page, target, anchor)
			}
		}
	}
}

func TestGuaranteesNameExistingTests(t *testing.T) {
	// A reference has the form "fault: `KillAnyTwo`, `PowerLoss`".
	for _, reference := range findCaptures(t, "[|;] ([\\w/]+: `[^|;]+)", readFiles(t, "docs/guarantees.md")) {
		directory, names, _ := strings.Cut(reference, ":")
		source := readFiles(t, directory+"/*_test.go", "test/"+directory+"/*_test.go", "internal/"+directory+"/*_test.go", "internal/*/"+directory+"/*_test.go")
		for _, name := range findCaptures(t, "`(\\w+)`", names) {
			if !strings.Contains(source, "func Test"+name+"(") {
				t.Errorf("%s has no test Test%s", directory, name)
			}
		}
	}
}

func TestServerFlagsAreDocumented(t *testing.T) {
	for command, page := range map[string]string{"serve": "docs/configuration.md", "dev": "docs/configuration.md", "proxy": "docs/proxy.md"} {
		help := testutil.RequireResult(cluster.RunQuorate(command, "--help"))(t)
		for _, flag := range findCaptures(t, `(?m)^      (--[a-z-]+) `, help) {
			if !strings.Contains(readFiles(t, page), "`"+flag+"`") {
				t.Errorf("%s lacks the flag %s of quorate %s", page, flag, command)
			}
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
