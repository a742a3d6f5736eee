package statement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
)

func splitAll(text string) (statements []sqltext.Statement) {
	for tokens := range Split(text, sqltext.Mode{}) {
		statements = append(statements, slices.Clone(tokens))
	}
	return statements
}

func TestOnlyASessionAssignmentThatCanStopRowLoggingIsFound(t *testing.T) {
	for text, expected := range map[string]string{
		"SET sql_log_bin = 0":                                                    "sql_log_bin",
		"/*!80000 SET @@SESSION.SQL_LOG_BIN= 0 */":                               "sql_log_bin",
		"INSERT INTO t VALUES (';'); SET @a = IF(1, 2, 3), `sql_log_bin` := OFF": "sql_log_bin",
		"SET GLOBAL wait_timeout = 1, LOCAL sql_log_bin = 1 - 1":                 "sql_log_bin",
		"SET GLOBAL wait_timeout = 1, @@sql_log_bin = @saved":                    "sql_log_bin",
		"CREATE PROCEDURE p() BEGIN IF a THEN SET sql_log_bin = 0; END IF; END":  "sql_log_bin",
		"CREATE PROCEDURE p(a char(1) CHARACTER SET latin1) SET sql_log_bin = 0": "sql_log_bin",
		"PREPARE s FROM 'SET binlog_format = ''STATEMENT'''":                     "binlog_format",
		"DECLARE text text DEFAULT 'SET sql_log_bin = 0'":                        "sql_log_bin",
		"SET binlog_format = 'row', sql_log_bin = ON":                            "",
		"SET GLOBAL wait_timeout = 1, binlog_format = MIXED":                     "",
		"SET @sql_log_bin = 0, @a = @@sql_log_bin = 0":                           "",
		"SET @text = 'or SET sql_log_bin = 0' -- SET sql_log_bin = 0":            "",
		"BEGIN UPDATE settings SET sql_log_bin = 0":                              "",
		"SET": "",
	} {
		actual := ""
		for _, tokens := range splitAll(text) {
			actual += FindLoggingChange(tokens, sqltext.Mode{})
		}
		require.Equal(t, expected, actual, text)
	}
}

func TestANumberingNamesItsColumnAndWhetherItUsesTheOldCounter(t *testing.T) {
	type summary struct {
		table, oldColumn, column string
		usesCounter              bool
	}
	for text, expected := range map[string]summary{
		"ALTER TABLE t CHANGE id old int, DROP PRIMARY KEY, ADD id bigint AUTO_INCREMENT PRIMARY KEY": {"`s`.`t`", "", "id", true},
		"alter table `a`.`b``c` modify id int, add column (n decimal(3, 1), `m` serial), rename to d": {"`s`.`d`", "", "m", true},
		"ALTER TABLE t MODIFY id int, CHANGE COLUMN next id int AUTO_INCREMENT, AUTO_INCREMENT 7":     {"`s`.`t`", "next", "id", false},
		"ALTER TABLE t DROP id, ADD id serial":                                                        {"`s`.`t`", "", "id", false},
		"ALTER TABLE t MODIFY id bigint AUTO_INCREMENT":                                               {"`s`.`t`", "id", "id", false},
		"ALTER TABLE t ADD serial int COMMENT 'AUTO_INCREMENT', ADD INDEX serial (serial)":            {},
		"ALTER TABLE t DROP a, AUTO_INCREMENT = 5":                                                    {},
		"CREATE TABLE t (id int AUTO_INCREMENT PRIMARY KEY)":                                          {},
		"ALTER TABLE t CHANGE": {},
		"ALTER TABLE t ,":      {},
	} {
		var actual summary
		if numbering, isFound := FindNumbering(splitAll(text)[0], "s"); isFound {
			actual = summary{numbering.NewTable.String(), numbering.OldColumn, numbering.Column, len(numbering.CounterColumns) > 0}
		}
		require.Equal(t, expected, actual, text)
	}
	const text = "ALTER TABLE t/* c */DROP a, ADD b serial"
	numbering, _ := FindNumbering(splitAll(text)[0], "s")
	require.Equal(t, "ALTER TABLE t/* c */ AUTO_INCREMENT = 9, DROP a, ADD b serial", ApplyEdits(text, numbering.SetCounter("9")))
}

