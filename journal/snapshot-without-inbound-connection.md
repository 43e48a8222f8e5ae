# A follower that accepts no connection got no snapshot

## Problem

A tester (a model) that wrote none of the code dropped the packets to a follower's peer port. The follower dialed out and received entries, but never caught up once it needed a snapshot, which only the sender dialed for.

## Fix

After a failed dial the sender offers the snapshot on the existing connection, and the receiver dials. The hello says whether a peer knows the offer, so earlier releases get none.

## Cost

One frame kind and one connection purpose. Such a transfer starts after the failed dial, which takes 1.5 s by default if packets are dropped.

## Test

`TestSnapshotReachesPeerThatAcceptsNoConnection`.
