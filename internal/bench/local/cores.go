// Package local starts clusters, proxies and load generators as processes on chosen cores of this machine.
package local

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const maxCoreCount = 1024

// Cores is a list of CPU numbers. An empty list means no restriction.
type Cores []int

// Type implements pflag.Value.
func (Cores) Type() string { return "cores" }

func (c Cores) String() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint([]int(c)), "[]"), " ", ",")
}

// Set parses a list such as "0-7,16".
func (c *Cores) Set(text string) error {
	var cores Cores
	for part := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		firstText, lastText, isRange := strings.Cut(part, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr != nil || lastErr != nil || first > last || last >= maxCoreCount {
			return fmt.Errorf("core list is %q, expected a form such as 0-7,16", text)
		}
		for core := first; core <= last; core++ {
			cores = append(cores, core)
		}
	}
	*c = cores
	return nil
}

// GetAllowedCores returns the cores that this process may use.
func GetAllowedCores() (Cores, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, fmt.Errorf("get CPU affinity: %w", err)
	}
	var cores Cores
	for core := range maxCoreCount {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// ExcludeCores returns the cores of c that are not in other.
func (c Cores) ExcludeCores(other Cores) Cores {
	return slices.DeleteFunc(slices.Clone(c), func(core int) bool { return slices.Contains(other, core) })
}

// GetPart returns part index of count equal parts, or all cores if there are fewer cores than parts.
func (c Cores) GetPart(index, count int) Cores {
	if len(c) < count {
		return c
	}
	return c[len(c)*index/count : len(c)*(index+1)/count]
}

// RunWithAffinity calls start on a thread that is restricted to c. A child inherits the affinity
// of the thread that forks it, in time for its runtime to size itself.
func (c Cores) RunWithAffinity(start func() error) error {
	if len(c) == 0 {
		return start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var original, restricted unix.CPUSet
	for _, core := range c {
		restricted.Set(core)
	}
	if err := errors.Join(unix.SchedGetaffinity(0, &original), unix.SchedSetaffinity(0, &restricted)); err != nil {
		return fmt.Errorf("set CPU affinity to %v: %w", c, err)
	}
	return errors.Join(start(), unix.SchedSetaffinity(0, &original))
}
