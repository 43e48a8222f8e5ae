// Package bindingpb has the private command behind Coordination.BindLease. See bindings.proto.
package bindingpb
