// Package rollout is the batch state machine: stages, analysis, cutover, undo, rollback, and the
// rules by which two sites share one migration state. It performs no I/O and reads no clock. Its
// caller repeats these steps in order: observe the site; call Machine.Step or Machine.Submit; store
// the returned SiteState by compare-and-swap; only then send the returned orders to the agents; and
// raise the site's records to SiteState.ListFences. The caller may crash between any two steps.
// Beside these, it makes the calls of Machine.ListHookCalls, ListExternalCalls and ListFenceCalls, applies ListTakeoverTransitions, polls Machine.ListPolledResources, and
// applies Machine.ListFinalizations to the site's records.
//
// # Finalization and takeover
//
// A finalization moves the migration state to the target site, stops every earlier handoff order from taking effect, and
// checks each resource for a healthy majority there. A rollback can end it up to that point. It then marks the migration or
// the batch as finalized, which is the commit point, and finalizes each resource's record.
//
// A takeover runs no hook, and only undoes those above the new weight. If site_fence fails, the survivor keeps the
// migration state. A resource of a batch that is finalized at the lost site stays there, and an external resource gets
// "follow" only after the rejoin. The report's time is on the survivor's clock, and allows 1 s for a status to cross the
// link. The agents remember a takeover, so all but that report outlasts a loss of the survivor's store.
//
// # The budget of a cutover
//
// Holds, the deferral of long transactions and a failover between two attempts are charged to a resource's 5 s. A failover leaves
// a rollback at least 1.2 s. An attempt may use half of what remains, and does not start with less than 1.2 s. After an aborted
// attempt to return, the next may use up to 2.5 s. An attempt whose result was lost is charged the longest hold that it could
// have had. Waiting for the other site's verdict during a link cut is not charged, so the undo still runs when the link returns.
// A blocked undo is repeated like a rollback, and terminates no transaction.
//
// # The analysis
//
// A stage has at least 16 s for its verdict, and never passes without a call at the target. Pinned calls count toward
// min_request_count only once their trial has passed, and only if the shifted calls are too rare to reach it in half of the time
// limit. The watch can fail from the moment that the weight changes, also while the advance waits for handoffs, jobs or hooks. A
// repeated watch uses the same baseline.
//
// In a trial, an operation that is not critical and has under 5% of the pinned calls needs proportionally fewer calls, and each
// failure adds 10. A lower min_request_count lowers the 20. Operations that together have under 0.1% of the batch's calls are
// exempt. A quarter of the required calls must be within the latency limit of the source's p75, plus the planner's prediction and
// a tenth. The trial fails if that takes over 10 s, and more than 20 calls plus 4 for each instance, which may be cold. A rule
// without a prediction is allowed one round trip for every 0.1 ms that it takes at the source. A result survives a repeated
// command, and counts for 24 hours at the same weight.
//
// After the watch, ownership follows a fallback once the source has served two thirds of the operation's calls without error, for
// a minute and at least 20 calls. A running migrate then stops after its current batch.
//
// # Restored stores
//
// A site whose store is empty or restored writes nothing, and sends its proxies no weights, until it has compared its state with
// the other site's. It continues from the newer of the two, and repeats no rollback that a later step has superseded. A target
// site whose agents remember finalize needs no comparison: it sets every batch to 100.
package rollout
