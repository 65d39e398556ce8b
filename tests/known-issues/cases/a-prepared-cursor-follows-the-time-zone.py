"""A literal in a prepared `DECLARE` is read in the time zone of its execution. PostgreSQL keeps that of the Parse."""
from harness import Cluster, Postgres, must, verdict


def moment(client):
    client.send(b"P", b"p\0DECLARE c CURSOR FOR SELECT extract(epoch FROM timestamptz '2030-01-01')\0\0\0")
    client.send(b"S")
    assert not client.collect().code
    must(client, "SET TIME ZONE 'Asia/Tokyo'", "BEGIN")
    client.send(b"B", b"\0p\0" + bytes(6))
    client.send(b"E", bytes(5))
    client.send(b"S")
    assert not client.collect().code
    return must(client, "FETCH c")


with Cluster(1) as cluster, Postgres() as postgres:
    got, wanted = moment(cluster.connect()), moment(postgres.connect())
verdict(got != wanted and f"{got}, not {wanted}")
