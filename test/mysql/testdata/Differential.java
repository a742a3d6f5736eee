import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;

/** Answers each line "SESSION KIND SLOT HEX" of differential_test.go with one line. The arguments are the address and the password. */
public class Differential {
  static final Map<String, Connection> connections = new HashMap<>();
  static final Map<String, PreparedStatement> statements = new HashMap<>();

  public static void main(String[] arguments) throws Exception {
    var input = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = input.readLine()) != null; ) {
      var fields = line.split(" ", -1);
      var text = new String(HexFormat.of().parseHex(fields[3]), StandardCharsets.UTF_8);
      try {
        System.out.println(fields[1].equals("connect") ? connect(arguments, fields[0], text) : runRequest(fields[0], fields[1], fields[2], text));
      } catch (SQLException error) {
        System.out.println("error " + (error.getSQLState() != null && error.getSQLState().startsWith("08") ? 2013 : error.getErrorCode()));
      }
    }
  }

  static String connect(String[] arguments, String name, String transport) throws SQLException {
    statements.keySet().removeIf(key -> key.startsWith(name + " "));
    var options = "?useServerPrepStmts=true&allowMultiQueries=true&allowPublicKeyRetrieval=true" + (transport.equals("tls") ? "&sslMode=trust&useSSL=true&trustServerCertificate=true" : "");
    connections.put(name, DriverManager.getConnection("jdbc:mariadb://" + arguments[0] + "/" + name + options, name, arguments[1]));
    return connections.get(name).getMetaData().getDatabaseProductVersion();
  }

  static String runRequest(String name, String kind, String slot, String text) throws SQLException {
    var connection = connections.get(name);
    var key = name + " " + slot;
    switch (kind) {
      case "query":
        try (var statement = connection.createStatement()) {
          return formatResults(statement, statement.execute(text));
        }
      case "escape":
        // The driver itself fills in the parameters of a statement that begins with a parenthesis.
        try (var statement = connection.prepareStatement("(SELECT ?)")) {
          return execute(statement, text);
        }
      case "prepare":
        statements.remove(key);
        statements.put(key, connection.prepareStatement(text));
        return "";
      case "execute":
        return statements.containsKey(key) ? execute(statements.get(key), text) : "";
      case "ping":
        return connection.isValid(0) ? "" : "error 2013";
      default:
        return "";
    }
  }

  static String execute(PreparedStatement statement, String parameter) throws SQLException {
    statement.setString(1, parameter);
    return formatResults(statement, statement.execute());
  }

  static String formatResults(Statement statement, boolean hasRows) throws SQLException {
    var output = new StringBuilder();
    for (; hasRows || statement.getUpdateCount() != -1; hasRows = statement.getMoreResults()) {
      output.append(statement.getUpdateCount()).append(": ");
      for (var rows = statement.getResultSet(); hasRows && rows.next(); ) {
        for (int index = 1; index <= rows.getMetaData().getColumnCount(); index++) {
          var value = rows.getString(index);
          output.append(value == null ? "null" : HexFormat.of().formatHex(value.getBytes(StandardCharsets.UTF_8))).append(' ');
        }
      }
    }
    return output.toString();
  }
}
