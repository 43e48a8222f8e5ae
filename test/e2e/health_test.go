package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"quorate/internal/service/health"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func fetchURL(t *testing.T, client *http.Client, url string) (statusCode int, body string) {
	t.Helper()
	response, err := client.Get(url)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	return response.StatusCode, string(testutil.RequireResult(io.ReadAll(response.Body))(t))
}

// waitForVerdict waits until `quorate status`, and the page and the metrics of the first replica, give the expected verdict.
func waitForVerdict(t *testing.T, c *cluster.Cluster, expectedState health.State, expectedTolerance int, expectedProblem string) {
	t.Helper()
	cluster.WaitUntil(t, "the verdict is "+string(expectedState), func() error {
		var statusVerdict health.Verdict
		var page struct{ Verdict health.Verdict }
		output, statusErr := c.RunQuorate("status", "--verdict", "--json")
		testutil.RequireNoError(t, json.Unmarshal([]byte(output), &statusVerdict))
		_, body := fetchURL(t, c.NewHTTPClient(), c.Replicas[0].GetURL("/ui/cluster"))
		testutil.RequireNoError(t, json.Unmarshal([]byte(body), &page))
		for _, verdict := range []health.Verdict{statusVerdict, page.Verdict} {
			if verdict.State != expectedState || verdict.FailureTolerance != expectedTolerance || !strings.Contains(fmt.Sprint(verdict.Problems), expectedProblem) {
				return fmt.Errorf("status gives %+v, and the page %+v", statusVerdict, page.Verdict)
			}
		}
		if (statusErr == nil) != (expectedState == health.Healthy) {
			return fmt.Errorf("status ended with %w", statusErr)
		}
		_, metrics := fetchURL(t, c.NewHTTPClient(), c.Replicas[0].GetURL("/metrics"))
		for _, line := range []string{fmt.Sprintf("cluster_health{state=%q} 1\n", expectedState), fmt.Sprintln("cluster_failure_tolerance", expectedTolerance)} {
			if !strings.Contains(metrics, line) {
				return fmt.Errorf("the metrics lack %q", line)
			}
		}
		return nil
	})
}

func TestVerdictFollowsQuotaAndFailures(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Flags: []string{"--quota", "1MiB"}})
	waitForVerdict(t, c, health.Healthy, 1, "")
	client := c.NewClient()
	putValue(t, client, "a", strings.Repeat("x", 900<<10))
	waitForVerdict(t, c, health.Degraded, 1, "above 80% of the quota")
	putValue(t, client, "a", strings.Repeat("x", 1100<<10))
	waitForVerdict(t, c, health.Unavailable, 1, "quorate du")
	testutil.RequireResult(client.Delete(t.Context(), "a"))(t)

	c.Replicas[2].Kill()
	waitForVerdict(t, c, health.Degraded, 0, "n3: unreachable")
	c.Replicas[0].Kill()
	c.Replicas[0].RemoveWitness()
	c.Replicas[0].Start()
	c.Replicas[0].WaitForLog("only 1 of 3 voters are known to have current disks")
	waitForVerdict(t, c, health.Unavailable, 0, "trust-disk")
	c.StartAll()
	waitForVerdict(t, c, health.Healthy, 1, "")
}

func TestVerdictNamesExpiringPeerCertificate(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{UseTLS: true})
	reissueCertificate := func(age time.Duration) {
		generator := c.Certificates
		generator.Now = time.Now().Add(-age)
		testutil.RequireResult(generator.IssuePeer("n2", []string{c.Replicas[1].Host}))(t)
	}
	reissueCertificate(c.Certificates.Validity - time.Hour)
	waitForVerdict(t, c, health.Degraded, 1, "n2: --peer-cert-file expires at")
	reissueCertificate(c.Certificates.Validity + time.Hour)
	// The page of n1 now gets no report from n2, and shows the error of the handshake instead.
	waitForVerdict(t, c, health.Degraded, 1, " expired ")
	requireFailure(t, "n2: --peer-cert-file expired at", c.RunQuorate, "status")
	reissueCertificate(0)
	waitForVerdict(t, c, health.Healthy, 1, "")
}

func TestHealthListenerNeedsNoCertificateAndServesNoData(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{UseTLS: true, Flags: []string{"--pprof"}})
	replica := c.Replicas[0]
	address := replica.Host + ":12381"
	requireStatusCodes := func(expectedByPath map[string]int) {
		t.Helper()
		for path, expected := range expectedByPath {
			if statusCode, body := fetchURL(t, &http.Client{Transport: &http.Transport{}}, "http://"+address+path); statusCode != expected {
				t.Errorf("%s answers %d %.100q, expected %d", path, statusCode, body, expected)
			}
		}
	}
	replica.Arguments = append(replica.Arguments, "--listen-health", address)
	replica.Start()
	replica.WaitForLog("waiting to join a cluster")
	requireStatusCodes(map[string]int{"/livez": 200, "/readyz": 503})
	c.StartAll()
	expectedByPath := map[string]int{"/readyz": 200, "/health": 200, "/metrics": 200, "/v3/kv/range": 404, "/ui/locks": 404, "/debug/pprof/": 404}
	requireStatusCodes(expectedByPath)
	address = replica.Host + ":12382"
	c.StartProxy("--listen-health", address, "--pprof")
	requireStatusCodes(expectedByPath)
}
