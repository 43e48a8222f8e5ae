package compat

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

const (
	serviceHost     = "quorate.quorate.svc"
	rackServiceHost = "rack-proxy.quorate.svc"
)

type probe struct {
	HTTPGet struct {
		Path string
		Port int
	}
}

type container struct {
	Command, Args                 []string
	VolumeMounts                  []struct{ Name, MountPath string }
	LivenessProbe, ReadinessProbe probe
}

// podSpec is the part of Kubernetes' PodSpec that podRunner implements.
type podSpec struct {
	InitContainers, Containers []container
	SecurityContext            struct{ RunAsUser, RunAsGroup int }
	Volumes                    []struct {
		Name             string
		HostPath, Secret *struct{}
	}
}

// node holds what outlives a pod: the tmpfs behind its hostPath volumes, and the disk of its volume claims.
type node struct{ name, memoryDirectory, diskDirectory string }

type pod struct {
	*cluster.Process
	spec               podSpec
	namespace, address string
	// link is the pod's port of the bridge.
	link string
}

// podRunner stands in for the kubelets and the DNS. Each start of a pod has new network and mount
// namespaces, a new address and an empty /dev/shm. A further namespace has the bridge and the clients.
type podRunner struct {
	t                                                *testing.T
	clientNamespace, hostsPath, certificateDirectory string
	pods                                             map[string]*pod
	startCount                                       int
}

func newPodRunner(t *testing.T) *podRunner {
	r := &podRunner{t: t, hostsPath: writeFile(t, filepath.Join(t.TempDir(), "hosts"), ""), certificateDirectory: t.TempDir(), pods: map[string]*pod{}}
	r.clientNamespace = r.addNamespace()
	r.configureNamespace(r.clientNamespace, "link add pods type bridge", "address add 10.0.0.254/24 dev pods", "link set pods address 02:00:00:00:00:01 up")
	return r
}

func (r *podRunner) addNamespace() string {
	name := "quorate-pod-" + rand.Text()
	requireSuccess(r.t, "ip", "netns", "add", name)
	r.t.Cleanup(func() { requireSuccess(r.t, "ip", "netns", "delete", name) })
	r.configureNamespace(name, "link set lo up")
	return name
}

func (r *podRunner) configureNamespace(name string, commands ...string) {
	for _, command := range commands {
		requireSuccess(r.t, "ip", append([]string{"-netns", name}, strings.Fields(command)...)...)
	}
}

func (r *podRunner) newNode(name string) *node {
	return &node{name, testutil.MakeMemoryDirectory(r.t), r.t.TempDir()}
}

// buildPrefix returns a command that runs script in namespace. `ip netns exec` makes its mounts private.
func (r *podRunner) buildPrefix(namespace, script string) []string {
	return []string{"ip", "netns", "exec", namespace, "env", "no_proxy=*", "NO_PROXY=*", "sh", "-ec", "mount --bind " + r.hostsPath + " /etc/hosts\n" + script, "sh"}
}

func (r *podRunner) runClientProgram(commandLine ...string) (string, error) {
	return runProgram("ip", slices.Concat(r.buildPrefix(r.clientNamespace, `exec "$@"`)[1:], commandLine)...)
}

// buildContainerScript returns a script that runs setup as root, and then its arguments with the credentials of setpriv's flags.
func buildContainerScript(setup, credentialFlags string) string {
	return `for directory in /run /var/lib; do mount -t tmpfs -o mode=755 tmpfs $directory; done
		touch /run/binary; mount --bind "$1" /run/binary; shift
		` + setup + "\nmount -t tmpfs tmpfs /dev/shm\nexec setpriv --pdeathsig keep " + credentialFlags + ` /run/binary "$@"`
}

func (r *podRunner) startPod(name string, spec podSpec, host *node) {
	r.startCount++
	p := &pod{spec: spec, namespace: r.addNamespace(), address: fmt.Sprint("10.0.0.", r.startCount), link: fmt.Sprint("pod", r.startCount)}
	r.configureNamespace(r.clientNamespace, "link add "+p.link+" type veth peer eth0 netns "+p.namespace, "link set "+p.link+" master pods up")
	r.configureNamespace(p.namespace, "address add "+p.address+"/24 dev eth0", "link set eth0 up")
	r.pods[name] = p
	hosts := []string{"127.0.0.1 localhost"}
	for name, p := range r.pods {
		if p.spec.Containers[0].Args[0] == "serve" {
			hosts = append(hosts, fmt.Sprintf("%s %s.%s %[3]s", p.address, name, serviceHost))
		} else if strings.HasPrefix(name, "rack-proxy") {
			hosts = append(hosts, p.address+" "+rackServiceHost)
		}
	}
	writeFile(r.t, r.hostsPath, strings.Join(hosts, "\n")+"\n")

	var setup strings.Builder
	for _, mount := range spec.Containers[0].VolumeMounts {
		setup.WriteString(formatMount(r.findVolume(spec, mount.Name, host), mount.MountPath))
	}
	for _, initContainer := range spec.InitContainers {
		fmt.Fprintf(&setup, "'%s'\n", strings.Join(initContainer.Command, "' '"))
	}
	p.Process = cluster.NewProcess(r.t, name)
	for _, argument := range spec.Containers[0].Args {
		p.Arguments = append(p.Arguments, strings.NewReplacer("$(POD_NAME)", name, "$(NODE_NAME)", host.name).Replace(argument))
	}
	credentialFlags := fmt.Sprintf("--reuid %d --regid %d --clear-groups", spec.SecurityContext.RunAsUser, spec.SecurityContext.RunAsGroup)
	p.CommandPrefix = r.buildPrefix(p.namespace, buildContainerScript(setup.String(), credentialFlags))
	p.Start()
}

func formatMount(source, target string) string {
	return fmt.Sprintf("mkdir -p %s %s; mount --bind %[1]s %[2]s\n", source, target)
}

func (r *podRunner) findVolume(spec podSpec, name string, host *node) string {
	for _, volume := range spec.Volumes {
		switch {
		case volume.Name != name:
		case volume.Secret != nil:
			return r.certificateDirectory
		case volume.HostPath != nil:
			return filepath.Join(host.memoryDirectory, name)
		default:
			// The kubelet gives an emptyDir that mode.
			directory := testutil.MakeMemoryDirectory(r.t)
			testutil.RequireNoError(r.t, os.Chmod(directory, 0o777))
			return directory
		}
	}
	return filepath.Join(host.diskDirectory, name)
}

func (r *podRunner) runProbe(p *pod, check probe) error {
	_, err := r.runClientProgram("curl", "--silent", "--fail-with-body", "--max-time", "5", fmt.Sprintf("http://%s:%d%s", p.address, check.HTTPGet.Port, check.HTTPGet.Path))
	return err
}

func (r *podRunner) waitUntilReady() {
	r.t.Helper()
	for name, p := range r.pods {
		cluster.WaitUntil(r.t, name+" is ready", func() error { return r.runProbe(p, p.spec.Containers[0].ReadinessProbe) })
	}
}

func (r *podRunner) deletePod(name string) {
	r.pods[name].Kill()
	r.configureNamespace(r.clientNamespace, "link delete "+r.pods[name].link)
	delete(r.pods, name)
}
