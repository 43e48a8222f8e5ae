// Package version identifies the build and the API level that it implements.
package version

import "runtime/debug"

// EtcdAPI is the etcd release whose API Quorate implements. Status reports it,
// because clients such as Kubernetes enable features by comparing this version.
const EtcdAPI = "3.7.4"

// release is set by the linker: -X quorate/internal/platform/version.release=VERSION.
var release string

// GetRelease returns the release name, or else the module version that the Go toolchain recorded.
func GetRelease() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
