import java.math.BigDecimal;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.UUID;

/** One payment with JDBC. Usage: java -cp postgresql.jar Pay.java HOST:PORT,HOST:PORT REQUEST_ID */
public class Pay {
    static String pay(String hosts, UUID requestId) throws Exception {
        var url = "jdbc:postgresql://" + hosts + "/shardline?user=shardline&loadBalanceHosts=true";
        for (int attempt = 0; attempt < 20; attempt++) {
            try (var db = DriverManager.getConnection(url);
                    var call = db.prepareStatement("SELECT pay_once(?, ?, ?, ?)")) {
                call.setObject(1, requestId);
                call.setLong(2, 1);
                call.setLong(3, 2);
                call.setBigDecimal(4, new BigDecimal("2.50"));
                var result = call.executeQuery();
                result.next();
                return result.getString(1);
            } catch (SQLException error) {
                // 40001, 57P01, 57P03: not paid. 08007, or a lost connection: perhaps paid, so keep the same id.
                if (!error.getSQLState().matches("40001|57P0[13]|08...")) {
                    throw error;
                }
                Thread.sleep(50 * attempt);
            }
        }
        throw new SQLException("the outcome of " + requestId + " is not known yet");
    }

    public static void main(String[] args) throws Exception {
        System.out.println(pay(args[0], UUID.fromString(args[1])));
    }
}
