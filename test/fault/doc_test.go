// Package fault_test injects faults into a running lab under the load of package history, and checks
// each recorded history against the promises. A short set runs by default, and -long runs all of it.
package fault_test