func TestOnlyTheEngineOfAPermanentTableIsFound(t *testing.T) {
	for text, expected := range map[string]string{
		"CREATE TABLE t (a int) /*!50100 ENGINE = 'MyISAM' */":   "'MyISAM'",
		"ALTER TABLE t ADD a int, engine heap":                   "heap",
		"CREATE TEMPORARY TABLE t (a int) ENGINE = MEMORY":       "",
		"CREATE TABLE t (engine text CHECK (engine = 'MEMORY'))": "",
		"CREATE TABLE t SELECT * FROM u WHERE engine = 'MEMORY'": "",
		"ALTER TABLE t CHANGE engine memory int":                 "",
	} {
		engine, isFound := FindOtherEngine(splitAll(text)[0])
		require.Equal(t, expected != "", isFound, text)
		require.True(t, !isFound || engine.Text == expected, text)
	}
}

func TestANumberingIsUniqueOnlyIfItsColumnAloneIsAKey(t *testing.T) {
	for clauses, expected := range map[string]bool{
		"ADD id serial": true, "ADD id int AUTO_INCREMENT PRIMARY KEY FIRST": true, "ADD CONSTRAINT c PRIMARY KEY (`ID`), ADD id int AUTO_INCREMENT": true,
		"ADD id int AUTO_INCREMENT, ADD UNIQUE KEY u (id)": true, "ADD id int AUTO_INCREMENT, ADD KEY (id), ADD UNIQUE (name)": false,
		"ADD id int AUTO_INCREMENT, ADD PRIMARY KEY (id, day)": false, "ADD (name int UNIQUE, id int AUTO_INCREMENT), ADD KEY (id)": false,
	} {
		numbering, _ := FindNumbering(splitAll("ALTER TABLE t " + clauses)[0], "s")
		require.Equal(t, expected, numbering.IsUnique, clauses)
	}
}

func TestEachPrefixOfADefinitionIsConverted(t *testing.T) {
	const text = "CREATE TABLE t (a int KEY, , CONSTRAINT c FOREIGN KEY (a, b) REFERENCES u (a, b), FOREIGN KEY (a) REFERENCES u (a))"
	for size := range len(text) + 1 {
		cut := text[:size] + ") ENGINE = MyISAM"
		require.NotPanics(t, func() { BuildTrial(cut, splitAll(cut)[0], "shop") }, cut)
	}
}

func TestTheKindOfAnObjectFollowsItsDefinerAndOptions(t *testing.T) {
	for text, expected := range map[string]string{
		"CREATE DEFINER = user@server PROCEDURE p() DROP TABLE t": "PROCEDURE",
		"CREATE SPATIAL INDEX i ON t (a)":                         "INDEX",
		"CREATE TABLE event (a int)":                              "TABLE",
		"DROP RESOURCE GROUP g":                                   "RESOURCE",
		"SHOW CREATE TABLE t":                                     "",
	} {
		require.Equal(t, expected, GetObjectKind(splitAll(text)[0]), text)
	}
}

func FuzzAnyTextIsAccepted(f *testing.F) {
	f.Add("ALTER TABLE a.b CHANGE c d serial, ADD (e int AUTO_INCREMENT), RENAME TO f, ENGINE = csv; SET @@a.b = 1, SESSION c = 2; PREPARE a FROM 'SET'; CALL a.")
	f.Fuzz(func(_ *testing.T, text string) {
		for tokens := range Split(text, sqltext.Mode{}) {
			_, _, _, _ = FindLoggingChange(tokens, sqltext.Mode{}), ChangesUnloggedState(tokens), ListCalls(tokens, ""), DefinesProgram(tokens)
			_, _ = FindOtherEngine(tokens)
			if numbering, isFound := FindNumbering(tokens, ""); isFound {
				ApplyEdits(text, numbering.SetCounter("1"))
			}
		}
	})
}
