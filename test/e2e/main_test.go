// Package e2e tests real quorate processes through the stock etcd client, etcdctl and the command line.
package e2e

import (
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

var newTestContext = testutil.NewContext

func requireError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error is %v, expected one that contains %q", err, expectedText)
	}
}

// requireOutput runs a command, which must succeed and print expectedText.
func requireOutput(t *testing.T, expectedText string, run func(...string) (string, error), arguments ...string) string {
	t.Helper()
	output, err := run(arguments...)
	if err != nil || !strings.Contains(output, expectedText) {
		t.Fatalf("%q gave error %v and output %q, expected output that contains %q", arguments, err, output, expectedText)
	}
	return output
}

// requireFailure runs a command, which must fail with expectedText.
func requireFailure(t *testing.T, expectedText string, run func(...string) (string, error), arguments ...string) {
	t.Helper()
	_, err := run(arguments...)
	requireError(t, err, expectedText)
}

// putValue returns the revision of the write.
func putValue(t *testing.T, client *clientv3.Client, key, value string, options ...clientv3.OpOption) int64 {
	t.Helper()
	response, err := client.Put(newTestContext(t), key, value, options...)
	testutil.RequireNoError(t, err)
	return response.Header.Revision
}

func requireValue(t *testing.T, client *clientv3.Client, key, expected string) {
	t.Helper()
	response, err := client.Get(newTestContext(t), key)
	testutil.RequireNoError(t, err)
	if len(response.Kvs) != 1 || string(response.Kvs[0].Value) != expected {
		t.Fatalf("%s on %v is %v, expected %q", key, client.Endpoints(), response.Kvs, expected)
	}
}

// requireEqualHashes compares the keys of the replicas at one revision.
func requireEqualHashes(t *testing.T, replicas []*cluster.Replica) {
	t.Helper()
	var first *clientv3.HashKVResponse
	var revision int64
	for _, replica := range replicas {
		replica.WaitUntilReady()
		response, err := replica.NewClient().HashKV(newTestContext(t), replica.ClientAddress, revision)
		testutil.RequireNoError(t, err)
		if first == nil {
			first, revision = response, response.HashRevision
		}
		if response.Hash != first.Hash {
			t.Fatalf("hash of %s at revision %d is %x, expected %x", replica.Name, revision, response.Hash, first.Hash)
		}
	}
}
