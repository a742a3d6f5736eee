# L114: a numbering right after a load gave the MySQL standbys other ids

- **Found by** a model tester, in the change that removed the added key ([W102](W102-mysql-rails-deleted-nothing.md)).
- **Symptom.** After a load of 75 MiB into a table without a key, one update and `ADD id AUTO_INCREMENT PRIMARY KEY`, a failover changed every id.
- **Cause.** The gate allowed the statement by the table's statistics, which were still empty. The rewrite that carries the numbers then saw the true size, and declined.
- **Fix.** The gate also counts up to 500,000 rows, and a statement that it has allowed is rewritten whatever the size.
- **Cost.** By reading, a table of few but very wide rows can delay all commits during that rewrite. That was not measured.
- **Test.** `TestANumberingThatTheGateHasAllowedIsRewrittenWhateverItsSize`. The tester's script passes.
