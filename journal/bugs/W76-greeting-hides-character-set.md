# W76: the proxy's greeting had a fixed collation

With PHP and a latin1 server, reads were encoded twice and writes stored other bytes. It has the cause, the fix and the tests of S36. See [S36](S36-greeting-hides-escaping-mode.md).
