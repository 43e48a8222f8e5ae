# A name with three addresses gave no failover

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** With one name for three replicas, a lock was lost when the replica in use was cut off from its peers.

**Cause.** Every connection went to the first address that accepted it, so all spares reached the same replica.

**Fix.** Each connection takes a random address. In Go that is gRPC's `shuffleAddressList`. The Python package resolves the name itself, in the background, because it also supports grpcio releases without that option. Behind an HTTP proxy it does not.

**Cost.** The resolver's order of preference is ignored.

**Tests.** `TestCommandReachesEveryAddressOfHostName`, `test_client_reaches_every_address_of_host_name`.
