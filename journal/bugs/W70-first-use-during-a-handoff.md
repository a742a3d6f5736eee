# W70: an extension that was first used during a handoff was not checked (partly open)

- **Found by:** A model, by reading.
- **Symptom:** A `CREATE EXTENSION` that committed after the preflight moved to a site whose hosts lacked the extension. The same held for a locale, and for the first collation of another libc or ICU.
- **Cause:** Only the preflight read the catalogs, since that takes a login to every database.
- **Fix:** The preflight tells the recheck which hosts of the other site lack anything that the primary's host has. If there is one, the recheck scans the handoff's WAL for commits with
  cache invalidations, which name their database, and reads those catalogs after the drain. If it cannot read the WAL, it reads all of them.
- **Test:** `TestTheRecheckBlocksOnTheFirstUseOfWhatTheTargetLacks`, `TestTheRecheckFindsAnExtensionInAnyKindOfCommit`, on PostgreSQL 15 and 18. In one lab whose target lacked `citext`, the handoff
  aborted and named it, and one with a new `hstore` moved.
- **Cost:** One query in the preflight. Equal hosts add nothing to the hold. Differing ones add one query, and a login for each database that has had DDL, a temporary table or an `ANALYZE` since the preflight.

| Option | Result |
|---|---|
| Log in to every database during the hold | Built first. It took 27 to 31 ms for two databases on busy cores, so hundreds would abort every handoff. |
| Keep the preflight's connections | Rejected by reading: they take connection slots, and block `DROP DATABASE` and a copy of `template1`. |
| Abort on any change of a catalog between the drain and the seal | Rejected by reading: a direct client with temporary tables could block every rollback. |

**Direct clients and background workers** are not held by the drain, and the sealed server answers no query. So the recheck scans the WAL on to the seal. If a catalog has changed during the hold, the target replays that position and reads it
(`TestAnExtensionThatADirectClientFirstUsesJustBeforeTheSealBlocks`). With differing hosts, such a hold takes a round trip and a login longer. A target of 8fd8432b gives no answer, and the handoff goes on as it did.

## Notifications of such clients

A listener could miss one between its final capture and the seal, or between the promotion and its restored `LISTEN`. The WAL does not show which commit has notified, and closing every listener after any
unheld commit would close them at each handoff beside a busy direct writer.

- **Fix:** Each `NOTIFY` moves the head of a queue in the shared memory, which the agent can read while the server is sealed. The gate reads it before the final capture, and again after the seal. If it has moved, the listeners are treated like
  any session that cannot be reserved: a cutover or an `evacuate` aborts, and a rollback or `--terminate-sessions` sends the reservations again without them, which closes them. The next primary compares its own head after it has run `LISTEN`,
  and closes them if that has moved. After a restart of the agent, it compares with the head from before. A transaction that has appended but not committed holds a lock, and counts as a move.
  The ownership protocol has no new message or phase: this runs in the existing checks of the sealed primary.
- **Test:** `TestAListenerMissesNoNotificationOfADirectClientUnnoticed`, on PostgreSQL 15 and 18. The restart's comparison has no test with a notification.
- **Cost:** With a listener, two queries and a read of the executable's symbols at each of the two primaries, inside the hold. The head does not show the channel or the database, so an unrelated notification counts too.
  A background worker that notifies all the time aborts each cutover without `--terminate-sessions`.
- **Rejected:** Copying the entries into the reserved states. It needs the layout of the queue's buffers and each sender's fate at the seal.

**Left:** an agent that may not read that memory (`TestAListenerMissesNoNotificationWithoutAccessToTheServersMemory`), and a seal by shutdown. No statement shows the head, and a sealed server runs none.
By reading, a notification is also missed if its sender has released the lock and not yet signalled the listener during the whole capture.

## Catalogs

By reading, a commit that is logged before the preflight and waits for a standby throughout it escapes the checks of the catalogs, and a move within a site has no such recheck.

A second model read the check after the drain, for a new or a dropped database, a record at a page boundary and WAL that is gone, and found nothing. It ran no lab with differing hosts.
