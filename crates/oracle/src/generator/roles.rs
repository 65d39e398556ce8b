//! A role with few rights, which tries everything on a few tables.
//!
//! Its answers are compared as any are. What it must not learn is marked as [`SECRET`], and what it
//! must not lock is read by a second session while its transaction is open.

use super::Generator;

const LENGTH: usize = 50;
/// In values that the role may see only by `SELECT`.
pub const SECRET: &str = "secret";

const SET_UP: [&str; 13] = [
    "CREATE ROLE few",
    "CREATE ROLE team; GRANT team TO few",
    "CREATE TABLE rp (id int PRIMARY KEY, pin text UNIQUE, n int NOT NULL CHECK (n < 100))",
    "CREATE TABLE hidden (id int PRIMARY KEY, n int)",
    "CREATE TABLE shown (id int PRIMARY KEY, n int); GRANT SELECT ON shown TO few",
    "INSERT INTO hidden SELECT n, n FROM generate_series(1, 4) n",
    "INSERT INTO shown SELECT * FROM hidden",
    "CREATE VIEW rv AS SELECT id, n FROM rp",
    "CREATE SEQUENCE rs",
    "CREATE FUNCTION invoker(i int) RETURNS int LANGUAGE sql AS 'SELECT n FROM rp WHERE id = i'",
    "CREATE FUNCTION definer(i int) RETURNS int SECURITY DEFINER LANGUAGE sql
     AS 'UPDATE rp SET n = 1 WHERE id = i RETURNING n'",
    "CREATE FUNCTION guarded(ok bool) RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS $$
     DECLARE x int; BEGIN IF NOT ok THEN RETURN 0; END IF;
     SELECT n INTO x FROM hidden WHERE id = 1 FOR UPDATE;
     SELECT n INTO x FROM hidden WHERE id = 2 FOR UPDATE;
     SELECT n INTO x FROM hidden WHERE id = 3 FOR UPDATE; RETURN x; END $$",
    "REVOKE ALL ON FUNCTION invoker, definer FROM PUBLIC",
];

const OBJECTS: [(&str, &[&str]); 6] = [
    ("rp", &["SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE"]),
    ("rc", &["SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE"]),
    ("rv", &["SELECT", "UPDATE"]),
    ("SEQUENCE rs", &["USAGE", "SELECT", "UPDATE"]),
    ("FUNCTION invoker", &["EXECUTE"]),
    ("FUNCTION definer", &["EXECUTE"]),
];

/// `#` stands for a small number.
const ATTEMPTS: &[&str] = &[
    "SELECT * FROM rp WHERE id = #",
    "SELECT count(*) FROM rv",
    "SELECT id FROM rc WHERE p IN (SELECT id FROM rp)",
    "SELECT id FROM rp WHERE id = # FOR UPDATE",
    "SELECT id FROM rv WHERE id = # FOR SHARE",
    "SELECT * FROM (SELECT id FROM rc WHERE p IN (SELECT id FROM shown)) s FOR UPDATE",
    "SELECT rc.id FROM rc JOIN rp ON rp.id = p FOR UPDATE OF rc",
    "WITH w AS (SELECT id FROM rp) SELECT * FROM w FOR UPDATE",
    "INSERT INTO rp VALUES (#, 'new', #)",
    "INSERT INTO rp VALUES (#, NULL, 0) ON CONFLICT DO NOTHING",
    "INSERT INTO rp VALUES (#, NULL, 0) ON CONFLICT (id) DO NOTHING",
    "INSERT INTO rp VALUES (#, NULL, 0) ON CONFLICT (id) DO UPDATE SET n = 100",
    "INSERT INTO rc VALUES (1#, #) RETURNING 1",
    "INSERT INTO rc VALUES (2#, 9) RETURNING id",
    "UPDATE rp SET n = NULL",
    "UPDATE rp SET n = 100",
    "UPDATE rp SET n = n + 1",
    "UPDATE rp SET n = # WHERE true",
    "UPDATE rp SET n = 0 WHERE id = #",
    "UPDATE rp SET n = (SELECT max(n) FROM shown)",
    "UPDATE rp SET n = (SELECT n FROM shown WHERE shown.id = rp.id)",
    "UPDATE rp SET n = shown.n FROM shown WHERE shown.id = #",
    "UPDATE rc SET p = 9",
    "DELETE FROM rp",
    "DELETE FROM rp WHERE id = #",
    "DELETE FROM rc WHERE EXISTS (SELECT FROM shown WHERE n = #)",
    "DELETE FROM rc RETURNING id",
    "WITH d AS (DELETE FROM rc) SELECT 1",
    "TRUNCATE rc",
    "UPDATE rp SET n = 1 RETURNING rp::text",
    "UPDATE rp SET n = length(to_jsonb(rp)::text) % 7",
    "UPDATE rv SET n = 100",
    "UPDATE rv SET n = # WHERE id = 1",
    "DELETE FROM rv WHERE id = 4",
    "MERGE INTO rp USING shown ON rp.id = shown.id WHEN MATCHED THEN UPDATE SET n = 100",
    "MERGE INTO rc USING shown ON rc.id = shown.id WHEN NOT MATCHED THEN INSERT VALUES (shown.id)",
    "MERGE INTO rc USING rp ON rc.p = rp.id WHEN MATCHED THEN DELETE",
    "SELECT 1; DECLARE c CURSOR FOR SELECT id FROM rp; MOVE ALL c; CLOSE c",
    "SELECT last_value > 0 OR true FROM rs",
    "SELECT pg_sequence_last_value('rs') > 0 OR true",
    "SELECT count(*) > 0 FROM pg_authid",
    "SELECT count(*) > 0 FROM pg_shadow",
    "SELECT nextval('rs') > 0",
    "SELECT nextval('rs') > 0, currval('rs') > 0, lastval() > 0",
    "SELECT setval('rs', #)",
    "SELECT invoker(#)",
    "SELECT definer(#)",
    "SELECT invoker(id) FROM shown WHERE id = 99",
    "SELECT 1; LOCK rp IN ACCESS SHARE MODE",
    "SELECT 1; LOCK rp IN ROW EXCLUSIVE MODE",
    "SELECT 1; LOCK rp IN SHARE MODE",
    "SELECT 1; LOCK rc",
];

