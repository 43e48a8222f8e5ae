// Quorate-bench runs checked workloads against any etcd v3 endpoint.
package main

import (
	"os"

	"quorate/internal/bench/command"
)

func main() {
	os.Exit(command.Execute(os.Args[1:]))
}
