import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import javax.sql.DataSource;

/** Pays through JDBC and HikariCP. {@code run} says what a payer prints. */
public class Pay {
    static final AtomicLong NUMBERS = new AtomicLong();

    static DataSource pool(String hosts, String role) {
        var pool = new HikariDataSource();
        pool.setJdbcUrl("jdbc:postgresql://" + hosts + "/shardline?password=secret&user=" + role);
        return pool;
    }

    static void pay(DataSource pool, String way, String payment) throws SQLException {
        try (var session = pool.getConnection(); var statement = session.prepareStatement("SELECT pay(?)")) {
            // The pool sets this back when it is handed the connection.
            if (way.equals("tidy")) session.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            session.setAutoCommit(way.equals("single"));
            statement.setString(1, payment);
            statement.execute();
            if (!way.equals("single")) session.commit();
        }
    }

    static void keepPaying(DataSource pool, String way) {
        while (true) {
            String payment = "jdbc-" + way + ":" + NUMBERS.incrementAndGet(), outcome = "ok";
            long began = System.nanoTime();
            try {
                pay(pool, way, payment);
            } catch (SQLException error) {
                outcome = Objects.requireNonNullElse(error.getSQLState(), "broken");
            }
            System.out.println(payment + " " + outcome + " " + (System.nanoTime() - began) / 1_000_000);
            LockSupport.parkNanos(outcome.equals("ok") ? 5_000_000 : 50_000_000);
        }
    }

    public static void main(String[] arguments) throws Exception {
        DataSource plain = pool(arguments[0], "payer"), tidy = pool(arguments[0], "tidy_payer");
        for (var way : List.of("single", "single", "block", "block", "tidy", "tidy")) {
            new Thread(() -> keepPaying(way.equals("tidy") ? tidy : plain, way)).start();
        }
        System.in.read();
        System.exit(0);
    }
}
