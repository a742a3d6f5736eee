import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.io.StringReader;
import java.net.URI;
import java.sql.SQLException;
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.postgresql.PGConnection;

/** pgJDBC with HikariCP. drivers_test.go defines the arguments and commands. */
public class JdbcClient {
    static final AtomicLong stepCount = new AtomicLong();
    static final Set<PGConnection> connections = ConcurrentHashMap.newKeySet();
    static volatile boolean isStopping;

    public static void main(String[] arguments) throws Exception {
        var url = URI.create(arguments[0]);
        var config = new HikariConfig();
        config.setJdbcUrl("jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath() + "?" + url.getQuery());
        config.setUsername(url.getUserInfo().split(":")[0]);
        config.setPassword(url.getUserInfo().split(":")[1]);
        config.setMaximumPoolSize(Integer.parseInt(arguments[1]));
        config.setConnectionInitSql("SET app.tenant = acme");
        var pool = new HikariDataSource(config);
        var workers = new ArrayList<Thread>();
        for (int index = 0; index < config.getMaximumPoolSize(); index++) {
            workers.add(new Thread(() -> runWorker(pool)));
            workers.get(index).start();
        }
        for (var commands = new Scanner(System.in); commands.hasNext(); ) {
            var command = commands.next();
            if (command.equals("stop")) {
                isStopping = true;
                for (var worker : workers) worker.join();
            }
            System.out.println(command.equals("check") ? checkCancelAndLargeValue(pool) : stepCount + " " + connections.size());
        }
    }

    static void runWorker(HikariDataSource pool) {
        while (!isStopping) {
            try (var connection = pool.getConnection(); var insert = connection.prepareStatement("INSERT INTO steps (id) VALUES (?)")) {
                connections.add(connection.unwrap(PGConnection.class));
                connection.setAutoCommit(false);
                insert.setInt(1, 1);
                insert.executeUpdate();
                connection.commit();
                connection.setAutoCommit(true);
                for (int id = 2; id <= 3; id++) {
                    insert.setInt(1, id);
                    insert.addBatch();
                }
                insert.executeBatch();
                connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY steps (id) FROM STDIN", new StringReader("4\n"));
            } catch (Exception failure) {
                failure.printStackTrace();
                Runtime.getRuntime().halt(1);
            }
            stepCount.incrementAndGet();
        }
    }

    static String checkCancelAndLargeValue(HikariDataSource pool) throws SQLException {
        try (var connection = pool.getConnection(); var echo = connection.prepareStatement("SELECT ?::bytea"); var sleep = connection.createStatement()) {
            var value = new byte[8 << 20];
            new Random().nextBytes(value);
            echo.setBytes(1, value);
            var rows = echo.executeQuery();
            if (!rows.next() || !Arrays.equals(value, rows.getBytes(1))) return "the value differs";
            sleep.setQueryTimeout(1);
            try {
                sleep.execute("SELECT pg_sleep(60)");
            } catch (SQLException failure) {
                return failure.getSQLState().equals("57014") ? "ok" : failure.toString();
            }
            return "the query was not cancelled";
        }
    }
}
