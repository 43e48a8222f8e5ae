# `revoke certificate` reported revocations that barred nothing

**Found by** three testers (models) that wrote none of the code.

**How it showed.** The command printed `revoked` and exited with 0, and the certificate kept working, if it was given OpenSSL's fingerprint of the certificate, a peer's certificate, or a file in which the certificate was not the first. `snapshot export` dropped all revocations without a word, so etcd accepted those certificates again.

**Cause.** Any 64 hexadecimal digits were taken for the hash of a public key, and a server cannot tell an unknown key from a hash of something else. Peer ports check no revocation. Only the first certificate of a file was read. etcd has nowhere to store a revocation.

**Fix.** The command refuses what it cannot bar. A hash needs `--key-fingerprint`, whose name and help say which hash it is. A certificate that is also valid for a server at some host can be a peer's, so its file is refused, with the procedure for a peer and the flag for a client. Every client certificate of a file is revoked, and its CAs are skipped. The export refuses unless `--drop-revocations` confirms that etcd bars them in another way.

| Not chosen | Reason |
|---|---|
| Also match the hash of the whole certificate | Tokens carry only the key's hash, so they would survive. Proxies of 0.5 would accept the certificate, and so would all servers for another certificate of that key |
| Check revocations on the peer port | A replica with an empty or old disk has no list, so a stolen peer would still reach it. A peer also has the signing key and the data |

**Cost.** A script that passes a key's hash as the argument, or a file with a certificate for both usages, now fails, and needs the flag.

**Test.** `TestRevocationIsReportedOnlyIfItBarsTheCertificate`.
