package main

import "testing"

// A change of mutated code fails here, in the quick suite, and not only in the full mutation run.
func TestMutationsStillApply(t *testing.T) {
	for _, m := range mutations {
		if _, err := m.buildSource("../.."); err != nil {
			t.Errorf("%s: %v; update it in test/mutation/mutations.go", m.name, err)
		}
	}
}
