package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// mutation replaces the only occurrence of original in the file at path.
type mutation struct {
	name                        string
	path, original, replacement string
	suite                       suite
}

// suite selects the tests that must fail.
type suite struct{ packagePath, testPattern, flags string }

// failurePattern matches the output of a failed test, and not that of a failed build or a timeout.
var failurePattern = regexp.MustCompile(`[a-z -]+ violated at|panic at|(?m)^--- FAIL: \S+`)

func main() {
	namePattern := flag.String("run", "", "run only the mutations whose names match this regular expression")
	seedCount := flag.Int("seeds", 0, "use this many random simulator seeds instead of each mutation's own suite")
	flag.Parse()
	if err := runMutations(*namePattern, *seedCount); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runMutations(namePattern string, seedCount int) error {
	nameFilter, err := regexp.Compile(namePattern)
	if err != nil {
		return err
	}
	// A suite uses several cores, but the compilation that precedes it is mostly sequential.
	var group errgroup.Group
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)/2))
	baselineChecks, failures := map[suite]func() error{}, make([]error, len(mutations))
	for index, m := range mutations {
		if !nameFilter.MatchString(m.name) {
			continue
		}
		if seedCount > 0 {
			m.suite = selectSeeds(seedCount)
		}
		if baselineChecks[m.suite] == nil {
			baselineChecks[m.suite] = sync.OnceValue(m.suite.checkBaseline)
		}
		checkBaseline := baselineChecks[m.suite]
		group.Go(func() error {
			if err := checkBaseline(); err != nil {
				return err
			}
			evidence, err := m.findFailure()
			if err != nil {
				failures[index], evidence = fmt.Errorf("%s: %w", m.name, err), "NOT CAUGHT"
			}
			fmt.Printf("%-48s %s\n", m.name, evidence)
			return nil
		})
	}
	if len(baselineChecks) == 0 {
		return fmt.Errorf("no mutation matches %q", namePattern)
	}
	baselineErr := group.Wait()
	return errors.Join(append(failures, baselineErr)...)
}

func (s suite) checkBaseline() error {
	if output, err := s.runTests(); err != nil || strings.Contains(output, "no tests to run") {
		return fmt.Errorf("suite %v does not pass without a mutation:\n%s", s, output)
	}
	return nil
}

func (s suite) runTests(buildFlags ...string) (string, error) {
	arguments := append(append([]string{"test", "-count=1", "-failfast"}, buildFlags...), s.packagePath, "-run", s.testPattern)
	output, err := exec.Command("go", append(arguments, strings.Fields(s.flags)...)...).CombinedOutput()
	return string(output), err
}

// buildSource returns the mutated file, or an error if the mutation no longer applies.
func (m *mutation) buildSource(rootDirectory string) (string, error) {
	source, err := os.ReadFile(filepath.Join(rootDirectory, m.path))
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(source), m.original); count != 1 {
		return "", fmt.Errorf("%s has %d occurrences of %q, expected 1", m.path, count, m.original)
	}
	return strings.Replace(string(source), m.original, m.replacement, 1), nil
}

// findFailure returns the test and the checker that caught the mutation.
func (m *mutation) findFailure() (string, error) {
	source, err := m.buildSource(".")
	if err != nil {
		return "", err
	}
	directory, err := os.MkdirTemp("", "mutation")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	sourcePath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {m.path: sourcePath}})
	if err := errors.Join(err, os.WriteFile(sourcePath, []byte(source), 0o600), os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		return "", err
	}
	output, err := m.suite.runTests("-vet=off", "-overlay", overlayPath)
	evidence := failurePattern.FindAllString(output, 2)
	if err == nil || evidence == nil {
		return "", fmt.Errorf("no test failed:\n%s", output)
	}
	return strings.NewReplacer("--- FAIL: ", "", " violated at", "", "panic at", " panic").Replace(strings.Join(evidence, ",")), nil
}
