import java.io.*;
import java.sql.*;

/** Rolls back once, and then runs one payment with up to three attempts. Each step waits for an input line. */
public class ImmediatePayments {
    static void rollBack(Connection connection) {
        try {
            connection.rollback();
            System.out.println("rolled back");
        } catch (SQLException error) {
            System.out.println("rollback failed: " + error.getMessage());
        }
    }

    public static void main(String[] arguments) throws Exception {
        var config = new org.sqlite.SQLiteConfig();
        config.enableLoadExtension(true);
        try (var loader = DriverManager.getConnection("jdbc:sqlite::memory:", config.toProperties())) {
            loader.createStatement().execute("SELECT load_extension('" + arguments[0] + "')");
        }
        var input = new BufferedReader(new InputStreamReader(System.in));
        try (var connection = DriverManager.getConnection("jdbc:sqlite:" + arguments[1])) {
            connection.setAutoCommit(false);
            System.out.println("open");
            input.readLine();
            rollBack(connection);
            input.readLine();
            for (int attempt = 0; attempt < 3; attempt++) {
                try (var statement = connection.createStatement()) {
                    statement.executeUpdate("INSERT INTO payments VALUES (25)");
                    connection.commit();
                    System.out.println("committed");
                    break;
                } catch (SQLException error) {
                    System.out.println("failed: " + error.getMessage());
                    rollBack(connection);
                }
            }
        }
    }
}
