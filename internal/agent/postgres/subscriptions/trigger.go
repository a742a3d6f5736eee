package subscriptions

import "siteshift.example/siteshift/internal/agent/postgres/eventtrigger"

// BlockedPrefix makes a subscription's synchronous_commit invalid. Its workers then fail before they connect to the
// publisher, and before disable_on_error applies. Statements such as REFRESH PUBLICATION do not read that option.
const BlockedPrefix = "waiting for the relay of siteshift: "

// GuardTrigger blocks a subscription that is new, or whose connection string no longer leads to the relay.
var GuardTrigger = eventtrigger.Trigger{
	ID: 0, Name: eventtrigger.NamePrefix + "subscription_guard", Filter: "WHEN TAG IN ('CREATE SUBSCRIPTION', 'ALTER SUBSCRIPTION')",
	Statement: `UPDATE pg_subscription SET subsynccommit = '` + BlockedPrefix + `' || subsynccommit
	WHERE oid IN (SELECT objid FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_subscription'::regclass)
		AND (tg_tag = 'CREATE SUBSCRIPTION' OR subconninfo !~ '` + validSuffixPattern + `') AND NOT starts_with(subsynccommit, '` + BlockedPrefix + `')`,
}
