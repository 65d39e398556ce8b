"""examples/payments-service keeps cities apart and pays exactly once, through conflicts and lost answers."""

import random
import socket
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from os import environ
from pathlib import Path
from uuid import UUID, uuid4

from sqlalchemy import func, select, text
from sqlalchemy.exc import DBAPIError

sys.path.insert(0, str(Path(__file__).resolve().parents[5] / "examples/payments-service"))
import database
from models import Account, Payment, create_tables
from server import create_app

CITIES, RIDERS, FARES, START = range(1, 15), range(1, 4), 0, 1000
cut_next_commit = threading.Event()


def relay(client: socket.socket) -> None:
    """Once `cut_next_commit` is set, a COMMIT reaches the database and its answer is lost."""
    server = socket.create_connection((environ["PGHOST"], int(environ["PGPORT"])))
    is_cut = threading.Event()

    def answer() -> None:
        with suppress(OSError):
            while (data := server.recv(1 << 16)) and not is_cut.is_set():
                client.sendall(data)
            client.shutdown(socket.SHUT_RDWR)

    for end in (client, server):
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    threading.Thread(target=answer, daemon=True).start()
    while data := client.recv(1 << 16):
        if b"COMMIT\0" in data and cut_next_commit.is_set():
            cut_next_commit.clear()
            is_cut.set()
        server.sendall(data)
    server.close()


def accept(listener: socket.socket) -> None:
    while True:
        threading.Thread(target=relay, args=[listener.accept()[0]], daemon=True).start()


listener = socket.create_server(("127.0.0.1", 0))
threading.Thread(target=accept, args=[listener], daemon=True).start()
engine = database.connect(f"postgresql+psycopg://127.0.0.1:{listener.getsockname()[1]}/app?sslmode=disable")
create_tables(engine)
create_tables(engine)
app = create_app(engine)


def pay(city: int, key: UUID, payer: int, cents: object, payee: int = FARES) -> str | int:
    answer = app.test_client().put(f"/cities/{city}/payments/{key}", json={"payer": payer, "payee": payee, "cents": cents})
    return answer.json["status"] if answer.status_code == 200 else answer.status_code


def balance(city: int, account: int) -> int:
    return app.test_client().get(f"/cities/{city}/accounts/{account}").json["cents"]


def code_of(action) -> str:
    try:
        action()
    except DBAPIError as error:
        return error.orig.sqlstate
    return "00000"


# Every city has the same account numbers, and uses the same keys. Each request is sent twice, at about one time.
for city in CITIES:
    for account in (FARES, *RIDERS):
        app.test_client().put(f"/cities/{city}/accounts/{account}", json={"cents": START * (account != FARES)})
keys = [uuid4() for _ in range(12)]
requests = [(city, key, random.choice(RIDERS), random.randint(100, 500)) for city in CITIES for key in keys]
with ThreadPoolExecutor(8) as threads:
    answers = list(threads.map(lambda it: pay(*it), [it for it in requests for _ in range(2)]))
assert answers[::2] == answers[1::2] and set(answers) == {"paid", "declined"}, answers
for city in CITIES:
    paid = [it for it, answer in zip(requests, answers[::2]) if it[0] == city and answer == "paid"]
    assert balance(city, FARES) == sum(it[3] for it in paid)
    for rider in RIDERS:
        assert balance(city, rider) == START - sum(it[3] for it in paid if it[2] == rider)
    assert database.transact(engine, city, lambda it: it.scalar(select(func.count()).select_from(Payment))) == len(keys)

# A city cannot reach another's accounts, and a pooled connection remembers no city.
app.test_client().put("/cities/1/accounts/77", json={"cents": START})
assert [pay(2, uuid4(), 77, 1), pay(1, uuid4(), 77, 1, payee=78), pay(1, keys[0], 77, 1)] == [404, 404, 409]
assert [pay(1, uuid4(), 77, it) for it in (0, -5, 1.5, "1", True)] == [400] * 5
assert code_of(lambda: database.transact(engine, 2, lambda it: it.add(Account(id=78, city=1, cents=1)))) == "42501"
for connection in [engine.connect() for _ in range(engine.pool.checkedin())]:
    assert code_of(lambda it=connection: it.execute(select(Account))) in ("22P02", "42704")
    connection.close()
assert balance(1, 77) == START

# The answer to a commit is lost.
cut_next_commit.set()
assert (pay(1, uuid4(), 77, 10), cut_next_commit.is_set(), balance(1, 77)) == ("paid", False, START - 10)

# The next commits fail with these codes in turn. A sequence counts them, since no rollback undoes that.
with engine.begin() as connection:
    connection.execute(text("""
        CREATE SEQUENCE commits;
        CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS $$
        DECLARE code text := (ARRAY['08007', '40001', '08007'])[nextval('commits')];
        BEGIN
            IF code IS NOT NULL THEN RAISE USING ERRCODE = code; END IF;
            RETURN NULL;
        END $$;
        CREATE CONSTRAINT TRIGGER fail AFTER INSERT ON payments INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION fail()
    """))
key, database.PATIENCE_SECONDS = uuid4(), 0
assert pay(1, key, 77, 10) == 503
database.PATIENCE_SECONDS = 20
assert (pay(1, key, 77, 10), balance(1, 77)) == ("paid", START - 20)
