// Command report reads the output of `go test -json` for the tests of known issues, and prints the result of each.
// Neither result of a test is an error, because some bugs are intermittent. A package that does not build is one,
// and so is a test without a result.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
)

// event holds the fields of `go doc cmd/test2json` that the report uses.
type event struct {
	Action, Package, Test, Output string
	Elapsed                       float64
}

var (
	labels         = map[string]string{"fail": "expected failure", "pass": "not shown in this run", "skip": "skipped"}
	messagePattern = regexp.MustCompile(`^\s+\w+\.go:\d+: `)
)

const maxPrintedMessageCount = 3

func main() {
	if err := printReport(os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func printReport(input io.Reader, output io.Writer) error {
	// messages has an entry for each top-level test that has started and has no result.
	messages := map[string][]string{}
	var errs []error
	for decoder := json.NewDecoder(input); decoder.More(); {
		var e event
		if err := decoder.Decode(&e); err != nil {
			return fmt.Errorf("decode the output of go test: %w", err)
		}
		topLevelTest, _, isSubtest := strings.Cut(e.Test, "/")
		name := e.Package + "." + topLevelTest
		switch {
		case e.Action == "build-output":
			fmt.Fprint(output, e.Output)
		case e.Action == "build-fail":
			errs = append(errs, errors.New("a test package does not build"))
		case e.Test == "":
		case e.Action == "run" && !isSubtest:
			messages[name] = nil
		case e.Action == "output" && messagePattern.MatchString(e.Output) && !strings.Contains(e.Output, "end of the log") && len(messages[name]) < maxPrintedMessageCount:
			messages[name] = append(messages[name], fmt.Sprintf("    %.200s\n", strings.TrimSpace(e.Output)))
		case labels[e.Action] != "" && !isSubtest:
			fmt.Fprintf(output, "%s: %s (%.0f s)\n%s", labels[e.Action], name, e.Elapsed, strings.Join(messages[name], ""))
			delete(messages, name)
		}
	}
	if len(messages) > 0 {
		errs = append(errs, fmt.Errorf("tests without a result: %v", slices.Sorted(maps.Keys(messages))))
	}
	return errors.Join(errs...)
}
