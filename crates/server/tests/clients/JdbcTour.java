import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.*;

/** What applications ask of JDBC, beyond the example. Run it with assertions on. */
public class JdbcTour {
    static final OffsetDateTime NOON = OffsetDateTime.parse("2030-01-02T12:00:00Z");

    static List<String> column(ResultSet rows, String name) throws SQLException {
        var values = new ArrayList<String>();
        while (rows.next()) values.add(rows.getString(name));
        return values;
    }

    static void insertBatch(Connection db) throws SQLException {
        var sql = "INSERT INTO trips (fare, at, day) VALUES (?, ?, ?)";
        var insert = db.prepareStatement(sql, Statement.RETURN_GENERATED_KEYS);
        for (int n = 0; n < 600; n++) {
            insert.setBigDecimal(1, BigDecimal.valueOf(n, 2));
            insert.setTimestamp(2, Timestamp.from(NOON.toInstant()));
            insert.setDate(3, java.sql.Date.valueOf("2030-01-02"));
            insert.addBatch();
        }
        assert Arrays.stream(insert.executeBatch()).sum() == 600;
        assert new HashSet<>(column(insert.getGeneratedKeys(), "id")).size() == 600;
    }

    /** After five runs the driver names the statement and asks for binary results. */
    static void readRepeatedly(Connection db) throws SQLException {
        var select = db.prepareStatement("SELECT fare, at, day FROM trips WHERE fare = ?");
        for (int n = 0; n < 8; n++) {
            select.setBigDecimal(1, BigDecimal.valueOf(n, 2));
            var row = select.executeQuery();
            assert row.next() && row.getBigDecimal(1).equals(BigDecimal.valueOf(n, 2));
            assert row.getObject(2, OffsetDateTime.class).isEqual(NOON);
            assert row.getObject(3, LocalDate.class).equals(NOON.toLocalDate());
            assert row.getMetaData().getColumnTypeName(1).equals("numeric");
        }
    }

    static void fetchInABlock(Connection db) throws SQLException {
        db.setAutoCommit(false);
        db.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
        var statement = db.createStatement();
        var savepoint = db.setSavepoint();
        assert statement.executeUpdate("DELETE FROM trips") == 600;
        db.rollback(savepoint);
        statement.setFetchSize(64);
        assert column(statement.executeQuery("SELECT id FROM trips"), "id").size() == 600;
        db.commit();
        assert db.getTransactionIsolation() == Connection.TRANSACTION_SERIALIZABLE;
        db.setAutoCommit(true);
    }

    static void readCatalog(Connection db) throws SQLException {
        var catalog = db.getMetaData();
        var tables = catalog.getTables(null, db.getSchema(), "tri%", new String[] {"TABLE"});
        assert column(tables, "TABLE_NAME").equals(List.of("trips"));
        var columns = catalog.getColumns(null, "public", "trips", "%");
        assert column(columns, "TYPE_NAME").equals(List.of("bigserial", "numeric", "timestamptz", "date"));
        var key = catalog.getPrimaryKeys(null, "public", "trips");
        assert column(key, "COLUMN_NAME").equals(List.of("id"));
    }

    public static void main(String[] args) throws SQLException {
        var url = "jdbc:postgresql://" + args[0] + "/shardline?user=shardline&targetServerType=primary";
        try (var db = DriverManager.getConnection(url)) {
            assert db.isValid(0);
            db.createStatement().execute(
                "CREATE TABLE trips (id bigserial PRIMARY KEY, fare numeric(8, 2), at timestamptz, day date)");
            insertBatch(db);
            readRepeatedly(db);
            fetchInABlock(db);
            readCatalog(db);
            db.createStatement().execute("DROP TABLE trips");
        }
    }
}
