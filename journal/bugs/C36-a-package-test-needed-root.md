# C36: a package test needed root

- **Found by** a run of `make test` in a fresh clone, on two cores and without root.
- **Cause.** `TestACheckOutlastsTheBackoffOfAClientWhoseSegmentWasDropped` dropped segments with a socket filter, which newer kernels allow on a TCP socket only with a capability. CI runs as root.
- **Fix.** It sets the socket's minimum TTL, whose drops the kernel counts in the same way. The test passes without root, and still fails if the spool ignores the drops.
