# D92: some MySQL clients and settings did not work

- **Found by:** A model tester.
- **Fixed:** A later `ADD PRIMARY KEY` works, since [no key is added](L103-mysql-standby-updates-wrong-row.md#the-key-is-gone). A session that sets `div_precision_increment` is still closed, for [L100](L100-session-precision-in-generated-columns.md).
- **Open:** Change data capture, compression, client certificates and `COM_CHANGE_USER`. Each is a new feature, and none was tried. The first would need a position that outlasts a change of the primary, and only saved transactions.
- **Test:** `the gate has no binary log and no change of the user`, an expected failure.
