// Package inventory reads the YAML file that describes a deployment: its two sites, the siteshift
// nodes, the services and the resources. A cluster stores it as a versioned Document, checks each change with
// CheckChange, and applies it to the Live of every node.
//
// The replacement of a replica takes two versions. The first excludes the old replica, and lists the new one as joining.
// The cluster writes the second once both remaining agents have applied the first and the old replica's leases have
// expired. Any two majorities then intersect, whichever nodes are stale. If a file uses placement, agents and proxies wait
// for the first applied version.
package inventory
