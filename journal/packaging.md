# The Debian package

A usual package restarts its services at an upgrade and stops them at a removal. Here a stopped agent stops its databases, and an unattended
upgrade of three data hosts would restart every replica of a resource together.

| Decision | Rejected | Reason |
|---|---|---|
| An upgrade restarts nothing | `try-restart` | One host cannot know whether the others are restarting. |
| A removal fails while a unit is active | Stopping the units; leaving them running | The first stops databases, and the second leaves nodes that cannot restart. |
| A purge keeps state and credentials | Deleting them | They may be the last copy of a site store or of the CA. |
| `StateDirectory=siteshift/%i` | One directory for each host | systemd changes its owner at each start, and an agent and a proxy have different users. |
| A sticky, group-writable credentials directory | One owner | Each node creates its own subdirectory from its token. |
| `dpkg-deb` in a short script | debhelper, nfpm | debhelper's defaults are the rejected ones above, and either adds a build dependency. |

The tests run the maintainer scripts against mocks. Installation, reinstallation, purge and the enrolment of nodes of two users were run once with the real
`dpkg` in a chroot. The units pass `systemd-analyze verify`, and have not run under a booted systemd.
