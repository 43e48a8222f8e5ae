package main

import (
	"strings"
	"testing"
)

func TestPrintReport(t *testing.T) {
	const started = `{"Action":"run","Package":"p","Test":"TestA"}{"Action":"output","Package":"p","Test":"TestA/b","Output":"    a_test.go:1: two holders\n"}`
	for _, testCase := range []struct {
		input, expectedOutput string
		isErrorExpected       bool
	}{
		{started + `{"Action":"fail","Package":"p","Test":"TestA"}{"Action":"fail","Package":"p"}`, "expected failure: p.TestA (0 s)\n    a_test.go:1: two holders\n", false},
		{started + `{"Action":"pass","Package":"p","Test":"TestA"}`, "not shown in this run: p.TestA (0 s)\n    a_test.go:1: two holders\n", false},
		{started + `{"Action":"fail","Package":"p"}`, "", true},
		{`{"Action":"build-output","Output":"syntax error\n"}{"Action":"build-fail"}`, "syntax error\n", true},
	} {
		var output strings.Builder
		err := printReport(strings.NewReader(testCase.input), &output)
		if output.String() != testCase.expectedOutput || (err != nil) != testCase.isErrorExpected {
			t.Errorf("report of %s is %q with error %v, expected %q", testCase.input, output.String(), err, testCase.expectedOutput)
		}
	}
}
