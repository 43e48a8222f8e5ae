// Package access identifies and authorizes the callers of a replica.
//
// # Credentials
//
//   - Token from Authenticate. Sent as: gRPC metadata `token` or `authorization`; the Authorization header for JSON.
//     Valid until: It expires (see below), the password changes, the user is deleted, auth is disabled, or `quorate
//     revoke tokens` runs. A token from before cluster version 4 also ends with the first revocation of a certificate.
//   - Client certificate. Sent as: The TLS handshake. Its common name is the user name. Valid until: It expires or is
//     revoked, or the user is deleted.
//   - Token of a lending proxy. Sent as: As the other tokens. Valid until: The earlier of the two above. Use does not
//     extend it.
//
// A token takes precedence over a certificate. Through `quorate proxy` only tokens count: replicas ignore the proxy's
// own certificate for the calls that it forwards. With --lend-identity, a host proxy obtains a token for that
// certificate and uses it for its workers.
//
// A token is signed (HMAC-SHA256) with a key that `auth enable` generates and replicates. It works on every replica and
// across restarts. A restore or an import generates a new key. A token lasts for --auth-token-ttl (24 h), and a call in
// the second half of that time starts it anew on all replicas. Its lifetime is measured in log time, which stops while
// the cluster has no quorum. To keep log time advancing, a leader writes about ten empty entries a second while auth is
// enabled.
//
// Passwords have at most 72 bytes and are stored as bcrypt hashes. Passwords and tokens are never written to disk or to
// a log. Backups hold the hashes. Data directories, and backups by release 0.1, also hold the signing key: whoever can
// read one can sign a token for `root`. If one leaks, change the passwords, then run `quorate revoke tokens`. It
// replaces the key while auth stays enabled, and every client logs in again. Waiting Lock and Campaign calls with a
// token fail. So that proxies can withdraw them, the former key can for 10 s still authorize the deletion of a lock's
// key, `NAME/<lease ID>`, that was written before the change.
//
// bcrypt runs on at most a quarter of a replica's cores, which also bounds the rate of password guessing. Accounts are
// never locked. A replica remembers a keyed digest of each password that it has checked, so workers that share a user
// pay for bcrypt once per replica. Wrong passwords delay their sender's logins, not those of others. A token holds a
// keyed digest of its password, so a client that sends it with its next login, as etcd's Go client does, needs no
// bcrypt after a restart. Whoever has both a token and a data directory can use that digest to guess the password
// faster than bcrypt allows.
//
// # Required permissions
//
//   - Range, RangeStream, Watch: Read on the whole range.
//   - Put, DeleteRange: Write on the whole range; also read with prev_kv.
//   - Put with a lease, LeaseKeepAlive, LeaseRevoke: Write on every key of the lease.
//   - Txn: Read for every compare, and the above for every operation of both branches, at any depth.
//   - LeaseTimeToLive with keys: Read on every key of the lease.
//   - LeaseLeases: Read on every key that has a lease.
//   - Lock, Election: The permissions of their KV and Watch requests: grant read and write on the prefix NAME/.
//     `quorate lock`, `quorate elect` and package `client` also need the key NAME.
//   - LeaseGrant, LeaseTimeToLive, Status, MemberList, listing alarms: Any user.
//   - UserGet, RoleGet: The user itself, a holder of the role, or the root role.
//   - `du`: Read on the whole prefix.
//   - Backup, archiver: The role quorate-backup, or the root role.
//   - Compact, `top`, `revoke`, changing quotas, membership changes, other Maintenance and Auth calls: The root role.
//   - Authenticate, AuthStatus, health checks: Nothing.
//
// A failed Lock or Campaign call leaves its queue without credentials: a random secret of its replica or proxy process
// authorizes that, for that process's calls only. For cluster version 4 and proxies of release 0.4, the put of a lock's
// own key, `NAME/<lease ID>`, can return a signed receipt. Its holder may delete that one version of the key without
// credentials. A proxy uses it to withdraw a waiter whose access has ended. A key that a proxy writes also holds 62
// bits of a hash of a random secret, which authorizes the same deletion and outlasts `revoke tokens`. No read reveals
// the hash.
//
// From cluster version 6, the user who grants a lease under auth is its owner. Another user, except root, may attach only
// keys that the owner may write, so that the owner's renewals succeed. While the lease has no keys, that user may revoke
// it, bind it or raise its epoch only if both may write some key. Any user may renew it then.
//
// # When a revocation takes effect
//
//   - Writes and renewals: Permissions, users and passwords: when the command is applied, in log order with auth
//     changes. A token's expiry and a certificate's revocation: before it is proposed, against a state that is at most
//     2 s old.
//   - Linearizable reads, calls that need the root role: After a read barrier, so against every acknowledged change.
//   - Open watches and range streams: Before each delivery. Nothing written after the revocation is sent, and the
//     stream ends.
//   - Serializable reads, Status, MemberList, and the diagnostic pages that need the root role (/ui, pprof): Against
//     the replica's own state. A replica that is cut off or still replaying its log applies the permissions that held
//     for the data that it has.
//
// An open watch or keepalive stream outlives the expiry of its token, but not a password change. That also holds when
// its proxy changes its upstream.
package access
