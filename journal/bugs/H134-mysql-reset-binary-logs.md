# H134: `RESET BINARY LOGS AND GTIDS` stalled writes for 20 s

It shares its cause, fix and test with [H173](H173-mysql-gtid-history.md).
