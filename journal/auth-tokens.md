# Signed tokens and an immutable auth state

## Problem

A token must work on every replica and after a restart. A permission check runs on each of 300,000 reads a
second, and on each renewal. 60,000 workers may authenticate at once after a failure.

## Tokens

| Option | |
|---|---|
| A replicated table of random tokens | Not built: a log entry per login, and an idle timeout would make reads write |
| Signed with a key from each replica's configuration | Not built: one more secret to distribute, and to get wrong |
| Signed with a replicated key | Chosen |

A token names the auth state's version at which the password was checked. It is refused if the user's password
or the enabling of auth is newer, so revocation needs no token list. Unrelated auth changes leave it valid.
A replica that does not accept a token takes a read barrier and checks again before it refuses, so a lagging
replica never rejects a fresh token.

Expiry uses log time, because wall time decides nothing. An idle cluster without leases does not advance log
time, so its tokens would never expire. Enabled auth therefore counts as a lease that is never due.

`go test -bench AuthorizeRead ./internal/auth` verifies a token and checks one key. Three runs on a loaded
AMD EPYC VM:

| | ns |
|---|---|
| HMAC for each request (includes refilling the cache) | 1,375, 1,476, 1,500 |
| Verified tokens cached | 68, 72, 73 |

## Permissions

The auth state is immutable behind an atomic pointer, and each user has merged, sorted intervals. A reader
chooses its revision first and loads the state second, so it never sees data that is newer than the permissions.

A renewal needs write permission for every key of its lease. The lease remembers the last user object that
passed. Any change to that user's permissions makes a new object, and a key attached by someone else clears
the field, so the check is one pointer comparison.

## A mistake

Calls that need the root role first skipped the read barrier if the local state had auth disabled. A replica
that has just restarted is in that state until it has replayed its log, and would have served a backup to
anyone. These calls now always take the barrier.

## Histories with auth

`TestFaultsWithAuth` found one bug, in 1 of 16 clusters, and probably in one earlier run that did not record the reason: both watches of a stock client with a password ended with
`etcdserver: server stopped`. That client calls `Authenticate` before it opens a stream, and does not retry the call. It converts each of etcd's error texts
to a type without a gRPC status, which its watch loop then takes as permanent. A login that met a stopping replica or a lost quorum therefore ended the watch.
`Authenticate` now reports those failures, and overload, as `Unavailable` with a text of its own. `TestWatchOfPasswordClientSurvivesLostQuorum` fails without that.

The first guess was that the client had used up its 100 retries. Reading its source showed that there are none.

The workload's first version sent root's requests through a balanced client. Every grant then met a faulty replica, and almost no access was revoked during a fault.
It now picks one replica per grant.

After the fix, 16 clusters passed the scenario and 6 passed 45 s of `TestRandomFaults -auth`. No run before or after it had an `access` violation.
That checker caught each of three deliberate bugs in one run: a replica that accepts the proxy's certificate for its callers,
a watch hub that never checks permissions again, and `authorizeRead` without its range check.
