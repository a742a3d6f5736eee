# D58: a harmless `PREPARE` in a `DO` block was closed, and a close had the wrong reason

- **Found by:** A model's review of the fix of W9.
- **Symptom:** A session that had run `PREPARE` in a function, with a constant that looks like a time, was closed although it had changed no setting.
  A session with a setting that only its `SET ROLE` permits was told that it had lost a privilege.
- **Cause:** Every such `PREPARE` counted as ambiguous. The restore assigns the role last, so that setting fails as a revoked one does.
- **Fix:** Such a `PREPARE` is ambiguous only if the session has changed one of those settings, or can reach code that does. The reason names both cases.
- **Test:** `TestMovedStatementsGetTheRepliesOfDirectOnes/constants_of_a_PREPARE_in_a_DO_block`, `TestADryRunNamesASettingThatOnlySetRolePermits`.
- **Cost:** None. A Parse after `SET TIME ZONE` in one round trip still closes its session if a string looks like a time. The server reports neither the
  setting's value at that Parse nor the type of a constant, so the gate cannot show that one is harmless. The dry run names the session.
