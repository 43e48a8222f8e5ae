# Leases expired behind a rack proxy that was cut off

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A renewal took up to 2.3 s while the rack proxy in use had no path to the replicas, although the standby was healthy. Leases with a TTL of 3 s expired.

**Cause.** A rack proxy passes probes until its outage has lasted 2 s, so that an election moves no host. Only reads were repeated on the standby.

**Fix.** A host also repeats a renewal on its standby rack after 500 ms, and takes the first answer. Failing the probes sooner was rejected, because every election would then make all hosts open connections.

**Cost.** A renewal that takes over 500 ms is sent twice. Writes still wait for about 2 s, until the host moves.

**Tests.** `TestStalledRenewalIsRepeatedOnStandby`.
