package docs

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"quorate/internal/testutil"
)

func TestLinksResolve(t *testing.T) {
	for _, err := range ListBrokenLinks(repository, "*.md", "docs/*.md", "journal/*.md") {
		t.Error(err)
	}
}

func TestBrokenLinksAreReported(t *testing.T) {
	files := fstest.MapFS{"a.md": {Data: []byte("# The title\n[1](a.md#the-title) [2](b.md) [3](#absent) [4](https://example.com)")}}
	if errs := ListBrokenLinks(files, "*.md"); len(errs) != 2 {
		t.Errorf("errors are %v, expected one for b.md and one for #absent", errs)
	}
}

// It runs only the release's copy command. test/release checks the archive itself.
func TestLinksResolveInReleaseArchive(t *testing.T) {
	recipe := testutil.RequireResult(exec.Command("make", "-C", "../..", "--dry-run", "release").Output())(t)
	directory := t.TempDir()
	runScript(t, "cd ../.. && "+findCaptures(t, `(cp -r --parents .*) dist/\$name`, string(recipe))[0]+" "+directory)
	for _, err := range ListBrokenLinks(os.DirFS(directory), "*.md", "docs/*.md") {
		t.Errorf("%v; name a file outside the archive in backticks instead", err)
	}
}

func TestSourcePathsInManualExist(t *testing.T) {
	const pattern = "`((?:api|deploy|examples|internal|journal|python|test)/[\\w./-]+)`"
	for _, filePath := range findCaptures(t, pattern, readFiles(t, "README.md", "CHANGELOG.md", "docs/*.md")) {
		if _, err := fs.Stat(repository, path.Clean(filePath)); err != nil {
			t.Error(err)
		}
	}
}

// Comments, error messages and deployment files refer to "docs/PAGE.md", "docs/PAGE.md#anchor" or "see Heading in docs/PAGE.md".
func TestReferencesFromCodeResolve(t *testing.T) {
	referencePattern := regexp.MustCompile(`(?:[Ss]ee ([A-Z][\w ]*) in )?\b(docs/[a-z-]+\.(?:md|txt))(?:#([\w-]+))?`)
	for _, directory := range []string{"api", "client", "cmd", "deploy", "examples", "internal", "python/src", "python/tests", "test"} {
		testutil.RequireNoError(t, fs.WalkDir(repository, directory, func(filePath string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if slices.Contains([]string{"testdata", "node_modules", "__pycache__"}, entry.Name()) {
				return fs.SkipDir
			}
			if !entry.Type().IsRegular() {
				return nil
			}
			content := readFiles(t, filePath)
			if !strings.Contains(content, "docs/") {
				return nil
			}
			for _, match := range referencePattern.FindAllStringSubmatch(content, -1) {
				if err := checkTarget(repository, match[2], formatAnchor(match[1])+match[3]); err != nil {
					t.Errorf("reference in %s: %v", filePath, err)
				}
			}
			return nil
		}))
	}
}

func TestIndexesListEveryPage(t *testing.T) {
	for index, pattern := range map[string]string{"README.md": "docs/*", "journal/README.md": "journal/*.md"} {
		content := readFiles(t, index)
		for _, page := range listFiles(t, pattern) {
			if page != index && !strings.Contains(content, "]("+strings.TrimPrefix(page, path.Dir(index)+"/")+")") {
				t.Errorf("%s has no link to %s", index, page)
			}
		}
	}
}
