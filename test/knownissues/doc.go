// Package knownissues shows the bugs of docs/known-issues.md on real processes. Its tests are expected to fail:
// see testutil.ExpectFailure. The test of a fixed bug loses that mark and moves to the suite of its area.
package knownissues
