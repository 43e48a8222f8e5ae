package compat

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quorate/test/cluster"
)

const apiserverModule = "k8s.io/apiserver@v0.37.4"

// TestKubernetesStorageSuite runs every test of Kubernetes' etcd3 storage package, which calls the suite in
// pkg/storage/testing. Only the file that starts the server is replaced, in a temporary copy of the module.
//
// The suite expects an embedded server that never syncs its disk, and gives some writes only 100 ms. So
// it runs before the parallel tests, and its replicas keep their data on tmpfs.
func TestKubernetesStorageSuite(t *testing.T) {
	requireSuccess(t, "go", "mod", "download", apiserverModule)
	source := requireSuccess(t, "go", "list", "-m", "-f", "{{.Dir}}", apiserverModule)
	root := requireSuccess(t, "go", "list", "-m", "-f", "{{.Dir}}", "quorate")
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS(source)); err != nil {
		t.Fatal(err)
	}
	requireSuccess(t, "cp", "testdata/kubernetes/test_server.go", directory+"/pkg/storage/etcd3/testserver/")
	requireSuccess(t, "go", "-C", directory, "work", "init", ".", root)

	command := exec.Command("go", "test", "-vet=off", "-count=1", "-v", "-timeout=15m", "-exec=env GOTMPDIR=/dev/shm", "./pkg/storage/etcd3")
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	if !strings.Contains(string(output), "--- PASS: TestWatch/ProgressNotify") {
		t.Fatalf("the suite did not run:\n%s", output)
	}
	t.Logf("%d tests and subtests passed, %d were skipped", strings.Count(string(output), "--- PASS"), strings.Count(string(output), "--- SKIP"))
}

const widgetDefinition = `apiVersion: apiextensions.k8s.io/v1
kind: CustomResourceDefinition
metadata: {name: widgets.example.com}
spec:
  group: example.com
  scope: Namespaced
  names: {plural: widgets, kind: Widget}
  versions: [{name: v1, served: true, storage: true, schema: {openAPIV3Schema: {type: object}}}]
`

// startAPIServer starts kube-apiserver on c and returns kubectl's connection flags.
func startAPIServer(t *testing.T, c *cluster.Cluster) []string {
	directory, host, token := t.TempDir(), c.Replicas[0].Host, rand.Text()
	signingKey := filepath.Join(directory, "service-account.key")
	requireSuccess(t, "openssl", "genrsa", "-out", signingKey, "2048")
	cluster.StartProgram(t, "kube-apiserver", "kube-apiserver",
		"--etcd-servers=http://"+strings.Join(c.GetEndpoints(), ",http://"),
		"--etcd-compaction-interval=3s",
		"--bind-address="+host, "--advertise-address="+host, "--secure-port=16443", "--endpoint-reconciler-type=none",
		"--cert-dir="+directory, "--service-cluster-ip-range=10.0.0.0/24",
		"--token-auth-file="+writeFile(t, filepath.Join(directory, "tokens.csv"), token+",admin,1,system:masters\n"),
		"--service-account-issuer=test", "--service-account-key-file="+signingKey, "--service-account-signing-key-file="+signingKey)
	return []string{
		"--kubeconfig=" + os.DevNull, "--cache-dir=" + directory, "--server=https://" + host + ":16443",
		"--certificate-authority=" + filepath.Join(directory, "apiserver.crt"), "--token=" + token,
	}
}

func TestKubeAPIServer(t *testing.T) {
	c := startCluster(t)
	flags := startAPIServer(t, c)
	runKubectl := func(arguments ...string) string {
		t.Helper()
		return requireSuccess(t, "kubectl", slices.Concat(flags, arguments)...)
	}
	waitForSuccess := func(arguments ...string) {
		t.Helper()
		cluster.WaitUntil(t, fmt.Sprintf("kubectl %q succeeds", arguments), func() error {
			_, err := runProgram("kubectl", slices.Concat(flags, arguments)...)
			return err
		})
	}
	waitForSuccess("get", "--raw=/readyz")
	waitForSuccess("get", "namespace", "default")

	const configMapCount = 30
	var manifest strings.Builder
	for index := range configMapCount {
		fmt.Fprintf(&manifest, "---\n{apiVersion: v1, kind: ConfigMap, metadata: {name: map-%02d}}\n", index)
	}
	watcher := cluster.StartProgram(t, "watcher", slices.Concat([]string{"kubectl"}, flags, []string{"get", "configmaps", "--watch", "--output=name"})...)
	runKubectl("create", "--filename", writeFile(t, t.TempDir()+"/maps.yaml", manifest.String()))
	watcher.WaitForLog("map-29")
	runKubectl("create", "--filename", writeFile(t, t.TempDir()+"/definition.yaml", widgetDefinition))
	waitForSuccess("apply", "--filename", writeFile(t, t.TempDir()+"/widget.yaml", "---\n{apiVersion: example.com/v1, kind: Widget, metadata: {name: first}}"))

	c.WaitForLeader().Kill()
	c.WaitUntilReady()
	runKubectl("create", "configmap", "after-failover")
	watcher.WaitForLog("after-failover")
	runKubectl("patch", "configmap", "map-00", "--patch", `{"data":{"mode":"fast"}}`)
	if mode := runKubectl("get", "configmap", "map-00", "--output=jsonpath={.data.mode}"); mode != "fast" {
		t.Errorf("mode is %q, expected fast", mode)
	}
	if _, err := runProgram("kubectl", slices.Concat(flags, []string{"label", "configmap", "map-00", "a=b", "--resource-version=2"})...); err == nil || !strings.Contains(err.Error(), "Conflict") {
		t.Errorf("error of an update at an old resource version is %v, expected a conflict", err)
	}
	runKubectl("delete", "configmap", "map-01")
	if names := strings.Fields(runKubectl("get", "configmaps", "--chunk-size=7", "--output=name")); len(names) != configMapCount {
		t.Errorf("paged list is %q, expected %d names", names, configMapCount)
	}
	runKubectl("get", "widget", "first")

	client := c.NewClient()
	cluster.WaitUntil(t, "kube-apiserver has compacted the history", func() error {
		response, err := client.Get(t.Context(), "compact_rev_key")
		if err == nil && (response.Count == 0 || string(response.Kvs[0].Value) == "0") {
			err = fmt.Errorf("compact_rev_key is %v", response.Kvs)
		}
		return err
	})
	waitForSuccess("get", "--raw=/readyz")
}
