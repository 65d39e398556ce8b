"""A plain consumer of the change feed."""


def start(cluster, slot, names, lsn="0/0", **login):
    reader = cluster.connect(replication="database", timeout=2, **login)
    reader.send(b"Q", f"START_REPLICATION SLOT {slot} LOGICAL {lsn} (proto_version '1', publication_names '{names}')\0".encode())
    return reader
