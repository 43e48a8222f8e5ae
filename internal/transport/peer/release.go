package peer

import "fmt"

// MinClusterVersion is the lowest cluster version at which this release serves, that of release 0.4.
// Data of a lower version is raised to it first, so every peer must support it.
const MinClusterVersion = 4

// checkRelease refuses a peer of release 0.3 or earlier.
func checkRelease(remote hello) error {
	if remote.SupportedVersion < MinClusterVersion {
		return fmt.Errorf("%q runs release 0.%d, which cannot run beside release 0.6: "+
			"stop all replicas, and then start all of them with release 0.6", remote.Name, remote.SupportedVersion)
	}
	return nil
}

// checkFinalized refuses a peer of release 0.4 until one of the two members has promised MinClusterVersion.
// Without that promise, the peer would still accept the releases that checkRelease refuses.
func checkFinalized(local, remote hello) error {
	promisedVersion := max(local.PromisedVersion, remote.PromisedVersion)
	if remote.SupportedVersion == MinClusterVersion && promisedVersion < MinClusterVersion {
		return fmt.Errorf("%q runs release 0.4 below cluster version %d: "+
			"run `quorate upgrade finalize` of release 0.4 first, "+
			"or stop all replicas, and then start all of them with release 0.6", remote.Name, MinClusterVersion)
	}
	return nil
}

// PromiseMinVersion makes the releases that cannot apply MinClusterVersion refuse this member's data directory.
func (t *Transport) PromiseMinVersion() error { return t.savePromise(MinClusterVersion) }
