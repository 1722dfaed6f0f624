import java.io.*;
import java.sql.*;

/** Pays in a transaction that SQL statements control. If its batch fails, it repeats those rows one at a time. */
public class BatchPayments {
    public static void main(String[] arguments) throws Exception {
        var config = new org.sqlite.SQLiteConfig();
        config.enableLoadExtension(true);
        try (var loader = DriverManager.getConnection("jdbc:sqlite::memory:", config.toProperties())) {
            loader.createStatement().execute("SELECT load_extension('" + arguments[0] + "')");
        }
        var input = new BufferedReader(new InputStreamReader(System.in));
        try (var connection = DriverManager.getConnection("jdbc:sqlite:" + arguments[1]);
                var statement = connection.createStatement();
                var credit = connection.prepareStatement("UPDATE accounts SET balance = balance + 25 WHERE id = ?")) {
            statement.execute("BEGIN IMMEDIATE");
            statement.execute("UPDATE accounts SET balance = balance - 25 WHERE id = 1");
            System.out.println("open");
            input.readLine();
            try {
                try {
                    credit.setInt(1, 1000);
                    if (System.getenv("SKIPS_BATCH") == null) {
                        credit.addBatch();
                        credit.executeBatch();
                    } else {
                        credit.executeUpdate();
                    }
                } catch (SQLException error) {
                    System.out.println("first attempt failed: " + error.getMessage());
                    input.readLine();
                    try (var retry = connection.prepareStatement("UPDATE accounts SET balance = balance + 25 WHERE id = 1000")) {
                        retry.executeUpdate();
                    }
                }
                statement.execute("COMMIT");
                System.out.println("committed");
            } catch (SQLException error) {
                System.out.println("transaction failed: " + error.getMessage());
            }
        }
    }
}
