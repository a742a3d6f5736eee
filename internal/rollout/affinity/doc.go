// Package affinity corrects a plan's affinity rules from successive measurements of live traffic. It
// pins quickly and unpins slowly, and never unpins an operation twice, so no rule flaps. The package
// performs no I/O and reads no clock.
//
// The control leader measures 120 times in each trace window, with at most a tenth of a core.
//
//   - An operation is pinned if the planner's replay pins it and at least 5 sampled calls show that. It is unpinned if at least
//     100 show that every route meets its budget without the rule.
//   - A whole service is pinned if its untraced calls to a resource of its batch exceed the default budget, on average over at
//     least 100 calls. It is unpinned once they have fallen to half the budget.
//   - Nothing is unpinned while a control node's sample is missing, or while untraced store calls could be the operation's.
package affinity
