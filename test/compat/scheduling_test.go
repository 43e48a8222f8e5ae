package compat

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quorate/test/cluster"
)

const nodeTemplate = `---
{apiVersion: v1, kind: Node, metadata: {name: %[1]s, labels: {kubernetes.io/hostname: %[1]s, topology.kubernetes.io/zone: %.1[1]s}},
 spec: {taints: [%[3]s]}, status: {capacity: {cpu: %[2]d, memory: %[2]d0Gi, pods: 100}}}
---
{apiVersion: v1, kind: PersistentVolume, metadata: {name: %[1]s}, spec: {capacity: {storage: 64Gi}, accessModes: [ReadWriteOnce], hostPath: {path: /data}}}
`

// startControllers runs Kubernetes' scheduler and the controllers of the manifests' kinds, for the API server of kubectlFlags.
func startControllers(t *testing.T, kubectlFlags []string) {
	values := map[string]string{}
	for _, flag := range kubectlFlags {
		name, value, _ := strings.Cut(flag, "=")
		values[name] = value
	}
	config := fmt.Sprintf(`---
{apiVersion: v1, kind: Config, current-context: test, contexts: [{name: test, context: {cluster: test, user: test}}],
 clusters: [{name: test, cluster: {server: %q, certificate-authority: %q}}], users: [{name: test, user: {token: %q}}]}`,
		values["--server"], values["--certificate-authority"], values["--token"])
	flags := []string{"--kubeconfig=" + writeFile(t, filepath.Join(t.TempDir(), "config"), config), "--secure-port=0", "--leader-elect=false"}
	cluster.StartProgram(t, "scheduler", append([]string{"kube-scheduler"}, flags...)...)
	cluster.StartProgram(t, "controllers", append([]string{
		"kube-controller-manager", "--flex-volume-plugin-dir=" + t.TempDir(), "--controllers=daemonset,deployment,replicaset,statefulset,serviceaccount,persistentvolume-binder",
	}, flags...)...)
}

func TestManifestsSpreadOverZonesAndCoverTaintedNodes(t *testing.T) {
	t.Parallel()
	flags := startAPIServerWithNamespace(t)
	runKubectl := func(arguments ...string) string {
		return requireSuccess(t, "kubectl", slices.Concat(flags, arguments)...)
	}
	// The first letter of a node is its zone. By their size, the scheduler would prefer those of zone a.
	var nodes strings.Builder
	for name, coreCount := range map[string]int{"a1": 500, "a2": 500, "a3": 500, "a4": 500, "a5": 500, "b1": 7, "b2": 7, "c1": 7, "c2": 7} {
		fmt.Fprintf(&nodes, nodeTemplate, name, coreCount, "")
	}
	fmt.Fprintf(&nodes, nodeTemplate, "d1", 500, "{key: gpu, effect: NoSchedule}, {key: dedicated, effect: NoExecute}")
	runKubectl("create", "--filename", writeFile(t, filepath.Join(t.TempDir(), "nodes.yaml"), nodes.String()))
	runKubectl("taint", "nodes", "--all", "node.kubernetes.io/not-ready-")
	applyManifests(t, flags)
	startControllers(t, flags)

	cluster.WaitUntil(t, "the pods are spread", func() error {
		var pods struct {
			Items []struct {
				Metadata struct{ Labels map[string]string }
				Spec     struct {
					NodeName string
					Priority int
				}
			}
		}
		err := json.Unmarshal([]byte(runKubectl("get", "pods", "--namespace=quorate", "--output=json")), &pods)
		for name, expected := range map[string][]int{"quorate": {1, 2, 2}, "quorate-rack-proxy": {1, 1, 1}, "quorate-host-proxy": {1, 2, 2, 5}} {
			countsByZone := map[byte]int{}
			for _, p := range pods.Items {
				if p.Metadata.Labels["app.kubernetes.io/name"] == name && p.Spec.NodeName != "" && p.Spec.Priority > 0 {
					countsByZone[p.Spec.NodeName[0]]++
				}
			}
			if counts := slices.Sorted(maps.Values(countsByZone)); !slices.Equal(counts, expected) {
				err = errors.Join(err, fmt.Errorf("the zones have %v pods of %s with a priority, expected %v", counts, name, expected))
			}
		}
		return err
	})
}
