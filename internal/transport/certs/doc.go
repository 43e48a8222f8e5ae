// Package certs generates TLS certificates and reloads them from files.
//
// # Files
//
//   - n1-server.crt, .key. Used as: --cert-file, --key-file. Also valid for loopback. Copy to: That replica.
//   - n1-peer.crt, .key. Used as: --peer-cert-file, --peer-key-file. Copy to: That replica.
//   - worker-client.crt, .key. Used as: A client's --cert, --key. The common name is the user name. Copy to: That
//     client.
//   - ca.crt. Used as: --trusted-ca-file, and a client's --cacert. Copy to: Everyone.
//   - peer-ca.crt. Used as: --peer-trusted-ca-file. Copy to: Every replica.
//   - ca.key, peer-ca.key. Used as: Signing further certificates. Copy to: Nowhere.
//
// `--proxy NAME=HOST` issues a server certificate for a proxy. Keys are ECDSA P-256. Certificates are valid for two
// years (--validity) and the CAs for twenty. A later run reuses the CAs in the directory, to add or renew certificates.
//
// The peer port is always mutual when it uses TLS, and whoever it admits can read and change everything. That is why it
// has a CA of its own. With your own PKI, a peer certificate needs the serverAuth and clientAuth usages and the host of
// the member's peer address; one with only clientAuth is refused there. Without peer TLS, the port is on loopback, and
// a replica talks only to processes of its own user and of root. --insecure lifts both limits. On a kernel without
// sock_diag(7) the user is unknown, so such a port refuses every peer: use peer TLS there.
//
// # Rotation
//
// Replicas and proxies read the certificate, key and CA files of their listeners for each new connection, so replacing
// the files is enough. If the files are invalid, as between two copies, the previous ones stay in use and an error is
// logged. So do files whose read does not return. A client's connection is closed when its certificate expires or is
// revoked. Removing a CA closes none, so that a rotation disturbs no client.
package certs
