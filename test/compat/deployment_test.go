package compat

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

type workloadSpec struct {
	Replicas int
	Template struct{ Spec podSpec }
}

// startAPIServerWithNamespace returns the flags of kubectl.
func startAPIServerWithNamespace(t *testing.T) []string {
	flags := startAPIServer(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}))
	cluster.WaitUntil(t, "the namespace exists", func() error {
		_, err := runProgram("kubectl", slices.Concat(flags, []string{"create", "namespace", "quorate"})...)
		return err
	})
	return flags
}

// applyManifests returns the objects of deploy/kubernetes by kind, as a real kube-apiserver has validated and stored them.
func applyManifests(t *testing.T, flags []string) map[string]workloadSpec {
	output := requireSuccess(t, "kubectl", slices.Concat(flags, []string{"apply", "--validate=strict", "--kustomize=../../deploy/kubernetes", "--output=json"})...)
	var list struct {
		Items []struct {
			Kind string
			Spec workloadSpec
		}
	}
	testutil.RequireNoError(t, json.Unmarshal([]byte(output), &list))
	specsByKind := map[string]workloadSpec{}
	for _, item := range list.Items {
		specsByKind[item.Kind] = item.Spec
	}
	return specsByKind
}

func TestAPIServerAcceptsArchiverAndStandby(t *testing.T) {
	t.Parallel()
	flags := append(startAPIServerWithNamespace(t), "apply", "--validate=strict", "--output=json")
	for directory, expectedText := range map[string]string{"archiver": "--listen-metrics", "standby": "QUORATE_STANDBY_MEMBER"} {
		output := requireSuccess(t, "kubectl", append(flags, "--kustomize=../../deploy/kubernetes-"+directory)...)
		if directory == "standby" && !regexp.MustCompile(`"readinessProbe": {[^}]*"path": "/livez",\s*"port": 2381`).MatchString(output) {
			t.Error("the standby's pods are ready only with a cluster, so no rollout reaches them")
		}
		if !strings.Contains(output, expectedText) {
			t.Errorf("the manifests of the %s lack %s", directory, expectedText)
		}
	}
}

func requireCommand(t *testing.T, prefix []string, arguments ...string) string {
	t.Helper()
	output, err := cluster.BuildCommand(t.Context(), prefix, arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("quorate %q: %v\n%s", arguments, err, output)
	}
	return string(output)
}

