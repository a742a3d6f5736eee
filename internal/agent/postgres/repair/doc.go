// Package repair decides whether a replica can follow its upstream as it is, or must be restarted, rewound
// or copied first. It performs no I/O. The caller carries out the action and asks again, until the answer is Follow.
package repair
