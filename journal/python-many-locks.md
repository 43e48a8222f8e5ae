# A Python client lost most of its 500 locks

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Without any fault, 398 of 500 locks ended with `LeaseUnconfirmedError`. `Client.close()` took 0.5 s for each lock if no server answered, and left the locks held that other threads were acquiring.
`acquire_lock(timeout=sys.maxsize)` never returned.

**Cause.** Each lock had four polling threads and two streams, which starved the renewals of the GIL. `close` waited for each session in turn, and accepted new ones meanwhile. grpcio fails a call whose timeout exceeds 2^63 ns.

**Fix.** A client has one stream for all renewals and one for the keys of all held locks. A lease whose renewal is rejected is [renewed alone](python-withdrawn-permission.md), because a rejection ends the stream.
`close` refuses later sessions and has one deadline. A timeout above 10^9 s means none.

**A failed attempt.** At first each creation of a watch waited for the previous answer. After a reconnection with a round trip of 30 ms, the last of 300 locks noticed its loss 17 s late.
A second tester found that. After [the first](watch-creation-order.md), the creations are now sent at once, and matched to their answers by order (`test_watches_of_locks_are_created_after_one_round_trip`).

**Cost.** Renewals are sent in batches, at 18 to 20% of the TTL.

**Tests.** `test_held_locks_share_threads_and_end_separately`, `test_rejected_renewal_ends_only_its_session`, `test_close_releases_locks_that_are_being_acquired`, `test_close_waits_once_for_all_locks`, `test_huge_timeouts_mean_no_limit`.

**After a compaction,** each watch was restored by a call of its own, about 4 ms per lock. The keys are now read 128 at a time, and the stream restarts (`test_broken_lock_among_many_ends_promptly_after_compaction`).

Release 0.5 [replaced](python-coordination.md) the renewal stream, these reads and that test.
