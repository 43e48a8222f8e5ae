package docs

import (
	"slices"
	"testing"
)

func TestManualListsEveryKnownIssue(t *testing.T) {
	sources := readFiles(t, "internal/*/*_test.go", "internal/*/*/*_test.go", "test/*/*_test.go", "test/*/*/*_test.go")
	tested := findCaptures(t, `(?m)^func (TestKnownIssue\w+)\(`, sources)
	listed := findCaptures(t, "`(TestKnownIssue\\w+)`", readFiles(t, "docs/known-issues.md"))
	for _, name := range slices.Concat(tested, listed) {
		if isTested, isListed := slices.Contains(tested, name), slices.Contains(listed, name); !isTested || !isListed {
			t.Errorf("%s: exists is %v, and listed in docs/known-issues.md is %v", name, isTested, isListed)
		}
	}
}
