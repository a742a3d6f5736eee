# S28: the Sentinel listener accepted any password

- **Found by:** A model, by reading.
- **Symptom:** A proxy that replaced a Sentinel with `requirepass` told everyone the names and addresses of its primaries.
- **Cause:** The inventory had no key for that password.
- **Fix:** A resource with `sentinel_password` is named only to a client that has sent it, by `AUTH` or `HELLO`. If no resource is visible, the errors are Sentinel's `NOAUTH` and `WRONGPASS`.
- **Rejected:** Requiring the server's `requirepass` by default, since clients keep the two passwords apart, and often have none for Sentinel. Refusing `AUTH` without the key, since a node of
  8fd8432b rejects the key, so such clients would fail during the upgrade. Without the key, the listener is as open as a Sentinel without `requirepass`.
- **Test:** `TestAResourceWithAPasswordIsKnownOnlyToClientsThatSendIt`.
- **Cost:** One key, and an upgrade step. The user name is not checked.

**The HTTP listeners are no bug.** They pass each request on with its own credentials, and the ingress is the public entrance. A default that required a certificate would refuse every existing client.
`client_ca_file` restricts them, and must be set wherever the proxy presents a client certificate to instances.

**A second model's test,** with `redis-cli` at a lab's proxy, found nothing. It tried no password, a wrong one, and one with a space, also with RESP3 and a user name; and `HELLO`, `HELLO 3 SETNAME AUTH`, a bare `AUTH` and `SUBSCRIBE` without it.
