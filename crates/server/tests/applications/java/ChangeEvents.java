import io.debezium.embedded.Connect;
import io.debezium.engine.DebeziumEngine;
import java.util.Map;
import java.util.Properties;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;

/** Debezium's embedded engine keeps a copy of some tables. It answers each line of its input with one. */
public class ChangeEvents {
    static final Set<Long> ledger = ConcurrentHashMap.newKeySet();
    static final Map<Long, Long> accounts = new ConcurrentSkipListMap<>();
    static final Set<Integer> big = ConcurrentHashMap.newKeySet();
    static final AtomicInteger streamed = new AtomicInteger();
    static volatile boolean isRestarted;

    public static void main(String[] arguments) throws Exception {
        var engine = start(arguments);
        for (var input = new Scanner(System.in); input.hasNextLine(); ) {
            switch (input.nextLine()) {
                case "await 500" -> {
                    while (streamed.get() < 500) Thread.sleep(10);
                }
                case "restart within big" -> {
                    while (big.size() < 5000) Thread.sleep(10);
                    engine.close();
                    assert big.size() < 9000 : "the engine stopped too late";
                    isRestarted = true;
                    engine = start(arguments);
                }
                default -> {}
            }
            long sum = ledger.stream().mapToLong(id -> id).sum();
            var balances = accounts.values().toString().replace(" ", "").replace('[', '{').replace(']', '}');
            System.out.println("(" + ledger.size() + "," + sum + ")" + balances + big.size());
        }
        engine.close();
        System.exit(0);
    }

    static DebeziumEngine<?> start(String[] arguments) {
        var properties = new Properties();
        properties.putAll(Map.of(
            "name", "copy",
            "topic.prefix", "copy",
            "connector.class", "io.debezium.connector.postgresql.PostgresConnector",
            "plugin.name", "pgoutput",
            "offset.storage.file.filename", arguments[1],
            "max.batch.size", "100"));
        properties.putAll(Map.of(
            "database.hostname", "127.0.0.1",
            "database.port", arguments[0],
            "database.dbname", "shardline",
            "database.user", "reader",
            "database.password", "secret"));
        var engine = DebeziumEngine.create(Connect.class)
            .using(properties)
            .notifying((events, committer) -> {
                for (var event : events) {
                    apply(event.value());
                    committer.markProcessed(event);
                }
                committer.markBatchFinished();
                if (big.size() >= 5000 && !isRestarted) Thread.sleep(500);
            })
            .using((isSuccess, message, error) -> {
                if (!isSuccess) {
                    new Exception(message, error).printStackTrace();
                    System.exit(1);
                }
            })
            .build();
        new Thread(engine).start();
        return engine;
    }

    static void apply(SourceRecord record) {
        var change = (Struct) record.value();
        var row = change.getStruct("after");
        if (!change.getString("op").equals("r")) streamed.incrementAndGet();
        switch (change.getStruct("source").getString("table")) {
            case "ledger" -> ledger.add(row.getInt64("id"));
            case "accounts" -> accounts.put(row.getInt64("id"), row.getInt64("balance"));
            default -> big.add(row.getInt32("n"));
        }
    }
}
