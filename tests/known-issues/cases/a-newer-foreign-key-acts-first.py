"""Of two foreign keys to one parent, the older should act first, even if it was made beside another change of schema."""
from _both import check
from harness import must


def scenario(server):
    one, other = server.connect(), server.connect()
    must(one, "CREATE TABLE parent (id int PRIMARY KEY)", "CREATE TABLE child (id int PRIMARY KEY)",
         "INSERT INTO parent VALUES (1)", "INSERT INTO child VALUES (1)")
    must(other, "BEGIN", "CREATE TABLE unrelated ()")
    must(one, "ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES parent ON DELETE CASCADE")
    must(other, "COMMIT")
    must(one, "ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES parent")
    deleted = one.run("DELETE FROM parent")
    return deleted.code and f"the delete got {deleted}"


check(scenario)
