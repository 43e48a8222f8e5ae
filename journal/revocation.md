# Revoking a certificate

## Problem

A certificate was checked once, in the handshake, and a token named only a user. So a host that was enrolled again made its stolen key work again, and a token that was in use outlived its certificate for ever.

## Options

Only the last was built.

| Option | Result |
|---|---|
| CRL files | They must be copied to every replica and rack proxy, and do not reach tokens |
| Refuse a user's certificates issued before a time | `NotBefore` is backdated against clock skew, and hosts that share a user would all be cut off |
| Put the key's fingerprint in every command | Apply would order a revocation exactly, at the cost of log bytes for every write |
| Replicate the revoked keys, and name the certificate in its token | Chosen |

A write that a replica accepted before it applied the revocation can still commit. Linearizable reads and watches check the auth state as for any other change.

Tokens of certificates are no longer extended by use, so their holder must present the key three times per lifetime. A rack proxy polls the list's hash once a second, because TLS ends there.
A client of a rack proxy was refused 1.43, 0.99, 0.96, 0.96 and 0.96 s after the command returned (loopback, one replica).

## The plaintext peer port

Any local user could speak the peer protocol on loopback. A shared secret needs a file that all replicas can find, and a new handshake that earlier releases lack.
Instead each side looks up the owner of the other's socket with sock_diag(7), once per connection. The dialer examines the listener, since a connection has no owner before it is accepted.
The first version read `/proc/net/tcp`. One read of it took 2.3 s on a busy machine with 5,500 sockets, which exceeds the handshake timeout.
