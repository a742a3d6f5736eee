// Package rollout is the batch state machine: stages, analysis, cutover, undo, rollback, and the
// rules by which two sites share one migration state. It performs no I/O and reads no clock. Its
// caller repeats these steps in order: observe the site; call Machine.Step or Machine.Submit; store
// the returned SiteState by compare-and-swap; only then send the returned orders to the agents; and
// raise the site's records to SiteState.ListFences. The caller may crash between any two steps.
// Beside these, it makes the calls of Machine.ListHookCalls, ListExternalCalls and ListFenceCalls, applies ListTakeoverTransitions, polls Machine.ListPolledResources, and
// applies Machine.ListFinalizations to the site's records.
package rollout
