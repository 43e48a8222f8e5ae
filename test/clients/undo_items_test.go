package clients

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/test/cluster"
)

func TestUndoCommandSubmitsItemsOrNamesThem(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, flags := c.NewClient(), c.BuildClientFlags(c.StartProxy().ClientAddress)
	runCommand := func(arguments string, expectedCode int, pattern string) {
		t.Helper()
		expectExit(t, startCommand(t, c, append(strings.Fields(arguments), flags...)...), expectedCode, pattern)
	}
	for _, arguments := range []string{"app/q --id a first", "app/q --id b replaced", "app/r --id a other"} {
		runCommand("queue submit "+arguments, 0, ".*")
	}
	commitOperations(t, client, clientv3.OpPut("app/q/items/b", "second"), clientv3.OpPut("app/shop/items/42", "data"))
	revision := commitOperations(t, client, clientv3.OpDelete("app/", clientv3.WithPrefix()))
	expectExit(t, startCommand(t, c, append([]string{"undo", "", fmt.Sprint(revision), "--yes"}, flags...)...), 1, ".*PREFIX is empty.*")

	undo := fmt.Sprint("undo --yes app/ ", revision)
	runCommand(undo, 1, "omit-item\tapp/q/items/a\nomit-item\tapp/q/items/b\nomit-item\tapp/r/items/a\n"+
		"restore\tapp/shop/items/42\n.*--submit-items.*")
	requireValues(t, client, map[string]string{})
	runCommand(undo+" --skip-items", 0, "omit-item\tapp/q/items/a\n.*wrote 1 keys.*")
	requireValues(t, client, map[string]string{"app/shop/items/42": "data"})
	runCommand(undo+" --submit-items", 0, "submit\tapp/q/items/a\n.*wrote 3 keys.*")
	for _, arguments := range []string{"app/q --jobs 2 --output-prefix q/", "app/r --jobs 1 --output-prefix r/"} {
		commandLine := append(append(strings.Fields("queue work "+arguments), flags...), "--", "cat")
		expectExit(t, startCommand(t, c, commandLine...), 0, ".*")
	}
	runCommand(undo+" --submit-items", 2, ".*every key is kept.*")
	requireValues(t, client, map[string]string{"app/shop/items/42": "data", "q/a": "first", "q/b": "second", "r/a": "other"})
}

func TestUndoCommandDeletesDeadLetterOnlyIfItsItemReturns(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, flags := c.NewClient(), c.BuildClientFlags(c.GetEndpoints()...)
	runCommand := func(arguments string, expectedCode int, pattern string, program ...string) {
		t.Helper()
		expectExit(t, startCommand(t, c, slices.Concat(strings.Fields(arguments), flags, program)...), expectedCode, pattern)
	}
	runCommand("queue submit q --max-attempts 1 --id a first", 0, ".*")
	runCommand("queue submit q --max-attempts 1 --id b second", 0, ".*")
	firstRevision := commitOperations(t, client, clientv3.OpPut("q/setting", "wrong"))
	runCommand("queue work q --jobs 2", 1, ".*", "--", "false")
	lastRevision := commitOperations(t, client, clientv3.OpPut("q/setting", "still wrong"))
	// The former item b cannot return, because a later one has its ID.
	runCommand("queue submit q --id b later", 0, ".*")

	undo := fmt.Sprintf("undo --yes q/ %d-%d", firstRevision, lastRevision)
	runCommand(undo, 1, ".*omit-item\tq/items/a\n.*nothing written.*")
	requireValues(t, client, map[string]string{"q/dead/a": "first", "q/dead/b": "second", "q/items/b": "later", "q/setting": "still wrong"})
	runCommand(strings.Replace(undo, "q/", "q/dead/", 1), 2, "keep-outcome\tq/dead/a\nkeep-outcome\tq/dead/b\n.*every key is kept.*")
	runCommand(undo+" --skip-items", 0, "keep-outcome\tq/dead/a\nkeep-outcome\tq/dead/b\n.*wrote 1 keys.*")
	requireValues(t, client, map[string]string{"q/dead/a": "first", "q/dead/b": "second", "q/items/b": "later"})
	runCommand(undo+" --submit-items", 0, "delete\tq/dead/a\nkeep-outcome\tq/dead/b\n.*wrote 2 keys.*")
	requireValues(t, client, map[string]string{"q/items/a": "first", "q/dead/b": "second", "q/items/b": "later"})
}

func TestUndoCommandKeepsDeadLettersOfItemsThatItDoesNotSee(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, flags := c.NewClient(), c.BuildClientFlags(c.GetEndpoints()...)
	runCommand := func(arguments string, expectedCode int, pattern string, program ...string) {
		t.Helper()
		expectExit(t, startCommand(t, c, slices.Concat(strings.Fields(arguments), flags, program)...), expectedCode, pattern)
	}
	runCommand("queue submit q --max-attempts 1 --dead-letter-prefix failed/q- --id a first", 0, ".*")
	firstRevision := commitOperations(t, client, clientv3.OpPut("q/setting", "wrong"), clientv3.OpPut("failed/setting", "wrong"))
	runCommand("queue submit q --max-attempts 1 --id b second", 0, ".*")
	runCommand("queue work q --jobs 2", 1, ".*", "--", "false")
	lastRevision := commitOperations(t, client, clientv3.OpPut("other", ""))

	undo := fmt.Sprintf(" %d-%d --yes --skip-items", firstRevision, lastRevision)
	runCommand("undo failed/"+undo, 0, "keep-outcome\tfailed/q-a\ndelete\tfailed/setting\n.*")
	runCommand("undo q/"+undo, 0, "keep-outcome\tq/dead/b\n.*")
	requireValues(t, client, map[string]string{"failed/q-a": "first", "q/dead/b": "second", "other": ""})
}
