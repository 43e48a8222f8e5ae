# Recovery from old and empty disks

## Problem

Raft assumes that a disk remembers what it acknowledged. A restored or wiped disk does not: the replica
can vote twice in a term, or help two laggards elect a leader that lacks a committed write.

## Options

| Option | Why not |
|---|---|
| Remove the member and add it under a new ID | Needs an operator, and does nothing for a rollback that nobody noticed |
| Treat every restart as suspect, without a witness | A crash of three of five processes then needs all five to elect |
| A flag that says "new" or "existing" | The operator sets it wrongly exactly when it matters |
| **Witness, catch-up or unanimous election** | Chosen; docs/architecture.md has the rules |

## Choices within the design

**The admission is in the append, not in the entry.** The first draft had an entry type that named the
incarnation. A wiped replica usually catches up by snapshot, which may cover that entry, so it would never
see its name. The leader now appends an ordinary tick and sends "incarnation I is admitted at index k" with
every append until I is verified. The proof needs only that entry k was created after I started.

**Why a forgotten vote is harmless after catch-up.** Suppose A voted for X in term T+1, was wiped, and is
admitted by the leader of T with entry e. A majority without A holds e. X's log predates e, so each of them
refuses X, or had moved to T+1 and would have refused e. X cannot win.

**A delayed message from a dead incarnation** resets the leader's record of that peer, and the next message
resets it back. Ordering incarnations was considered and is not needed: the dead one's match index is
always below the admission entry.

**An empty majority.** "Wait if a majority is empty while another member has data" would hang a new cluster
whose first leader crashed after it saved its first entry alone, and a restored cluster too. So "data"
means a client's proposal or a snapshot past index 1, and a new cluster's leader accepts no proposal until
its first entry has committed.

**The restart hold is a constant.** A restarted voter must wait for the expiry of a lease promise that it has forgotten,
possibly made under other flags. Capping promises at 1 s makes that wait independent of configuration.

**Damage is an old disk.** Repairing single entries from peers was not built. A damaged WAL keeps its
intact prefix and starts unverified, which the same three rules cover.
