// Quorate is a replicated key-value store with leases, locks and watches that speaks etcd's v3 API.
package main

import (
	"os"

	"quorate/internal/cli"
)

func main() {
	os.Exit(cli.Execute())
}
