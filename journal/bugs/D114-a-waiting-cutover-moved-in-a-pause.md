# D114: a waiting cutover moved in a pause if one resource was at the target already

- **Found by** a model tester, in the fix of [D105](D105-cutover-moves-in-later-freeze.md).
- **Cause.** A resource that an earlier command had moved counted as moved by this cutover, which therefore finished.
- **Fix.** Only a resource that the cutover has ordered counts.
- **Test.** `TestAPauseEndsTheWaitOfACutoverWhoseBatchHasAResourceAtTheTargetAlready`.
