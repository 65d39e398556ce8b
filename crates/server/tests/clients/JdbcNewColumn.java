import java.sql.*;

/** Pays with a cached statement while columns are added. The driver must hide each change. */
public class JdbcNewColumn {
    public static void main(String[] arguments) throws SQLException {
        var url = "jdbc:postgresql://" + arguments[0] + "/shardline?user=shardline";
        try (var db = DriverManager.getConnection(url); var admin = DriverManager.getConnection(url)) {
            var pay = db.prepareStatement("UPDATE wallets SET paid = paid + 1 WHERE id = ? RETURNING *");
            for (int added = 0; added < 3; added++) {
                for (int n = 0; n < 10; n++) {
                    pay.setInt(1, 1);
                    int columns = pay.executeQuery().getMetaData().getColumnCount();
                    assert columns == 2 + added;
                }
                admin.createStatement().execute("ALTER TABLE wallets ADD note" + added + " text");
            }
        }
    }
}
