package proxy

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

type watchDocument struct {
	Result *struct {
		Created, Canceled bool
		Events            []json.RawMessage
	}
	Error json.RawMessage
}

// openJSONWatch returns the function that reads the next document, or nil at the end of the response.
func openJSONWatch(t *testing.T, endpoint *cluster.Endpoint, body string, requiresLeader bool) (readDocument func() *watchDocument) {
	request := testutil.RequireResult(http.NewRequestWithContext(newContext(t), http.MethodPost, endpoint.GetURL("/v3/watch"), strings.NewReader(body)))(t)
	if requiresLeader {
		request.Header.Set("Grpc-Metadata-Hasleader", "true")
	}
	response, err := http.DefaultClient.Do(request)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	decoder := json.NewDecoder(response.Body)
	return func() (document *watchDocument) {
		t.Helper()
		if err := decoder.Decode(&document); !errors.Is(err, io.EOF) {
			testutil.RequireNoError(t, err)
		}
		return document
	}
}

// Patroni ignores `canceled`, and reloads its cache when the response ends.
func TestJSONWatchResponseEndsWithItsLastWatch(t *testing.T) {
	t.Parallel()
	const compactedWatch, currentWatch = `{"create_request":{"key":"YQ==","start_revision":"1"}}`, `{"create_request":{"key":"YQ=="}}`
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, ctx := c.NewClient(), newContext(t)
	testutil.RequireResult(client.Put(ctx, "a", "1"))(t)
	testutil.RequireResult(client.Compact(ctx, testutil.RequireResult(client.Put(ctx, "a", "2"))(t).Header.Revision))(t)
	for _, endpoint := range []*cluster.Endpoint{&c.Replicas[0].Endpoint, c.StartProxy()} {
		readDocument := openJSONWatch(t, endpoint, compactedWatch, false)
		for !readDocument().Result.Canceled {
			continue
		}
		if document := readDocument(); document != nil {
			t.Errorf("%s sent %+v after the cancellation, expected the end of the response", endpoint.Name, document)
		}

		readDocument = openJSONWatch(t, endpoint, compactedWatch+currentWatch, false)
		// Both watches are created, and the first is canceled.
		for range 3 {
			readDocument()
		}
		testutil.RequireResult(client.Put(ctx, "a", "3"))(t)
		if document := readDocument(); document == nil || len(document.Result.Events) != 1 {
			t.Errorf("%s sent %+v, expected the event of the remaining watch", endpoint.Name, document)
		}
	}
}

// python3-etcd3gw stops silently at a document without `result`, and at the end of the response.
func TestJSONWatchReportsAndOutlastsLossOfQuorum(t *testing.T) {
	t.Parallel()
	const watch = `{"create_request":{"key":"YQ=="}}`
	c := cluster.Start(t, cluster.Options{})
	replica := &c.Replicas[0].Endpoint
	var lastingWatches, endingWatches []func() *watchDocument
	for _, endpoint := range []*cluster.Endpoint{replica, c.StartProxy()} {
		lasting, ending := openJSONWatch(t, endpoint, watch, false), openJSONWatch(t, endpoint, watch, true)
		if !lasting().Result.Created || !ending().Result.Created {
			t.Fatalf("%s did not create the watches", endpoint.Name)
		}
		lastingWatches, endingWatches = append(lastingWatches, lasting), append(endingWatches, ending)
	}
	for _, other := range c.Replicas[1:] {
		other.Pause()
	}
	for index := range lastingWatches {
		if document := lastingWatches[index](); document.Error == nil || document.Result == nil {
			t.Fatalf("watch %d got %+v, expected an error and a result", index, document)
		}
		if document := endingWatches[index](); document.Error == nil || endingWatches[index]() != nil {
			t.Fatalf("watch %d, which requires a leader, got %+v, expected an error and the end of the response", index, document)
		}
	}
	for _, other := range c.Replicas[1:] {
		other.Resume()
	}
	c.WaitUntilReady()
	testutil.RequireResult(c.NewClient().Put(newContext(t), "a", "1"))(t)
	for index, readDocument := range lastingWatches {
		document := readDocument()
		for document != nil && document.Error != nil {
			document = readDocument()
		}
		if document == nil || len(document.Result.Events) != 1 {
			t.Errorf("watch %d got %+v after the outage, expected the event", index, document)
		}
	}
}
