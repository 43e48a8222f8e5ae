# A large list stopped a Python client's renewals

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A holder with a TTL of 2 s listed 750,000 small keys, and lost its lock.

**Cause.** All keys were decoded in one step of the event loop. Watches and caches did the same with their first list.

**Fix.** Each page is decoded when it arrives.

**Cost.** None.

**Test.** `test_large_lists_are_decoded_page_by_page`.
