// Package spec holds the Promela model of the ownership protocol, and the test that checks it with
// spin. README.md says what the model covers.
package spec
