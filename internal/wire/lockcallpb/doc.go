// Package lockcallpb has the private commands behind etcd's Lock and Campaign calls. See lock_calls.proto.
package lockcallpb
