// Package rollout is the batch state machine: stages, analysis, cutover, undo, rollback, and the
// rules by which two sites share one migration state. It performs no I/O and reads no clock. Its
// caller repeats these steps in order: observe the site; call Machine.Step or Machine.Submit; store
// the returned SiteState by compare-and-swap; only then send the returned orders to the agents; and
// raise the site's records to SiteState.ListFences. The caller may crash between any two steps.
// Beside these, it makes the calls of Machine.ListHookCalls, ListExternalCalls and ListFenceCalls, applies ListTakeoverTransitions, polls Machine.ListPolledResources, and
// applies Machine.ListFinalizations to the site's records.
//
// A finalization moves the migration state to the target site, stops every earlier handoff order from taking effect, and
// checks each resource for a healthy majority there. A rollback can end it up to that point. It then marks the migration or
// the batch as finalized, which is the commit point, and finalizes each resource's record.
//
// A takeover runs no hook, and only undoes those above the new weight. If site_fence fails, the survivor keeps the
// migration state. A resource of a batch that is finalized at the lost site stays there, and an external resource gets
// "follow" only after the rejoin. The report's time is on the survivor's clock, and allows 1 s for a status to cross the
// link. The agents remember a takeover, so all but that report outlasts a loss of the survivor's store.
package rollout
