// Package docs tests that the manual is current: its links, examples, flags, known issues and size.
package docs

import (
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"strings"
)

var (
	linkPattern        = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
)

// ListBrokenLinks returns an error for each relative link without a target, in the pages of files that match patterns.
func ListBrokenLinks(files fs.FS, patterns ...string) (errs []error) {
	for _, pattern := range patterns {
		pages, err := fs.Glob(files, pattern)
		if err != nil || len(pages) == 0 {
			errs = append(errs, fmt.Errorf("pattern %s matches no page", pattern))
		}
		for _, page := range pages {
			content, err := fs.ReadFile(files, page)
			if err != nil {
				errs = append(errs, err)
			}
			for _, link := range linkPattern.FindAllStringSubmatch(string(content), -1) {
				target := page
				if link[1] != "" {
					target = path.Join(path.Dir(page), link[1])
				}
				if err := checkTarget(files, target, link[2]); err != nil {
					errs = append(errs, fmt.Errorf("link in %s: %w", page, err))
				}
			}
		}
	}
	return errs
}

// checkTarget requires that target exists and, unless anchor is empty, has a heading with that anchor.
func checkTarget(files fs.FS, target, anchor string) error {
	if _, err := fs.Stat(files, target); err != nil || anchor == "" {
		return err
	}
	content, err := fs.ReadFile(files, target)
	if err != nil {
		return err
	}
	for _, heading := range headingPattern.FindAllStringSubmatch(string(content), -1) {
		if formatAnchor(heading[1]) == anchor {
			return nil
		}
	}
	return fmt.Errorf("%s has no heading #%s", target, anchor)
}

func formatAnchor(heading string) string {
	return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
}
