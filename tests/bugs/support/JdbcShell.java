import java.io.*;
import java.sql.*;

/** Runs each input line, which is a method of the connection or a statement, and prints "ok" or the error. */
public class JdbcShell {
    static void runCommand(Connection connection, String command) throws SQLException {
        switch (command) {
            case "commit()" -> connection.commit();
            case "rollback()" -> connection.rollback();
            case "setSavepoint()" -> connection.setSavepoint();
            case "setAutoCommit(true)" -> connection.setAutoCommit(true);
            case "setAutoCommit(false)" -> connection.setAutoCommit(false);
            default -> {
                try (var statement = connection.createStatement()) {
                    statement.executeUpdate(command);
                }
            }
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
            for (String command; (command = input.readLine()) != null; ) {
                try {
                    runCommand(connection, command);
                    System.out.println("ok");
                } catch (SQLException error) {
                    System.out.println(error.getMessage());
                }
            }
        }
    }
}
