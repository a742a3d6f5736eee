package pgwire

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// loginConditionsQuery returns what the server applies at a login besides pg_hba.conf and the password,
// which the gate checks. It has no row if the login would fail or fire a trigger. The memberships decide
// whether a default or a startup parameter may set role, which DISCARD ALL does not check again.
const loginConditionsQuery = `
SELECT concat_ws(' ', r.oid, r.rolsuper, r.rolconnlimit, d.datconnlimit,
	array(SELECT m::text FROM pg_auth_members AS m WHERE pg_has_role(r.oid, m.member, 'MEMBER')),
	array(SELECT s::text FROM pg_db_role_setting AS s WHERE setrole IN (0, r.oid) AND setdatabase IN (0, d.oid)))
FROM pg_roles AS r, pg_database AS d
WHERE r.rolname = $1 AND d.datname = current_database() AND r.rolcanlogin AND d.datallowconn
	AND has_database_privilege(r.oid, d.oid, 'CONNECT') AND NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtevent = 'login')`

// OfferServer precedes a Restore whose connection a new login may take. DISCARD ALL removes neither
// modules nor the names of custom settings, so it skips a session with those.
func (s *Session) OfferServer() {
	s.isOffered = len(s.state.Modules) == 0 && !slices.ContainsFunc(s.state.Settings, func(restored setting) bool { return strings.Contains(restored.Name, ".") })
}

// readLoginConditions must directly follow the login, since restoring the state can wait for a lock.
func (s *Session) readLoginConditions(server io.ReadWriter) error {
	var requests batch
	s.addLoginConditionsQuery(&requests, nil)
	results, err := s.runBatch(server, &requests)
	if err == nil {
		s.loginConditions = getLoginConditions(results[0], 0)
	}
	return err
}

// addLoginConditionsQuery adds a transaction whose first rows are the values of parameters.
func (s *Session) addLoginConditionsQuery(requests *batch, parameters []string) {
	requests.addQuery(`SET transaction_isolation = 'read committed'`)
	requests.addQuery(`SELECT pg_catalog.current_setting(pg_catalog.unnest(pg_catalog.string_to_array($1, ',')))`, strings.Join(parameters, ","))
	requests.addQuery(`SELECT pg_catalog.set_config('search_path', 'pg_catalog', true)`)
	requests.addQuery(loginConditionsQuery, s.state.Credential.User)
	requests.endTransaction()
}

func getLoginConditions(result transactionResult, parameterCount int) []byte {
	if result.err != nil || len(result.rows) != parameterCount+2 {
		return nil
	}
	return result.rows[parameterCount+1][0]
}

// CanInheritServer reports whether prepared has offered a connection with the same login as s, which
// Authenticate has accepted.
func (s *Session) CanInheritServer(prepared *Session) bool {
	if prepared.loginConditions == nil || s.state.Credential.IsUnverified || !reflect.DeepEqual(s.state.Credential, prepared.state.Credential) {
		return false
	}
	// Some drivers send the parameters in a random order.
	own, _ := parseStartupParameters(s.state.StartupPacket)
	offered, _ := parseStartupParameters(prepared.state.StartupPacket)
	hasSameVersion := bytes.Equal(s.state.StartupPacket[4:StartupHeaderSize], prepared.state.StartupPacket[4:StartupHeaderSize])
	return hasSameVersion && maps.Equal(own, offered)
}

// InheritServer is the first Restore of s on the connection of prepared, whose server process has
// already loaded its catalogs. It requires CanInheritServer. After an error, s is unchanged.
func (s *Session) InheritServer(prepared *Session, server io.ReadWriter) error {
	var requests batch
	requests.addSimpleQuery("DISCARD ALL")
	s.addLoginConditionsQuery(&requests, prepared.reportedParameters)
	results, err := prepared.runBatch(server, &requests)
	if err != nil {
		return err
	}
	if refusal := cmp.Or(results[0].err, results[1].err); refusal != nil {
		return refusal
	}
	if !bytes.Equal(getLoginConditions(results[1], len(prepared.reportedParameters)), prepared.loginConditions) {
		return errors.New("the role or the database has changed since the prepared connection logged in")
	}
	greeting := encodeMessages(&pgproto3.AuthenticationOk{})
	for index, name := range prepared.reportedParameters {
		greeting = append(greeting, encodeMessages(&pgproto3.ParameterStatus{Name: name, Value: string(results[1].rows[index][0])})...)
	}
	greeting = appendMessage(greeting, replyBackendKey, prepared.serverKey)
	s.attachServer()
	s.serverKey, s.state.CancelKey = prepared.serverKey, prepared.serverKey
	s.deferredReplies = slices.Concat(s.deferredReplies, greeting, encodeMessages(&pgproto3.ReadyForQuery{TxStatus: 'I'}))
	return nil
}
