"""A fetch should be refused only if its rows could differ from PostgreSQL's.

Seen: these get 0A000, though the rows that were worked out ahead are the right ones.
"""
from _both import check
from harness import must

SETUP = """CREATE TABLE t (id int PRIMARY KEY, at timestamptz); INSERT INTO t VALUES (1, '2020-06-01 12:00Z'), (2, '2020-06-01 12:00Z');
CREATE SEQUENCE s; CREATE ROLE onlooker;
CREATE FUNCTION of_the_day() RETURNS refcursor LANGUAGE plpgsql AS $$ DECLARE c refcursor := 'c';
    BEGIN OPEN c FOR SELECT id FROM t WHERE at::date = '2020-06-01'; RETURN c; END $$;
CREATE FUNCTION sequences() RETURNS refcursor SECURITY DEFINER LANGUAGE plpgsql AS $$ DECLARE c refcursor := 'c';
    BEGIN OPEN c FOR SELECT sequencename FROM pg_sequences; RETURN c; END $$"""
BEFORE_THE_FETCH = {
    "after a write to another row": ["DECLARE c CURSOR FOR SELECT count(*) FROM (SELECT FROM t WHERE id = 1 FOR UPDATE) s", "DELETE FROM t WHERE id = 2"],
    "under another zone": ["SELECT of_the_day()", "SET LOCAL TimeZone = 'Europe/Paris'"],
    "of a definer's names of sequences": ["SET LOCAL ROLE onlooker", "SELECT sequences()"],
}


def scenario(server):
    client, refused = server.connect(), []
    must(client, SETUP)
    for name, statements in BEFORE_THE_FETCH.items():
        must(client, "BEGIN", *statements)
        if code := client.run("FETCH ALL c").code:
            refused.append(f"a fetch {name} got {code}")
        must(client, "ROLLBACK")
    return "; ".join(refused)


check(scenario)
