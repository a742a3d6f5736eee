// Package intake holds a cluster's recent traffic. Each control node receives OTLP spans and the
// proxies' edge counts into a Window of bounded size, which keeps a sample that depends only on the
// trace id. GatherSample joins the windows of all nodes on demand, and FindDrift checks a plan
// against the result. Nothing here touches the site store or the disk.
package intake
