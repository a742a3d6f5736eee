# H73: a handoff at `maxclients` locked out the standbys

A model tester found it independently. It is the same bug as [H62](H62-redis-maxclients.md), with the same fix and test.
