import com.zaxxer.hikari.HikariDataSource;
import java.io.*;
import java.sql.*;

/** Runs each input line on a connection from HikariCP, and prints "ok" or the error. Later arguments are driver properties. */
public class PoolShell {
    public static void main(String[] arguments) throws Exception {
        var config = new org.sqlite.SQLiteConfig();
        config.enableLoadExtension(true);
        try (var loader = DriverManager.getConnection("jdbc:sqlite::memory:", config.toProperties())) {
            loader.createStatement().execute("SELECT load_extension('" + arguments[0] + "')");
        }
        var input = new BufferedReader(new InputStreamReader(System.in));
        try (var pool = new HikariDataSource()) {
            pool.setJdbcUrl("jdbc:sqlite:" + arguments[1]);
            pool.setMaximumPoolSize(1);
            for (int index = 2; index < arguments.length; index++) {
                var property = arguments[index].split("=");
                if (property[0].equals("autoCommit")) pool.setAutoCommit(Boolean.parseBoolean(property[1]));
                else pool.addDataSourceProperty(property[0], property[1]);
            }
            Connection connection = null;
            for (String command; (command = input.readLine()) != null; ) {
                try {
                    switch (command) {
                        case "getConnection()" -> connection = pool.getConnection();
                        case "close()" -> connection.close();
                        case "commit()" -> connection.commit();
                        case "rollback()" -> connection.rollback();
                        case "setAutoCommit(true)" -> connection.setAutoCommit(true);
                        case "setAutoCommit(false)" -> connection.setAutoCommit(false);
                        default -> {
                            if (command.startsWith("open:")) connection.prepareStatement(command.substring(5)).executeQuery().next();
                            else if (command.startsWith("text:")) try (var statement = connection.createStatement()) {
                                statement.execute(command.substring(5));
                            } else if (command.startsWith("batch:")) try (var statement = connection.prepareStatement(command.substring(6))) {
                                statement.addBatch();
                                statement.executeBatch();
                            } else try (var statement = connection.prepareStatement(command)) {
                                statement.execute();
                            }
                        }
                    }
                    System.out.println("ok");
                } catch (SQLException error) {
                    System.out.println(error.getMessage());
                }
            }
        }
    }
}
