package proxy

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	cpb "quorate/api/coordinationpb"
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

func TestLargeJobAndListingArriveAsJSON(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	ctx, client := newContext(t), c.NewClient()
	for index, endpoint := range []*cluster.Endpoint{&c.Replicas[0].Endpoint, c.StartProxy()} {
		coordination := cpb.NewCoordinationClient(jsonConn{endpoint: endpoint})
		for _, valueBytes := range []int{40 << 10, 300 << 10} {
			name := fmt.Appendf(nil, "queue-%d-%d", index, valueBytes)
			item := &cpb.Item{Id: []byte("item"), Value: bytes.Repeat([]byte{'v'}, valueBytes), Priority: -2}
			leaseID := int64(testutil.RequireResult(client.Grant(ctx, 600))(t).ID)
			testutil.RequireResult(coordination.Submit(ctx, &cpb.SubmitRequest{Name: name, Items: []*cpb.Item{item}}))(t)
			job := testutil.RequireResult(coordination.Claim(ctx, &cpb.ClaimRequest{Name: name, Lease: leaseID}))(t).Job
			if job.GetAttempt() != 1 || !proto.Equal(job.GetItem(), item) {
				t.Errorf("%s sent attempt %d with %d bytes, expected 1 with %d",
					endpoint.ClientAddress, job.GetAttempt(), len(job.GetItem().GetValue()), valueBytes)
			}

			name = append(name, "-lock"...)
			group := &cpb.AcquireAllRequest{Resources: []*cpb.Resource{{Name: name}}, Lease: leaseID, Value: item.Value}
			testutil.RequireResult(coordination.AcquireAll(ctx, group))(t)
			listing := testutil.RequireResult(coordination.ListContenders(ctx, &cpb.ListContendersRequest{Name: name}))(t)
			if len(listing.Contenders) != 1 || listing.Contenders[0].GroupSize != 1 {
				t.Errorf("%s listed %.200v, expected one group of size 1", endpoint.ClientAddress, fmt.Sprint(listing))
			}
		}
	}
}

func TestLongListsAreRefusedBeforeDecoding(t *testing.T) {
	t.Parallel()
	const elementCount = 300_000
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	ctx := newContext(t)
	for _, endpoint := range []*cluster.Endpoint{&c.Replicas[0].Endpoint, c.StartProxy()} {
		coordination := cpb.NewCoordinationClient(endpoint.NewClient().ActiveConnection())
		names := []byte(`{"lease":1,"names":[""` + strings.Repeat(`,""`, elementCount) + `]}`)
		jsonErr := jsonConn{endpoint: endpoint}.postDocument(ctx, "acquire_any", names, &cpb.AcquireAnyResponse{})
		resources := slices.Repeat([]*cpb.Resource{{}}, elementCount)
		_, groupErr := coordination.AcquireAll(ctx, &cpb.AcquireAllRequest{Lease: 1, Resources: resources})
		processes := slices.Repeat([]*cpb.Process{{}}, elementCount)
		_, bindingErr := coordination.BindLease(ctx, &cpb.BindLeaseRequest{Lease: 1, Processes: processes})
		for _, err := range []error{jsonErr, groupErr, bindingErr} {
			if status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "fields and list elements") {
				t.Errorf("%s returned %v, expected a refusal of the element count", endpoint.ClientAddress, err)
			}
		}
	}
}
