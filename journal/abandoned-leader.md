# A follower abandoned a leader that it could not replace

## Problem

A tester (a model) that wrote none of the code connected four followers in a chain and slowed the leader down. One follower alone saw a majority that suspected the leader, and stopped accepting appends.
Its log fell behind, so it could not win, and it served nothing for as long as the partition lasted.

## Fix

An attempt to replace a leader lasts 1 s, and the next one in that term starts 16 s after it. Both grow with an election timeout above 1 s.

## Cost

In such a partition that follower's requests wait for 1 s in every 16. A slow leader whose replacement fails for a second stays for 15 s more.

## Tests

`TestFollowerReturnsToLeaderThatItCannotReplace`, with a mutation.
