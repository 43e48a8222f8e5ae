# An intact archive could not be restored or continued

**Found by** testers (models) that wrote none of the code.

**Symptom.** With over 3.5 days of segments at 200 ms a page, restores, standbys and restarted archivers failed after a minute. A bucket's age rule removed `archive.json`, with the same effect.

**Cause.** Every reader listed the log from its start, under one timeout. `archive.json` was written once, and required.

**Fix.** Listings are read page by page, as far as needed. A reader finds its segment by starting 64 indexes before its own, and eight times further back after each miss.
Without `archive.json`, a base's name gives the cluster, and an archiver creates the file again. The head does not suffice for that, because an archiver also writes it to a directory that was unmounted.

**Cost.** One more listing per restore, or a few for long segments. A directory's names are still read in full for each listing.

**Tests.** `TestLongLogRestoresAndContinues`, which `-segments 604800` runs for a week, and `TestArchiveSurvivesExpiredDescription`. The week passed once on a directory and once on SeaweedFS, both on a tmpfs. `TestBadObjectsAreNamedAndNeverSkipped` now damages that file instead of removing it.
