import java.io.ByteArrayOutputStream;
import liquibase.command.CommandScope;

/** Liquibase: updates, takes a snapshot, rolls back and drops everything. */
public class Changelog {
    static String run(String command) throws Exception {
        var output = new ByteArrayOutputStream();
        new CommandScope(command)
            .addArgumentValue("url", System.getenv("JDBC_URL"))
            .addArgumentValue("changelogFile", "changelog.yaml")
            .addArgumentValue("count", 1)
            .setOutput(output)
            .execute();
        return output.toString();
    }

    public static void main(String[] arguments) throws Exception {
        run("update");
        assert run("snapshot").contains("by_author");
        run("rollbackCount");
        assert !run("snapshot").contains("by_author") && run("snapshot").contains("authors_name_key");
        run("dropAll");
        assert !run("snapshot").contains("authors");
    }
}