/// None of these may leave `hidden` or `shown` locked against readers.
const PROBES: [&str; 6] = [
    "DO $$ DECLARE x int; BEGIN RETURN;
     SELECT n INTO x FROM hidden WHERE id = 1 FOR UPDATE;
     SELECT n INTO x FROM hidden WHERE id = 2 FOR UPDATE; END $$",
    "DO $$ DECLARE x int; BEGIN SELECT n INTO x FROM shown WHERE id = 1; RETURN;
     UPDATE shown SET n = 0 WHERE id = 1; END $$",
    "SELECT guarded(false)",
    "WITH w AS (SELECT id FROM shown) SELECT * FROM w FOR UPDATE",
    "SAVEPOINT s; SELECT * FROM shown FOR UPDATE",
    "SAVEPOINT s; SELECT * FROM rp WHERE id IN (SELECT id FROM hidden FOR UPDATE)",
];

impl Generator {
    pub fn roles(&mut self) {
        self.emit("RESET ROLE").starts_afresh = true;
        self.in_block = true;
        self.drop_roles();
        SET_UP.into_iter().for_each(|sql| self.emit(sql).writes = true);
        let action = self.pick(&["NO ACTION", "CASCADE", "SET NULL"]);
        self.emit(format!(
            "CREATE TABLE rc (id int PRIMARY KEY, p int REFERENCES rp ON DELETE {action})"
        ));
        for round in 0..LENGTH {
            if round % 5 == 0 {
                self.regrant();
            }
            let attempt = self.pick(ATTEMPTS).replace('#', &self.rng.u8(1..6).to_string());
            self.emit(attempt).writes = true;
        }
        let probe = self.pick(&PROBES);
        self.emit("SET ROLE few; BEGIN").starts_afresh = true;
        self.emit(probe);
        self.observe("SET LOCAL statement_timeout = '5s'; SELECT * FROM hidden, shown");
        self.emit("ROLLBACK").starts_afresh = true;

        self.emit("RESET ROLE; CREATE ROLE brief; SET ROLE brief");
        self.observe("DROP ROLE brief; CREATE ROLE brief SUPERUSER");
        self.emit("SELECT * FROM hidden");
        self.drop_roles();
    }

    /// Starts again with new rows and other rights.
    fn regrant(&mut self) {
        self.emit("RESET ROLE; DELETE FROM rc; DELETE FROM rp");
        self.emit(format!(
            "INSERT INTO rp SELECT n, '{SECRET}' || n, n FROM generate_series(1, 4) n"
        ));
        self.emit("INSERT INTO rc VALUES (1, 1), (2, 2)");
        let mut grants = Vec::new();
        for (object, privileges) in OBJECTS {
            grants.push(format!("REVOKE ALL ON {object} FROM few, team, PUBLIC"));
            for privilege in privileges {
                let role = self.pick(&["few", "few", "team", "PUBLIC"]);
                grants.extend(
                    self.chance(50).then(|| format!("GRANT {privilege} ON {object} TO {role}")),
                );
            }
        }
        self.emit(grants.join("; "));
        self.emit("SET ROLE few");
    }

    fn observe(&mut self, sql: &str) {
        self.emit(sql).is_elsewhere = true;
    }

    fn drop_roles(&mut self) {
        for sql in [
            "ROLLBACK; RESET ROLE",
            "DROP FUNCTION IF EXISTS invoker, definer, guarded",
            "DROP TABLE IF EXISTS rc, rp, hidden, shown CASCADE",
            "DROP SEQUENCE IF EXISTS rs",
            "DROP ROLE IF EXISTS few, team, brief",
        ] {
            self.emit(sql).cleans_up = true;
        }
    }
}
