package clients

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// httpClient sends requests to one endpoint.
type httpClient struct {
	t        *testing.T
	client   *http.Client
	endpoint *cluster.Endpoint
	token    string
}

func newHTTPClient(t *testing.T, c *cluster.Cluster) *httpClient {
	client := c.NewHTTPClient()
	client.Timeout = cluster.Timeout
	return &httpClient{t: t, client: client, endpoint: &c.Replicas[0].Endpoint}
}

// expectResponse sends a GET, or a POST if body is not empty, and returns the response body.
func (h *httpClient) expectResponse(path, body string, expectedStatus int, expectedText string) string {
	h.t.Helper()
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request := testutil.RequireResult(http.NewRequestWithContext(h.t.Context(), method, h.endpoint.GetURL(path), strings.NewReader(body)))(h.t)
	if h.token != "" {
		request.Header.Set("Authorization", h.token)
	}
	response, err := h.client.Do(request)
	if err != nil {
		h.t.Fatal(err)
	}
	defer response.Body.Close()
	text := string(testutil.RequireResult(io.ReadAll(response.Body))(h.t))
	if response.StatusCode != expectedStatus || !strings.Contains(text, expectedText) {
		h.t.Fatalf("response to %s is %d %.500s, expected %d with %q", path, response.StatusCode, text, expectedStatus, expectedText)
	}
	return text
}

func (h *httpClient) logIn(user string) {
	var response struct{ Token string }
	text := h.expectResponse("/v3/auth/authenticate", fmt.Sprintf(`{"name":%q,"password":%q}`, user, user), http.StatusOK, "token")
	if err := json.Unmarshal([]byte(text), &response); err != nil {
		h.t.Fatal(err)
	}
	h.token = response.Token
}

func formatKeyRequest(key string) string {
	return fmt.Sprintf(`{"key":%q}`, base64.StdEncoding.EncodeToString([]byte(key)))
}

func TestJSONGateway(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	h := newHTTPClient(t, c)
	h.expectResponse("/version", "", http.StatusOK, `"etcdcluster":"3.7.0"`)
	h.expectResponse("/v3/lease/grant", `{"TTL":60,"ID":7}`, http.StatusOK, `"ID":"7"`)
	h.expectResponse("/v3/kv/put", `{"key":"YQ==","value":"Yg==","lease":7,"unknown":1}`, http.StatusOK, `"revision":"2"`)
	for _, prefix := range []string{"/v3", "/v3beta", "/v3alpha"} {
		h.expectResponse(prefix+"/kv/range", formatKeyRequest("a"), http.StatusOK, `"value":"Yg=="`)
	}
	h.expectResponse("/v3/lease/keepalive", `{"ID":7}`, http.StatusOK, `"TTL":"60"`)
	h.expectResponse("/v3/lock/lock", `{"name":"bA==","lease":7}`, http.StatusOK, `"key":"bC83"`)
	h.expectResponse("/v3/kv/lease/revoke", `{"ID":7}`, http.StatusOK, `"header"`)
	h.expectResponse("/v3/kv/lease/revoke", `{"ID":7}`, http.StatusNotFound, "requested lease not found")
	h.expectResponse("/v3/kv/put", `{"key":`, http.StatusBadRequest, `"code":3`)
	h.expectResponse("/v3/watch", `{"create_request":{"key":1}}`, http.StatusBadRequest, `"code":3`)

	enableAuth(t, c.NewClient())
	h.expectResponse("/health", "", http.StatusOK, `"health":"true"`)
	h.expectResponse("/v3/kv/put", formatKeyRequest("jobs/a"), http.StatusBadRequest, "user name is empty")
	h.logIn("worker")
	h.expectResponse("/v3/kv/put", formatKeyRequest("jobs/a"), http.StatusOK, `"header"`)
	h.expectResponse("/v3/kv/put", formatKeyRequest("other"), http.StatusForbidden, "permission denied")
}