func TestManifestsSurvivePodDeletionsAndReboots(t *testing.T) {
	t.Parallel()
	specs, r := applyManifests(t, startAPIServerWithNamespace(t)), newPodRunner(t)
	requireCommand(t, nil, "tls", "--output-dir", r.certificateDirectory, "--replica", "replica=*."+serviceHost+","+serviceHost,
		"--proxy", "rack="+rackServiceHost, "--client", "rack", "--client", "root", "--client", "node0", "--client", "node1")
	requireSuccess(t, "chmod", "-R", "a+rX", r.certificateDirectory)
	var nodes []*node
	getName := func(index int) string { return fmt.Sprint("quorate-", index) }
	startReplica := func(index int) { r.startPod(getName(index), specs["StatefulSet"].Template.Spec, nodes[index]) }
	for index := range specs["StatefulSet"].Replicas {
		nodes = append(nodes, r.newNode(fmt.Sprint("node", index)))
		startReplica(index)
	}
	for index := range specs["Deployment"].Replicas {
		r.startPod(fmt.Sprint("rack-proxy", index), specs["Deployment"].Template.Spec, nodes[index])
	}
	workerPrefix, otherPrefix := r.startHostProxy("proxy", specs["DaemonSet"], nodes[0]), r.startHostProxy("other-proxy", specs["DaemonSet"], nodes[1])
	r.waitUntilReady()
	requireCommand(t, workerPrefix, "put", "key", "value", socketFlag)

	// All pods are deleted, and only three return, at new addresses. They serve because their witnesses have survived.
	for index := range nodes {
		r.deletePod(getName(index))
	}
	for index := range 3 {
		startReplica(index)
	}
	r.waitUntilReady()

	// One of their nodes reboots, so the cluster waits for the operator's `kubectl exec`.
	r.deletePod(getName(1))
	nodes[1].memoryDirectory = testutil.MakeMemoryDirectory(t)
	startReplica(1)
	waiting := r.pods[getName(1)]
	waiting.WaitForLog("only 2 of 5 voters are known to have current disks")
	testutil.RequireNoError(t, r.runProbe(waiting, waiting.spec.Containers[0].LivenessProbe))
	requireCommand(t, waiting.CommandPrefix, "recover", "trust-disk", "--data-dir=/var/lib/quorate/data")
	waiting.WaitForLog("msg=audit action=recover.trustDisk uid=65532")
	r.waitUntilReady()
	startReplica(3)
	startReplica(4)
	r.waitUntilReady()
	if output := requireCommand(t, workerPrefix, "get", "key", socketFlag); strings.TrimSpace(output) != "value" {
		t.Errorf("key is %q, expected value", output)
	}

	requireOriginBehindTwoProxies(t, r)
	commandLine := []string{"node", "testdata/node/ui_partition_test.js", r.certificateDirectory, "https://quorate-0." + serviceHost + ":2379"}
	for index := range nodes {
		commandLine = append(commandLine, r.pods[getName(index)].link)
	}
	testutil.RequireResult(r.runClientProgram(commandLine...))(t)

	// A rollout starts the new pod beside the old one, which must not exit before its deletion, or the kubelet would restart it.
	r.startPod("next-proxy", specs["DaemonSet"].Template.Spec, nodes[0])
	replaced := r.pods["proxy"]
	replaced.WaitForLog("replaced by another proxy")
	requireIdentityPerNode(t, r, workerPrefix, otherPrefix)
	testutil.RequireNoError(t, r.runProbe(replaced, replaced.spec.Containers[0].LivenessProbe))
}

const socketFlag = "--endpoints=unix:/run/quorate/socket"

// startHostProxy installs the certificate of host and starts its proxy. It returns the command prefix of a worker's pod on host.
func (r *podRunner) startHostProxy(name string, daemonSet workloadSpec, host *node) (workerPrefix []string) {
	requireSuccess(r.t, "env", "--chdir", r.certificateDirectory, "install", "-D", "-m", "0400", "-o", "65532", "-t", filepath.Join(host.memoryDirectory, "certificates"),
		"ca.crt", host.name+"-client.crt", host.name+"-client.key")
	r.startPod(name, daemonSet.Template.Spec, host)
	return r.buildPrefix(r.addNamespace(), buildContainerScript(formatMount(filepath.Join(host.memoryDirectory, "socket"), "/run/quorate"), "--reuid 1000 --regid 1000 --groups 65532"))
}

// requireIdentityPerNode enables auth, and gives only node0 a role.
func requireIdentityPerNode(t *testing.T, r *podRunner, permittedPrefix, otherPrefix []string) {
	r.waitUntilReady()
	etcdctl := []string{"env", "--chdir", r.certificateDirectory, cluster.BuildTool(t, "etcdctl"), "--endpoints=https://" + serviceHost + ":2379", "--cacert=ca.crt", "--cert=root-client.crt", "--key=root-client.key"}
	for _, arguments := range []string{
		"user add root --no-password", "user add node0 --no-password", "user add node1 --no-password", "role add workers",
		"role grant-permission workers readwrite key", "user grant-role node0 workers", "auth enable",
	} {
		testutil.RequireResult(r.runClientProgram(slices.Concat(etcdctl, strings.Fields(arguments))...))(t)
	}
	requireCommand(t, permittedPrefix, "get", "key", socketFlag)
	if output, _ := cluster.BuildCommand(t.Context(), otherPrefix, "get", "key", socketFlag).CombinedOutput(); !strings.Contains(string(output), "permission denied") {
		t.Errorf("a worker of node1 got %q, expected a denial", output)
	}
}

