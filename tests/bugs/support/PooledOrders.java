import com.zaxxer.hikari.HikariDataSource;
import java.io.*;
import java.sql.*;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;

/** Runs each input line through Spring and HikariCP, and prints "ok" or the error. */
public class PooledOrders {
    /** Relies on the pool to roll back an unfinished transaction, and to reset the mode. */
    static void runPlainTransaction(HikariDataSource pool, String sql, BufferedReader input) throws Exception {
        try (var connection = pool.getConnection(); var statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            if (input != null) {
                System.out.println("open");
                input.readLine();
            }
            statement.executeUpdate(sql);
            connection.commit();
        }
    }

    public static void main(String[] arguments) throws Exception {
        var config = new org.sqlite.SQLiteConfig();
        config.enableLoadExtension(true);
        try (var loader = DriverManager.getConnection("jdbc:sqlite::memory:", config.toProperties())) {
            loader.createStatement().execute("SELECT load_extension('" + arguments[0] + "')");
        }
        var input = new BufferedReader(new InputStreamReader(System.in));
        try (var pool = new HikariDataSource()) {
            pool.setJdbcUrl("jdbc:sqlite:" + arguments[1]);
            pool.addDataSourceProperty("transaction_mode", arguments[2]);
            var template = new JdbcTemplate(pool);
            var transactions = new TransactionTemplate(new DataSourceTransactionManager(pool));
            for (String command; (command = input.readLine()) != null; ) {
                try {
                    switch (command) {
                        case "transaction" -> transactions.execute(status -> template.update("INSERT INTO orders VALUES ('transaction')"));
                        case "insert" -> template.update("INSERT INTO orders VALUES ('autocommit')");
                        case "conflict" -> runPlainTransaction(pool, "INSERT INTO orders VALUES (NULL)", null);
                        case "paused" -> runPlainTransaction(pool, "INSERT INTO orders VALUES ('plain')", input);
                        default -> throw new IllegalArgumentException("command=" + command);
                    }
                    System.out.println("ok");
                } catch (RuntimeException | SQLException error) {
                    System.out.println(error.toString().replace('\n', ' '));
                }
            }
        }
    }
}
