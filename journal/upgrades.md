# Upgrades from the released versions

**Problem.** CI upgraded only clusters of cc449ca, and opened no stored data of 8fd8432b. That release has added MySQL's files and version 2 of the ownership record, which the sample lab does not write.

| Test in `test/upgrade` | Releases | What it covers | On five cores |
|---|---|---|---|
| `TestAClusterIsUpgradedFromTheReleasedVersionUnderLoad` | cc449ca, 8fd8432b | The sample shop, node by node. Batches move and return between mixed sites, and afterwards. | 97 to 147 s each |
| `TestTheStoredDataOfEachReleaseOpens` | d60c6e8, cc449ca | The sample shop, after a crash of every node | |
| `TestAClusterWithAMySQLAndATakeoverIsUpgraded` | 8fd8432b | All three engines after a takeover. The owning site opens its data after a crash, hands over to and from the old version, and the other site is upgraded in place. | 79 s |

A third large lab for the stored data of 8fd8432b was rejected for its cost. The minimal lab has that release's own formats, and the rolling upgrade opens its migration state.

## The earlier failures from 8fd8432b

| Failure | Cause |
|---|---|
| An agent's restart took over 3 s, and its primaries failed over | Starvation, and probably [T65](bugs/T65-log-scan-before-the-lease-of-a-restarted-agent.md), which is fixed |
| Checkouts timed out at the start of the load | The shop's cold pools on a starved host ([C33](bugs/C33-labs-fail-on-a-host-with-steal-time.md)), before any node was upgraded. The tests now warm the pools up for 2 s first, as the demo does. |
| One POST failed during a proxy's restart | The product: [D110](bugs/D110-drain-closes-a-pool-in-use.md) |

## Code for d60c6e8

| Deleted, since only its running nodes read it | Kept, since its stored data needs it |
|---|---|
| The segment size beside the control file of a copy's origin | Redis markers without an origin, and their history |
| The unordered access rules of a profile, and their query | The empty placeholder of a history file, and the empty rebuild flag |
| The choice between two versions of a session's state. Version 2 is still read, since cc449ca and 8fd8432b send it. | An abort, an approval, a backup and a credential without their newer fields |

The refusal to move a session without a record of its login defaults stays too. Such a session can have stayed open through two upgrades, and would otherwise get other defaults ([W2](bugs/W2-login-defaults.md)).
