import java.util.stream.IntStream;
import org.flywaydb.core.Flyway;

/** Flyway: of several that start at once, one applies each migration; then it validates and cleans. */
public class Migrations {
    public static void main(String[] arguments) {
        var configuration = Flyway.configure()
            .dataSource(System.getenv("JDBC_URL"), null, null)
            .locations("filesystem:flyway")
            .cleanDisabled(false);
        int applied = IntStream.range(0, 3).parallel().map(n -> configuration.load().migrate().migrationsExecuted).sum();
        assert applied == 3 : applied;
        var flyway = configuration.load();
        flyway.validate();
        assert flyway.info().current().getVersion().toString().equals("2");
        flyway.repair();
        flyway.clean();
        assert flyway.migrate().migrationsExecuted == 3;
        assert configuration.schemas("tenant").load().migrate().migrationsExecuted == 3;
        configuration.load().clean();
    }
}