// requireOriginBehindTwoProxies runs a worker and a host proxy on loopback in one pod's network, and a rack proxy in the clients'.
func requireOriginBehindTwoProxies(t *testing.T, r *podRunner) {
	rootFlags := []string{
		"--endpoints", serviceHost + ":2379", "--cacert", r.certificateDirectory + "/ca.crt",
		"--cert", r.certificateDirectory + "/root-client.crt", "--key", r.certificateDirectory + "/root-client.key",
	}
	host := r.pods["proxy"]
	rackPrefix, hostPrefix := r.buildPrefix(r.clientNamespace, `exec "$@"`), r.buildPrefix(host.namespace, `exec "$@"`)
	startProxy := func(prefix []string, flags ...string) {
		process := cluster.NewProcess(t, "proxy", append([]string{"proxy"}, flags...)...)
		process.CommandPrefix = prefix
		process.Start()
		process.WaitForLog("serving clients")
	}
	startProxy(rackPrefix, append([]string{"--listen", "10.0.0.254:2379", "--insecure"}, rootFlags...)...)
	startProxy(hostPrefix, "--endpoints", "10.0.0.254:2379")
	requireCommand(t, hostPrefix, "get", "key")

	var isStopped atomic.Bool
	var load sync.WaitGroup
	defer load.Wait()
	defer isStopped.Store(true)
	load.Go(func() {
		for !isStopped.Load() {
			_ = cluster.BuildCommand(t.Context(), hostPrefix, "get", "key").Run()
		}
	})
	if output := requireCommand(t, rackPrefix, append([]string{"top", "key", "--json"}, rootFlags...)...); !strings.Contains(output, `"host":[{"name":"`+host.address+`"`) {
		t.Errorf("top gave %s, expected the host %s", output, host.address)
	}
	requireCommand(t, hostPrefix, "snapshot", "save", "-")
	var logs strings.Builder
	for _, p := range r.pods {
		logs.WriteString(p.ReadLog())
	}
	if expected := `action=snapshot.save user="" host=` + host.address + " via=10.0.0.254"; !strings.Contains(logs.String(), expected) {
		t.Errorf("no log has %q", expected)
	}
}

func TestBackupUnitKeepsTheNewestBackups(t *testing.T) {
	t.Parallel()
	c, directory := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	// The clock is behind that of all earlier backups.
	for day := range 15 {
		writeFile(t, fmt.Sprintf("%s/299901%02dT000000Z.quorate", directory, day+1), "")
	}
	for index := range 9 {
		writeFile(t, fmt.Sprintf("%s/backup-%d-29990201T000000Z.quorate", directory, index+2), "")
	}
	script := []string{fmt.Sprintf(`cd %s; ln -s "$0" quorate; export PATH=$PWD:$PATH QUORATE_ENDPOINTS=%s`, directory, c.GetEndpoints()[0])}
	unit := testutil.RequireResult(os.ReadFile("../../deploy/quorate-backup.service"))(t)
	for _, match := range regexp.MustCompile(`(?m)^ExecStart=(.*)`).FindAllStringSubmatch(string(unit), -1) {
		script = append(script, strings.NewReplacer("$$", "$", "%%", "%").Replace(match[1]))
	}
	requireCommand(t, []string{"sh", "-ec", strings.Join(script, "\n")})
	paths := testutil.RequireResult(filepath.Glob(directory + "/*.quorate"))(t)
	if len(paths) != 24 || filepath.Base(paths[0]) != "29990102T000000Z.quorate" {
		t.Fatalf("backups are %q, expected the newest 24", paths)
	}
	newPaths := testutil.RequireResult(filepath.Glob(directory + "/backup-11-*"))(t)
	requireCommand(t, nil, append([]string{"snapshot", "inspect"}, newPaths...)...)
}
