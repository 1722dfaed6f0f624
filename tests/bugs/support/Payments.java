import java.io.*;
import java.sql.*;

/** Runs one payment with the standard JDBC pattern, and repeats it after an error. */
public class Payments {
    public static void main(String[] arguments) throws Exception {
        var config = new org.sqlite.SQLiteConfig();
        config.enableLoadExtension(true);
        try (var loader = DriverManager.getConnection("jdbc:sqlite::memory:", config.toProperties())) {
            loader.createStatement().execute("SELECT load_extension('" + arguments[0] + "')");
        }
        var input = new BufferedReader(new InputStreamReader(System.in));
        try (var connection = DriverManager.getConnection("jdbc:sqlite:" + arguments[1])) {
            connection.setAutoCommit(false);
            for (int attempt = 0; attempt < 3; attempt++) {
                try (var statement = connection.createStatement()) {
                    statement.executeUpdate("UPDATE accounts SET balance = balance - 25 WHERE id = 1");
                    if (attempt == 0) {
                        System.out.println("open");
                        input.readLine();
                    }
                    statement.executeUpdate("UPDATE accounts SET balance = balance + 25 WHERE id = 2");
                    connection.commit();
                    System.out.println("committed");
                    break;
                } catch (SQLException error) {
                    System.out.println("failed: " + error.getMessage());
                    if (System.getenv("SKIPS_ROLLBACK") != null) {
                        continue;
                    }
                    try {
                        connection.rollback();
                    } catch (SQLException rollbackError) {
                        System.out.println("rollback failed: " + rollbackError.getMessage());
                    }
                }
            }
        }
    }
}
