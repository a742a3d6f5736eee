# R46: `status` denied that the proxies serve an unmanaged resource

- **Found by:** A model tester.
- **Symptom:** It said so before an adoption and after a detach, while the proxies and agents carried every session.
- **Cause:** The message was older than the forwarding to unmanaged servers.
- **Fix:** It says what siteshift cannot do, and that the sessions are still carried.
- **Test:** `TestTheStatusOfAnUnmanagedResourceSaysThatTheProxiesCarryItsSessions`.
- **Cost:** None.
