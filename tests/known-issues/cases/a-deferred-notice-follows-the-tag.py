"""A deferred trigger's notice should come before the last tag of a simple query.

Seen: the notices of a commit are written after all the answers.
"""
from _both import check
from harness import must


def scenario(server):
    client = server.connect()
    must(
        client,
        "CREATE TABLE t (id int PRIMARY KEY)",
        "CREATE FUNCTION say() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE 'checked'; RETURN NULL; END$$",
        "CREATE CONSTRAINT TRIGGER say AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION say()",
    )
    client.send(b"Q", b"INSERT INTO t VALUES (1)\0")
    kinds = b"".join(iter(lambda: client.receive()[0], b"Z"))
    assert kinds in (b"NC", b"CN"), kinds
    return "the notice followed the tag" if kinds == b"CN" else ""


check(scenario)
