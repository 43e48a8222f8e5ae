package e2e

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/testutil"
	"quorate/internal/transport/certs"
	"quorate/test/cluster"
)

func sendHTTPRequest(t *testing.T, client *http.Client, method, url string, adjust func(*http.Request)) (statusCode int, err error) {
	t.Helper()
	request, err := http.NewRequestWithContext(newTestContext(t), method, url, strings.NewReader(`{"key":"a2V5"}`))
	testutil.RequireNoError(t, err)
	if adjust != nil {
		adjust(request)
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

func TestTLSRequiresCertificateAndReloadsNewCAs(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{UseTLS: true})
	first, directory := c.Replicas[0], c.Certificates.Directory
	requireRefusal := func(config *tls.Config, description string) {
		t.Helper()
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		if _, err := sendHTTPRequest(t, client, http.MethodGet, first.GetURL("/livez"), nil); err == nil {
			t.Fatalf("a client with %s was served", description)
		}
	}
	oldConfig := c.BuildTLSConfig("root")
	requireRefusal(&tls.Config{RootCAs: oldConfig.RootCAs}, "no certificate")

	// A file that is invalid, as during a copy, leaves the previous certificate in use.
	testutil.RequireNoError(t, os.WriteFile(certs.GetServerFiles(directory, first.Name).Key, nil, 0o600))
	first.WaitUntilReady()
	first.WaitForLog("cannot reload TLS files")

	arguments := []string{"tls", "--output-dir", directory, "--client", "root"}
	for _, replica := range c.Replicas {
		arguments = append(arguments, "--replica", replica.Name+"="+replica.Host)
	}
	// A CA's key cannot be replaced, so it is not overwritten when only its certificate is missing.
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, "ca.crt")))
	requireFailure(t, "ca.key exists without", cluster.RunQuorate, arguments...)
	for _, name := range []string{"ca.key", "peer-ca.crt", "peer-ca.key"} {
		testutil.RequireNoError(t, os.Remove(filepath.Join(directory, name)))
	}
	requireOutput(t, "n3-peer.crt", cluster.RunQuorate, arguments...)
	oldConfig.RootCAs = c.BuildTLSConfig("root").RootCAs
	requireRefusal(oldConfig, "a certificate of the old CA")

	// The restarted replica knows only the new CAs, so it can join only if the others have reloaded.
	c.Replicas[2].Stop()
	c.StartAll()
	putValue(t, c.Replicas[2].NewClient(), "key", "value")
	requireValue(t, first.NewClient(), "key", "value")
}

func TestWebPagesCannotWriteToLoopbackPorts(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--allowed-hosts", "other.example, store.example"}})
	requireStatus := func(expected int, method, url string, adjust func(*http.Request)) {
		t.Helper()
		if statusCode, err := sendHTTPRequest(t, c.NewHTTPClient(), method, url, adjust); statusCode != expected {
			t.Errorf("%s %s gave status %d, %v; expected %d", method, url, statusCode, err, expected)
		}
	}
	for _, endpoint := range []*cluster.Endpoint{&c.Replicas[0].Endpoint, c.StartProxy()} {
		url := endpoint.GetURL("/v3/kv/put")
		requireStatus(http.StatusForbidden, http.MethodPost, url, func(request *http.Request) { request.Header.Set("Origin", "https://page.example") })
		requireStatus(http.StatusMisdirectedRequest, http.MethodPost, url, func(request *http.Request) { request.Host = "page.example" })
		requireStatus(http.StatusNotFound, http.MethodGet, endpoint.GetURL("/debug/pprof/"), nil)
	}
	if response, err := c.NewClient().Get(newTestContext(t), "key"); err != nil || response.Count != 0 {
		t.Fatalf("a refused request changed the store: %v, %v", response, err)
	}
	requireStatus(http.StatusOK, http.MethodPost, c.Replicas[0].GetURL("/v3/kv/put"), func(request *http.Request) { request.Host = "store.example" })
}

func TestPprofNeedsRootRoleWhileAuthIsEnabled(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true, Flags: []string{"--pprof"}})
	replica := c.Replicas[0]
	_, err := c.Certificates.IssueClient("worker")
	testutil.RequireNoError(t, err)
	for _, command := range []string{"user add root --no-password", "user add worker --no-password", "role add root", "user grant-role root root", "auth enable"} {
		requireOutput(t, "", replica.RunEtcdctl, strings.Fields(command)...)
	}
	for user, expected := range map[string]int{"root": http.StatusOK, "worker": http.StatusForbidden} {
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: c.BuildTLSConfig(user), DisableKeepAlives: true}}
		if statusCode, err := sendHTTPRequest(t, client, http.MethodGet, replica.GetURL("/debug/pprof/"), nil); statusCode != expected {
			t.Errorf("status for %s is %d, %v; expected %d", user, statusCode, err, expected)
		}
	}
}
