# The user check of a plaintext peer port failed open

## Problem

A review (by a model) of the code found that any error of one sock_diag(7) lookup at the start disabled the check until the next restart. Every local user could then speak the peer protocol, and so write any key.

## Fix

The lookup at the start is gone. A connection whose user cannot be found is refused, with an error that names the remedy.

## Cost

On a kernel without sock_diag, several replicas on loopback need peer TLS or `--insecure`. A single replica has no peers, and runs as before.

## Test

`TestPeerOfUnknownUserIsRefused` denies netlink sockets with a seccomp filter.
