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
	// tableRowsQuery returns a hash of the ctid values of table %[1]s, its rows up to %[2]d characters, and their positions. A
	// second row marks a page that has no room for its fillers, since the server has pruned it and reused the space.
	tableRowsQuery = `
WITH located AS MATERIALIZED (SELECT ctid AS address, whole.*::%[1]s AS item, ctid::text::point AS point FROM %[1]s AS whole),
numbered AS (SELECT *, (512 * point[0] + point[1])::int AS position FROM located)
SELECT 'rows', hash_array_extended(array_agg(address), 0)::text, left(array_agg(item)::text, %[2]d), range_agg(int4range(position, position + 1))::text FROM numbered
UNION ALL (SELECT 'pruned', '', '', '' FROM located GROUP BY point[0] HAVING max(point[1]) > count(*)
	AND sum((least(pg_column_size(item), 2032) + 7) / 8 * 8 - 24) + 28 * max(point[1]) > 8168 LIMIT 1)`

	// rowSourceQuery passes the first row of tableRowsQuery for table %[1]s to placeRowsBlock, which can have no parameters.
	rowSourceQuery = `DECLARE "siteshift rows" CURSOR WITH HOLD FOR SELECT $1::int8, $2::%[1]s[], $3::int4multirange`

	// placeRowsBlock inserts each row again until it lands at its ctid or beyond. Further from that ctid, it inserts rows of NULL, which
	// are never larger than the deleted ones. Copies of a large row would fill the TOAST table, so their size is limited.
	placeRowsBlock = `
#variable_conflict use_variable
DECLARE
	source refcursor := 'siteshift rows'; expected_hash int8; actual_hash int8; items %[1]s[]; positions int4multirange;
	row_index int := 0; landed tid := '(0,0)'; nearest tid; target tid; fillers tid[]; copied_size int8 := 0;
BEGIN
	FETCH source INTO expected_hash, items, positions;
	CLOSE source;
	WITH inserted AS (INSERT INTO %[1]s SELECT * FROM unnest(items) RETURNING ctid) SELECT hash_array_extended(array_agg(ctid), 0) INTO actual_hash FROM inserted;
	IF actual_hash = expected_hash THEN
		RETURN;
	END IF;
	TRUNCATE %[1]s;
	FOR target, nearest IN SELECT concat('(', page, ',', slot, ')')::tid, concat('(', page - (slot = 1 AND page > 0)::int, ',', greatest(slot - 1, (page > 0)::int), ')')::tid
		FROM unnest(positions) AS run, generate_series(lower(run), upper(run) - 1) AS position, LATERAL (SELECT position / 512, position %% 512) AS parts(page, slot)
	LOOP
		row_index := row_index + 1;
		WHILE landed < nearest LOOP
			INSERT INTO %[1]s SELECT (NULL::%[1]s).* RETURNING ctid INTO landed;
			fillers := fillers || landed;
		END LOOP;
		LOOP
			INSERT INTO %[1]s SELECT (items[row_index]).* RETURNING ctid INTO landed;
			EXIT WHEN landed >= target OR copied_size > %[2]d;
			fillers := fillers || landed;
			copied_size := copied_size + pg_column_size(items[row_index]);
		END LOOP;
	END LOOP;
	DELETE FROM %[1]s WHERE ctid = ANY (fillers);
END`

	// renumberingQuery returns renumberedMarker unless the ctid values of table %[1]s have the hash $1.
	renumberingQuery = `SELECT '` + renumberedMarker + `' FROM %[1]s HAVING hash_array_extended(array_agg(ctid), 0) <> $1::int8`
	renumberedMarker = "renumbered"
)

var errRenumberedRows = errors.New("the primary changed, and the ctid values of the session's temporary rows could not follow it")

// firstPagePositions matches the positions of a table with one page and no gap.
var firstPagePositions = regexp.MustCompile(`^\{\[1,\d+\)\}$`)

// addRows takes the quoted name of a table, and the result of tableRowsQuery.
func (state *sessionState) addRows(table string, content captureRow, canRunBlock bool) (err error) {
	hash, rows, positions := content.name, string(content.value), content.detail
	if !canRunBlock || firstPagePositions.MatchString(positions) {
		err = state.addObjectCommand(fmt.Sprintf("INSERT INTO %s SELECT * FROM unnest($1::%[1]s[])", table), rows)
	} else {
		tag := "$rows$"
		for strings.Contains(table, tag) {
			tag = "$_" + tag[1:]
		}
		err = cmp.Or(state.addObjectCommand(fmt.Sprintf(rowSourceQuery, table), hash, rows, positions),
			state.addObjectCommand("DO "+tag+fmt.Sprintf(placeRowsBlock, table, maxTableFileSize)+tag))
	}
	return cmp.Or(err, state.addObjectCommand(fmt.Sprintf(renumberingQuery, table), hash))
}
