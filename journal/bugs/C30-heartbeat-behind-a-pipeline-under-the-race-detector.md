# C30: a large pipeline was closed as that of a silent proxy, under the race detector

- **Found by:** CI, in `TestRedisPipelineLargerThanAllBuffersCompletesAfterAHalfClose`. No output was kept. With 12 copies under the detector on four cores, beside four busy loops, 5 failed with "closed a transaction of a silent proxy".
- **Cause:** A heartbeat shares its connection with the sessions, so it can wait behind a stream's window of 2 MiB. Stack dumps showed the event loop copying and encrypting that window, at about 1 MB/s. The gate followed its rule of 2 s. The test depended on the host's speed.
- **Fix:** The gate takes the silence timeout from its configuration, and the fixture multiplies it by ten under the detector, for all tests of bulk data. `TestTransactionsOfAnUnreachableProxyReleaseTheirLocks` keeps 2 s there. Without the detector nothing changes.
- **Cost:** None.
- **Test:** The same 12 copies all passed.
