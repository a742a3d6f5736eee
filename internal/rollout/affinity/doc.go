// Package affinity corrects a plan's affinity rules from successive measurements of live traffic. It
// pins quickly and unpins slowly, and never unpins an operation twice, so no rule flaps. The package
// performs no I/O and reads no clock.
package affinity
