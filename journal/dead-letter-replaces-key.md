# A dead letter replaced another key

**Found by** a tester (a model) that wrote none of the code, in release 0.5.

**How it showed.** Two failed items with one ID left one dead letter. With the prefix `retries/items/`, a dead letter overwrote an item of that queue.

**Cause.** The move was a plain put of the prefix and the ID.

**Fix.** From cluster version 6, a dead letter whose key exists gets a dot and its item's create revision as a suffix, or the next unused number. At every version, `Submit` refuses a prefix that is that of a queue's items: a key there is data, and reaches no worker. Other prefixes that contain `/items/` stay valid, because they no longer harm anything.

**Cost.** One lookup per dead letter. A program that derives an ID from a dead letter's key must allow for the suffix.

**Test.** `TestDeadLetterReplacesNoKey`.
