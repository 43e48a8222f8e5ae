# A lease query overstated the TTL during the installation of a snapshot

**Found by** a tester (a model) that wrote none of the code, by reading. It was not reproduced on real processes.

**Symptom.** A query beside `Machine.Restore` reported 159 s for a lease of 100 s.

**Cause.** `Restore` set the log time after it had released `leaseMutex`, so a query could subtract the former log time from a restored deadline.

**Fix.** The log time changes in the same critical section as the leases.

**Cost.** None.

**Test.** `TestRestoreReplacesLeasesAndLogTimeAtomically`.
