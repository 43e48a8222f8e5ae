# Herds of lists

## Problem

6,000 clients listed 10,000 keys with a deadline of 5 s, and retried. 50 finished in 25 s, while 18 GB were sent and discarded.
Every read got a time slice in turn, and then an equal share of the sockets, so all missed their deadlines together.

## Decision

**Started reads finish first.** For its first 64 time slices, a read precedes those that have not started. One other task follows 64 preferred ones, so nothing starves.
This replaces the rule that let a started read overtake only its own client's.

**Identical ranges share an evaluation** (`largeread/read_group.go`). A call receives the response of any evaluation that began after its barrier, as reads share a barrier.
A cache by revision was rejected: it must know every change that alters a response without a new revision, such as a compaction.
So one revision can be encoded again for calls that arrive later, but only when no waiting call can use the previous response.

Each caller is authorized after the evaluation. If the auth state has changed since its start, the caller evaluates the range itself.
Each transfer is charged to its own client in full. A charge to the evaluating client would let a stalled reader use up another's share.

**A group transfers 64 MiB at a time.** A cheap evaluation does not help if the link or the clients' cores are the bottleneck. A transfer leaves that window after a second, so slow readers
delay only callers of the same range. A window for all reads was rejected, because 64 stalled clients would then delay every list.

**The first proxy merges identical lists** (`proxy/merged_lists.go`). While one is unanswered, the others wait, and the newest then goes upstream for all.
They are unsent, have equal credentials and metadata, and have finished waiting for writes. After any failure each is sent by itself.

## What remains

- A group's evaluation waits for a core in the turn of its first caller. A client with many queued reads can so delay others' identical ones.
- Only `Range` is shared, up to 32 MiB. Read-only transactions and `RangeStream` gain only the order of time slices.
