# W93: a handoff changed a parameter's type, an XML value and a cursor's enum

**Found by** a model tester.

| State | Cause | Fix |
|---|---|---|
| `PREPARE charge(amount)` | Its text was parsed again under another `search_path`. | The capture and the restore compare the parameter types, and close the session if they differ. |
| `xml` in a temporary table | Its output omits the declaration. | A row whose stored form would change blocks the handoff, as for W74's `tsquery`. |
| An enum in a held cursor | The restore used a cast from `text`, which a user can define. | It uses the type's input function, through an array. |

**Test.** `TestAHandoffChangesNoValueByParsingItsText`.

**Cost.** A statement of `PREPARE` whose inferred parameter types have changed with its table now closes its session too.

**A regression (D109),** found by a model tester and fixed: a parameter with a temporary table's row type has another OID after the restore, and closed its session. Only the capture compares such a statement now.

**W96,** found by a model tester and fixed: a later change compared the types by their printed names, which `quote_all_identifiers` alters. They are compared by OID again.
