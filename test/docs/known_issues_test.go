package docs

import (
	"slices"
	"testing"
)

// The README lists Quorate's bugs, the guarantees list its limits, and the compatibility page lists other programs' bugs.
func TestManualListsEveryKnownIssue(t *testing.T) {
	sources := readFiles(t, "internal/*/*_test.go", "internal/*/*/*_test.go", "test/*/*_test.go", "test/*/*/*_test.go")
	tested := findCaptures(t, `(?m)^func (TestKnownIssue\w+)\(`, sources)
	listed := findCaptures(t, "`(TestKnownIssue\\w+)`", readFiles(t, "README.md", "docs/guarantees.md", "docs/compatibility.md"))
	for _, name := range slices.Concat(tested, listed) {
		if isTested, isListed := slices.Contains(tested, name), slices.Contains(listed, name); !isTested || !isListed {
			t.Errorf("%s: exists is %v, and listed in the manual is %v", name, isTested, isListed)
		}
	}
}
