# S8: differing PostgreSQL access rules did not block a handoff

**Found by** a model tester.

**Symptom.** A user who was locked out at north logged in at ridge.

**Cause.** The check ignored rejections, addresses, connection types, options, additional rules and the order.

**Fix.** All of them are compared, with the user name maps. A target that does not report its configuration declines the handoff, and an adopted server's command line counts among its settings.

**Test.** `TestEveryDifferenceInTheAccessRulesIsAFinding`.

**Cost.** Sites with deliberately different rules need a waiver, or the union of the rules.
