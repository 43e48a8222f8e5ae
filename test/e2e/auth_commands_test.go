package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quorate/test/cluster"
)

// commandRunner runs quorate with the credentials of one user.
type commandRunner struct {
	t           *testing.T
	flags       []string
	environment []string
}

// runWithInput returns the standard output and the standard error. The argument "" stands for an empty one.
func (r commandRunner) runWithInput(input, commandLine string) (string, error) {
	arguments := strings.Fields(commandLine)
	if index := slices.Index(arguments, `""`); index >= 0 {
		arguments[index] = ""
	}
	command := cluster.BuildCommand(newTestContext(r.t), nil, slices.Concat(arguments, r.flags)...)
	command.Env = append(command.Env, r.environment...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	return strings.TrimSpace(string(output)), err
}

func (r commandRunner) requireSuccess(input, commandLine, expectedOutput string) {
	r.t.Helper()
	if output, err := r.runWithInput(input, commandLine); err != nil || (expectedOutput != "" && output != expectedOutput) {
		r.t.Fatalf("`%s` printed %q with the error %v, expected %q", commandLine, output, err, expectedOutput)
	}
}

func (r commandRunner) requireRefusal(input, commandLine, expectedText string) {
	r.t.Helper()
	if output, err := r.runWithInput(input, commandLine); err == nil || !strings.Contains(output, expectedText) {
		r.t.Fatalf("`%s` printed %q with the error %v, expected a failure with %q", commandLine, output, err, expectedText)
	}
}

func TestCommandsSetUpSecureCluster(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{UseTLS: true})
	directory := c.Certificates.Directory
	requireOutput(t, "", cluster.RunQuorate, "tls", "--output-dir", directory, "--client", "host17")
	root := commandRunner{t: t, flags: c.BuildClientFlags(c.GetEndpoints()...)}
	host := commandRunner{t: t, flags: slices.Concat(root.flags, []string{
		"--cert", filepath.Join(directory, "host17-client.crt"), "--key", filepath.Join(directory, "host17-client.key"),
	})}
	logInAsAlice := func(password string) commandRunner {
		return commandRunner{t: t, flags: host.flags, environment: []string{"QUORATE_USER=alice", "QUORATE_PASSWORD=" + password}}
	}

	root.requireSuccess("", "auth status --json", `{"enabled":false}`)
	root.requireSuccess("", "user list --json", "[]")
	root.requireRefusal("", "auth enable", "quorate user add root")
	root.requireSuccess("", "user add root --no-password", "user root: added")
	root.requireSuccess("", "user grant-role root root --json", `{"change":"granted","user":"root","role":"root"}`)
	root.requireSuccess("", "auth enable", "auth is enabled")
	root.requireSuccess("", "role add workers", "role workers: added")
	root.requireSuccess("", "role grant-permission workers readwrite jobs/ --prefix", "role workers: permission granted")
	root.requireSuccess("", "user add host17 --no-password", "")
	root.requireSuccess(" first secret \r\n", "user add alice", "")
	root.requireSuccess("", "user grant-role alice workers", "")
	root.requireSuccess("", "user list", "alice\nhost17\nroot")
	root.requireSuccess("", "role list --json", `["workers"]`)

	alice := logInAsAlice(" first secret ")
	alice.requireSuccess("", "put jobs/1 queued", "")
	alice.requireSuccess("", "user get alice --json", `["workers"]`)
	alice.requireRefusal("", "put other 1", "permission denied")
	alice.requireRefusal("", "user grant-role alice root", "permission denied")
	host.requireRefusal("", "get jobs/1", "permission denied")
	root.requireSuccess("", "user grant-role host17 workers", "")
	host.requireSuccess("", "get jobs/1", "queued")

	root.requireSuccess("second", "user passwd alice", "user alice: password changed")
	alice.requireRefusal("", "get jobs/1", "authentication failed")
	alice = logInAsAlice("second")
	alice.requireSuccess("", "get jobs/1", "queued")
	root.requireSuccess("", "user revoke-role alice workers", "")
	alice.requireRefusal("", "get jobs/1", "permission denied")
	root.requireSuccess("", "user delete alice", "")
	alice.requireRefusal("", "get jobs/1", "authentication failed")
	root.requireSuccess("", "role delete workers", "")
	host.requireRefusal("", "get jobs/1", "permission denied")
	root.requireSuccess("", "auth disable", "auth is disabled")
	host.requireSuccess("", "get jobs/1", "queued")
}

func TestRoleCommandsConvertRanges(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	// The variable of `get --prefix` must not widen a permission.
	root := commandRunner{t: t, flags: c.BuildClientFlags(c.GetEndpoints()...), environment: []string{"QUORATE_PREFIX=true"}}
	root.requireSuccess("", "role add r", "")
	for _, permission := range []struct{ arguments, expectedText, expectedJSON string }{
		{"a", "key a", `"key":"a","prefix":false`},
		{"a c", "range [a, c)", `"key":"a","end":"c","prefix":false`},
		{"a --prefix", "prefix a", `"key":"a","prefix":true`},
		{`"" --prefix`, "all keys", `"key":"","prefix":true`},
	} {
		root.requireSuccess("", "role grant-permission r read "+permission.arguments, "")
		root.requireSuccess("", "role get r", "read  "+permission.expectedText)
		root.requireSuccess("", "role get r --json", fmt.Sprintf(`[{"type":"read",%s}]`, permission.expectedJSON))
		root.requireSuccess("", "role revoke-permission r "+permission.arguments, "")
		root.requireSuccess("", "role get r --json", "[]")
	}
	root.requireRefusal("", "role grant-permission r all a", "expected read, write or readwrite")
	root.requireRefusal("", "role grant-permission r read a b --prefix", "exclude each other")
	root.requireRefusal("", "role grant-permission r read b a", "expected a key after")
	root.requireRefusal("", `role grant-permission r read ""`, "KEY is empty")
}

func TestUserAddRefusesInvalidPassword(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	root := commandRunner{t: t, flags: c.BuildClientFlags(c.GetEndpoints()...)}
	root.requireRefusal("\n", "user add alice", "password is empty")
	root.requireRefusal(strings.Repeat("x", 73), "user add alice", "exceeds 72 bytes")
	root.requireRefusal("secret", "user add alice:secret", "USER has a colon")
	root.requireSuccess("", "user list --json", "[]")
}
