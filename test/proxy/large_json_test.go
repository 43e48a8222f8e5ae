package proxy

import (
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
