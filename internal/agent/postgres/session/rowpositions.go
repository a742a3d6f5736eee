package session

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// A row's position is its ctid as a number: 512 times its page, plus its offset. No statement assigns a ctid, so the restore
// fills each gap with rows that it then deletes.

const (
	positionExpression = `(512 * (ctid::text::point)[0] + (ctid::text::point)[1])::int`

	// tableRowsQuery returns the rows of table %[1]s in the order of their positions, up to %[2]d characters, and those positions. A
	// second row marks a page that has no room for its fillers, since the server has pruned it and reused the space.
	tableRowsQuery = `
WITH located AS MATERIALIZED (SELECT whole.*::%[1]s AS item, ` + positionExpression + ` AS position FROM %[1]s AS whole)
SELECT 'rows', '', left(array_agg(item ORDER BY position)::text, %[2]d), range_agg(int4range(position, position + 1))::text FROM located
UNION ALL (SELECT 'pruned', '', '', '' FROM located GROUP BY position / 512 HAVING max(position %% 512) > count(*)
	AND sum((least(pg_column_size(item), 2032) + 7) / 8 * 8 - 24) + 28 * max(position %% 512) > 8168 LIMIT 1)`

	// rowSourceQuery passes the rows of table %[1]s and their ctid values to placeRowsBlock, which can have no parameters.
	rowSourceQuery = `
DECLARE "siteshift rows" CURSOR WITH HOLD FOR SELECT $1::%[1]s[], array(
	SELECT format('(%%s,%%s)', position / 512, position %% 512)::tid FROM unnest($2::int4multirange) AS run, generate_series(lower(run), upper(run) - 1) AS position)`

	// placeRowsBlock inserts each row again until it lands at its ctid or beyond. Further from that ctid, it inserts rows of NULL, which
	// are never larger than the deleted ones. Copies of a large row would fill the TOAST table, so their size is limited.
	placeRowsBlock = `
#variable_conflict use_variable
DECLARE
	source refcursor := 'siteshift rows'; items %[1]s[]; targets tid[]; fillers tid[];
	landed tid := '(0,0)'; nearest tid; target point; copied_size int8 := 0;
BEGIN
	FETCH source INTO items, targets;
	CLOSE source;
	INSERT INTO %[1]s SELECT * FROM unnest(items);
	IF NOT EXISTS (SELECT FROM %[1]s HAVING array_agg(ctid) <> targets) AND NOT EXISTS (
		SELECT FROM %[1]s AS whole HAVING array_agg(whole.*)::text <> items::text) THEN
		RETURN;
	END IF;
	TRUNCATE %[1]s;
	FOR row_index IN 1..cardinality(items) LOOP
		target := targets[row_index]::text::point;
		nearest := CASE WHEN target[1] > 1 OR target[0] = 0 THEN target - point(0, 1) ELSE target - point(1, 0) END::text::tid;
		WHILE landed < nearest LOOP
			INSERT INTO %[1]s SELECT (NULL::%[1]s).* RETURNING ctid INTO landed;
			fillers := fillers || landed;
		END LOOP;
		LOOP
			INSERT INTO %[1]s SELECT (items[row_index]).* RETURNING ctid INTO landed;
			EXIT WHEN landed >= targets[row_index] OR copied_size > %[2]d;
			fillers := fillers || landed;
			copied_size := copied_size + pg_column_size(items[row_index]);
		END LOOP;
	END LOOP;
	DELETE FROM %[1]s WHERE ctid = ANY (fillers);
END`

	// renumberingQuery returns renumberedMarker unless the rows of table %[1]s have the positions $1.
	renumberingQuery = `SELECT '` + renumberedMarker + `' FROM (SELECT ` + positionExpression + ` FROM %[1]s) AS located(position)
HAVING range_agg(int4range(position, position + 1)) <> $1::int4multirange`
	renumberedMarker = "renumbered"
)

var errRenumberedRows = errors.New("the primary changed, and the ctid values of the session's temporary rows could not follow it")

// firstPagePositions matches the positions of a table with one page and no gap.
var firstPagePositions = regexp.MustCompile(`^\{\[1,\d+\)\}$`)

// addRows takes the quoted name of a table, and the result of tableRowsQuery.
func (state *sessionState) addRows(table, rows, positions string, canRunBlock bool) (err error) {
	if !canRunBlock || firstPagePositions.MatchString(positions) {
		err = state.addObjectCommand(fmt.Sprintf("INSERT INTO %s SELECT * FROM unnest($1::%[1]s[])", table), rows)
	} else {
		tag := "$rows$"
		for strings.Contains(table, tag) {
			tag = "$_" + tag[1:]
		}
		err = cmp.Or(state.addObjectCommand(fmt.Sprintf(rowSourceQuery, table), rows, positions),
			state.addObjectCommand("DO "+tag+fmt.Sprintf(placeRowsBlock, table, maxTableFileSize)+tag))
	}
	return cmp.Or(err, state.addObjectCommand(fmt.Sprintf(renumberingQuery, table), positions))
}
