# Plain writes crashed replicas when the heap outgrew its reservation

**Found by** a tester (a model) that wrote none of the code, on `0f4185e`.

**Symptom.** With `--memory-limit 4GiB`, huge pages at `madvise` and puts at 55 MiB/s, a replica panicked in `populatePage` in 4 of 4 runs. Replicas hold the same data, so two of three once crashed together.

**Cause.** `PrefaultHeap` limited a bulk load's lead to the reservation, but not the 64 MiB lead of a heap that grows slowly. Benchmarks load in bulk.

**Fix.** `populatePage` itself refuses an offset past the reservation, which ends the prefaulting. It costs nothing.

**Test.** memory: `PagePastReservationIsNotPopulated`.