func TestJSONGatewayRefusesRoundedRevisionsAndIDs(t *testing.T) {
	t.Parallel()
	h := newHTTPClient(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}))
	const watchBody = `{"create_request":{"key":"YQ==","start_revision" : %s}}`
	for _, number := range []string{"1.7994001910711e+15", `"1.7994001910711E15"`, "3.21234e+13", "-1.2345678901234e+18"} {
		for path, body := range map[string]string{
			"/v3/watch":           watchBody,
			"/v3/kv/range":        `{"key":"YQ==","minModRevision":%s}`,
			"/v3/kv/txn":          `{"compare":[{"key":"YQ==","target":"CREATE","create_revision":%s}]}`,
			"/v3/kv/compaction":   `{"revision":%s}`,
			"/v3/lease/keepalive": `{"ID":%s}`,
			"/v3/election/resign": `{"leader":{"rev":%s}}`,
		} {
			h.expectResponse(path, fmt.Sprintf(body, number), http.StatusBadRequest, "may be rounded")
		}
	}
	h.expectResponse("/v3/kv/range", `{"key":"YQ==","limit":1e9,"min_mod_revision":1e3,"max_mod_revision":1.234567e6}`, http.StatusOK, `"header"`)

	// MultiReader hides the length, so the body is a stream.
	body := io.MultiReader(strings.NewReader(fmt.Sprintf(watchBody, "1.7994001910711e+15")))
	response, err := h.client.Post(h.endpoint.GetURL("/v3/watch"), "application/json", body)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if text := testutil.RequireResult(io.ReadAll(response.Body))(t); !bytes.Contains(text, []byte("may be rounded")) {
		t.Errorf("response to a streamed request is %s, expected an error about rounding", text)
	}
}

func TestJSONGatewayUsesClientCertificate(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	enableAuth(t, c.NewClient())
	testutil.RequireResult(c.Certificates.IssueClient("worker"))(t)
	h := newHTTPClient(t, c)
	h.client.Transport = &http.Transport{TLSClientConfig: c.BuildTLSConfig("worker")}
	h.expectResponse("/v3/kv/put", formatKeyRequest("jobs/a"), http.StatusOK, `"header"`)
	h.expectResponse("/v3/kv/put", formatKeyRequest("other"), http.StatusForbidden, "permission denied")
}

func TestJSONStreamIsFullDuplexWithOneMessagePerChunk(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	connection := testutil.RequireResult(net.Dial("tcp", c.GetEndpoints()[0]))(t)
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(cluster.Timeout)); err != nil {
		t.Fatal(err)
	}
	createWatch := func(key string) {
		message := `{"create_request":` + formatKeyRequest(key) + "}"
		fmt.Fprintf(connection, "%x\r\n%s\r\n", len(message), message)
	}
	reader := bufio.NewReader(connection)
	expectChunk := func(expectedText string) {
		t.Helper()
		var chunkBytes int
		testutil.RequireResult(fmt.Fscanf(reader, "%x\r\n", &chunkBytes))(t)
		chunk := make([]byte, chunkBytes+len("\r\n"))
		testutil.RequireResult(io.ReadFull(reader, chunk))(t)
		if !json.Valid(chunk) || !bytes.Contains(chunk, []byte(expectedText)) {
			t.Fatalf("chunk is %.300q, expected one JSON document with %q", chunk, expectedText)
		}
	}
	fmt.Fprint(connection, "POST /v3/watch HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n")
	createWatch("first")
	for line := ""; line != "\r\n"; {
		line = testutil.RequireResult(reader.ReadString('\n'))(t)
	}
	expectChunk(`"created":true`)
	createWatch("second")
	expectChunk(`"watch_id":"1"`)
	client := c.NewClient()
	for _, valueBytes := range []int{100_000, 1} {
		testutil.RequireResult(client.Put(t.Context(), "second", strings.Repeat("x", valueBytes)))(t)
		expectChunk(`"events"`)
	}
}

func TestHealthChecksFollowQuorum(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	h := newHTTPClient(t, c)
	health := grpc_health_v1.NewHealthClient(c.Replicas[0].NewClient().ActiveConnection())
	stream := testutil.RequireResult(health.Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{}))(t)
	expectStatus := func(expected grpc_health_v1.HealthCheckResponse_ServingStatus) {
		t.Helper()
		watched, checked := testutil.RequireResult(stream.Recv())(t), testutil.RequireResult(health.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{}))(t)
		if watched.Status != expected || checked.Status != expected {
			t.Fatalf("watched status is %v and checked status is %v, expected %v", watched.Status, checked.Status, expected)
		}
	}
	expectStatus(grpc_health_v1.HealthCheckResponse_SERVING)
	h.expectResponse("/health", "", http.StatusOK, `"health":"true"`)

	c.Replicas[1].Kill()
	c.Replicas[2].Kill()
	expectStatus(grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	h.expectResponse("/health", "", http.StatusServiceUnavailable, `"health":"false"`)
	h.expectResponse("/health?serializable=true", "", http.StatusOK, `"health":"true"`)
	h.expectResponse("/livez", "", http.StatusOK, "ok")
}
