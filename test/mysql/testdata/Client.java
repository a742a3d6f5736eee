import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.sql.DriverManager;

/** Inserts a row for each line of its input, with statements that it prepares once, and prints the server's name. */
public class Client {
  public static void main(String[] arguments) throws Exception {
    try (var connection = DriverManager.getConnection(arguments[0], arguments[1], arguments[2])) {
      connection.setAutoCommit(false);
      var insert = connection.prepareStatement("INSERT INTO visits (client) VALUES (?)");
      var select = connection.prepareStatement("SELECT @@report_host WHERE ? > 0");
      var input = new BufferedReader(new InputStreamReader(System.in));
      while (input.readLine() != null) {
        insert.setString(1, "jdbc");
        insert.executeUpdate();
        select.setInt(1, 1);
        var rows = select.executeQuery();
        rows.next();
        connection.commit();
        System.out.println(rows.getString(1));
      }
    }
  }
}
