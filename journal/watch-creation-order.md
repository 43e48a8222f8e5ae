# Locks watched each other's keys through etcd's grpc-proxy

**Found by** a tester (a model) that wrote none of the code, in the [shared watch stream](go-many-locks.md). No release has it.

**Symptom.** With 300 locks and no fault, hundreds ended as deleted, and up to 16 deleted ones stayed valid.

**Cause.** Both packages sent creations without waiting, and matched the answers by their order. grpc-proxy answers in any order, and ignores a requested watch ID.

**Fix.** One creation is outstanding until the server has granted a requested ID. Quorate and etcd grant it and answer in order, so the rest is still sent at once.
Predicting grpc-proxy's IDs was rejected: a refusal takes no ID and names no watch.

**Cost.** One round trip per stream, and through grpc-proxy one per watch.

**A regression,** found by another tester. At the limit of watches no ID is granted, so creations stayed serial, and each read that replaces a watch waited for all others' refusals.
With 300 locks and a round trip of 20 ms, a holder noticed its loss after 10 to 13 s. That refusal now proves the order too, because only Quorate sends it
(`TestDistantHolderOfManyLocksNoticesLossAtWatchLimit`, `test_watches_of_locks_are_created_after_one_round_trip`).

**Tests.** `TestLocksThroughGRPCProxyWatchTheirOwnKeys`, `test_locks_through_grpc_proxy_watch_their_own_keys`. Without a relay that forces the order, they passed on the faulty code in most runs.
