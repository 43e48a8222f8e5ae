package proxy

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protojson"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestLargeJSONResponsePassesThroughProxy(t *testing.T) {
	t.Parallel()
	const keyCount, list = 2, `{"key":"YQ==","range_end":"Yg=="}`
	proxy := cluster.Start(t, cluster.Options{ReplicaCount: 1}).StartProxy()
	putLargeValues(t, proxy.ClientAddress, keyCount)
	request := testutil.RequireResult(http.NewRequestWithContext(newContext(t), http.MethodPost, proxy.GetURL("/v3/kv/range"), strings.NewReader(list)))(t)
	response, err := http.DefaultClient.Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	var decoded pb.RangeResponse
	testutil.RequireNoError(t, protojson.Unmarshal(testutil.RequireResult(io.ReadAll(response.Body))(t), &decoded))
	if revision := decoded.Header.GetRevision(); revision != keyCount+1 || len(decoded.Kvs) != keyCount {
		t.Fatalf("the response has revision %d and %d keys, expected %d and %d", revision, len(decoded.Kvs), keyCount+1, keyCount)
	}
	for index, keyValue := range decoded.Kvs {
		if !isLargeValue(keyValue.Value, index) {
			t.Errorf("the value of %s differs", keyValue.Key)
		}
	}
}

// The replica's output budget is 8 MiB, of which one client may reserve half.
func TestJSONResponsesOfAllSizesFitMinimumMemoryLimit(t *testing.T) {
	t.Parallel()
	const maxKeyCount, valueBytes = 80, 100_000
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit=128MiB", "--quota=16MiB", "--history-size=8MiB"}})
	client, proxy := c.NewClient(), c.StartProxy()
	for index := range maxKeyCount {
		testutil.RequireResult(client.Put(newContext(t), fmt.Sprint("a", index), strings.Repeat("v", valueBytes)))(t)
	}
	for _, keyCount := range []int{20, 45, maxKeyCount} {
		list := fmt.Sprintf(`{"key":"YQ==","range_end":"Yg==","limit":%d}`, keyCount)
		for _, call := range []struct{ path, body string }{
			{"/v3/kv/range", list},
			{"/v3/kv/txn", `{"success":[{"request_range":` + list + `}]}`},
			{"/v3/kv/txn", `{"success":[{"request_put":{"key":"Yg=="}},{"request_range":` + list + `}]}`},
		} {
			for _, url := range []string{c.Replicas[0].GetURL(call.path), proxy.GetURL(call.path)} {
				request := testutil.RequireResult(http.NewRequestWithContext(newContext(t), http.MethodPost, url, strings.NewReader(call.body)))(t)
				response, err := http.DefaultClient.Do(request)
				testutil.RequireNoError(t, err)
				document := string(testutil.RequireResult(io.ReadAll(response.Body))(t))
				response.Body.Close()
				if valueCount := strings.Count(document, `"value"`); valueCount != keyCount {
					t.Errorf("POST %s %s returned %d values, expected %d: %.200s", url, call.body, valueCount, keyCount, document)
				}
			}
		}
	}
}
