// Command mutation checks that the test suites catch deliberate bugs. It applies each through
// `go test -overlay`, so the source tree never changes. Run it from the repository root:
//
//	go run ./test/mutation [-run REGEXP] [-seeds COUNT]
//
// It lists deliberate bugs, each as a search string, a replacement and the test that must fail. The script applies them
// with `go test -overlay`. It fails if a bug is not caught, does not compile or no longer applies; `make test` also
// reports the last case.
//
//	go run ./test/mutation -run 'lease'    # a subset, by name
//	go run ./test/mutation -seeds 5000     # against random seeds alone
package main
