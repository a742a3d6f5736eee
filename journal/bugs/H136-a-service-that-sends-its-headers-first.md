# H136: overloads that the overload control missed (partly open)

- **Found by** a model's reading.

## A service that sends its headers first (fixed)

- **Cause.** A call counted as answered at its response headers, so such a service always looked fast and idle.
- **Fix.** The call stays open for the limiter until its body begins, if its operation usually works after the headers ([H183](H183-idle-watches-delay-shedding.md)). That includes gRPC. A call whose upload continues still ends at its headers.
- **Test.** `TestACallIsUnansweredUntilItsResponseBodyBeginsIfItsOperationWorksAfterTheHeaders`. In simulation, the goodput at twice the capacity rose from 3% to over 90%. It was not measured with a real service.

## A sudden loss of capacity (open)

In simulation, at 30 to 80% load with 1, 4 or 10 proxies, a loss of three quarters kept 90 to 99% of the remaining goodput in 27 runs, and one of four fifths 88 to 98%.
After a loss of nine tenths, 25 runs kept 75 to 95%, and two with 10 proxies kept 2%. The likely cause is that a proxy with few calls sees its answers stop at once under the usual load, as when a dependency hangs.
Limiting then would shed calls in the scenarios "beside a hung operation" and "beside a short timeout", which must lose none, so it was not tried.
`TestKnownBugLossOfNineTenthsOfTheCapacityLooksLikeAHungDependency` shows it.

## A PostgreSQL under a cgroup's quota (open)

The gate raises its limit while cores are idle, which they are under a quota. A fix would count a throttled period of `cpu.stat` as no idle time, and derive the base limit from the quota.
That changes the admission of every containerized agent, and needs a measurement under a real quota. The tests create no cgroups, so it has neither been built nor shown.

## MySQL (no bug)

The manual promises no queue for MySQL, and says that no request to one is refused for load.
