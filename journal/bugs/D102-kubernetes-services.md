# D102: a terminating pod got calls beside another Service's ready one, and a Service without ports had no instance

- **Found by** a model tester.
- **Cause.** The fallback to terminating pods was decided for each Service. Endpoints were read only for a declared port.
- **Fix.** Each source records whether its pods terminate, and the catalog omits those while another has a ready pod and no problem. A Service that declares no port takes the inventory's number, and otherwise names the problem.
- **Cost.** None. An earlier control node ignores the new field.
- **Test.** `TestTerminatingPodsGetCallsOnlyWhileNoServiceHasAReadyOne`, and three cases of `TestOnlyUsableEndpointsAreSelected`. Both of the tester's scripts pass.
