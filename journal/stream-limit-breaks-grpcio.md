# A lower stream limit made Python clients spin or hang

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After a round trip of 0.5 s for a few seconds, or short pauses, workers with grpcio 1.83 spun and allocated gigabytes, or failed with `Too many streams`. With grpcio 1.51 their calls hung, while their leases lived on.

**Cause.** The [call window](direct-clients.md) lowers SETTINGS_MAX_CONCURRENT_STREAMS, and assumed that every client waits for a free stream, as grpc-go does. gRPC's C-core does not.

**Fix.** A connection whose keepalive stream has `grpc-c/` in its `user-agent` is probed, but never told a lower limit. None of the tester's 16 workers then failed, against 6 to 8 of 10 and 4 to 6 of 6.

**Cost.** Under overload, only refusals and the byte window protect the leases of direct clients in Python, Ruby, PHP and C++.

**Test.** rpc: `CCoreClientGetsNoStreamLimit`.
