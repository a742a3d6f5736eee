// Package enrolment obtains and maintains credentials. A holder redeems a token for its first
// certificate, renews it with a new key, and follows the trust store. Control nodes issue certificates
// and merge each other's trust stores, all without the site store, which itself needs certificates.
//
// A token pins the CA. A fleet token enrols at most its maximum number of proxies, by default as many as matched when it
// was issued. A name whose credential was revoked before then counts as new.
//
// Agents and proxies receive revocations and changes of a CA at once, and enrolments and renewals within 5 s. A control
// node issues 16 of their certificates at a time, and the other nodes retry.
package enrolment
